package vm

import (
	"bytes"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
)

// An Execution is a transaction that has run, with all that it read and wrote.
// It needs neither its [Block] nor a [Reader] to run again. Nothing changes
// it, so it is safe for concurrent use.
type Execution struct {
	Env
	Index   int
	Tx      *larchain.Transaction
	Receipt larchain.Receipt
	Cost
	// Err is why the outermost call failed, or nil.
	Err error
	// CumulativeGas counts the block's transactions up to and with this one.
	CumulativeGas uint64
	// FirstLog is the number of logs that came earlier in the block.
	FirstLog int
	// Accounts and Slots are in the order of first touch, reverted calls included.
	Accounts []AccountAccess
	Slots    []SlotAccess
}

// An AccountAccess is an account before and after a transaction that touched it.
type AccountAccess struct {
	Address               larchain.Address
	Before, After         larchain.Account
	CodeBefore, CodeAfter *Code // nil for none
	// PriceOnly is set if it was read only to price steps that ran out of gas.
	PriceOnly bool
}

// Rerun runs the transaction again for hooks to watch. It fails only with an
// error that a hook returns.
func (x *Execution) Rerun(hooks Hooks) error { return x.rerun(hooks, nil) }

// Output runs the transaction again, as [Execution.Rerun] does, for what its outermost call returned
// or reverted with. That is not kept, since a block's outputs can come to 500 MB.
func (x *Execution) Output(hooks Hooks) (output []byte, err error) {
	err = x.rerun(hooks, &output)
	return output, err
}

func (x *Execution) rerun(hooks Hooks, output *[]byte) error {
	s := newState(nil)
	defer s.release()
	for _, a := range x.Accounts {
		s.addAccount(a.Address, a.Before, a.CodeBefore)
	}
	for _, slot := range x.Slots {
		s.addSlot(s.findAccount(slot.Address), new(uint256.Int).SetBytes32(slot.Slot[:]), slot.Before)
	}
	s.begin()
	m := newMachine(x.Env, s, hooks)
	defer m.release()
	result, err := m.transact(x.Tx)
	if output != nil {
		*output = bytes.Clone(result.Output)
	}
	return err
}

// These are the same on every chain.
type (
	// SlotAccess is [chain.SlotAccess].
	SlotAccess = chain.SlotAccess
	// Hooks is [chain.Hooks].
	Hooks = chain.Hooks
	// Call is [chain.Call].
	Call = chain.Call
	// Result is [chain.Result].
	Result = chain.Result
	// Step is [chain.Step].
	Step = chain.Step
	// Cost is [chain.Cost].
	Cost = chain.Cost
)
