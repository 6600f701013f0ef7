package chain

import "github.com/larchain/tracewell/internal/proof/item"

// WholeBlock is the index in a [Position] that names a block itself.
const WholeBlock = -1

// A Position names a transaction, or a block if Index is [WholeBlock].
type Position struct {
	Block uint64
	Index int
}

// A Header is what every chain's headers have.
type Header struct {
	Number            uint64
	Time              uint64 // Unix seconds
	GasUsed, GasLimit uint64
	// TxCount is zero in an unlisted block. It may be zero in a [Block]'s Parent, since Ethereum's headers do not have it.
	TxCount int
	// Hash is the name by which users know the block, and Leaf stands for it in the history. Larchain's two are the same.
	Hash, Leaf          Hash
	ParentHash          Hash
	StateRoot           Hash // after the block
	TxRoot, ReceiptRoot Hash
}

// A Block is the verified start of a block. Nobody may change it.
type Block struct {
	Header, Parent Header
	// TxHashes has all the block's transactions, run or not. Unlisted is set if even those were too large to store.
	TxHashes []Hash
	Unlisted bool
	// Stored counts the first transactions, whose parts the bundle has. The others are [ErrNotStored].
	Stored int
	// Executions has the transactions that were run, from the first on. Those before [Options.TraceFrom] are nil.
	Executions []*Execution
	// Parts are the head, and the others that were checked.
	Parts []item.Part
	// Shapes is nil for a chain whose JSON-RPC has nothing of its own beyond these fields, as Larchain's.
	Shapes Shapes
}

// Shapes gives the values that a chain's node answers JSON-RPC with, for encoding/json.
type Shapes interface {
	// Block lists whole transactions if full is set, and otherwise their hashes. An unlisted block is [ErrNotStored].
	Block(full bool) (any, error)
	// HeaderOnly is what a subscription to newHeads gives.
	HeaderOnly() any
	// Transaction takes an index in TxHashes.
	Transaction(index int) (any, error)
	// Receipt takes one of the block's executions.
	Receipt(*Execution) any
	// MayLog reports false only if no log of the block has some address or topic. The header's bloom filter shows that.
	MayLog(entry []byte) bool
	// Genesis returns those of block 0, which has no bundle.
	Genesis() Shapes
}
