package gateway

import (
	"context"
	"encoding/binary"
	"strconv"

	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
)

// Tools that fork a chain keep its state on disk under its chain ID. This file has what they tell networks apart by.

func (a api) chainID(_ context.Context, p jsonrpc.Params) (any, error) {
	return quantity(a.backend.Chain().ID()), p.Read(0)
}

func (a api) netVersion(_ context.Context, p jsonrpc.Params) (any, error) {
	return strconv.FormatUint(a.backend.Chain().ID(), 10), p.Read(0)
}

// difficultyOf tells a block from any other of its number, for chains that share an ID: copies of one network, and all
// that have [larchain.DefaultChainID]. Foundry drops a cache whose block had another difficulty, and no opcode reads that.
func difficultyOf(block larchain.Hash) quantity {
	return quantity(binary.BigEndian.Uint64(block[:]) >> 16) // exact in JavaScript
}
