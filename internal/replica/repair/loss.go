package repair

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// A search for losses gives the planner lookAround to find who has the shards
	// that seem short, and then rests. A shard must be short twice to be rebuilt,
	// which leaves repair over two minutes to bring it from a holder.
	lookAround = 40 * time.Second
	searchRest = 2 * time.Minute
	// maxSearched bounds the shards that one search goes through.
	maxSearched = 1 << 16
)

// watchForLosses notices what no peer has any more. Nobody nudges for a shard
// that has no holder left, so the peer nearest to each looks for itself.
func (r *Repairer) watchForLosses(ctx context.Context) {
	rebuilder := r.startRebuilder(ctx)
	var wasThin []item.Shard
	for rest := searchRest / 2; beat.Sleep(ctx, rest) == nil; rest = searchRest {
		norm := r.norm()
		rebuilder.usual.Store(int64(norm.locators))
		lost, thin := r.search(ctx, norm)
		stats := r.service.Stats()
		if lost > stats.LostBlocks || len(thin) > stats.LostLocatorShards {
			r.cfg.Logger.Warn("no peer in reach has some of the data that belongs here; a bridge can publish it again",
				"blocks", lost, "locator_shards", len(thin))
		}
		r.service.count(func(s *Stats) { s.LostBlocks, s.LostLocatorShards = lost, len(thin) })
		if !stats.CutOff && !stats.Retiring {
			twice := slices.DeleteFunc(wasThin, func(id item.Shard) bool { return !slices.Contains(thin, id) })
			rebuilder.order(twice, norm.blocks)
		}
		wasThin = thin
	}
}

// search counts the blocks that nobody shows of this peer's nearest shards, and lists those with too few locators.
func (r *Repairer) search(ctx context.Context, n norm) (lost int, thin []item.Shard) {
	short := slices.DeleteFunc(r.nearestShards(), func(id item.Shard) bool {
		has, _ := holdings.ContentsOf(r.cfg.Store, id, n.below)
		lacking, tooFew := n.shortfall(id, has)
		return lacking == 0 && !tooFew
	})
	if len(short) == 0 {
		return 0, nil
	}
	r.tell(ctx, func() bool { r.planner.Consider(r.now(), short); return true })
	counted := make(chan struct{})
	count := func() bool {
		defer close(counted)
		for _, id := range short {
			if best, filling := r.planner.Best(id); !filling {
				lacking, tooFew := n.shortfall(id, best)
				if lost += lacking; tooFew {
					thin = append(thin, id)
				}
			}
		}
		return false
	}
	if beat.Sleep(ctx, lookAround) == nil && r.tell(ctx, count) {
		<-counted
	}
	return lost, thin
}

// A norm is what a shard should hold, going by the shards that this peer has.
type norm struct {
	sharding item.Sharding
	below    uint64
	// blocks is the range that the network is known to have stored.
	blocks   store.Range
	locators int
}

// shortfall returns how many bundles a shard lacks, and whether it has too few locators.
func (n norm) shortfall(shard item.Shard, has holdings.Contents) (bundles int, thin bool) {
	expected := placement.BlocksIn(n.sharding, shard, n.blocks.To) - placement.BlocksIn(n.sharding, shard, n.blocks.From)
	return max(expected-has[0].Count, 0), placement.TooFew(has[1].Count, n.locators)
}

// norm goes by the shards that this peer owns. If they have every block up to
// the horizon, so should the rest. Otherwise the network may hold only a part
// of the chain, and the lowest and highest block here say which.
func (r *Repairer) norm() norm {
	r.service.mu.Lock()
	shards, below := r.service.notice.Shards, r.service.below
	r.service.mu.Unlock()
	n := norm{sharding: r.cfg.Sharding, below: below, blocks: store.Range{From: 1, To: max(below, 1)}}
	var locators []int
	complete, bundles := true, 0
	for _, s := range shards {
		if has, _ := holdings.ContentsOf(r.cfg.Store, s.Shard, below); s.State == planner.Owned {
			lacking, _ := n.shortfall(s.Shard, has)
			complete, bundles, locators = complete && lacking == 0, bundles+has[0].Count, append(locators, has[1].Count)
		}
	}
	if n.locators = placement.Median(locators); complete && bundles > 0 {
		return n
	}
	var seen store.Range
	for _, s := range shards {
		if entries, _ := r.cfg.Store.List(s.Shard, item.Bundle, n.blocks, int(below>>n.sharding)+1); len(entries) > 0 {
			if first := entries[0].Block; seen.To == 0 || first < seen.From {
				seen.From = first
			}
			seen.To = max(seen.To, entries[len(entries)-1].Block+1)
		}
	}
	n.blocks = seen
	return n
}

// nearestShards returns the shards to which no known peer is nearer than this one.
func (r *Repairer) nearestShards() []item.Shard {
	self, width := uint64(r.cfg.Self.ID), int(r.cfg.Sharding)
	near := r.cfg.Table.Nearest(self, item.Copies)
	if len(near) == 0 {
		return nil
	}
	// They lie in the subtree that holds the peers around this one, unless a whole subtree as large is empty.
	free := max(width-bits.LeadingZeros64(self^uint64(near[len(near)-1].ID))+1, 0)
	var shards []item.Shard
	for i := range item.Shard(min(1<<min(free, width), maxSearched)) {
		id := item.Shard(self>>(64-width)) ^ i
		point := r.cfg.Sharding.Point(id)
		if rival := r.cfg.Table.Nearest(point, 1); len(rival) == 0 || point^self < point^uint64(rival[0].ID) {
			shards = append(shards, id)
		}
	}
	return shards
}
