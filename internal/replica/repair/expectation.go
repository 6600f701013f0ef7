package repair

import (
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// An expectation says which items a shard should hold, going by the shards that this peer has.
type expectation struct {
	*planner.Local
	// sharding is the network's at that grain.
	sharding item.Sharding
	// blocks is the range that the network is known to have stored, and indexed that whose pages and tiles it should have.
	blocks, indexed blockset.Range
	// needsEpochs says that a pin may yet be newer than the blocks.
	needsEpochs bool
}

// expectation goes by the shards that this peer owns. If they have every block up to
// the horizon, so should the rest. Otherwise the network may hold only a part
// of the chain, and the lowest and highest block here say which.
func (r *Repairer) expectation() expectation {
	local, notice := &r.service.stock.Load().Local, r.service.posted()
	n := expectation{Local: local, sharding: r.cfg.Sharding.At(local.Grain), blocks: blockset.Range{From: 1, To: max(local.Below, 1)}}
	var seen blockset.Set
	complete, fromStart := true, true
	for _, h := range local.Held {
		owned, list := notice.StandingAt(local.Grain, h.Shard).State == custody.Owned, n.list(0, h.Shard)
		complete = complete && (!owned || n.shortfall(0, n.blocks, h.Shard, n.own(h.Shard)) == 0)
		if span := h.Positions[0].Span(); span.Len() > 0 {
			seen.Add(blockset.Through(list.Block(span.From), list.Block(span.To-1)))
			fromStart = fromStart && (!owned || span.From == list.Of(n.blocks).From)
		}
	}
	if !complete || len(seen) == 0 || notice.Counts.Shards == 0 {
		n.blocks = seen.Span()
	}
	n.needsEpochs = r.cfg.Log.Anchor().Advances()
	if fromStart && len(seen) > 0 { // Claims only count pages, which says which they are only if the index begins with the chain.
		n.indexed.To = n.indexEnd()
	}
	return n
}

// spanning returns the expectation of a network that is also known to have stored some blocks.
func (n expectation) spanning(blocks blockset.Range) expectation {
	n.blocks = blockset.Of(n.blocks).Union(blockset.Of(blocks)).Span()
	return n
}

// indexEnd returns a block below which the index has been placed, going by the most that a shard here has of it.
func (n expectation) indexEnd() (end uint64) {
	for _, h := range n.Held {
		for k := holdings.BlockKinds; k < holdings.EpochKind; k++ {
			if count, list := uint64(h.Settled[k].Count), n.list(k, h.Shard); count > list.Of(blockset.Range{To: end}).To {
				end = list.Block(count-1) + 1
			}
		}
	}
	return end
}

func (n expectation) list(k int, shard item.Shard) expected.List {
	return expected.List{Kind: holdings.Kinds[k], Sharding: n.sharding, Shard: shard}
}

func (n expectation) own(shard item.Shard) planner.Copy {
	if h := n.Holding(shard); h != nil {
		return planner.Copy{Contents: h.Settled, Positions: h.Positions, Below: n.Below}
	}
	return planner.Copy{Below: n.Below}
}

// shortfall returns how many items of the k-th kind and of some blocks the fullest of a shard's copies lacks.
func (n expectation) shortfall(k int, blocks blockset.Range, shard item.Shard, copies ...planner.Copy) int {
	fewest := math.MaxInt
	for _, c := range copies {
		due := n.list(k, shard).Of(blockset.Range{From: blocks.From, To: min(blocks.To, c.Below)})
		has := uint64(c.Contents[k].Count)
		if c.Positions[k] != nil {
			has = c.Positions[k].Within(due).Len()
		}
		fewest = min(fewest, int(due.Len()-min(has, due.Len())))
	}
	return fewest
}

// lost returns what is missing from a shard that has only some copies, of which there must be one.
func (n expectation) lost(shard item.Shard, copies ...planner.Copy) Lost {
	l := Lost{Blocks: n.shortfall(0, n.blocks, shard, copies...)}
	if n.needsEpochs {
		l.Epochs = n.shortfall(holdings.EpochKind, n.blocks, shard, copies...)
	}
	for k := holdings.BlockKinds; k < holdings.EpochKind; k++ {
		l.IndexItems += n.shortfall(k, n.indexed, shard, copies...)
	}
	return l
}

// isShort reports whether such a shard lacks blocks or has nothing, and so may have lost locators.
func (n expectation) isShort(shard item.Shard, copies ...planner.Copy) bool {
	isEmpty := !slices.ContainsFunc(copies, func(c planner.Copy) bool { return c.Contents.Count() > 0 })
	return n.shortfall(0, n.blocks, shard, copies...) > 0 || isEmpty && n.blocks.Len() > 0
}
