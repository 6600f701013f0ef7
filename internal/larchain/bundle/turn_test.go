package bundle_test

import (
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/proof/smt"
)

func TestAHolderRunsOneGreedyTransactionAtATime(t *testing.T) {
	const loop = 0x10
	code := vmtest.Asm(3<<20, vm.MLOAD)
	code = vmtest.Asm(code, slices.Repeat([]byte{byte(vm.JUMPDEST)}, loop+1-len(code)), loop, vm.JUMP)
	tx, state, parent := &larchain.Transaction{Gas: larchain.MaxTransactionGas, Input: code}, vm.NewMemoryState(), larchain.Header{Rules: larchain.Rules}
	x, err := vm.NewBlock(vm.Env{Number: 1}, state).Apply(tx)
	if err != nil {
		t.Fatal(err)
	}
	parent.StateRoot = smt.Tree{}.Root()
	h := larchain.Header{Rules: larchain.Rules, Number: 1, TxCount: 1, TxRoot: tx.Hash(), ReceiptRoot: x.Receipt.Hash(), GasUsed: x.Receipt.GasUsed, ParentHash: parent.Hash()}
	it, err := bundle.Build(larchain.DefaultChainID, parent, &larchain.Block{Header: h, Transactions: []*larchain.Transaction{tx}}, smt.Tree{}, state.Code)
	if err != nil {
		t.Fatal(err)
	}
	const checks = 4
	var (
		running sync.WaitGroup
		mu      sync.Mutex
		ticks   []int
	)
	for i := range checks {
		v := bundle.ForHolder()
		v.Halt = func() error {
			runtime.Gosched()
			mu.Lock()
			defer mu.Unlock()
			ticks = append(ticks, i)
			return nil
		}
		running.Go(func() {
			if _, err := item.Verify(v, it.Key, proven(h), it.Parts); err != nil {
				t.Error(err)
			}
		})
	}
	running.Wait()
	if all, turns := len(ticks), len(slices.Compact(ticks)); all < 50*checks || turns != checks {
		t.Errorf("%d checks took %d turns in %d ticks", checks, turns, all)
	}
}
