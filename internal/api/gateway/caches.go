package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"strings"

	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/larchain"
)

// Tools that fork a chain keep its state on disk under its chain ID, and Larchain's rules give
// every network the same. This file keeps them from taking one network's state for another's.

// difficultyOf tells a block from any other of its number. Foundry drops a cache whose
// block had another environment, and this is the part of that which no opcode reads.
func difficultyOf(block larchain.Hash) quantity {
	return quantity(binary.BigEndian.Uint64(block[:]) >> 16) // exact in JavaScript
}

type chainIDKey struct{}

// withOwnChainID tells Hardhat's engine a chain ID that stands for one network. It compares
// nothing else, and runs a fork's blocks under a chain ID of its own.
func withOwnChainID(h http.Handler, network string) http.Handler {
	sum := sha256.Sum256([]byte(network))
	id := quantity(1<<48 | binary.BigEndian.Uint64(sum[:])>>16)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.UserAgent(), "edr ") {
			r = r.WithContext(context.WithValue(r.Context(), chainIDKey{}, id))
		}
		h.ServeHTTP(w, r)
	})
}

func chainID(ctx context.Context, p jsonrpc.Params) (any, error) {
	if id, ok := ctx.Value(chainIDKey{}).(quantity); ok {
		return id, p.Read(0)
	}
	return quantity(larchain.ChainID), p.Read(0)
}
