package ethereum

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/larchain/tracewell/internal/proof/history"
)

// A ForkHash commits to all that decides how a block runs: block 0's hash, and the config without the forks that are still to come.
// So a config that gains a fork keeps the hash of each block before it, and any other change does not. See also [Rules.In].
type ForkHash [16]byte

// A setting is one field of a config, or one entry of its schedule of blobs.
type setting struct {
	line []byte // NAME=JSON, and a newline
	// The setting is in force from this block, or this time. With neither, it always is.
	block, time *big.Int
}

// defaultsToAnother has the forks that go with another if a config leaves them out. So to name a later start changes the blocks before.
var defaultsToAnother = []string{"petersburgBlock", "eip170Block", "eip170Time"}

// settingsOf lists a config by the names in its JSON, so that no field can be missed when go-ethereum gains one.
func settingsOf(config *params.ChainConfig) (settings []setting) {
	var fields, blobs map[string]json.RawMessage
	text, _ := json.Marshal(config) // each field has a JSON form
	_ = json.Unmarshal(text, &fields)
	_ = json.Unmarshal(fields["blobSchedule"], &blobs) // which may be absent
	number := func(name string) *big.Int {
		n, _ := new(big.Int).SetString(string(fields[name]), 10)
		return n
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		s := setting{line: fmt.Appendf(nil, "%s=%s\n", name, fields[name])}
		switch {
		case name == "blobSchedule":
			continue
		case slices.Contains(defaultsToAnother, name):
		case strings.HasSuffix(name, "Block"):
			s.block = number(name)
		case strings.HasSuffix(name, "Time"):
			s.time = number(name)
		}
		settings = append(settings, s)
	}
	for _, fork := range slices.Sorted(maps.Keys(blobs)) {
		if from := number(fork + "Time"); from != nil {
			settings = append(settings, setting{line: fmt.Appendf(nil, "blobSchedule.%s=%s\n", fork, blobs[fork]), time: from})
		}
	}
	return settings
}

// ForkHash returns the hash that holds at a block.
func (r *Rules) ForkHash(h *types.Header) ForkHash {
	sum, time := sha256.New(), new(big.Int).SetUint64(h.Time)
	sum.Write(r.genesis.Hash().Bytes())
	for _, s := range r.settings {
		if (s.block == nil || s.block.Cmp(h.Number) <= 0) && (s.time == nil || s.time.Cmp(time) <= 0) {
			sum.Write(s.line)
		}
	}
	return ForkHash(sum.Sum(nil))
}

// In returns a genesis file's rules as the network of a root file, which may be nil, signs them. They replay every block alike.
//
// Some fields count in the hash from block 0 on, though a chain gains them with a later fork, or on geth's advice.
// Where such a field changes no replay, the network keeps the value that it began with.
func (r *Rules) In(root *history.Root) *Rules {
	if root == nil || root.Ethereum == nil {
		return r
	}
	var first params.ChainConfig // which may have a fork that this program does not know
	if json.Unmarshal(root.Ethereum.Config, &first) != nil {
		return r
	}
	c := *r.Config
	// These decide only which blocks are valid, and attesters ask their own nodes about that.
	c.DepositContractAddress, c.TerminalTotalDifficulty, c.Ethash = first.DepositContractAddress, first.TerminalTotalDifficulty, first.Ethash
	if c.DAOForkBlock == nil {
		c.DAOForkSupport = first.DAOForkSupport
	}
	c.PetersburgBlock = spelling(c.PetersburgBlock, first.PetersburgBlock, c.ConstantinopleBlock)
	if c.EIP170Time == nil {
		c.EIP170Block = spelling(c.EIP170Block, first.EIP170Block, c.EIP158Block)
	}
	signed := *r
	signed.Config, signed.settings = &c, settingsOf(&c)
	return &signed
}

// Extends reports whether the rules have every setting of an Ethereum chain's root file, unchanged.
func (r *Rules) Extends(root *history.Root) bool {
	old, err := RulesOf(root)
	return err == nil && !slices.ContainsFunc(old.settings, func(was setting) bool {
		return !slices.ContainsFunc(r.settings, func(is setting) bool { return bytes.Equal(is.line, was.line) })
	})
}

// spelling returns a fork's first block as it was first written, if that means the same as now. Where it is left out, it is another fork's.
func spelling(now, first, other *big.Int) *big.Int {
	if a, b := cmp.Or(now, other), cmp.Or(first, other); a != nil && b != nil && a.Cmp(b) == 0 {
		return first
	}
	return now
}
