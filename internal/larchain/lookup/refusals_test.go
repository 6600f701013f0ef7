package lookup_test

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/larchain/lookup"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// burn returns a transaction that makes its block too heavy for holders to replay.
func (w *world) burn() *larchain.Transaction {
	tx := w.send(nil, 0, vmtest.Asm(vm.JUMPDEST, 0x4000, 0, 0, vm.MCOPY, 0, vm.JUMP))
	tx.Gas = chainindex.MaxWork + 1_000_000
	return tx
}

// rowFiller returns code that fills an address's row in the tables of 1 and of 64 blocks, and touches a key there.
func rowFiller(victim larchain.Address) []byte {
	const rowBits, topics = 9, 3800
	var near []int
	for n, term := 100, chainindex.SubjectOf(victim).Term(); len(near) < topics; n++ {
		if bits.LeadingZeros64(uint64(chainindex.SubjectOf(addressOf(uint64(n))).Term()^term)) >= rowBits {
			near = append(near, n)
		}
	}
	code := vmtest.Asm(near[0], vm.BALANCE)
	for i := 0; i < topics; i += 4 {
		code = append(code, vmtest.Asm(near[i], near[i+1], near[i+2], near[i+3], 0, 0, vm.LOG4)...)
	}
	return code
}

// withFullRows returns a chain whose blocks all fill the row of the account untouched. An early one, which is heavy, touches it too.
func withFullRows(size uint64) *world {
	const hidden = 9
	w, filler := newWorld(), rowFiller(untouched)
	const start = 32
	deploy := vmtest.Asm(len(filler), start, 0, vm.CODECOPY, len(filler), 0, vm.RETURN)
	w.mine(w.send(nil, 0, slices.Concat(deploy, make([]byte, start-len(deploy)), filler)))
	contract := w.executions[1][0].Accounts[1].Address
	for w.Size() < size {
		txs := []*larchain.Transaction{w.send(&contract, 0, nil)}
		if w.Size() == hidden {
			txs = append(txs, w.send(&untouched, 0, nil), w.burn())
		}
		w.mine(txs...)
	}
	return w
}

func TestFullRowsMakeNoAccountUnreadable(t *testing.T) {
	longtest.Skip(t)
	w := withFullRows(330)
	// No later block has the account's code. Without the tile, only the hidden one does.
	noTile := func(key item.Key) bool { return key.Kind == item.Tile }
	for name, c := range map[string]struct {
		lost  func(item.Key) bool
		trust index.Trust
		calls int
	}{
		"a key that the index names": {nil, w.Trust, 60},
		"with no attesters":          {nil, index.Trust{}, 120},
		"a key that it hides":        {noTile, w.Trust, 1100},
	} {
		n := &indexsim.Network{Chain: w.Chain, Lost: c.lost}
		err := w.compare(lookup.Client{Network: n, Trust: c.trust}.At(329), 329, larchain.AccountKey(untouched))
		if err != nil || n.Cost().Calls > c.calls {
			t.Errorf("%s: %v, after %+v", name, err, n.Cost())
		}
	}
}

func TestPagesAreLostOnlyIfEveryHolderLacksThem(t *testing.T) {
	a := ledgerChain()
	for name, has := range map[string]func(holder int, id index.PageID) bool{
		"all but the last deny":        func(holder int, _ index.PageID) bool { return holder == item.Copies-1 },
		"each has a few of the lowest": func(holder int, id index.PageID) bool { return id.Level == 0 && int(id.Number)%item.Copies == holder },
	} {
		n := &indexsim.Network{Chain: a.Chain}
		n.Lie = func(q chainindex.Question, attempt int, _ item.Part) item.Part {
			holder := n.Holder()
			holder.Pages = func(id index.PageID) *index.Page {
				if !has(attempt%item.Copies, id) {
					return nil
				}
				return n.Holder().Pages(id)
			}
			return must(holder.Answer(q))
		}
		t.Run(name, func(t *testing.T) { a.read(t, n, 500, larchain.AccountKey(untouched)) })
	}
}

// setSlots mines a block that gives the store's first slots a value, and returns their keys.
func (w *world) setSlots(count int, value byte) (keys []larchain.Key) {
	var txs []*larchain.Transaction
	for i := range count {
		slot := larchain.Hash{31: byte(i)}
		keys, txs = append(keys, larchain.SlotKey(store, slot)), append(txs, w.set(slot, larchain.Hash{31: value}, untouched))
	}
	w.mine(txs...)
	return keys
}

func TestWithNoIndexABlockProvesAllThatItTouched(t *testing.T) {
	for _, value := range []byte{7, 0} {
		w := newWorld()
		others := w.setSlots(100, 5)[30:]
		for w.Size() < 300 {
			w.mine()
		}
		keys := w.setSlots(30, value)
		s := (&indexsim.Network{Chain: w.Chain, Lost: func(key item.Key) bool { return key.Kind != item.Bundle }}).Client().At(300)
		for _, key := range keys {
			if err := w.compare(s, 300, key); err != nil {
				t.Fatalf("set to %d: %v", value, err)
			}
		}
		for _, key := range others { // the deletes have lifted some of these
			if err := w.compare(s, 300, key); err != nil && !errors.Is(err, lookup.ErrUnavailable) {
				t.Fatal(err)
			}
		}
	}
}

func TestAHeavyBlockIsFetchedOnceForAllKeysThoughItsFirstReaderLeaves(t *testing.T) {
	w := newWorld()
	keys := w.setSlots(40, 5)
	w.mine(w.burn())
	synctest.Test(t, func(t *testing.T) {
		n, shared := &indexsim.Network{Chain: w.Chain, RoundTrip: time.Second}, budget.New(2, 64<<20)
		s := n.Client().At(2)
		read := func(key larchain.Key, limit time.Duration, want error) {
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			ctx, task := shared.Start(ctx, "", time.Now().Add(limit))
			defer task.End()
			if _, err := s.Value(ctx, key); !errors.Is(err, want) {
				t.Errorf("%v: got %v, want %v", key, err, want)
			}
		}
		var readers sync.WaitGroup
		readers.Go(func() { read(keys[0], 3500*time.Millisecond, context.DeadlineExceeded) })
		time.Sleep(time.Millisecond)
		for _, key := range keys[1:20] {
			readers.Go(func() { read(key, time.Minute, nil) })
		}
		readers.Wait()
		for _, key := range keys {
			check(w.compare(s, 2, key))
		}
		if n.Cost().Items != 1 || shared.Load() != (budget.Load{}) {
			t.Errorf("the reads cost %+v, and left %+v", n.Cost(), shared.Load())
		}
	})
}
