package plan

import (
	"slices"
	"time"
)

// A Load is what a client believes of the whole network.
type Load uint8

const (
	// Normal is any load at which asking more peers helps.
	Normal Load = iota
	// Overloaded has a fetch ask one peer at a time, and wait out that peer's queue.
	Overloaded
	// Swamped also ends a fetch that has been turned away. Asking on would only take the peers from those whom they have let in.
	Swamped
)

const (
	// A fifth of guides may feign a queue. They then bring a client to overloadedAt for 2% of the time, and to swampedAt for 0.1%.
	// The count stops at mostStrain, so that the few who get through an overload do not end it.
	overloadedAt, swampedAt, mostStrain = 3, 5, 8
	// A network is swamped only after swampedAfter, which outlasts a stall, and
	// only within swampedFor of a guide's word, so that recovery is seen as soon.
	swampedAfter, swampedFor = 2 * time.Second, time.Second
	// strainLife is how long a guide's word counts. Overload seldom passes sooner.
	strainLife = 5 * time.Second
	// usualSharers is more fetches than a client has in hand, unless it reads in bulk.
	usualSharers = 4
	// peerPatience is the longest that a peer lets a client's request wait.
	peerPatience = 250 * time.Millisecond
)

// A Strain counts the guides that were busy or had a queue, less those that had none, over all of a
// client's fetches. Peers round the key are not counted, since they could feign it. The zero Strain is ready.
type Strain struct {
	level       int
	since, last time.Time // since when it has been at overloadedAt with no long gap, and when it last changed
}

// Add takes what a fetch's guides have said since it last did.
func (s *Strain) Add(p *Planner, now time.Time) {
	guides := p.strain
	if p.strain = 0; guides == 0 {
		return
	}
	if now.Sub(s.last) > strainLife {
		s.level = 0
	}
	if s.level < overloadedAt || now.Sub(s.last) > swampedAfter {
		s.since = now
	}
	s.level, s.last = min(max(s.level+guides, 0), mostStrain), now
}

// Load returns what the guides have shown.
func (s *Strain) Load(now time.Time) Load {
	switch age := now.Sub(s.last); {
	case s.level < overloadedAt || age > strainLife:
		return Normal
	case s.level < swampedAt || age > swampedFor || now.Sub(s.since) < swampedAfter:
		return Overloaded
	}
	return Swamped
}

// weigh takes a call that was turned away or met a queue, or else was answered in time.
func (p *Planner) weigh(c *call, strained bool) {
	switch c.peer.strained = strained; {
	case !c.guiding || !p.unrelated(c.peer):
	case strained:
		p.strain++
	default:
		p.strain--
	}
}

// unrelated reports whether a peer is a guide from the other half of the space than the key, where no crowd round that can be.
func (p *Planner) unrelated(q *peer) bool {
	return q.guide && q.ID != 0 && (uint64(q.ID)^p.goal.Point)>>63 == 1
}

// witness returns the guide that should test the line once there are signs of overload, or nil.
// One that is strained is asked again only if all are, and they are several.
func (p *Planner) witness() (best *peer) {
	if p.line.Load == Normal && p.count(func(q *peer) bool { return q.strained && q.guide }) == 0 {
		return nil
	}
	strained := 0
	for _, q := range p.search.guides {
		switch {
		case !p.unrelated(q) || q.standing != unasked && q.standing != lacks && q.standing != busy:
		case !q.strained && q.standing != busy:
			return q
		case q.strained:
			if strained++; best == nil || q.tries < best.tries {
				best = q
			}
		}
	}
	if strained < overloadedAt {
		return nil
	}
	return best
}

// swamped reports whether to give up: a peer has turned the fetch away, and no other has it in hand or has begun it.
// A client that runs many fetches may be the load itself. It slows down as they wait, so they are not given up.
func (p *Planner) swamped() bool {
	inHand := func(c *call) bool { return !c.guiding && c.peer.trouble.since.IsZero() }
	return p.line.Load == Swamped && p.line.Sharers <= usualSharers && p.parts.Next() == 0 && !slices.ContainsFunc(p.calls, inHand) &&
		p.count(func(q *peer) bool { return q.standing == busy }) > 0
}
