package repair

import (
	"context"
	"maps"
	"math/bits"
	"time"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/store"
)

const (
	// inspectEvery is the time between searches for losses. Each gives other
	// peers lookAround to show what they have of the shards that seem short.
	inspectEvery = 2 * time.Minute
	lookAround   = 40 * time.Second
	// maxInspected bounds the shards that one search goes through.
	maxInspected = 1 << 16
)

// An inspector notices what no peer has any more. Nobody nudges for a shard
// that has no holder left, so the peer nearest to each looks for itself.
type inspector struct {
	at time.Time // of the next step
	// doubtful holds the shards that seemed short, while others are asked.
	doubtful []item.Shard
	norm     norm
	// thin holds the shards that had too few locators at the last search.
	thin map[item.Shard]bool
	// rebuilt holds those whose locators have been made again, and rebuilding
	// says that this is going on.
	rebuilt    map[item.Shard]bool
	rebuilding bool
}

// A norm is what a shard should hold, going by the shards that this peer has.
type norm struct {
	sharding item.Sharding
	// blocks is the range that the network is known to have stored.
	blocks   store.Range
	locators int
}

// shortfall returns how many bundles a shard lacks, and whether it has too few locators.
func (n norm) shortfall(shard item.Shard, has holdings.Contents) (bundles int, thin bool) {
	expected := placement.BlocksIn(n.sharding, shard, n.blocks.To) - placement.BlocksIn(n.sharding, shard, n.blocks.From)
	return max(expected-has[0].Count, 0), placement.TooFew(has[1].Count, n.locators)
}

// inspect takes the next step in the search for losses, if it is time.
func (r *Repairer) inspect(ctx context.Context, shards []*shard) {
	in := &r.inspector
	if in.at.IsZero() {
		in.at = r.now.Add(inspectEvery / 2)
	}
	switch {
	case !r.due(in.at):
		return
	case in.doubtful == nil:
		in.norm = r.norm(shards)
		for _, id := range r.nearestShards() {
			if lacking, thin := in.norm.shortfall(id, r.contents.of(id, r.horizon.below)); lacking > 0 || thin {
				in.doubtful = append(in.doubtful, id)
				r.shard(id).invitedUntil, r.wake = r.now.Add(inviteFor), r.now
			}
		}
		if in.doubtful != nil {
			in.at = r.now.Add(lookAround)
			return
		}
	}
	r.reportLosses(ctx)
	in.at, in.doubtful = r.now.Add(inspectEvery), nil
}

// reportLosses counts what nobody has shown of the doubtful shards, and starts
// to rebuild one whose locators were missing the last time too.
func (r *Repairer) reportLosses(ctx context.Context) {
	in := &r.inspector
	lost, thin := 0, map[item.Shard]bool{}
	for _, id := range in.doubtful {
		s := r.shard(id)
		best, filling := r.contents.of(id, r.horizon.below), false
		for _, c := range s.claimants {
			if filling = filling || c.claim.Filling; !c.record.Failing() && best.Fewer(c.claim.Contents) {
				best = c.claim.Contents
			}
		}
		if filling {
			continue
		}
		bundles, tooFew := in.norm.shortfall(id, best)
		if lost += bundles; tooFew {
			thin[id] = true
			if in.thin[id] && !in.rebuilt[id] && !in.rebuilding && r.cutOffAt.IsZero() && !r.retiring {
				r.rebuild(ctx, id, in.norm.blocks)
			}
		}
	}
	if lost > r.stats.LostBlocks || len(thin) > r.stats.LostLocatorShards {
		r.cfg.Logger.Warn("no peer in reach has some of the data that belongs here; a bridge can publish it again",
			"blocks", lost, "locator_shards", len(thin))
	}
	maps.DeleteFunc(in.rebuilt, func(id item.Shard, _ bool) bool { return !thin[id] })
	in.thin, r.stats.LostBlocks, r.stats.LostLocatorShards = thin, lost, len(thin)
}

// norm goes by the shards that this peer answers for. If they have every block
// up to the horizon, so should the rest. Otherwise the network may hold only a
// part of the chain, and the lowest and highest block here say which.
func (r *Repairer) norm(shards []*shard) norm {
	n := norm{sharding: r.cfg.Sharding, blocks: store.Range{From: 1, To: max(r.horizon.below, 1)}}
	var locators []int
	complete, bundles := true, 0
	for _, s := range shards {
		if has := r.contents.of(s.id, r.horizon.below); s.taken {
			lacking, _ := n.shortfall(s.id, has)
			complete, bundles, locators = complete && lacking == 0, bundles+has[0].Count, append(locators, has[1].Count)
		}
	}
	if n.locators = placement.Median(locators); complete && bundles > 0 {
		return n
	}
	var seen store.Range
	for _, s := range shards {
		entries, err := r.cfg.Store.List(s.id, item.Bundle, n.blocks, s.held[0].Count)
		if err != nil || len(entries) == 0 {
			continue
		}
		if first := entries[0].Block; seen.To == 0 || first < seen.From {
			seen.From = first
		}
		seen.To = max(seen.To, entries[len(entries)-1].Block+1)
	}
	n.blocks = seen
	return n
}

// nearestShards returns the shards to which no known peer is nearer than this one.
func (r *Repairer) nearestShards() []item.Shard {
	self, width := uint64(r.self.ID), int(r.cfg.Sharding)
	near := r.cfg.Table.Nearest(self, item.Copies)
	if len(near) == 0 {
		return nil
	}
	// They lie in the subtree that holds the peers round this one, unless a whole subtree as large is empty.
	free := max(width-bits.LeadingZeros64(self^uint64(near[len(near)-1].ID))+1, 0)
	var shards []item.Shard
	for i := range item.Shard(min(1<<min(free, width), maxInspected)) {
		id := r.home() ^ i
		point := r.cfg.Sharding.Point(id)
		if rival := r.cfg.Table.Nearest(point, 1); len(rival) == 0 || point^self < point^uint64(rival[0].ID) {
			shards = append(shards, id)
		}
	}
	return shards
}
