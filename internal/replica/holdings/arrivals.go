package holdings

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// FreshFor is how long a bridge has to bring a block to a shard's other holders once one
	// has it. With a poll and a sync after it, an item that it fails to bring has five copies in 45 s.
	FreshFor = 15 * time.Second
	// Arrivals are remembered for longer, so that one holder can still leave out what has only just reached another.
	rememberFor = 3 * FreshFor
	// longestLull is the longest pause between two writes of one backfill. Busy machines have shown a minute.
	longestLull = 6 * FreshFor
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

func (c Contents) with(a Arrival) Contents {
	t := &c[slices.Index(Kinds[:], a.Kind)]
	t.Count, t.Digest = t.Count+1, t.Digest+a.Digest
	return c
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
	// backfill sums up what bridges have written under the horizon. They last did so to a shard at filledAt.
	backfill map[item.Shard]Contents
	filledAt map[item.Shard]time.Time
	// The latest backfill has lasted from began to backfilledAt.
	began, backfilledAt time.Time
}

type write struct {
	at    time.Time
	items []Arrival
	// fresh is empty unless a bridge has made the write.
	fresh Blocks
}

// Pulled notes items that repair has stored.
func (a *Arrivals) Pulled(now time.Time, items []Arrival) { a.add(write{at: now, items: items}) }

// Written notes items that a bridge has stored. Those in blocks under the horizon are a backfill.
func (a *Arrivals) Written(now time.Time, items []Arrival, horizon uint64) {
	if a.backfill == nil {
		a.backfill, a.filledAt = map[item.Shard]Contents{}, map[item.Shard]time.Time{}
	}
	a.backfill = maps.Clone(a.backfill)
	var blocks Blocks
	for _, it := range items {
		if blocks = append(blocks, store.Range{From: it.Block, To: it.Block + 1}); it.Block < horizon {
			if now.Sub(a.backfilledAt) > longestLull {
				a.began = now
			}
			a.backfill[it.Shard], a.filledAt[it.Shard], a.backfilledAt = a.backfill[it.Shard].with(it), now, now
		}
	}
	// Every summary joins these, and a shared backfill has a block for each locator.
	a.add(write{now, items, Union(blocks).coarsen(maxFresh)})
}

func (a *Arrivals) add(w write) {
	a.writes, a.count = append(a.writes, w), a.count+len(w.items)
	for a.count > maxArrivals || len(a.writes) > 0 && w.at.Sub(a.writes[0].at) >= rememberFor {
		a.count -= len(a.writes[0].items)
		a.writes = a.writes[1:]
	}
}

// Backfill sums up all that bridges have written under the horizon, by shard. The map never changes.
func (a *Arrivals) Backfill() map[item.Shard]Contents { return a.backfill }

// Filling reports whether a backfill is under way, and has lately written to a shard.
func (a *Arrivals) Filling(now time.Time, shard item.Shard) bool {
	return now.Sub(a.filledAt[shard]) < longestLull && now.Before(a.BackfillEnds())
}

// BackfillEnds returns when the latest backfill is taken to be over, unless more is written.
// The longer it has lasted, the likelier a pause is only a lull.
func (a *Arrivals) BackfillEnds() time.Time {
	return a.backfilledAt.Add(min(max(2*a.backfilledAt.Sub(a.began), FreshFor), longestLull))
}

// Fresh returns the blocks under a horizon that are fresh here. Past [maxFresh] ranges, it adds the shortest gaps.
func (a *Arrivals) Fresh(now time.Time, below uint64) Blocks {
	var fresh Blocks
	for _, w := range a.writes {
		for _, r := range w.fresh {
			if now.Sub(w.at) < FreshFor && r.From < below {
				fresh = append(fresh, store.Range{From: r.From, To: min(r.To, below)})
			}
		}
	}
	return Union(fresh).coarsen(maxFresh)
}

// within sums up the arrivals in some blocks, by shard.
func (a *Arrivals) within(now time.Time, blocks Blocks) map[item.Shard]Contents {
	if len(blocks) == 0 {
		return nil
	}
	sums := map[item.Shard]Contents{}
	for _, w := range a.writes {
		if now.Sub(w.at) >= rememberFor {
			continue
		}
		for _, it := range w.items {
			if blocks.has(it.Block) {
				sums[it.Shard] = sums[it.Shard].with(it)
			}
		}
	}
	return sums
}

// Mark says in this peer's answer to a request which blocks are fresh here, which shards
// are filling, and which part of each claim is in flight.
func (a *Arrivals) Mark(now time.Time, q SummaryRequest, s *Summary) {
	s.Fresh = a.Fresh(now, q.Below)
	inFlight := a.within(now, Union(q.Fresh, s.Fresh))
	for i, c := range s.Claims {
		s.Claims[i].Filling = a.Filling(now, c.Shard)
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
	ours, baselines := a.within(now, Union(q.Fresh, s.Fresh)), make([]Contents, len(s.Claims))
	for i, c := range s.Claims {
		baselines[i] = c.Contents.Minus(c.InFlight).Plus(ours[c.Shard]).Minus(a.backfill[c.Shard])
	}
	return baselines
}

// Blocks is a set of blocks, as ranges that are in order and do not overlap.
type Blocks []store.Range

// Union returns the blocks that are in any of some ranges.
func Union(sets ...Blocks) (union Blocks) {
	all := slices.Concat(sets...)
	slices.SortFunc(all, func(a, b store.Range) int { return cmp.Compare(a.From, b.From) })
	for _, r := range all {
		if n := len(union); n > 0 && r.From <= union[n-1].To {
			union[n-1].To = max(union[n-1].To, r.To)
		} else {
			union = append(union, r)
		}
	}
	return union
}

func (b Blocks) has(block uint64) bool {
	i := sort.Search(len(b), func(i int) bool { return b[i].To > block })
	return i < len(b) && b[i].From <= block
}

func (b Blocks) overlaps(other Blocks) bool {
	return slices.ContainsFunc(b, func(r store.Range) bool {
		return slices.ContainsFunc(other, func(o store.Range) bool { return r.From < o.To && o.From < r.To })
	})
}

// coarsen fills the shortest gaps, until so many ranges are left.
func (b Blocks) coarsen(limit int) Blocks {
	if len(b) <= limit {
		return b
	}
	gaps := make([]uint64, len(b)-1)
	for i := range gaps {
		gaps[i] = b[i+1].From - b[i].To
	}
	slices.Sort(gaps)
	filled := gaps[:len(b)-limit]
	longest := filled[len(filled)-1]
	equals := len(filled) - slices.Index(filled, longest) // the gaps of just that length to fill
	coarse := append(make(Blocks, 0, limit), b[0])
	for _, r := range b[1:] {
		last := &coarse[len(coarse)-1]
		switch gap := r.From - last.To; {
		case gap == longest && equals > 0:
			equals--
			fallthrough
		case gap < longest:
			last.To = r.To
		default:
			coarse = append(coarse, r)
		}
	}
	return coarse
}
