package census

import (
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// An inventory is every bundle, page and tile of which a census has found a copy. What is lost is the rest of their lists.
type inventory struct {
	sharding item.Sharding
	shards   []holdings.Positions
}

func (in inventory) listOf(k, shard int) expected.List {
	return expected.List{Kind: holdings.Kinds[k], Sharding: in.sharding, Shard: item.Shard(shard)}
}

// blocks returns those whose bundles it has, of a chain of some size.
func (in inventory) blocks(size uint64) (blocks blockset.Set) {
	found := make([]bool, size)
	for shard, has := range in.shards {
		for block := range in.listOf(0, shard).Items(has[0]) {
			found[block] = true
		}
	}
	for block, ok := range found { // in order, or the set would have a run for each block on the way
		if ok {
			blocks.Add(blockset.One(uint64(block)))
		}
	}
	return blocks
}

// index returns how many pages and tiles it has, and the block after the last that proves any.
func (in inventory) index() (items int, below uint64) {
	for shard, has := range in.shards {
		for k := holdings.BlockKinds; k < len(has); k++ {
			if items += int(has[k].Len()); len(has[k]) > 0 {
				below = max(below, in.listOf(k, shard).Block(has[k].Span().To-1)+1)
			}
		}
	}
	return items, below
}

// MissingIndex counts the pages and tiles that some blocks prove in a shard, and of which no copy was found.
func (c *Census) MissingIndex(shard item.Shard, blocks ...blockset.Range) (missing int) {
	for k := holdings.BlockKinds; k < len(holdings.Kinds); k++ {
		for _, run := range blocks {
			due := c.found.listOf(k, int(shard)).Of(run)
			missing += int(due.Len() - c.found.shards[shard][k].Within(due).Len())
		}
	}
	return missing
}

// countIndex looks for the index of the blocks that a network was given, from the first of those.
func (c *Census) countIndex(first uint64) {
	if first == 1 { // A bridge that begins there places block 0's page and the tiles.
		first = 0
	}
	c.indexed.From = first
	c.IndexItems, c.indexed.To = c.found.index()
	for shard := range item.Shard(len(c.found.shards)) {
		if missing := c.MissingIndex(shard, c.indexed); missing > 0 {
			c.LostIndex, c.LostIndexItems = append(c.LostIndex, shard), c.LostIndexItems+missing
		}
	}
}

// unindexed returns the stored blocks after the last that has a page, if the network has an index.
func (c *Census) unindexed() blockset.Range {
	if c.IndexItems == 0 {
		return blockset.Range{}
	}
	return blockset.Range{From: min(c.indexed.To, c.Stored.To), To: c.Stored.To}
}
