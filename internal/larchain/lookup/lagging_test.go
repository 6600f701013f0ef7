package lookup_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// On a lagging network, every holder of a bundle proves its header under an old checkpoint, and so do the first holders of each question.
type lagging struct {
	*indexsim.Network
	old     []history.Proven
	holders int
	stale   atomic.Int64
}

func (n *lagging) aged(header history.Proven) history.Proven {
	if header.Number() >= uint64(len(n.old)) {
		return header
	}
	n.stale.Add(1)
	return n.old[header.Number()]
}

func (n *lagging) Ask(ctx context.Context, q chainindex.Question, attempt lookup.Attempt) (lookup.Reply, error) {
	reply, err := n.Network.Ask(ctx, q, attempt)
	if err == nil && attempt.Number < n.holders {
		reply.Header = n.aged(reply.Header)
	}
	return reply, err
}

func (n *lagging) Block(ctx context.Context, block uint64, txs int) (bundle.Block, history.Proven, error) {
	b, header, err := n.Network.Block(ctx, block, txs)
	return b, n.aged(header), err
}

func TestHoldersThatLagGiveWholeProofsOrNone(t *testing.T) {
	w := newWorld()
	tx := w.set(larchain.Hash{1}, larchain.Hash{2}, untouched)
	for w.mine(tx); w.Size() < 70; {
		w.mine()
	}
	root, old := w.Root(), []history.Proven{}
	for block := range w.Size() {
		old = append(old, w.Header(block))
	}
	for w.Size() < 140 {
		w.mine()
	}
	replayed := w.historyOf(tx.From).Filter
	replayed.Replay = true
	for _, f := range []lookup.Filter{w.historyOf(tx.From).Filter, replayed, {To: replayed.To, Hash: new(tx.Hash())}} {
		want := must(repeat(root, f, w.prove(f, root.Anchor().Size())))
		for holders, refused := range map[int]bool{2: false, 1000: true} {
			n := &lagging{Network: &indexsim.Network{Chain: w.Chain}, old: old, holders: holders}
			s := lookup.Search{Filter: f, Proofs: &lookup.Proofs{Room: func(int) error { return nil }}}
			_, err := collect(lookup.Client{Network: n, Trust: w.Trust}.SearchUnder(t.Context(), s, w.Root().Anchor(), root.Anchor().Size()))
			if _, _, wronged := n.Verdicts(); wronged > 0 || n.stale.Load() == 0 || errors.Is(err, lookup.ErrUnavailable) != refused {
				t.Fatalf("%v, with %d behind: %v, after %d old headers; %d holders are blamed", f, holders, err, n.stale.Load(), wronged)
			} else if refused {
				continue
			}
			if got, err := repeat(root, f, s.Proofs.Append(nil)); err != nil || len(got) == 0 || !slices.Equal(got, want) {
				t.Errorf("%v: the proofs give %v, %v", f, got, err)
			}
		}
	}
}

// The checkpoint covers blocks whose tables have not reached the peers.
func TestAnIndexThatLagsProvesNoAbsenceInBlocksThatAreMissing(t *testing.T) {
	const indexed = 66
	w := newWorld()
	for w.Size() < indexed+2 {
		w.mine()
	}
	tx := w.set(larchain.Hash{1}, larchain.Hash{2}, untouched)
	w.mine(tx)
	w.mine()
	home := w.Size() - 2
	for _, stored := range []bool{true, false} {
		n := &indexsim.Network{Chain: w.Chain, Lost: func(key item.Key) bool {
			page, isPage := index.PageOfKey(key)
			return isPage && page.Last() >= indexed || !stored && key == item.BundleKey(home)
		}}
		for hash, want := range map[larchain.Hash]int{tx.Hash(): 1, {1}: 0} {
			s := lookup.Search{Filter: lookup.Filter{To: larchain.Quantity(w.Size() - 1), Hash: &hash}}
			got, err := collect(n.Client().Search(t.Context(), s, w.Size()))
			if stored && (err != nil || len(got) != want) || !stored && !errors.Is(err, lookup.ErrUnavailable) {
				t.Errorf("%v, with its block stored %v: got %v, %v", hash, stored, got, err)
			}
		}
	}
}
