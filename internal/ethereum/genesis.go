package ethereum

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/params"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/base/textfile"
)

// maxGenesisFile has room for about a million accounts.
const maxGenesisFile = 256 << 20

// LoadGenesis reads a chain's genesis file, and refuses a chain that a network could not hold.
func LoadGenesis(path string) (*core.Genesis, *Rules, error) {
	text, err := textfile.Read(path, maxGenesisFile)
	if err != nil {
		return nil, nil, fmt.Errorf("reading the genesis file: %w", err)
	}
	genesis, rules, err := ParseGenesis(text)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return genesis, rules, nil
}

// ParseGenesis is [LoadGenesis] for the text of such a file.
func ParseGenesis(text []byte) (genesis *core.Genesis, rules *Rules, err error) {
	var file struct{ Config json.RawMessage }
	if err := textfile.UnmarshalJSON(text, &file); err != nil {
		return nil, nil, fmt.Errorf("not a genesis file: %w", err)
	} else if file.Config == nil {
		return nil, nil, errors.New(`not a genesis file in geth's format: it has no "config"`)
	}
	config, err := ParseConfig(file.Config)
	if err != nil {
		return nil, nil, err
	}
	genesis = new(core.Genesis)
	if err := json.Unmarshal(text, genesis); err != nil {
		return nil, nil, fmt.Errorf("not a genesis file in geth's format: %w", err)
	}
	if err := checkConfig(config); err != nil { // geth makes block 0 by the config
		return nil, nil, err
	}
	genesis.Config = config
	err = panics.Catch(func() (err error) { // as geth does for a negative balance
		rules, err = NewRules(config, genesis.ToBlock().Header())
		return err
	})
	if err == nil && rules.genesis.Hash() == params.MainnetGenesisHash {
		err = errors.New("this is Ethereum's mainnet, which is too large: one copy of its bundles would grow by about 13 TB a year")
	}
	if err != nil {
		return nil, nil, err
	}
	return genesis, rules, nil
}
