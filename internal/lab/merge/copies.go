package merge

import (
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/lab/catalog"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

// copies counts what the sweeps found.
//
// Bundles are counted one by one. Locators are too many for that, but every one
// that a sweep counted was verified and distinct, so a peer that has as many of
// a shard as the chain has, has them all. A peer with fewer counts for none, which
// makes the figure a lower bound.
type copies struct {
	sharding item.Sharding
	// hosts has the durable copies, and mirrors the others, by shard.
	hosts, mirrors []map[int]holding

	prints   map[uint64]catalog.Print // of the stored blocks
	expected []int                    // locators, by shard
	whole    []int                    // hosts with all of a shard's locators; nil until it is needed
}

// A holding is what one host has of one shard.
type holding struct {
	locators int
	bundles  []byte
}

func newCopies(w *workload.Workload) *copies {
	sharding := item.Sharding(w.Sharding())
	return &copies{
		sharding: sharding, hosts: make([]map[int]holding, sharding.Count()), mirrors: make([]map[int]holding, sharding.Count()),
		prints: map[uint64]catalog.Print{}, expected: make([]int, sharding.Count()),
	}
}

// differ reports whether some bundles of a shard are not those that the bridges read.
// If one of them never counted as stored, there is nothing to compare with.
func (c *copies) differ(shard item.Shard, bundles []byte, held catalog.Print) bool {
	var want catalog.Print
	for n := range uint64(8 * len(bundles)) {
		if bundles[n/8]>>(n%8)&1 == 0 {
			continue
		}
		p, stored := c.prints[c.sharding.FirstBlock(shard)+n<<c.sharding]
		if !stored {
			return false
		}
		want = want.Plus(p)
	}
	return want != held
}

// add returns the shards in which the peer has a false bundle. None of their bundles counts.
func (c *copies) add(peer *record.Holdings) (spoiled []item.Shard, _ error) {
	for i, shard := range peer.Shards {
		bundles, err := hex.DecodeString(peer.Bundles[i])
		if err != nil || uint32(shard) >= c.sharding.Count() {
			return nil, fmt.Errorf("it has a shard %d with the bundles %q", shard, peer.Bundles[i])
		}
		if c.differ(shard, bundles, peer.Prints[i]) {
			spoiled, bundles = append(spoiled, shard), nil
		}
		hosts := c.hosts
		if slices.Contains(peer.Mirrors, shard) {
			hosts = c.mirrors
		}
		if hosts[shard] == nil {
			hosts[shard] = map[int]holding{}
		}
		h := hosts[shard][peer.Host]
		if len(h.bundles) > len(bundles) {
			h.bundles, bundles = bundles, h.bundles
		}
		for i, bits := range h.bundles {
			bundles[i] |= bits
		}
		hosts[shard][peer.Host] = holding{max(h.locators, peer.Locators[i]), bundles}
	}
	return spoiled, nil
}

// expect notes the shards of a stored block's locators.
func (c *copies) expect(locators []item.Shard) {
	for _, shard := range locators {
		c.expected[shard]++
	}
}

// of returns a block's copies, once every holding and block has been noted.
func (c *copies) of(block uint64, locators []item.Shard) record.Copies {
	if c.whole == nil {
		c.whole = make([]int, len(c.hosts))
		for shard, hosts := range c.hosts {
			for _, h := range hosts {
				c.whole[shard] += int(flag(h.locators >= c.expected[shard]))
			}
		}
	}
	found := record.Copies{Block: block, Locator: math.MaxInt}
	for _, shard := range locators {
		found.Locator = min(found.Locator, c.whole[shard])
	}
	shard, n := c.sharding.Of(item.BundleKey(block)), block>>c.sharding
	found.Bundle, found.Mirrors = having(c.hosts[shard], n), having(c.mirrors[shard], n)
	return found
}

// having counts the hosts that have a shard's nth bundle.
func having(hosts map[int]holding, n uint64) (count int) {
	for _, h := range hosts {
		count += int(flag(n/8 < uint64(len(h.bundles)) && h.bundles[n/8]>>(n%8)&1 == 1))
	}
	return count
}
