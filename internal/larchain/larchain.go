// Package larchain defines the chain's blocks, transactions, receipts and
// state, with the one encoding and hash of each.
//
// docs/protocol/larchain.md specifies the formats.
package larchain

import "crypto/sha256"

// Rules is the version of the formats and the VM that this program follows.
// Each header names the version that its block follows.
const Rules = 1

// DefaultChainID is "LAR" in ASCII. It is the ID of the lab's chains, and of networks that were made
// before each got its own. Block 0 of every network is deployed under it, so that a seed fixes that block.
const DefaultChainID = 0x4c4152

// Limits on a valid block.
const (
	// MaxTransactions bounds the transactions in a block.
	MaxTransactions = 4000
	// MaxTransactionGas bounds the gas that one transaction may ask for.
	MaxTransactionGas = 30_000_000
	// MaxBlockGas bounds the gas that a block's transactions use together.
	MaxBlockGas = 300_000_000
	// MaxInputSize bounds a transaction's input.
	MaxInputSize = 128 << 10
	// MaxCodeSize bounds a contract's code.
	MaxCodeSize = 24 << 10
	// MaxInitCodeSize bounds the code that creates a contract.
	MaxInitCodeSize = 2 * MaxCodeSize

	// MaxBlockWeight bounds the bytes needed to replay a block, which gas does
	// not: 2,600 gas can pull in 24 KB of code. A block weighs
	// TransactionWeight and the input of each transaction, KeyWeight for each
	// distinct key that it touches, and each distinct code that it loads.
	MaxBlockWeight = 14 << 20
	// TransactionWeight covers a transaction's fixed fields and two hashes.
	TransactionWeight = 192
	// KeyWeight covers a value and a proof with 44 siblings.
	KeyWeight = 1536
)

// The first byte of everything hashed here says what it is.
const (
	tagTransaction = 0x10 + iota
	tagReceipt
	tagListNode
	tagHeader
	tagHeaderDetail
)

// CodeHash returns the hash by which an account names its code.
func CodeHash(code []byte) Hash { return sha256.Sum256(code) }
