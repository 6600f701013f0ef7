package bundle_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/bundle/bundletest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

// changes yields data with each bit flipped, each byte dropped, each cut, and padding.
func changes(data []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		more := yield("padded", append(slices.Clone(data), 0)) && yield("padded with a hash", append(slices.Clone(data), make([]byte, 32)...))
		for i := 0; i < len(data) && more; i++ {
			more = yield(fmt.Sprint("cut at ", i), data[:i]) && yield(fmt.Sprint("without byte ", i), slices.Delete(slices.Clone(data), i, i+1))
			for bit := 0; bit < 8 && more; bit++ {
				flipped := slices.Clone(data)
				flipped[i] ^= 1 << bit
				more = yield(fmt.Sprintf("bit %d of byte %d flipped", bit, i), flipped)
			}
		}
	}
}

// wrongParts returns every small change of a part's data and blobs.
func wrongParts(p item.Part) map[string]item.Part {
	wrong := map[string]item.Part{"a spare blob": {Data: p.Data, Blobs: append(slices.Clone(p.Blobs), item.NewBlob([]byte{1}))}}
	for how, data := range changes(p.Data) {
		wrong[how] = item.Part{Data: data, Blobs: p.Blobs}
	}
	for i, blob := range p.Blobs {
		wrong[fmt.Sprint("without blob ", i)] = item.Part{Data: p.Data, Blobs: slices.Delete(slices.Clone(p.Blobs), i, i+1)}
		wrong[fmt.Sprint("repeats blob ", i)] = item.Part{Data: p.Data, Blobs: slices.Insert(slices.Clone(p.Blobs), i, blob)}
		for how, raw := range changes(blob.Bytes()) {
			blobs := slices.Clone(p.Blobs)
			blobs[i] = item.NewBlob(raw)
			wrong[fmt.Sprintf("blob %d: %s", i, how)] = item.Part{Data: p.Data, Blobs: blobs}
		}
	}
	return wrong
}

func wantInvalid(t *testing.T, err error, what ...any) {
	t.Helper()
	if !errors.Is(err, item.ErrInvalid) || errors.Is(err, item.ErrUnsupported) {
		t.Fatalf("%v: error %v, want ErrInvalid", what, err)
	}
}

// A wrong part is refused at once, not with some later part from another
// sender, and leaves the check able to take the right one.
func TestEveryChangedPartIsRefusedAtOnce(t *testing.T) {
	for _, b := range chain.Blocks {
		header, parts := proven(b.Header), b.Bundle.Parts
		for how, head := range wrongParts(parts[0]) {
			_, err := bundle.Verifier{}.Open(b.Bundle.Key, header, head)
			wantInvalid(t, err, b.Bundle.Key, "head", how)
		}
		check := feed(t, b, 0)
		for i, right := range parts[1:] {
			for how, part := range wrongParts(right) {
				wantInvalid(t, check.Feed(part), b.Bundle.Key, i, how)
			}
			if err := check.Feed(right); err != nil {
				t.Fatalf("%v: the right part after wrong ones: %v", b.Bundle.Key, err)
			}
		}
		wantInvalid(t, check.Feed(parts[len(parts)-1]), b.Bundle.Key, "a part after the last")
		if traces(t, replayed(t, check).Executions()) != traces(t, b.Executions) {
			t.Errorf("%v: wrong parts changed the traces", b.Bundle.Key)
		}
	}
}

func TestAHoldersCheckRefusesAsMuch(t *testing.T) {
	check, err := bundle.ForHolder().Open(tour.Bundle.Key, proven(tour.Header), tour.Bundle.Parts[0])
	if err != nil {
		t.Fatal(err)
	}
	for i, right := range tour.Bundle.Parts[1:] {
		for how, part := range wrongParts(right) {
			wantInvalid(t, check.Feed(part), i, how)
		}
		if err := check.Feed(right); err != nil {
			t.Fatalf("the right part after wrong ones: %v", err)
		}
	}
	if b := replayed(t, check); len(b.Executions()) > 0 || len(b.Parts()) != len(tour.Bundle.Parts) {
		t.Errorf("it kept %d executions and %d parts", len(b.Executions()), len(b.Parts()))
	}
}

func TestWrongBlobIsNamed(t *testing.T) {
	const tx = 3
	right := tour.Bundle.Parts[1+tx]
	err := feed(t, tour, tx).Feed(item.Part{Data: right.Data, Blobs: []item.Blob{right.Blobs[0], right.Blobs[0]}})
	want := item.WrongBlobError{Index: 1, Want: right.Blobs[1].Hash()}
	if got, ok := errors.AsType[*item.WrongBlobError](err); !ok || *got != want {
		t.Errorf("error %v, want %v", err, &want)
	}
}

func TestIncompleteOrRearrangedBundleIsRefused(t *testing.T) {
	header, parts := proven(tour.Header), tour.Bundle.Parts
	for i := range parts {
		wantInvalid(t, verify(tour.Bundle.Key, header, parts[:i]), "cut before part", i)
		for j := range parts {
			if changed := slices.Clone(parts); i != j {
				changed[i] = parts[j]
				wantInvalid(t, verify(tour.Bundle.Key, header, changed), "part", j, "in place of", i)
			}
		}
	}
}

func TestAnotherBlocksBundleIsRefused(t *testing.T) {
	others := slices.Concat(chain.Blocks, bundletest.NewChain(2).Blocks)
	for i, b := range chain.Blocks {
		for j, other := range others {
			if i == j {
				continue
			}
			wantInvalid(t, verify(b.Bundle.Key, proven(b.Header), other.Bundle.Parts), j, "for", i)
			if other.Header.Number != b.Header.Number {
				wantInvalid(t, verify(b.Bundle.Key, proven(other.Header), other.Bundle.Parts), j, "with its own header for", i)
			}
		}
	}
	stray := tour.Bundle.Key
	stray.Name[31] = 1
	wantInvalid(t, verify(stray, proven(tour.Header), tour.Bundle.Parts), "a key with spare bytes set")
}

func TestTapeAgainstAnotherRootIsRefused(t *testing.T) {
	b, before := chain.Blocks[bundletest.Transfers], chain.Blocks[bundletest.Genesis]
	tx := b.Transactions[0]
	body := b.Bundle.Parts[1].Data[:bundle.Measure(item.Item{Parts: b.Bundle.Parts[:2]}).Transactions]
	partFrom := func(state smt.Tree) item.Part {
		tape := state.NewRecorder()
		tape.Get(smt.Path(larchain.AccountKey(tx.From).Path()))
		tape.Get(smt.Path(larchain.AccountKey(*tx.To).Path()))
		return item.Part{Data: slices.Concat(body, tape.Cut())}
	}
	if !bytes.Equal(partFrom(before.State).Data, b.Bundle.Parts[1].Data) {
		t.Fatal("the forgeries do not start from the honest part")
	}
	wantInvalid(t, feed(t, b, 0).Feed(partFrom(b.State)), "the state after the block")
	wantInvalid(t, feed(t, b, 0).Feed(partFrom(bundletest.NewChain(2).Blocks[bundletest.Genesis].State)), "another chain's state")
}

// withHeader returns a block's bundle for a changed header, which history is
// then made to prove.
func withHeader(t *testing.T, number int, change func(*larchain.Header)) bundletest.Block {
	t.Helper()
	b, parent := chain.Blocks[number], chain.Blocks[number-1]
	b.Block = &larchain.Block{Header: b.Header, Transactions: b.Transactions}
	change(&b.Header)
	var err error
	if b.Bundle, err = bundle.Build(larchain.DefaultChainID, parent.Header, b.Block, parent.State, chain.State.Code); err != nil {
		t.Fatal(err)
	}
	return b
}

func TestHeaderThatReplayContradictsIsRefused(t *testing.T) {
	for _, number := range []int{bundletest.Empty, bundletest.Tour} {
		for name, change := range map[string]func(*larchain.Header){
			"state root": func(h *larchain.Header) { h.StateRoot[0]++ },
			"gas":        func(h *larchain.Header) { h.GasUsed++ },
		} {
			b := withHeader(t, number, change)
			wantInvalid(t, verify(b.Bundle.Key, proven(b.Header), b.Bundle.Parts), number, name)
		}
	}
}

// A reader that stops early never sees the state root, so the receipt is its
// only guard against a VM that differs from the chain's.
func TestReceiptIsCheckedInAPrefix(t *testing.T) {
	b := chain.Blocks[bundletest.Transfers]
	right, wrong := b.Executions[0].Receipt.Hash(), larchain.Hash{1}
	header := b.Header
	header.ReceiptRoot = larchain.ListRoot([]larchain.Hash{wrong, b.Executions[1].Receipt.Hash()})
	head := b.Bundle.Parts[0].Data
	for _, swap := range [][2]larchain.Hash{{right, wrong}, {b.Header.ReceiptRoot, header.ReceiptRoot}, {b.Header.Summary().Detail, header.Summary().Detail}} {
		head = bytes.Replace(head, swap[0][:], swap[1][:], 1)
	}
	check, err := bundle.Verifier{}.Open(b.Bundle.Key, proven(header), item.Part{Data: head})
	if err != nil {
		t.Fatal(err)
	}
	wantInvalid(t, check.Feed(b.Bundle.Parts[1]), "another receipt")
}

func TestRepeatedLastTransactionIsRefused(t *testing.T) {
	head, n := tour.Bundle.Parts[0].Data, len(tour.TxHashes)
	receipts := len(head) - 32*n
	longer := slices.Concat(head[:receipts], head[receipts-32:], head[len(head)-32:])
	for _, count := range []int{n, n + 1} {
		longer[1] = byte(count)
		_, err := bundle.Verifier{}.Open(tour.Bundle.Key, proven(tour.Header), item.Part{Data: longer})
		wantInvalid(t, err, "count", count)
	}
}

func TestUnknownRulesAreNoLieOnlyIfProved(t *testing.T) {
	future := withHeader(t, bundletest.Tour, func(h *larchain.Header) { h.Rules++ })
	for _, it := range []item.Item{future.Bundle, bundle.Locators(future.Header, future.TxHashes)[1]} {
		if err := verify(it.Key, proven(future.Header), it.Parts); !errors.Is(err, item.ErrUnsupported) || errors.Is(err, item.ErrInvalid) {
			t.Errorf("%v: error %v, want ErrUnsupported alone", it.Key, err)
		}
		wantInvalid(t, verify(it.Key, proven(tour.Header), it.Parts), it.Key, "claims rules that its header lacks")
	}
}

func FuzzBundle(f *testing.F) {
	for i, p := range tour.Bundle.Parts {
		f.Add(uint8(i), p.Data)
	}
	header := proven(tour.Header)
	f.Fuzz(func(t *testing.T, n uint8, data []byte) {
		parts := slices.Clone(tour.Bundle.Parts)
		part := &parts[int(n)%len(parts)]
		honest := bytes.Equal(data, part.Data)
		part.Data = data
		if err := verify(tour.Bundle.Key, header, parts); !honest {
			wantInvalid(t, err)
		} else if err != nil {
			t.Fatal(err)
		}
	})
}
