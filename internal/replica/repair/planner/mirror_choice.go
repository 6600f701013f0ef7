package planner

import (
	"cmp"
	"math/bits"
	"slices"
	"sort"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// After choosing mirrors, the planner pauses for [urgentTimeout], or for
// pausePerShard for each shard that it went through, up to a [longestPause]. In
// a large network some hint has always changed, and choosing then takes a
// ten-thousandth of the time.
const pausePerShard = 40 * time.Millisecond

// A mirrorChoice is a shard that the hints expect this peer to mirror.
type mirrorChoice struct {
	shard item.Shard
	// since is when the hints began to expect that.
	since Time
	// asOwner says that the hints take this peer for an owner. It may not be
	// one, if they wrongly rule out a nearer peer.
	asOwner bool
	// level is the lowest level at which the peer keeps this mirror.
	level hint.Level
}

// A mirrorSelection is the result of the last [Planner.chooseMirrors].
type mirrorSelection struct {
	// chosen is what the peer would keep at the highest level: by level, and then the nearest first.
	chosen []*mirrorChoice
	// established says that most of the peers around offer mirrors.
	established bool

	// The selection was made at lookedAt, from the entries seen and this peer's
	// own hint, at this version of the hints. The next waits for backoffUntil.
	seen                   []hint.Entry
	version                uint64
	own                    hint.Hint
	lookedAt, backoffUntil Time
}

// watchHints chooses this peer's mirrors again, and works out which its
// partners should have, if the hints around it have changed. The result depends
// on this peer's items too, so it is also renewed after a [recordLife].
func (p *Planner) watchHints() {
	m := &p.mirrors
	self := hint.Entry{Contact: p.Self, Hint: p.Hints.Own()}
	if self.Ready, self.Level = true, 0; m.enabled {
		self.Level = hint.AllMirrors
	}
	version, stands := p.Hints.HintsVersion(), self.Hint == m.own && p.now.Sub(m.lookedAt) < recordLife
	// Pause between selections, since one change of the hints is soon followed
	// by another.
	if stands && (p.before(m.backoffUntil) || version == m.version) {
		return
	}
	region, depth := p.region(self)
	if m.version = version; stands && slices.Equal(region, m.seen) {
		return
	}
	count := item.Shard(1) << max(int(p.Sharding)-depth, 0)
	former := m.seen
	m.seen, m.own, m.lookedAt, m.backoffUntil = region, self.Hint, p.now, p.now.Add(min(max(urgentTimeout, time.Duration(count)*pausePerShard), longestPause))

	expected, offering := p.chooseMirrors(self, region, count), 0
	for _, e := range region {
		offering += int(bit(e.Level > 0))
		// The hints expect no mirrors of a failing partner. Keep the old
		// expectation, or failing would clear it.
		if q := p.byID[e.ID]; q != nil && (q.shortSince == 0 || !e.Failing || e.Level == 0) {
			q.expected = expected[e.ID]
		}
	}
	p.expediteReplacements(former, region)
	m.established = 2*offering > len(region)
}

// chooseMirrors applies [hint.Duties], the rule by which clients find mirrors,
// to the count shards nearest to this peer, and records those that fall to it.
// It returns the mirrors that other peers should have among the near shards, so
// that they can be checked.
func (p *Planner) chooseMirrors(self hint.Entry, region []hint.Entry, count item.Shard) map[transport.ID][]item.Shard {
	m := &p.mirrors
	before := make(map[item.Shard]Time, len(m.chosen))
	for _, c := range m.chosen {
		before[c.shard] = c.since
	}
	m.chosen = m.chosen[:0]
	expected, nearest, filled := map[transport.ID][]item.Shard{}, 0, 0
	walk := make([]hint.Entry, 0, hint.Depth)
	for i := range count {
		id := item.Shard(p.Self.ID>>(64-p.Sharding)) ^ i
		point := p.Sharding.Point(id)
		rank := rankIn(region, point, p.Self.ID)
		// The nearest few peers are usually enough to rule this one out, which
		// saves ordering the rest.
		ruledOut := func(n int) bool {
			return rank >= n && hint.RulesOut(appendNearest(walk, region, point, n), p.Overlay.Host, self.Hint, rank)
		}
		if rank >= hint.Depth || rank >= watchedDepth && (!m.enabled || ruledOut(2*item.Copies) || ruledOut(hint.Depth/4)) {
			continue
		}
		for _, d := range hint.Duties(appendNearest(walk, region, point, hint.Depth), p.Overlay.Host) {
			if d.Entry == self {
				m.chosen = append(m.chosen, &mirrorChoice{id, cmp.Or(before[id], p.now), d.Owner, d.Least})
			}
			if !d.Owner && rank < watchedDepth && rankIn(region, point, d.ID) < watchedDepth {
				expected[d.ID] = append(expected[d.ID], id)
			}
		}
		if rank < item.Copies/2 {
			nearest, filled = nearest+1, filled+int(bit(p.holdsAny(id)))
		}
	}
	slices.SortStableFunc(m.chosen, func(a, b *mirrorChoice) int { return cmp.Compare(a.level, b.level) })
	// Where many shards have no items, a mirror that is not claimed proves nothing.
	if 8*filled <= 7*nearest {
		return nil
	}
	return expected
}

// expediteReplacements lets a newly chosen mirror start without the wait of
// [Planner.isStable], if one of the shard's holders has left the table. That
// holder has already been silent for longer than the wait.
func (p *Planner) expediteReplacements(former, region []hint.Entry) {
	gone := func(d hint.Duty) bool {
		_, stays := slices.BinarySearchFunc(region, d.ID, func(e hint.Entry, id transport.ID) int { return cmp.Compare(e.ID, id) })
		return !stays
	}
	walk := make([]hint.Entry, 0, hint.Depth)
	for _, c := range p.mirrors.chosen {
		if c.since == p.now && len(former) > 0 &&
			slices.ContainsFunc(hint.Duties(appendNearest(walk, former, p.Sharding.Point(c.shard), hint.Depth), p.Overlay.Host), gone) {
			c.since = p.now.Add(-normalTimeout)
		}
	}
}

// holdsAny reports whether this peer has any item of a shard below the horizon.
func (p *Planner) holdsAny(id item.Shard) bool {
	s, _ := p.find(id)
	return s != nil && s.held.BelowHorizon.Count() > 0
}

// region returns the peers from which mirrors are worked out, sorted by ID:
// this peer and those that share the longest prefix with it that at least
// [hint.Depth] others have. depth is that prefix's length in bits. Any shard
// outside the prefix has about as many nearer peers, so this peer would not
// mirror it.
func (p *Planner) region(self hint.Entry) (region []hint.Entry, depth int) {
	// A Sybil cluster can hide the peers behind it, which affects only mirrors.
	region = p.Hints.Walk(uint64(self.ID), 2*hint.Depth+hint.Depth/2)
	if len(region) >= hint.Depth {
		shared := func(e hint.Entry) int { return bits.LeadingZeros64(uint64(e.ID ^ self.ID)) }
		depth = shared(region[hint.Depth-1])
		region = slices.DeleteFunc(region, func(e hint.Entry) bool { return shared(e) < depth })
	}
	region = append(region, self)
	slices.SortFunc(region, func(a, b hint.Entry) int { return cmp.Compare(a.ID, b.ID) })
	return region, depth
}

// halve splits entries at the highest bit in which their IDs differ. By XOR
// distance, every entry of near is then closer to point than any of far.
// entries must be sorted by ID, and have at least two different IDs.
func halve(entries []hint.Entry, point uint64) (near, far []hint.Entry) {
	mask := uint64(1) << (bits.Len64(uint64(entries[0].ID^entries[len(entries)-1].ID)) - 1)
	i := sort.Search(len(entries), func(i int) bool { return uint64(entries[i].ID)&mask != 0 })
	if point&mask == 0 {
		return entries[:i], entries[i:]
	}
	return entries[i:], entries[:i]
}

// appendNearest appends entries to walk, nearest to point first, until walk has
// n. entries is sorted by ID, so halving it gives that order with no sort.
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

// rankIn counts the entries that are nearer to point than the entry with id is.
// entries is sorted by ID.
func rankIn(entries []hint.Entry, point uint64, id transport.ID) (rank int) {
	for entries[0].ID != entries[len(entries)-1].ID {
		near, far := halve(entries, point)
		if entries = near; id < near[0].ID || id > near[len(near)-1].ID {
			entries, rank = far, rank+len(near)
		}
	}
	return rank
}
