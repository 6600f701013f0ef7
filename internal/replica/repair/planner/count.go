package planner

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/placement"
)

// Copies are counted for each item, and a shard has as many as its rarest item. That needs the positions
// that each holder has. Locators have no list, and nobody gives positions while a bridge fills it.
// A copy has those items only if it has as many as any other is known to.

// A target is all that a shard is taken to contain.
type target struct {
	positions holdings.Positions
	// counts stand for the items whose positions are not known.
	counts [len(holdings.Kinds)]int
}

func (g *target) addPositions(at holdings.Positions) {
	for k, set := range at {
		if !g.positions[k].Covers(set) {
			g.positions[k] = g.positions[k].Union(set)
		}
	}
}

// addCounts takes in how many items a copy has, of the kinds in which it may have any that the positions lack.
func (g *target) addCounts(has holdings.Contents, at holdings.Positions) {
	for k, set := range at {
		if set == nil || !g.positions[k].Covers(set) {
			g.counts[k] = max(g.counts[k], has[k].Count)
		}
	}
}

// A share is how much of a target a copy has.
type share uint8

const (
	// none means that it counts for no item.
	none share = iota
	// some means that it counts for its positions.
	some
	entire
)

// shareOf compares a copy with the target. Where it has only counts to go by, enough decides.
func (g *target) shareOf(has *holdings.Contents, at *holdings.Positions, enough func(count, of int) bool) share {
	found := entire
	for k, set := range at {
		switch count := has[k].Count; {
		case !enough(count, g.counts[k]), set == nil && !enough(count, int(g.positions[k].Len())):
			return none
		case set != nil && !set.Covers(g.positions[k]):
			found = some
		}
	}
	return found
}

func isAll(count, of int) bool { return count >= of }

// isMost only ranks work. Holders that each lack a few different locators must not make a shard an emergency.
func isMost(count, of int) bool { return 4*count >= 3*of }

// A coverage counts the hosts that have a target's rarest item.
type coverage struct {
	whole hostSet
	parts []partialCopy
}

type partialCopy struct {
	host netip.Prefix
	at   holdings.Positions
}

func (c *coverage) add(host netip.Prefix, has share, at holdings.Positions) {
	switch has {
	case entire:
		c.whole.add(host)
	case some:
		c.parts = append(c.parts, partialCopy{host, at})
	case none:
	}
}

func (c *coverage) hosts(of *target) int {
	fewest := len(c.parts)
	for k := 0; k < len(of.positions) && fewest > 0; k++ {
		var parts []holdings.Part
		for _, part := range c.parts {
			if part.at[k] == nil { // its count was enough
				part.at[k] = of.positions[k]
			}
			if !c.whole.has(part.host) {
				parts = append(parts, holdings.Part{Host: part.host, Has: part.at[k]})
			}
		}
		_, hosts := holdings.Rarest(of.positions[k], parts)
		fewest = min(fewest, hosts)
	}
	return c.whole.len + fewest
}

// credits reports whether the items that a partner claims, and this peer lacks, are taken to exist. They are until they have
// been asked for and have not come. A peer that is not about to ask goes by its own copy, which nobody can inflate.
func (p *Planner) credits(s *shard, t *candidate) bool {
	asks := (p.pulls(s) && !p.before(p.settledAt) || p.before(s.invitedUntil)) && !t.summary.Distrusts
	return asks && t.promising() && !p.hasAbsorbed(t)
}

// median returns the middle size and counts of the sound claims to a shard, which a minority cannot move. It stands
// for what no list says. Surplus falls behind, so it counts only if no sound peer owns the shard.
func (s *shard) median() (size int64, counts [len(holdings.Kinds)]int) {
	var buffer [2 * hostSetSize]*holdings.Contents
	claims, owned := buffer[:0], slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.isSound() && t.owns() })
	for _, t := range s.candidates {
		if t.isSound() && (t.owns() || !owned) {
			claims = append(claims, &t.has)
		}
	}
	var room [len(buffer)]int64
	median := func(of func(*holdings.Contents) int64) int64 {
		values := room[:0]
		for _, c := range claims {
			values = append(values, of(c))
		}
		return placement.Median(values)
	}
	for k := range counts {
		counts[k] = int(median(func(c *holdings.Contents) int64 { return int64(c[k].Count) }))
	}
	return median((*holdings.Contents).Bytes), counts
}

func (t *candidate) isSound() bool {
	return t.claim != nil && t.has.Count() > 0 && t.record.Sound() && !t.claim.Mirror
}

// measures are what copies are compared with. None is less than this peer's own copy.
type measures struct {
	// place is what a holder needs to keep its place, and no liar can raise it: this peer's positions, and the medians.
	place target
	// known has the credited positions too. claimed has those, and the count of any other claim. A false one only hurries repair.
	known, claimed target
	// largest has only the largest counts.
	largest target
}

// measure sets a shard's size, and returns its measures.
func (p *Planner) measure(s *shard) (m measures) {
	m.place.positions, m.known.positions = s.held.Positions, s.held.Positions
	var unproved int64
	for _, t := range s.candidates {
		if t.claim != nil {
			unproved = max(unproved, t.has.Bytes())
		}
		if t.isSound() && !t.same && p.credits(s, t) {
			m.known.addPositions(t.claim.Positions)
			m.known.addCounts(t.has, t.claim.Positions)
		}
	}
	size, counts := s.median()
	// An unproved word gets a shard room for one pull, since it may be the last copy's.
	s.size = max(s.held.All.Bytes(), size, min(unproved, holdings.PullSize))
	for k, ours := range s.held.Settled {
		m.place.counts[k] = max(ours.Count, counts[k])
		if m.known.positions[k].Len() < uint64(m.place.counts[k]) {
			m.known.counts[k] = max(m.known.counts[k], m.place.counts[k])
		}
	}
	s.bundles, m.claimed.positions = m.place.counts[0], m.known.positions
	m.claimed.addCounts(s.held.Settled, s.held.Positions)
	m.largest.addCounts(s.held.Settled, holdings.Positions{})
	for _, t := range s.candidates {
		if t.claim != nil && !t.same && !t.discredited() {
			m.claimed.addCounts(t.has, t.claim.Positions)
			m.largest.addCounts(t.has, holdings.Positions{})
		}
	}
	return m
}

// A grade is how a copy compares with each of the measures.
type grade struct {
	known, claimed share
	place, most    bool
}

func (m *measures) grade(has *holdings.Contents, at *holdings.Positions) grade {
	return grade{
		known: m.known.shareOf(has, at, isAll), claimed: m.claimed.shareOf(has, at, isMost),
		place: m.place.shareOf(has, at, isAll) == entire, most: m.largest.shareOf(has, &holdings.Positions{}, isMost) == entire,
	}
}

// weigh works out how large a shard is, and who has it.
func (p *Planner) weigh(s *shard) {
	s.awaited, s.lostAt = 0, 0
	for _, t := range s.candidates {
		p.noteClaim(s, t)
		p.noteSynced(s, t)
		if p.isAway(t) && t.placed {
			p.await(s, t)
		}
	}
	p.weighLosses(s)
	m, timeout := p.measure(s), p.spareTimeout(0)
	var copies, likely, reported coverage
	var kept hostSet
	at, holds := s.held.Positions, s.held.All.Count() > 0
	ours := m.grade(&s.held.Settled, &at)
	s.mostHere, s.whole = holds && ours.most, holds && ours.known == entire
	if lately := s.keepUp(p.now, p.round, s.whole, s.held.All.Count()); holds && !p.local.Hidden {
		copies.add(p.host, ours.known, at)
		reported.add(p.host, max(ours.known, lately), at)
		likely.add(p.host, ours.claimed, at)
		if s.whole && s.state.Owns() {
			kept.add(p.host)
		}
	}
	for _, t := range s.candidates {
		if t.claim == nil {
			t.whole, t.complete = false, false
			continue
		}
		theirs := ours // as it is for nearly all
		if !t.same {
			theirs = m.grade(&t.has, &t.claim.Positions)
		}
		// A claim from before the horizon moved stands until it has been asked for again.
		if t.complete && !t.current {
			theirs.known, theirs.claimed = entire, entire
		}
		t.complete, t.whole = theirs.known == entire && (s.mostHere || theirs.most), theirs.place || t.whole && !t.current
		if p.keepsPace(t, &m.place, timeout) {
			if t.whole = true; p.local.Filling { // each holder is then ahead of the others in something
				theirs.known, theirs.claimed = entire, entire
			}
		}
		if t.liveness != live || t.hidden || p.bars(t) || s.near.sybilClusters.Has(s.distance(t.partner)) {
			continue
		}
		if t.claim.Mirror {
			theirs = grade{}
		}
		// A holder gives way, and may become a mirror, on its own view of the new owners. This peer's follows a little later.
		if lately := t.keepUp(p.now, p.round, theirs.known == entire, t.has.Count()); t.record.Sound() {
			copies.add(t.host, theirs.known, t.claim.Positions)
			reported.add(t.host, max(theirs.known, lately), t.claim.Positions)
		}
		if t.counts() {
			kept.add(t.host)
		}
		if !t.record.Faulted() && t.misses == 0 {
			likely.add(t.host, theirs.claimed, t.claim.Positions)
		}
	}
	s.copies, s.kept, s.likely, s.reported = copies.hosts(&m.known), kept.len, likely.hosts(&m.claimed), reported.hosts(&m.known)
	wasUrgent := s.atRisk && s.scarce()
	p.noteRescued(s)
	if s.urgentSince = cmp.Or(s.urgentSince, p.now); !wasUrgent || s.urgency == routine {
		s.urgentSince = 0
	}
}

// A lastWhole is the last plan in which a copy was whole, and how many items it had then.
//
// A growing shard leaves each holder that the bridge has passed over without its newest locators, until
// the next sync. Where different holders lack different ones, few copies are whole although every locator
// has its eight. So the count that is reported is of the items that holders have had time to get.
type lastWhole struct {
	wholeIn uint64
	had     int
	// catchUpBy is when it stops counting, if it is not whole again.
	catchUpBy Time
}

// keepUp returns [entire] if a copy lately was whole, and has lost nothing since.
func (l *lastWhole) keepUp(now Time, round uint64, whole bool, has int) share {
	if whole {
		l.wholeIn, l.had, l.catchUpBy = round, has, 0
	} else if l.wholeIn != 0 && l.wholeIn == round-1 {
		l.catchUpBy = now.Add(usualTimeout)
	}
	if has < l.had || now >= l.catchUpBy {
		return none
	}
	return entire
}

const hostSetSize = 2 * item.Copies

// A hostSet counts distinct hosts, up to its size.
type hostSet struct {
	hosts [hostSetSize]netip.Prefix
	len   int
}

func (h *hostSet) has(host netip.Prefix) bool { return slices.Contains(h.hosts[:h.len], host) }

func (h *hostSet) add(host netip.Prefix) {
	if h.len < len(h.hosts) && !h.has(host) {
		h.hosts[h.len] = host
		h.len++
	}
}
