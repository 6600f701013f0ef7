package holdings

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
)

const (
	// FreshFor is how long a bridge has to bring a block to a shard's other holders once one
	// has it. With a poll and a sync after it, an item that it fails to bring has five copies in 45 s.
	FreshFor = 15 * time.Second
	// Arrivals are remembered for longer, so that one holder can still leave out what has only just reached another.
	rememberFor = 3 * FreshFor
	// longestWritePause is the longest pause between two writes of one backfill. Busy machines have shown a minute.
	longestWritePause = 6 * FreshFor
	// maxArrivals bounds the memory, to 1 MB. It is FreshFor of the fastest load.
	maxArrivals = 1 << 15
)

// An Arrival is an item that has just been stored.
type Arrival struct {
	Shard item.Shard
	Kind  item.Kind
	Block uint64
	// Digest is that of a tally of this item alone.
	Digest uint64
}

// Arrivals remembers what a peer has lately stored. It does no I/O.
//
// While a bridge writes, no two holders of a shard have the same tallies, and a
// gap among old items hides behind the items in flight. So a block is fresh for
// [FreshFor] after a bridge has written to it, and two holders leave out of their
// comparison the arrivals in blocks that are fresh at either. What still differs
// has sat on one of them for that long. Older items are never left out, whatever
// is said to be fresh.
type Arrivals struct {
	writes []write // oldest first
	count  int
	// backfill sums up what bridges have written under the horizon, by groups of grain. A backfill last wrote to one at filledAt.
	grain    item.Grain
	backfill map[item.Shard]Contents
	filledAt map[item.Shard]time.Time
	// The latest backfill has lasted from began to backfilledAt.
	began, backfilledAt time.Time
}

// A write is items that were stored together. Each poll goes through all that are remembered, so they are laid out for that.
type write struct {
	at     time.Time
	shards []item.Shard
	items  []arrived // by block
	// fresh is empty unless a bridge has made the write.
	fresh blockset.Set
}

type arrived struct {
	block, digest uint64
	shard         int32 // among the write's
	kind          uint8 // among Kinds
}

func newWrite(now time.Time, items []Arrival) write {
	w, places := write{at: now, items: make([]arrived, len(items))}, map[item.Shard]int32{}
	for i, it := range items {
		place, ok := places[it.Shard]
		if !ok {
			place = int32(len(w.shards))
			places[it.Shard], w.shards = place, append(w.shards, it.Shard)
		}
		w.items[i] = arrived{it.Block, it.Digest, place, uint8(slices.Index(Kinds[:], it.Kind))}
	}
	slices.SortFunc(w.items, func(a, b arrived) int { return cmp.Compare(a.block, b.block) })
	return w
}

// tally adds the write's items in some blocks to the sums of their groups.
func (w write) tally(sums map[item.Shard]Contents, grain item.Grain, blocks blockset.Set) {
	var room [64]Contents
	parts := slices.Grow(room[:0], len(w.shards))[:len(w.shards)]
	for _, it := range w.items {
		for len(blocks) > 0 && blocks[0].To <= it.block {
			blocks = blocks[1:]
		}
		if len(blocks) > 0 && blocks[0].From <= it.block {
			t := &parts[it.shard][it.kind]
			t.Count, t.Digest = t.Count+1, t.Digest+it.digest
		}
	}
	for i, part := range parts {
		if group := grain.Group(w.shards[i]); part != (Contents{}) {
			sums[group] = sums[group].Plus(part)
		}
	}
}

// Pulled notes items that repair has stored.
func (a *Arrivals) Pulled(now time.Time, items []Arrival) { a.add(newWrite(now, items)) }

// Written notes items that a bridge has stored, of a chain with so many blocks. They are a backfill if they are
// under the horizon, or too old for a bridge to treat as new, as when this peer has only just heard of a long chain.
func (a *Arrivals) Written(now time.Time, items []Arrival, horizon, blocks uint64) {
	if a.backfill == nil {
		a.backfill, a.filledAt = map[item.Shard]Contents{}, map[item.Shard]time.Time{}
	}
	w, old := newWrite(now, items), map[item.Shard]Contents{}
	a.backfill = maps.Clone(a.backfill)
	w.tally(a.backfill, a.grain, blockset.Set{{To: horizon}})
	// The chain may have grown while the items were on their way.
	w.tally(old, a.grain, blockset.Set{{To: max(horizon, blocks-min(blocks, 2*placement.TipDepth))}})
	if len(old) > 0 && now.Sub(a.backfilledAt) > longestWritePause {
		a.began = now
	}
	for shard := range old {
		a.filledAt[shard], a.backfilledAt = now, now
	}
	for _, it := range w.items {
		w.fresh.Add(blockset.One(it.block))
	}
	// Every summary joins these, and a shared backfill has a block for each locator.
	w.fresh = w.fresh.Coarsen(maxFresh)
	a.add(w)
}

func (a *Arrivals) add(w write) {
	a.writes, a.count = append(a.writes, w), a.count+len(w.items)
	for a.count > maxArrivals || len(a.writes) > 0 && w.at.Sub(a.writes[0].at) >= rememberFor {
		a.count -= len(a.writes[0].items)
		a.writes = a.writes[1:]
	}
}

// Regroup sets the grain of [Arrivals.Backfill], which then begins afresh, and of [Arrivals.Filling].
func (a *Arrivals) Regroup(grain item.Grain) {
	if grain == a.grain {
		return
	}
	filledAt := map[item.Shard]time.Time{}
	for was, at := range a.filledAt {
		for group := range a.grain.Overlaps(was, grain) {
			if at.After(filledAt[group]) {
				filledAt[group] = at
			}
		}
	}
	a.grain, a.backfill, a.filledAt = grain, map[item.Shard]Contents{}, filledAt
}

// Backfill sums up all that bridges have written under the horizon, by shard. The map never changes.
func (a *Arrivals) Backfill() map[item.Shard]Contents { return a.backfill }

// Filling reports whether a backfill is under way, and has lately written to a shard.
func (a *Arrivals) Filling(now time.Time, shard item.Shard) bool {
	return now.Sub(a.filledAt[shard]) < longestWritePause && now.Before(a.BackfillEnds())
}

func (a *Arrivals) fillingAt(now time.Time, grain item.Grain, group item.Shard) bool {
	for own := range grain.Overlaps(group, a.grain) {
		if a.Filling(now, own) {
			return true
		}
	}
	return false
}

// BackfillEnds returns when the latest backfill is taken to be over, unless more is written.
// The longer it has lasted, the likelier it is to resume after a pause.
func (a *Arrivals) BackfillEnds() time.Time {
	return a.backfilledAt.Add(min(max(2*a.backfilledAt.Sub(a.began), FreshFor), longestWritePause))
}

// Fresh returns the blocks under a horizon that are fresh here. Past [maxFresh] ranges, it adds the shortest gaps.
func (a *Arrivals) Fresh(now time.Time, below uint64) blockset.Set {
	var fresh, spare blockset.Set
	for _, w := range a.writes {
		if now.Sub(w.at) < FreshFor && len(w.fresh) > 0 {
			fresh, spare = fresh.UnionInto(spare, w.fresh), fresh
		}
	}
	return fresh.Within(blockset.Range{To: below}).Coarsen(maxFresh)
}

// within sums up the arrivals in some blocks, by shard.
func (a *Arrivals) within(now time.Time, grain item.Grain, blocks blockset.Set) map[item.Shard]Contents {
	if len(blocks) == 0 {
		return nil
	}
	sums := map[item.Shard]Contents{}
	for _, w := range a.writes {
		if now.Sub(w.at) < rememberFor {
			w.tally(sums, grain, blocks)
		}
	}
	return sums
}

// Mark says in this peer's answer to a request which blocks are fresh here, which shards
// are filling, and which part of each claim is in flight.
func (a *Arrivals) Mark(now time.Time, q SummaryRequest, s *Summary) {
	s.Fresh = a.Fresh(now, q.Below)
	inFlight := a.within(now, q.Grain, q.Fresh.Union(s.Fresh))
	for i, c := range s.Claims {
		s.Claims[i].Filling = a.fillingAt(now, q.Grain, c.Shard)
		if part := inFlight[c.Shard]; !c.Contents.Fewer(part) { // unless it has been lost or dropped since
			s.Claims[i].InFlight = part
		}
	}
}

// Baselines returns a baseline for each claim of another peer's answer to a request.
//
// A baseline, plus this peer's [Arrivals.Backfill] at any later time, is what the other
// peer would hold if it had just the same items in flight as this one. Call it on a copy
// of the arrivals from when the request was made, which later writes do not change.
func (a *Arrivals) Baselines(now time.Time, q SummaryRequest, s *Summary) []Contents {
	ours, baselines := a.within(now, q.Grain, q.Fresh.Union(s.Fresh)), make([]Contents, len(s.Claims))
	for i, c := range s.Claims {
		baselines[i] = c.Contents.Minus(c.InFlight).Plus(ours[c.Shard]).Minus(a.backfill[c.Shard])
	}
	return baselines
}
