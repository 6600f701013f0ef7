package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

// A survey is how one shard stands, as of the present plan.
type survey struct {
	near nearCache
	// held is all that this peer has of it, and size the bytes of a whole copy.
	held holdings.Contents
	size int64
	// claimants are the live partners that say they have some of it.
	claimants []claimant
	// holders are the others on whom it belongs, and met all that the walk asked.
	holders, met []*partner
	duty         placement.Duty
	// premature are the holders whose places would still be kept for silent peers,
	// had this one heard those. It does not recruit them, or each new holder would
	// cut the patience short for the next.
	premature []transport.Contact
	// copies counts the hosts with a whole, audited copy, this one included.
	copies int
	// kept counts those of them that answer for the shard.
	kept int
	// likely counts those that seem to have most of it, before any audit. It
	// says how urgent the shard is. whole says that this peer has all of it.
	likely int
	whole  bool
	// mostHere says that this peer is among the likely.
	mostHere bool
	// spared says that enough holders have such a copy without this peer.
	spared bool
}

// elsewhere returns the likely copies of what this peer lacks.
func (s *survey) elsewhere() int {
	if s.mostHere {
		return s.likely - 1
	}
	return s.likely
}

// bereft reports whether the walk has met a silent holder. Those that have not
// been heard yet are then probably dead too, or have come to replace the dead.
func (s *survey) bereft() bool {
	return slices.ContainsFunc(s.met, func(p *partner) bool { return p.silent })
}

const (
	// A walk looks at firstReach peers, and at most at lastReach.
	firstReach = 24
	lastReach  = 384
	// takePatience is how long a nudged peer has to take a shard. It must
	// first audit the peers nearer than itself. This and the next are for a
	// shard's last copy, and grow with its [placement.Patience].
	takePatience = 15 * time.Second
	// A holder with part of a shard keeps its place for lagPatience after its
	// holdings last grew, and for longestLag in all.
	lagPatience = time.Minute
	longestLag  = 15 * time.Minute
	// maxReserves is how many newcomers beyond the radius are left without a
	// shard until it loses a holder. With more, clients would not find the holders at once.
	maxReserves = 2
	// leastHandOver is the fewest copies that a retiring peer leaves behind,
	// where the network has hosts enough but too few of them are sound.
	leastHandOver = 5
)

// A nearCache keeps the peers nearest to a shard while the table stands still.
type nearCache struct {
	contacts []transport.Contact
	reach    int
	version  uint64
}

func (c *nearCache) get(table *routing.Table, point uint64, reach int) []transport.Contact {
	if version := table.Version(); version != c.version || reach > c.reach {
		*c = nearCache{table.Nearest(point, reach), reach, version}
	}
	return c.contacts[:min(reach, len(c.contacts))]
}

// survey finds who has a shard, and on whom it belongs.
func (r *Repairer) survey(s *shard, radius uint64) {
	r.weigh(s)
	point, target := r.cfg.Sharding.Point(s.id), r.target()
	var nearest []transport.Contact
	var chosen []transport.Contact
	for reach := firstReach; ; reach *= 4 {
		nearest = s.near.get(r.cfg.Table, point, reach)
		if chosen = r.walk(s, point, radius, nearest, target); len(chosen) == target || len(nearest) < reach || reach == lastReach {
			break
		}
	}
	r.lookAhead(s, nearest)
	s.holders = s.holders[:0]
	sound := 0
	for _, c := range chosen {
		if c != r.self {
			s.holders = append(s.holders, r.partners[c.ID])
			if claimant, ok := s.claimant(r.partners[c.ID]); ok && claimant.counts() && !claimant.claim.Surplus {
				sound++
			}
		}
	}
	enough := item.Copies
	if r.retiring && len(chosen) < target {
		enough = max(len(chosen), min(leastHandOver, r.countHosts(nearest)), 1)
	}
	s.spared = sound >= enough
	for _, p := range s.holders {
		if p.summary == nil && !p.silent && p.misses == 0 && !s.bereft() {
			s.likely++
		}
	}
	s.sizeByLastResorts()

	switch {
	case s.duty == placement.Chosen:
	case s.taken && s.whole && !s.spared: // until those who displace this peer have the shard
		s.duty = placement.Chosen
	case point^uint64(r.self.ID) <= radius && (s.taken || r.cutOffAt.IsZero()):
		s.duty = placement.InRadius
	}
	for _, c := range r.bystanders(s, nearest, radius) {
		if p := r.partner(c); !slices.Contains(s.met, p) {
			s.met = append(s.met, p)
		}
	}
}

// lookAhead has the peers pinged to which the walk of an endangered shard may
// come next. It would otherwise wait out the dead among them one after another.
func (r *Repairer) lookAhead(s *shard, nearest []transport.Contact) {
	if s.likely >= safeCopies || len(s.met) == 0 || !s.bereft() && (s.held.Count() > 0 || s.likely == 0) {
		return
	}
	next := slices.Index(nearest, s.met[len(s.met)-1].contact) + 1
	r.cfg.Member.Check(nearest[next:min(next+item.Copies, len(nearest))])
}

// bystanders returns the peers that are told of a shard, chosen or not: those
// within the radius. A peer that seems cut off tells only of a last copy, and
// only the next few that answer. If they are cut off too, their walks end as
// early as its own; if just its neighbours have died, they copy the shard.
func (r *Repairer) bystanders(s *shard, nearest []transport.Contact, radius uint64) []transport.Contact {
	if r.cutOffAt.IsZero() {
		point := r.cfg.Sharding.Point(s.id)
		within := slices.IndexFunc(nearest, func(c transport.Contact) bool { return point^uint64(c.ID) > radius })
		if within < 0 {
			return nearest
		}
		return nearest[:within]
	}
	if !s.whole || s.likely > 1 {
		return nil
	}
	return placement.Choose(nearest, scarceCopies+1, r.cfg.Table.Host, func(c transport.Contact) bool { return !r.partner(c).silent })
}

// walk chooses a shard's holders among the nearest peers and this one.
func (r *Repairer) walk(s *shard, point, radius uint64, nearest []transport.Contact, target int) []transport.Contact {
	place := slices.IndexFunc(nearest, func(c transport.Contact) bool { return point^uint64(c.ID) > point^uint64(r.self.ID) })
	if place < 0 {
		place = len(nearest)
	}
	s.duty, s.met = placement.None, s.met[:0]
	// The copies left if the next silent holder is dead: for this peer's own duty, and for recruiting others.
	left, leftToRecruit := target-1, target-1
	reserves := 0
	candidates := slices.Insert(slices.Clip(nearest), place, r.self)
	chosen := placement.Choose(candidates, target, r.cfg.Table.Host, func(c transport.Contact) bool {
		if c == r.self {
			s.duty = placement.Chosen
			return !s.short && !r.retiring
		}
		p := r.partner(c)
		if p.met = true; reserves < maxReserves && point^uint64(c.ID) > radius && s.canSpare(p) {
			reserves++
			p.tie(s.id).expectedSince = time.Time{}
			return false
		}
		s.met = append(s.met, p)
		if !p.silent {
			return r.keepsPlace(s, p)
		}
		if r.awaits(p, s.absence(leftToRecruit)) {
			leftToRecruit--
		}
		patience := s.absence(left)
		if !p.heard {
			patience = placement.Patience(left, s.size) / 4 // whoever nudged this peer has done the waiting
		}
		awaited := r.awaits(p, patience)
		if awaited {
			left--
		}
		return awaited
	})
	s.premature = chosen[min(max(target-(left-leftToRecruit), 0), len(chosen)):]
	return chosen
}

// canSpare reports whether a partner would have to copy a shard that has all its holders without it.
func (s *survey) canSpare(p *partner) bool {
	_, claims := s.claimant(p)
	return s.kept >= item.Copies && !claims && !p.silent && !p.record.Failing() && (p.summary == nil || p.summary.Spare > s.size)
}

// absence returns how long a holder may be silent, with so many copies left.
// Unless those are scarce it is more than a patience, since many that fall
// silent together are noticed within seconds, and are often just cut off.
func (s *shard) absence(left int) time.Duration {
	const margin = 8 * time.Second
	patience := placement.Patience(left, s.size)
	if left <= scarceCopies {
		return patience
	}
	return min(patience+margin, placement.LongestPatience)
}

// awaits reports whether a silent partner keeps its place.
func (r *Repairer) awaits(p *partner, patience time.Duration) bool {
	return !p.record.Failing() && !r.due(p.silentSince.Add(patience))
}

// keepsPlace reports whether a partner holds a shard, or can be expected to
// soon. Doubt counts in its favour for a while, so that one slow answer does
// not bring in another holder.
func (r *Repairer) keepsPlace(s *shard, p *partner) bool {
	switch {
	case p.record.Failing(), p.misses >= missesIfCrowded, p.misses >= missesToFail && !r.crowded():
		return false
	case !p.live:
		return !r.due(p.greetedAt.Add(helloPatience))
	case p.summary == nil:
		return true
	}
	t, patience := p.tie(s.id), placement.Patience(s.likely, s.size)
	c, ok := s.claimant(p)
	if !ok || c.claim.Surplus && !c.claim.Filling {
		t.laggingSince = time.Time{}
		since(&t.expectedSince, p.hasRoom(s), r.now)
		// A peer that goes on claiming nothing at all is not waited for shard by shard.
		return p.hasRoom(s) && !r.due(cmp.Or(p.emptySince, t.expectedSince).Add(takePatience+patience))
	}
	t.expectedSince = time.Time{}
	if since(&t.laggingSince, !c.whole, r.now); c.whole {
		return true
	}
	moving := c.claim.Filling || !r.due(later(t.laggingSince, p.grewAt).Add(lagPatience+2*patience))
	return moving && !r.due(t.laggingSince.Add(longestLag))
}

func (p *partner) hasRoom(s *shard) bool { return p.summary.Spare > s.size }

// since keeps in *t the time from which a condition has held, or zero.
func since(t *time.Time, holds bool, now time.Time) {
	if !holds {
		*t = time.Time{}
	} else if t.IsZero() {
		*t = now
	}
}
