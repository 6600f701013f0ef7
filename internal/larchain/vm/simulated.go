package vm

import (
	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// Simulated marks a transaction that is only tried, as by eth_call. Its nonce is ignored, and its sender may be a contract.
type Simulated struct {
	// Overrides replaces the words that are the same in every block of the chain, by the opcode that pushes each.
	Overrides map[Op]uint256.Int
}

// fixed returns the word of an opcode for something that Larchain's headers lack.
func (e *Env) fixed(op Op) uint256.Int {
	if e.Simulated != nil {
		if word, ok := e.Simulated.Overrides[op]; ok {
			return word
		}
	}
	switch op {
	case GASLIMIT:
		return uint256.Int{larchain.MaxBlockGas}
	case BLOBBASEFEE:
		return uint256.Int{1} // Ethereum's least
	}
	return uint256.Int{}
}
