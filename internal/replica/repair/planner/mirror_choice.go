package planner

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A look at the hints is followed by a rest of restPerShard for each shard that it went through, at least.
// Looking then takes a hundredth of the time at most.
const restPerShard = time.Millisecond

// A choice is a shard that the hints expect this peer to mirror.
type choice struct {
	shard item.Shard
	// from is when it has outlasted any brief change of the hints: the time of the look after the first that named it.
	from Time
	// standIn says that they take it for an owner. It may be none, if a nearer one is not sound in the hints.
	standIn bool
	// level is the lowest at which the peer keeps it.
	level hint.Level
}

// choosing is the outcome of the last look at the hints.
type choosing struct {
	// chosen is what the peer would keep at the highest level: by level, and then the nearest first.
	chosen []*choice
	// further has the shards for which this peer lies past the eighth nearest, and among a region's number.
	further []item.Shard
	// established says that most of the peers around offer mirrors.
	established bool

	// The look was at lookedAt, and saw this region at this version of the hints. The next waits for restUntil.
	seen                []hint.Entry
	version             uint64
	own                 hint.Hint
	lookedAt, restUntil Time
}

// watchHints chooses again if the hints around this peer have changed. What is
// expected of partners depends on this peer's items too, so no look stands for ever.
func (p *Planner) watchHints() {
	m := &p.mirrors
	own := p.Hints.Own()
	self := hint.Entry{Contact: p.Self, Hint: hint.Hint{Place: own.Place, Uplink: own.Uplink, Settled: true, Level: hint.AllMirrors * hint.Level(bit(m.willing))}}
	version, urgent := p.Hints.HintsVersion(), m.lookedAt == 0 || self.Level != m.own.Level || slices.ContainsFunc(m.seen, p.isGone)
	stands := !urgent && self.Hint == m.own && p.now.Sub(m.lookedAt) < recordLife
	// Nothing signals a change, and one is likely soon after another.
	if !urgent && p.before(m.restUntil) || stands && version == m.version {
		return
	}
	region, depth := p.region(self)
	if m.version = version; stands && slices.Equal(region, m.seen) {
		return
	}
	// A peer that has helped to found a network has no settled hints to tell a brief change from.
	rest, count := usualTimeout, item.Shard(1)<<max(int(p.Sharding)-depth, 0)
	if !p.restarted {
		rest = min(rest, p.now.Sub(p.startedAt)/8)
	}
	former := m.seen
	m.seen, m.own, m.lookedAt, m.restUntil = region, self.Hint, p.now, p.now.Add(max(rest, step, time.Duration(count)*restPerShard))
	expected, offering := p.chooseMirrors(self, former, region, count), 0
	for _, e := range region {
		offering += int(bit(e.Level > 0))
		// The hints expect nothing of one that is failing, which must not clear it.
		if q := p.byID[e.ID]; q != nil && (q.shirkingSince == 0 || !e.Failing || e.Level == 0) {
			q.expected = expected[e.ID]
		}
	}
	m.established = 2*offering > len(region)
}

// isGone reports whether a peer has been silent for so long that its places have gone to others. Its mirrors
// go then too. The table keeps it for twice as long, and tight disks would make room a second time.
func (p *Planner) isGone(e hint.Entry) bool {
	q := p.byID[e.ID]
	return q != nil && q.liveness == silent && !p.before(q.since.Add(usualTimeout))
}

// chooseMirrors applies [hint.Duties] to so many shards around this peer. It
// returns the mirrors that others should have, of the shards that are near.
func (p *Planner) chooseMirrors(self hint.Entry, former, region []hint.Entry, count item.Shard) map[transport.ID][]item.Shard {
	m := &p.mirrors
	before := make(map[item.Shard]Time, len(m.chosen))
	for _, c := range m.chosen {
		before[c.shard] = c.from
	}
	m.chosen, m.further = m.chosen[:0], m.further[:0]
	expected, nearest, filled := map[transport.ID][]item.Shard{}, 0, 0
	walk := make([]hint.Entry, 0, hint.Depth)
	for i := range count {
		id := item.Shard(p.Self.ID>>(64-p.Sharding)) ^ i
		point := p.Sharding.Point(id)
		rank := rankIn(region, point, p.Self.ID)
		if rank >= item.Copies && rank < peerselect.RegionSize {
			m.further = append(m.further, id)
		}
		// The start of a walk rules most peers out, which spares the rest of it.
		ruledOut := func(n int) bool {
			return hint.RulesOut(appendNearest(walk, region, point, min(n, rank)), p.Overlay.Host, self.Hint, rank)
		}
		if rank >= hint.Depth || rank >= watchedDepth && (!m.willing || ruledOut(2*item.Copies) || ruledOut(hint.Depth/4)) {
			continue
		}
		for _, d := range hint.Duties(appendNearest(walk, region, point, hint.Depth), p.Overlay.Host) {
			if d.Entry == self {
				from, known := before[id]
				if !known {
					if from = m.restUntil; p.hasLostAHolder(point, former, region) {
						from = p.now // that one has been silent for longer already
					}
				}
				m.chosen = append(m.chosen, &choice{id, from, d.Owner, d.Least})
			}
			if !d.Owner && rank < watchedDepth && rankIn(region, point, d.ID) < watchedDepth {
				expected[d.ID] = append(expected[d.ID], id)
			}
		}
		if rank < item.Copies/2 {
			nearest, filled = nearest+1, filled+int(bit(p.holdsAny(id)))
		}
	}
	slices.SortStableFunc(m.chosen, func(a, b *choice) int { return cmp.Compare(a.level, b.level) })
	// Where many shards have no items, a mirror that is not claimed proves nothing.
	if 8*filled <= 7*nearest {
		return nil
	}
	return expected
}

// hasLostAHolder reports whether a peer that the former region gave a duty at a point has left.
func (p *Planner) hasLostAHolder(point uint64, former, region []hint.Entry) bool {
	gone := func(e hint.Entry) bool {
		_, stays := slices.BinarySearchFunc(region, e.ID, func(e hint.Entry, id transport.ID) int { return cmp.Compare(e.ID, id) })
		return !stays
	}
	return slices.ContainsFunc(former, gone) &&
		slices.ContainsFunc(hint.Duties(appendNearest(nil, former, point, hint.Depth), p.Overlay.Host), func(d hint.Duty) bool { return gone(d.Entry) })
}

func (p *Planner) holdsAny(id item.Shard) bool {
	s, _ := p.find(id)
	return s != nil && s.held.Settled.Count() > 0
}

// region returns, in order of identity, the narrowest slice around this peer that has over
// [hint.Depth] peers, and the bits that they share. A point outside it has about as many nearer.
func (p *Planner) region(self hint.Entry) (region []hint.Entry, depth int) {
	// A Sybil cluster in the slice hides what lies behind it, which costs only mirrors.
	region = p.Hints.Walk(uint64(self.ID), 2*hint.Depth+hint.Depth/2)
	if len(region) >= hint.Depth {
		shared := func(e hint.Entry) int { return bits.LeadingZeros64(uint64(e.ID ^ self.ID)) }
		depth = shared(region[hint.Depth-1])
		region = slices.DeleteFunc(region, func(e hint.Entry) bool { return shared(e) < depth })
	}
	for i := range region { // no choice depends on these
		region[i].Spares, region[i].Filling = false, false
	}
	region = append(slices.DeleteFunc(region, p.isGone), self)
	slices.SortFunc(region, func(a, b hint.Entry) int { return cmp.Compare(a.ID, b.ID) })
	return region, depth
}

// halve splits entries, which are in order and not all of one identity, into those nearer to a point and those farther.
func halve(entries []hint.Entry, point uint64) (near, far []hint.Entry) {
	mask := uint64(1) << (bits.Len64(uint64(entries[0].ID^entries[len(entries)-1].ID)) - 1)
	i := sort.Search(len(entries), func(i int) bool { return uint64(entries[i].ID)&mask != 0 })
	if point&mask == 0 {
		return entries[:i], entries[i:]
	}
	return entries[i:], entries[:i]
}

// appendNearest appends entries, nearest to a point first, until walk has n.
func appendNearest(walk, entries []hint.Entry, point uint64, n int) []hint.Entry {
	switch {
	case len(walk) >= n:
		return walk
	case entries[0].ID == entries[len(entries)-1].ID:
		return append(walk, entries[0])
	}
	near, far := halve(entries, point)
	return appendNearest(appendNearest(walk, near, point, n), far, point, n)
}

// rankIn counts the entries that are nearer to a point than one of them.
func rankIn(entries []hint.Entry, point uint64, id transport.ID) (rank int) {
	for entries[0].ID != entries[len(entries)-1].ID {
		near, far := halve(entries, point)
		if entries = near; id < near[0].ID || id > near[len(near)-1].ID {
			entries, rank = far, rank+len(near)
		}
	}
	return rank
}
