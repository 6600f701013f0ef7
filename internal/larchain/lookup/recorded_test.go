package lookup_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/proof/history"
)

// prove returns the proofs of a search of a whole chain, for the reader of a pin.
func (a *archive) prove(f lookup.Filter, pin uint64) []byte {
	s := lookup.Search{Filter: f, Proofs: &lookup.Proofs{Room: func(int) error { return nil }}}
	must(collect((&indexsim.Network{Chain: a.Chain}).Client().SearchUnder(context.Background(), s, a.Root().Anchor(), pin)))
	return s.Proofs.Append(nil)
}

func repeat(root *history.Root, f lookup.Filter, proofs []byte) ([]string, error) {
	recorded, err := lookup.ReadProofs(context.Background(), codec.NewReader(proofs), root, nil)
	if err != nil {
		return nil, err
	}
	return collect(recorded.Search(context.Background(), lookup.Search{Filter: f}))
}

// fields divides proofs into their checkpoint and their records.
func fields(proofs []byte) (all [][]byte) {
	for r := codec.NewReader(proofs); r.Len() > 0; {
		all = append(all, r.Bytes())
	}
	return all
}

// The same attesters have signed two chains, which part at block 1. Only the reader's own has the transaction.
func TestProofsOfAnotherChainShowNoAbsence(t *testing.T) {
	longtest.Skip(t)
	own, other := newWorld(), newWorld()
	tx := own.set(larchain.Hash{1}, larchain.Hash{2}, untouched)
	own.mine(tx)
	roots := []*history.Root{own.Root()}
	for other.mine(); own.Size() < 200; other.mine() {
		if own.mine(); own.Size()%11 == 0 {
			roots = append(roots, own.Root())
		}
	}
	f := lookup.Filter{Hash: new(tx.Hash()), To: larchain.Quantity(own.Size() - 1)}
	for _, root := range append(roots, own.Root()) {
		pin := root.Anchor().Size()
		honest := own.prove(f, pin)
		if got, err := repeat(root, f, honest); err != nil || len(got) != 1 {
			t.Fatalf("pin %d: the true proofs give %v, %v", pin, got, err)
		}
		forged := map[string][]byte{"that show the pin": other.prove(f, pin), "that hide the pin": other.prove(f, other.Size())}
		mixed := slices.Concat(fields(honest), fields(forged["that show the pin"])[1:])
		slices.SortFunc(mixed[1:], bytes.Compare)
		for _, field := range mixed {
			forged["among the true ones"] = codec.AppendBytes(forged["among the true ones"], field)
		}
		for name, proofs := range forged {
			if got, err := repeat(root, f, proofs); err == nil {
				t.Errorf("pin %d: the other chain's proofs %s give %v", pin, name, got)
			}
		}
	}
}

func TestProofsThatDoNotShowThePinNeedALink(t *testing.T) {
	w := newWorld()
	for w.Size() < 10 {
		w.mine()
	}
	early := w.Root()
	for w.Size() < 130 {
		w.mine()
	}
	f := w.historyOf(untouched).Filter
	proofs := w.prove(f, w.Size())
	for w.Size() < 300 {
		w.mine()
	}
	for root, pastPin := range map[*history.Root]bool{early: true, w.Root(): false} {
		_, err := repeat(root, f, proofs)
		if short, ok := errors.AsType[*history.Unlinked](err); !ok || short.PastPin() != pastPin {
			t.Fatalf("pin %d: got %v", root.Anchor().Size(), err)
		}
		link := func(short *history.Unlinked) (history.Proven, error) { return short.Match(w.Header(short.Block())) }
		if _, err := lookup.ReadProofs(t.Context(), codec.NewReader(proofs), root, link); err != nil {
			t.Errorf("pin %d, with a link: %v", root.Anchor().Size(), err)
		}
	}
}

// smallProofs has every kind of record between its filters.
func smallProofs() (*history.Root, []lookup.Filter, [][]byte) {
	w := newWorld()
	w.mine()
	w.mine()
	root, tx := w.Root(), w.set(larchain.Hash{1}, larchain.Hash{2}, untouched)
	for w.mine(tx); w.Size() < 195; {
		w.mine()
	}
	last := larchain.Quantity(w.Size() - 1)
	filters := []lookup.Filter{
		{To: last, Hash: &larchain.Hash{1}}, w.historyOf(tx.From).Filter, {From: 3, To: 3, Replay: true}, {From: 70, To: 71, Accounts: []larchain.Address{untouched}},
	}
	var proofs [][]byte
	for _, f := range filters {
		proofs = append(proofs, w.prove(f, root.Anchor().Size()))
	}
	return root, filters, proofs
}

func TestNoChangedByteOfProofsVerifies(t *testing.T) {
	longtest.Skip(t)
	root, filters, proofs := smallProofs()
	for i, f := range filters {
		must(repeat(root, f, proofs[i]))
		for at := range proofs[i] {
			for _, bit := range []byte{1 << (at % 7), 0x80} {
				changed := bytes.Clone(proofs[i])
				changed[at] ^= bit
				if _, err := repeat(root, f, changed); err == nil {
					t.Errorf("%v still verifies with byte %d of %d changed", f, at, len(changed))
				}
			}
			if _, err := repeat(root, f, proofs[i][:at]); err == nil {
				t.Errorf("%v still verifies when cut to %d of %d bytes", f, at, len(proofs[i]))
			}
		}
	}
}

func FuzzReadProofs(f *testing.F) {
	root, filters, proofs := smallProofs()
	var want [][]string
	for i := range filters {
		f.Add(uint8(i), proofs[i])
		want = append(want, must(repeat(root, filters[i], proofs[i])))
	}
	f.Fuzz(func(t *testing.T, which uint8, proofs []byte) {
		i := int(which) % len(filters)
		got, err := repeat(root, filters[i], proofs)
		if err == nil && !slices.Equal(got, want[i]) {
			t.Errorf("%v gives %v, %v", filters[i], got, err)
		}
	})
}
