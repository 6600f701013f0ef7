package ethereum

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
)

// A ForkHash commits to all that decides how a block runs: block 0's hash, and the config without the forks that are still to come.
// So a config that gains a fork keeps the hash of each block before it, and any other change does not.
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
