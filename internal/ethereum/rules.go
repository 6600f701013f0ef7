// Package ethereum says which rules an Ethereum chain follows. The packages below it store and replay
// such a chain's blocks with go-ethereum's library, which nothing else in the program imports.
package ethereum

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// Rules are a chain's forks and its first block. They are trusted, as the root file is. Nobody may change them.
type Rules struct {
	Config *params.ChainConfig
	// OnlyRunCode has bundles leave out the code of accounts that are read and never run, so that they can be cut from another
	// client's witness. It is off because prestateTracer shows that code, and is refused without it.
	// Turn it on only to replay such witnesses; a network's members must agree on it. See journal/ethereum-bundles.md.
	OnlyRunCode bool

	genesis *types.Block
}

// ParseConfig reads the "config" of a genesis file. An unknown field may be a fork or an engine, so it is an error.
func ParseConfig(text []byte) (*params.ChainConfig, error) {
	config, decoder := new(params.ChainConfig), json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(config); err != nil {
		return nil, fmt.Errorf(`the chain's config is not one that this program knows; "geth dumpgenesis" prints it without disused fields: %w`, err)
	}
	return config, nil
}

// NewRules refuses a chain whose blocks this program could not replay.
func NewRules(config *params.ChainConfig, genesis *types.Header) (*Rules, error) {
	switch {
	case config.ChainID == nil || config.ChainID.Sign() <= 0 || !config.ChainID.IsUint64():
		return nil, errors.New("the chain's ID must be above 0, and have at most 64 bits")
	case config.Clique != nil:
		return nil, errors.New("the chain uses Clique, and this program knows only Ethereum's own consensus")
	case config.BogotaTime != nil || config.PBTTime != nil:
		return nil, errors.New("the chain has a fork after Amsterdam, which is the last that this program knows")
	case genesis.Number.Sign() != 0:
		return nil, fmt.Errorf("the chain must begin at block 0, not %v", genesis.Number)
	}
	if err := config.CheckConfigForkOrder(); err != nil {
		return nil, fmt.Errorf("the chain's config: %w", err)
	}
	return &Rules{Config: config, genesis: types.NewBlockWithHeader(genesis)}, nil
}

// ChainID returns the number that CHAINID gives.
func (r *Rules) ChainID() uint64 { return r.Config.ChainID.Uint64() }

// Genesis returns block 0's header.
func (r *Rules) Genesis() *types.Header { return r.genesis.Header() }

// A ForkHash is EIP-2124's checksum of block 0's hash, and of the forks since then.
type ForkHash [4]byte

// ForkHash returns the checksum that holds at a block.
func (r *Rules) ForkHash(h *types.Header) ForkHash {
	return forkid.NewID(r.Config, r.genesis, h.Number.Uint64(), h.Time).Hash
}
