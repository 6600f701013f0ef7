package repair

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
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
// That one may lie, so the others round it look for lost locators too, each a search later than the one before.
func (r *Repairer) watchForLosses(ctx context.Context) {
	rebuilder := r.startRebuilder(ctx)
	var wasThin []item.Shard
	var lacked map[item.Shard]int // the searches in a row since a shard's locators were last seen, here or elsewhere
	for rest := searchRest / 2; beat.Sleep(ctx, rest) == nil; rest = searchRest {
		norm := r.norm()
		rebuilder.usual.Store(int64(norm.locators))
		var short []duty
		short, lacked = r.shortShards(norm, lacked)
		lost, thin := r.search(ctx, norm, short)
		for _, d := range short {
			if !slices.Contains(thin, d.shard) {
				delete(lacked, d.shard)
			}
		}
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

// A duty is a shard that this peer looks after, behind so many nearer peers.
type duty struct {
	shard  item.Shard
	behind int
}

// shortShards returns those that this peer lacks, and whose turn it is to look for. It
// counts one more search for each whose locators it lacks, given the counts so far.
func (r *Repairer) shortShards(n norm, before map[item.Shard]int) (short []duty, lacked map[item.Shard]int) {
	lacked = map[item.Shard]int{}
	for _, d := range r.duties() {
		has, _ := holdings.ContentsOf(r.cfg.Store, d.shard, n.below)
		lacking, tooFew := n.shortfall(d.shard, has)
		if tooFew {
			lacked[d.shard] = before[d.shard] + 1
		}
		if lacked[d.shard] > d.behind || lacking > 0 && d.behind == 0 {
			short = append(short, d)
		}
	}
	return short, lacked
}

// search lists the shards of which nobody shows enough locators, and counts the lost blocks of those to which this peer is nearest.
func (r *Repairer) search(ctx context.Context, n norm, short []duty) (lost int, thin []item.Shard) {
	if len(short) == 0 {
		return 0, nil
	}
	shards := make([]item.Shard, len(short))
	for i, d := range short {
		shards[i] = d.shard
	}
	r.tell(ctx, func() bool { r.planner.Consider(r.now(), shards); return true })
	counted := make(chan struct{})
	count := func() bool {
		defer close(counted)
		for _, d := range short {
			if best, filling := r.planner.Best(d.shard); !filling {
				lacking, tooFew := n.shortfall(d.shard, best)
				if d.behind == 0 {
					lost += lacking
				}
				if tooFew {
					thin = append(thin, d.shard)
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

// duties returns the shards to which this peer is among the eight nearest, or within the radius, which a crowd cannot fill.
func (r *Repairer) duties() (duties []duty) {
	self, width := uint64(r.cfg.Self.ID), int(r.cfg.Sharding)
	near := r.cfg.Table.Nearest(self, item.Copies)
	if len(near) == 0 {
		return nil
	}
	// They lie in the subtree that holds the peers around this one, unless a whole subtree as large is empty.
	free := max(width-bits.LeadingZeros64(self^uint64(near[len(near)-1].ID))+1, 0)
	radius := r.cfg.Table.Radius(item.Copies)
	for i := range item.Shard(min(1<<min(free, width), maxSearched)) {
		id := item.Shard(self>>(64-width)) ^ i
		point := r.cfg.Sharding.Point(id)
		nearer := slices.DeleteFunc(r.cfg.Table.Nearest(point, item.Copies), func(c transport.Contact) bool { return point^uint64(c.ID) > point^self })
		if len(nearer) < item.Copies || point^self <= radius {
			duties = append(duties, duty{id, len(nearer)})
		}
	}
	return duties
}
