package vm

import (
	"bytes"

	"github.com/holiman/uint256"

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

// A SlotAccess is a storage slot before and after a transaction that touched it.
type SlotAccess struct {
	Address       larchain.Address
	Slot          larchain.Hash
	Before, After larchain.Hash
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

// Hooks watch a transaction run. Any may be nil. What they are given is valid
// only until they return. An error from one ends the run.
type Hooks struct {
	// Enter and Exit surround each call and creation, even one that fails
	// before any code runs.
	Enter func(*Call) error
	Exit  func(*Result) error
	// Log sees each log, which a failure may yet undo.
	Log func(larchain.Log) error
	// Step comes before each instruction runs.
	Step func(*Step) error
	// Fault repeats a step that was paid for and then failed or reverted.
	Fault func(*Step) error
	// Tick comes about once a millisecond, and at the end. It is told the work since
	// the last tick, in units of about one gas of hashing, and the bytes that the run holds.
	Tick func(work, bytes int) error
}

// A Call is a call or a creation about to start.
type Call struct {
	// Type is CALL, CALLCODE, DELEGATECALL, STATICCALL, CREATE or CREATE2.
	Type     Op
	From, To larchain.Address
	// Value is the caller's own under DELEGATECALL, where nothing moves.
	Value uint256.Int
	Gas   uint64
	Input []byte
}

// A Result is how a call ended.
type Result struct {
	Output  []byte
	GasUsed uint64
	// Err is nil, [ErrReverted], or a failure with geth's text for it.
	Err error
}

// A Step is the machine as an instruction finds it.
type Step struct {
	PC    int
	Op    Op
	Gas   uint64 // left before the instruction
	Cost  uint64 // with the gas that a call forwards
	Depth int    // from 1
	// Address owns the storage that the code works on.
	Address    larchain.Address
	Stack      []uint256.Int // top last
	Memory     []byte
	ReturnData []byte
	// Word is what an SLOAD will read or an SSTORE will write, if Err is nil.
	Word larchain.Hash
	// Err is set if the instruction lacks the operands or the gas to run.
	Err error
}
