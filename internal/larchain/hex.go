package larchain

import "github.com/larchain/tracewell/internal/chain"

// These are the same on every chain.
type (
	// Address is [chain.Address].
	Address = chain.Address
	// Hash is [chain.Hash].
	Hash = chain.Hash
	// Bytes is [chain.Bytes].
	Bytes = chain.Bytes
	// Quantity is [chain.Quantity].
	Quantity = chain.Quantity
	// Amount is [chain.Amount].
	Amount = chain.Amount
	// Log is [chain.Log].
	Log = chain.Log
)

// AppendHex is [chain.AppendHex].
func AppendHex(b, v []byte) []byte { return chain.AppendHex(b, v) }

// AppendQuantity is [chain.AppendQuantity].
func AppendQuantity(b []byte, v uint64) []byte { return chain.AppendQuantity(b, v) }
