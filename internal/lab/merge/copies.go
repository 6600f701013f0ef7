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
	// hosts has the durable copies of honest peers, and mirrors their others. served has the durable copies of all that hand them out.
	hosts, mirrors, served table

	prints   map[uint64]catalog.Print // of the stored blocks
	expected []int                    // locators, by shard
	// These count the hosts with all of a shard's locators, and are nil until they are needed.
	whole, wholeServed []int
}

// A table has what each host has of each shard.
type table []map[int]holding

// A holding is what one host has of one shard.
type holding struct {
	locators int
	bundles  []byte
}

func newCopies(w *workload.Workload) *copies {
	sharding := item.Sharding(w.Sharding())
	return &copies{
		sharding: sharding, hosts: make(table, sharding.Count()), mirrors: make(table, sharding.Count()), served: make(table, sharding.Count()),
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
		h, mirror := holding{peer.Locators[i], bundles}, slices.Contains(peer.Mirrors, shard)
		if !mirror {
			c.served.add(shard, peer.Host, h)
		}
		switch {
		case peer.Liar:
		case mirror:
			c.mirrors.add(shard, peer.Host, h)
		default:
			c.hosts.add(shard, peer.Host, h)
		}
	}
	return spoiled, nil
}

// add takes in what one of a host's peers has.
func (t table) add(shard item.Shard, host int, more holding) {
	if t[shard] == nil {
		t[shard] = map[int]holding{}
	}
	h := t[shard][host]
	h.bundles = append(h.bundles, make([]byte, max(len(more.bundles)-len(h.bundles), 0))...)
	for i, bits := range more.bundles {
		h.bundles[i] |= bits
	}
	t[shard][host] = holding{max(h.locators, more.locators), h.bundles}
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
		c.whole, c.wholeServed = c.hosts.whole(c.expected), c.served.whole(c.expected)
	}
	shard, n := c.sharding.Of(item.BundleKey(block)), block>>c.sharding
	found := record.Copies{
		Block: block, Bundle: having(c.hosts[shard], n), Locator: math.MaxInt, Mirrors: having(c.mirrors[shard], n), Served: having(c.served[shard], n),
	}
	for _, shard := range locators {
		found.Locator, found.Served = min(found.Locator, c.whole[shard]), min(found.Served, c.wholeServed[shard])
	}
	return found
}

// whole counts, for each shard, the hosts that have all its locators.
func (t table) whole(expected []int) []int {
	whole := make([]int, len(t))
	for shard, hosts := range t {
		for _, h := range hosts {
			whole[shard] += int(flag(h.locators >= expected[shard]))
		}
	}
	return whole
}

// having counts the hosts that have a shard's nth bundle.
func having(hosts map[int]holding, n uint64) (count int) {
	for _, h := range hosts {
		count += int(flag(n/8 < uint64(len(h.bundles)) && h.bundles[n/8]>>(n%8)&1 == 1))
	}
	return count
}
