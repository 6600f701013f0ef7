// Package ethereum says which rules an Ethereum chain follows. The packages below it store and replay
// such a chain's blocks with go-ethereum's library, which nothing else in the program imports.
package ethereum

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/proof/history"
)

// Rules are a chain's forks and its first block. They are trusted, as the root file is. Nobody may change them.
type Rules struct {
	Config *params.ChainConfig
	// OnlyRunCode has bundles leave out the code of accounts that are read and never run, so that they can be cut from another
	// client's witness. It is off because prestateTracer shows that code, and is refused without it.
	// Turn it on only to replay such witnesses; a network's members must agree on it. See journal/ethereum-bundles.md.
	OnlyRunCode bool

	genesis  *types.Block
	settings []setting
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
	spelt := *config // see [Rules.In]
	spelt.PetersburgBlock = cmp.Or(config.PetersburgBlock, config.ConstantinopleBlock)
	if err := checkConfig(&spelt); err != nil {
		return nil, err
	} else if genesis.Number.Sign() != 0 {
		return nil, fmt.Errorf("the chain must begin at block 0, not %v", genesis.Number)
	}
	return &Rules{Config: config, genesis: types.NewBlockWithHeader(genesis), settings: settingsOf(config)}, nil
}

func checkConfig(config *params.ChainConfig) error {
	switch {
	case config.ChainID == nil || config.ChainID.Sign() <= 0 || !config.ChainID.IsUint64():
		return errors.New("the chain's ID must be above 0, and have at most 64 bits")
	case config.Clique != nil:
		return errors.New("the chain uses Clique, and this program knows only Ethereum's own consensus")
	case config.BogotaTime != nil || config.PBTTime != nil:
		return errors.New("the chain has a fork after Amsterdam, which is the last that this program knows. " +
			"Without that fork in the file, the network goes on until it begins. \"geth --dev\" turns one on, unless it starts from a genesis file without it")
	}
	if err := config.CheckConfigForkOrder(); err != nil {
		return fmt.Errorf("the chain's config: %w", err)
	}
	return nil
}

// ChainID returns the number that CHAINID gives.
func (r *Rules) ChainID() uint64 { return r.Config.ChainID.Uint64() }

// Genesis returns block 0's header.
func (r *Rules) Genesis() *types.Header { return r.genesis.Header() }

// MostRead returns a bound on the bytes that some gas can pay to read in a block, from contracts of the largest size that can be deployed.
func (r *Rules) MostRead(block, time, gas uint64) uint64 {
	const proof = 4 << 10 // eight full branches
	rules := r.Config.Rules(new(big.Int).SetUint64(block), true, time)
	price, size := params.BalanceGasFrontier, uint64(params.MaxCodeSize+proof)
	if rules.IsBerlin {
		price = params.TxAccessListAddressGas
	} else if rules.IsEIP150 {
		price = params.BalanceGasEIP150
	}
	if rules.IsAmsterdam {
		size = params.MaxCodeSizeAmsterdam + proof
	}
	return min(gas/price, (1<<62)/size) * size
}

// RulesOf returns the rules in a root file, which must be of an Ethereum chain.
func RulesOf(root *history.Root) (*Rules, error) {
	config, err := ParseConfig(root.Ethereum.Config)
	if err != nil {
		return nil, err
	}
	genesis := new(types.Header)
	if err := rlp.DecodeBytes(root.Ethereum.Genesis, genesis); err != nil {
		return nil, fmt.Errorf(`"genesis_header" is damaged: %w`, err)
	}
	rules, err := NewRules(config, genesis)
	if err == nil && rules.ChainID() != root.ChainID {
		return nil, fmt.Errorf(`"chain_id" is %d, and the config's is %d`, root.ChainID, rules.ChainID())
	}
	return rules, err
}

// ForRoot returns the rules as a root file has them.
func (r *Rules) ForRoot() *history.Ethereum {
	config, _ := json.Marshal(r.Config)          // each field has a JSON form
	genesis, _ := rlp.EncodeToBytes(r.Genesis()) // and a header that has a hash has an encoding
	return &history.Ethereum{Config: config, Genesis: genesis}
}
