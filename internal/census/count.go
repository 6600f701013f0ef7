package census

import (
	"context"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/store"
)

// A copyOf is one sound peer's claim to one shard.
type copyOf struct {
	remote   holdings.Remote
	contents holdings.Contents
}

// count works out a census from what the members have proved.
func (t *Taker) count(ctx context.Context, members []member, size uint64) *Census {
	c := &Census{Peers: len(members), Newest: size - 1, Lost: []Span{}, LostLocators: []item.Shard{}, Copies: []int{}}
	hosts := map[netip.Prefix]bool{}
	shards := map[item.Shard][]copyOf{}
	for _, m := range members {
		if hosts[t.table.Host(m.remote.Peer)] = true; !m.sound {
			c.Failing++
			continue
		}
		for _, claim := range m.claims {
			if c.Loading = c.Loading || claim.Filling; claim.Contents.Count() > 0 {
				shards[claim.Shard] = append(shards[claim.Shard], copyOf{m.remote, claim.Contents})
			}
		}
	}
	c.Hosts = len(hosts)
	c.Stored, c.Lost = spans(t.blocksFound(ctx, shards, size))

	holed := map[item.Shard]bool{}
	for _, span := range c.Lost {
		for i := range min(span.Len(), uint64(t.sharding.Count())) {
			holed[t.sharding.Of(item.BundleKey(span.First+i))] = true
		}
	}
	locators := make([]int, t.sharding.Count())
	for shard, copies := range shards {
		locators[shard] = reference(copies, 1)
	}
	usual := placement.Median(slices.Clone(locators))
	for shard := range item.Shard(t.sharding.Count()) {
		thin := holed[shard] || placement.TooFew(locators[shard], usual)
		if thin {
			c.LostLocators = append(c.LostLocators, shard)
		}
		if thin || len(shards[shard]) > 0 {
			n := t.wholeCopies(shards[shard])
			c.Copies = append(c.Copies, make([]int, max(n+1-len(c.Copies), 0))...)
			c.Copies[n]++
		}
	}
	return c
}

// reference returns how many items of the kth kind a whole copy has.
func reference(copies []copyOf, k int) int {
	counts := make([]int, len(copies))
	for i, c := range copies {
		counts[i] = c.contents[k].Count
	}
	return placement.Median(counts)
}

func (t *Taker) wholeCopies(copies []copyOf) int {
	bundles, locators := reference(copies, 0), reference(copies, 1)
	whole := func(c copyOf) bool {
		return placement.Whole(c.contents[0].Count, bundles) && placement.Whole(c.contents[1].Count, locators)
	}
	return len(placement.Choose(copies, len(copies), func(c copyOf) netip.Prefix { return t.table.Host(c.remote.Peer) }, whole))
}

// blocksFound says for each block whether a sound peer claims it. Block numbers
// say what a shard should hold, so only one that falls short need be listed.
func (t *Taker) blocksFound(ctx context.Context, shards map[item.Shard][]copyOf, size uint64) []bool {
	found := make([]bool, size)
	step := uint64(t.sharding.Count())
	var short []item.Shard
	for shard, copies := range shards {
		if reference(copies, 0) != placement.BlocksIn(t.sharding, shard, size) {
			short = append(short, shard)
			continue
		}
		for block := t.sharding.FirstBlock(shard); block < size; block += step {
			found[block] = true
		}
	}
	var mu sync.Mutex
	each(len(short), func(i int) {
		var listed []holdings.Tally
		for _, c := range shards[short[i]] {
			if c.contents[0].Count == 0 || slices.ContainsFunc(listed, c.contents[0].Same) {
				continue
			}
			entries, err := c.remote.Entries(ctx, holdings.Slice{Shard: short[i], Kind: item.Bundle, Blocks: store.Range{To: size}})
			if err != nil || len(entries) < c.contents[0].Count {
				continue // another with the same tally may answer
			}
			listed = append(listed, c.contents[0])
			mu.Lock()
			for _, e := range entries {
				found[e.Block] = true
			}
			mu.Unlock()
		}
	})
	return found
}

// spans returns the blocks from the first found to the last, and the gaps between.
func spans(found []bool) (stored *Span, lost []Span) {
	lost = []Span{}
	for i, ok := range found {
		switch block := uint64(i); {
		case !ok:
		case stored == nil:
			stored = &Span{block, block}
		default:
			if block > stored.Last+1 {
				lost = append(lost, Span{stored.Last + 1, block - 1})
			}
			stored.Last = block
		}
	}
	return stored, lost
}
