package main

import (
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// One body and one receipt fit two states. In one the transaction writes nothing, and in the other it does.
func TestAReceiptDoesNotShowThatNothingWasWritten(t *testing.T) {
	contract := vmtest.Address(1)
	tx := &larchain.Transaction{To: &contract, Gas: 100_000}
	// Slot 1 is changed to 7, and then to what slot 0 holds. Without refunds, that costs the same either way.
	code := vmtest.Asm(7, 1, vm.SSTORE, 0, vm.SLOAD, 1, vm.SSTORE)
	run := func(first int) *vm.Execution {
		state := vm.NewMemoryState()
		vmtest.Put(state, contract, 0, code)
		state.Put(larchain.SlotKey(contract, vmtest.Word(0)), larchain.SlotValue(vmtest.Word(first)))
		state.Put(larchain.SlotKey(contract, vmtest.Word(1)), larchain.SlotValue(vmtest.Word(5)))
		x, err := vm.NewBlock(vm.Env{}, state).Apply(tx)
		if err != nil {
			t.Fatal(err)
		}
		return x
	}
	if idle, writing := run(5), run(6); idle.Receipt.Hash() != writing.Receipt.Hash() || !changedLittle(idle) || changedLittle(writing) {
		t.Errorf("the runs are %+v and %+v", idle, writing)
	}
}

// Body and receipt alone give every change of a transaction that failed or ran no code.
func TestTheSoundRulesPredictEveryChange(t *testing.T) {
	checked := 0
	for seed := range uint64(500) {
		state, txs := vmtest.Random(seed)
		block := vm.NewBlock(vm.Env{}, state)
		for _, tx := range txs {
			x, err := block.Apply(tx)
			if err != nil {
				t.Fatal(err)
			}
			if !failed(x) && !ranNoCode(x) {
				continue
			}
			checked++
			for _, a := range x.Accounts {
				want := a.Before
				if a.Address == tx.From {
					if want.Nonce++; !failed(x) {
						want.Balance.Sub(&want.Balance, &tx.Value)
					}
				}
				if !failed(x) && a.Address == *tx.To {
					want.Balance.Add(&want.Balance, &tx.Value)
				}
				if a.After != want || !changedLittle(x) {
					t.Fatalf("seed %d: %v became %+v, not %+v", seed, a.Address, a.After, want)
				}
			}
		}
	}
	if checked < 100 {
		t.Errorf("only %d transactions were checked", checked)
	}
}
