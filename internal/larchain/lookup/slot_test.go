package lookup_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/index"
)

func (a *archive) changesOf(address larchain.Address, slot larchain.Hash) lookup.Search {
	s := a.historyOf(address)
	s.Slot = &slot
	return s
}

func TestASlotsChangesEqualAScanOfEveryBlock(t *testing.T) {
	longtest.Skip(t)
	for name, a := range chains() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			random, changes := rand.New(rand.NewPCG(9, 0)), 0
			all := slices.DeleteFunc(slices.Concat(a.executions...), func(x *vm.Execution) bool { return len(x.Slots) == 0 })
			for i := range 40 {
				touched := pick(random, pick(random, all).Slots)
				s := a.changesOf(touched.Address, touched.Slot)
				if i >= 12 {
					s.From = larchain.Quantity(random.Uint64N(a.Size()))
					s.To = min(s.From+larchain.Quantity(random.Uint64N(1<<random.IntN(12))), s.To)
				}
				s.Limit, s.NewestFirst = []int{0, 10, 0}[i%3], i%4 >= 2
				n := &indexsim.Network{Chain: a.Chain, Lie: indexsim.Liars(uint64(i), 0.2)}
				if err := a.compareList(n.Client(), s, a.Size()); err != nil {
					t.Fatal(err)
				}
				if _, _, wronged := n.Verdicts(); wronged > 0 {
					t.Fatal("an honest holder was blamed")
				}
				changes += len(a.scan(s.Filter))
			}
			if changes < 100 {
				t.Errorf("only %d changes were compared", changes)
			}
		})
	}
}

// The slot goes from A to B and back, in one block and across blocks, so no comparison of two states shows the changes.
func TestASlotsChangesCostOnlyTheBlocksThatTouchedIt(t *testing.T) {
	w, slot := newWorld(), larchain.Hash{31: 1}
	set := func(slot larchain.Hash, value byte) *larchain.Transaction {
		return w.set(slot, larchain.Hash{31: value}, untouched)
	}
	for n := w.Size(); n < 200; n++ {
		switch n {
		case 3, 70, 130: // The last writes what is already there.
			w.mine(set(slot, 1))
		case 63:
			w.mine(set(slot, 2))
		case 64:
			w.mine(set(slot, 3), set(larchain.Hash{}, 9), set(slot, 2))
		default:
			w.mine(set(larchain.Hash{31: 2}, byte(n)))
		}
	}
	s := w.changesOf(store, slot)
	if changes := w.scan(s.Filter); len(changes) != 5 {
		t.Fatalf("the chain has %d changes", len(changes))
	}
	n := &indexsim.Network{Chain: w.Chain}
	if err := w.compareList(n.Client(), s, w.Size()); err != nil || n.Cost().Items != 5 || n.Cost().Calls > 12 {
		t.Errorf("%v, after %+v", err, n.Cost())
	}
	n = &indexsim.Network{Chain: w.Chain, Lost: lostPages(func(id index.PageID) bool { return id.First() <= 63 && 63 <= id.Last() })}
	if err := w.compareList(n.Client(), s, w.Size()); err != nil {
		t.Errorf("without the tables over a change: %v", err)
	}
}

func TestARowThatOverflowsHidesNoChangeOfASlot(t *testing.T) {
	longtest.Skip(t)
	w, slot := withFullRows(2), larchain.Hash{}
	for n := uint64(0); (index.TermOf(larchain.SlotKey(store, slot).Path())^chainindex.SubjectOf(untouched).Term())>>(index.TermBits-9) != 0; n++ {
		binary.BigEndian.PutUint64(slot[24:], n) // until it is in the row that is filled
	}
	filler := w.executions[1][0].Accounts[1].Address
	for value := range byte(70) {
		if set := w.set(slot, larchain.Hash{31: value / 10}, sender); value%20 == 0 {
			w.mine(set, w.send(&filler, 0, nil))
		} else {
			w.mine(set)
		}
	}
	if err := w.compareList((&indexsim.Network{Chain: w.Chain}).Client(), w.changesOf(store, slot), w.Size()); err != nil {
		t.Error(err)
	}
}
