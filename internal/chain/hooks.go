package chain

import (
	"errors"

	"github.com/holiman/uint256"
)

// ErrReverted is the failure of a call that ran REVERT.
var ErrReverted = errors.New("execution reverted")

// Hooks watch a transaction run. Any may be nil. What they are given is valid
// only until they return. An error from one ends the run.
type Hooks struct {
	// Enter and Exit surround each call and creation, even one that fails
	// before any code runs.
	Enter func(*Call) error
	Exit  func(*Result) error
	// Log sees each log, which a failure may yet undo.
	Log func(Log) error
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
	// Type is CALL, CALLCODE, DELEGATECALL, STATICCALL, CREATE or CREATE2, or SELFDESTRUCT on a chain that has it.
	Type     Op
	From, To Address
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
	Address    Address
	Stack      []uint256.Int // top last
	Memory     []byte
	ReturnData []byte
	// Word is what an SLOAD will read or an SSTORE will write, if Err is nil.
	Word Hash
	// Err is set if the instruction lacks the operands or the gas to run.
	Err error
}
