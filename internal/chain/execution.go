package chain

import (
	"unsafe"

	"github.com/holiman/uint256"
)

// An Execution is a transaction that has run on proved state, with all that it read and wrote. It
// needs nothing of its block to run again. Nothing changes it, so it is safe for concurrent use.
type Execution struct {
	Runner
	Hash, BlockHash Hash
	// Number and Time are the block's.
	Number, Time uint64
	Index        int
	Tx           *Transaction
	Receipt      Receipt
	Cost
	// Err is why the outermost call failed, or nil.
	Err error
	// CumulativeGas counts the block's transactions up to and with this one.
	CumulativeGas uint64
	// FirstLog is the number of logs that came earlier in the block.
	FirstLog int
	// Precompiles has the addresses at which the block's rules run one. Larchain has none.
	Precompiles []Address
	// Fee is what the sender paid for gas and blobs. It is nil where gas is free.
	Fee *uint256.Int
	// Accounts and Slots are in the order of first touch, reverted calls included. Unread accounts come last.
	Accounts []AccountAccess
	Slots    []SlotAccess
}

// A Runner is the part of an [Execution] that only its chain understands.
type Runner interface {
	// Rerun runs the transaction again for hooks to watch. It fails only with an error that a hook returns.
	Rerun(Hooks) error
	// Size returns about the bytes that the runner holds, besides the code that its block loaded.
	Size() int
}

// A Transaction is what every chain's transactions have. It has no hash: only the chain can work that out.
type Transaction struct {
	From  Address
	To    *Address // nil creates a contract
	Nonce uint64
	Gas   uint64
	Value uint256.Int
	Input []byte
}

// A Receipt is the outcome of a transaction.
type Receipt struct {
	Failed  bool
	GasUsed uint64
	Logs    []Log
}

// A Log is an event that a contract emitted and no failure undid.
type Log struct {
	Address Address
	Topics  []Hash
	Data    []byte
}

// An Account is what the state holds for an address. The zero Account is the same as none.
type Account struct {
	Nonce   uint64
	Balance uint256.Int
	Code    []byte
}

// An AccountAccess is an account before and after a transaction that touched it.
type AccountAccess struct {
	Address       Address
	Before, After Account
	// Only Ethereum sets the rest. Unread says that the account was called and never read: it is unchanged, and Before and After are not its values.
	Unread bool
	// Cleared says that it was deleted with all its storage, of which [Execution.Slots] has only what was read.
	Cleared bool
	// HadNoStorage is set if that is known of the time before the transaction.
	HadNoStorage bool
}

// A SlotAccess is a storage slot before and after a transaction that touched it.
type SlotAccess struct {
	Address       Address
	Slot          Hash
	Before, After Hash
	// PriceOnly is set if it was read only to price steps that ran out of gas.
	PriceOnly bool
}

// A Cost is what a run of a transaction takes.
type Cost struct {
	// Work is what it reports to [Hooks.Tick] in all, and Memory the most bytes.
	Work, Memory int
	// Calls counts its calls and creations, and CallBytes their inputs and outputs.
	Calls, CallBytes int
}

// Footprint returns about the bytes that the execution holds, besides the code that its block loaded.
func (x *Execution) Footprint() int {
	return x.Size() + int(unsafe.Sizeof(*x)) + len(x.Accounts)*int(unsafe.Sizeof(AccountAccess{}))
}
