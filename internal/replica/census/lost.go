package census

import (
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// An inventory is every bundle, page, tile and epoch of which a census has found a copy. What is lost is the rest of their lists.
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
		for position := range has[0].Values() {
			found[in.listOf(0, shard).Block(position)] = true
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
		for k := holdings.BlockKinds; k < holdings.EpochKind; k++ {
			if items += int(has[k].Len()); has[k].Span().To > in.listOf(k, shard).Of(blockset.Range{To: below}).To {
				below = in.listOf(k, shard).Block(has[k].Span().To-1) + 1
			}
		}
	}
	return items, below
}

// MissingIndex returns the pages and tiles that some blocks prove, and of which no copy was found.
func (c *Census) MissingIndex(blocks blockset.Set) expected.Set {
	return c.missing(blocks, holdings.BlockKinds, holdings.EpochKind)
}

// MissingEpochs returns the epochs that end with some blocks, and of which no copy was found.
func (c *Census) MissingEpochs(blocks blockset.Set) expected.Set {
	return c.missing(blocks, holdings.EpochKind, len(holdings.Kinds))
}

func (c *Census) missing(blocks blockset.Set, firstKind, endKind int) expected.Set {
	missing := expected.Set{}
	for shard, has := range c.found.shards {
		for k := firstKind; k < endKind; k++ {
			list := c.found.listOf(k, shard)
			if lacks := list.OfAll(blocks).Minus(has[k]); len(lacks) > 0 {
				missing[list] = lacks
			}
		}
	}
	return missing
}

// First returns the lowest block that the network is known to have been given, or 0 if it has none.
func (c *Census) First() uint64 { return c.Lost.Union(blockset.Of(c.Stored)).Span().From }

// countIndex counts the pages and tiles. A network that keeps an index has lost those that it lacks from some block to its newest.
func (c *Census) countIndex(from uint64, kept bool) {
	var below uint64
	if c.IndexItems, below = c.found.index(); !kept || c.Stored.Len() == 0 {
		return
	}
	due := expected.Indexed(max(c.First(), from), c.Stored.To-1)
	c.unindexed = blockset.Range{From: min(max(below, due.From), due.To), To: due.To}
	c.lostIndex = c.MissingIndex(blockset.Of(blockset.Range{From: due.From, To: c.unindexed.From}))
	c.LostIndexItems = c.lostIndex.Len()
}

// countEpochs counts the lost epochs that some stored block from a number on needs under a newer pin.
func (c *Census) countEpochs(from uint64) {
	if c.Stored.Len() > 0 {
		end := item.EpochEnd((c.Stored.To - 1) / history.EpochSize)
		c.lostEpochs = c.MissingEpochs(blockset.Of(blockset.Through(max(c.First(), from), min(end, c.Newest))))
		c.LostEpochs = c.lostEpochs.Len()
	}
}

// Losses are what a census has found on no host, or on too few.
type Losses struct {
	Blocks           blockset.Set
	Index, Epochs    expected.Set
	Locators, Scarce []item.Shard
}

// Losses returns those of the whole network.
func (c *Census) Losses() Losses {
	return Losses{c.Lost, c.lostIndex, c.lostEpochs, slices.Clone(c.LostLocators), c.Scarce}
}

// Common returns the losses that two censuses share. One census is not one moment, so it can miss what is on its way.
func (l Losses) Common(m Losses) Losses {
	return Losses{
		l.Blocks.Minus(l.Blocks.Minus(m.Blocks)), l.Index.Common(m.Index), l.Epochs.Common(m.Epochs),
		common(l.Locators, m.Locators), common(l.Scarce, m.Scarce),
	}
}

func (m member) keepsIndex() bool {
	return slices.ContainsFunc(m.claims, func(c holdings.Claim) bool { return c.Contents[2].Count+c.Contents[3].Count > 0 })
}
