package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// maxProofs bounds those that run at once. Each reads from eight holders.
const maxProofs = 4

// A Proof has each holder show, afresh, that it owns a shard, lists all of Held,
// and serves items that this peer draws from it.
//
// This peer has by then published its own copy as surplus. So of two peers that
// leave a shard together, at least one sees that the other is leaving.
type Proof struct {
	Holders []transport.Contact
	Held    holdings.Claim

	shard *shard
}

// A Drop removes a shard, unless it has changed since a [Proof] of Held.
type Drop struct {
	Held holdings.Claim

	shard *shard
}

// A handover is how far a shard is on its way out.
type handover struct {
	proof *Proof // while the shard is Proving
	// unproved counts the proofs in a row that have failed.
	unproved int
	// proved is what others were last shown to hold, and dropped says that its Drop has started.
	proved  holdings.Contents
	dropped bool
}

// redundant reports whether eight places are held by whole, audited copies. A
// retiring peer makes do with all that there are, but with no fewer than five
// where the network has as many hosts.
func (p *Planner) redundant(s *shard) bool {
	if slices.ContainsFunc(s.places, func(t *candidate) bool { return !t.counts() }) {
		return false
	}
	if len(s.places) == item.Copies || !p.local.Retiring || s.awaited > 0 || p.partition.cutOff() {
		return len(s.places) == item.Copies
	}
	var hosts hostSet
	for _, c := range p.Overlay.Nearest(s.point, s.near.look) {
		hosts.add(p.Overlay.Host(c))
	}
	return len(s.places) >= max(min(item.Quorum, hosts.len), 1)
}

// planProofs hands over the farthest surplus while room is short, and all of it if this peer is retiring.
func (p *Planner) planProofs() {
	var growth int64
	var surplus []*shard
	for _, s := range p.shards {
		held := s.held.All
		switch {
		case s.state == Owned, s.state == Mirror && s.choice != nil:
			growth += s.size - held.Bytes()
		case s.state == Mirror:
		case s.state >= Proving:
			if growth -= held.Bytes(); s.state == Dropping && !s.dropped {
				s.dropped = true
				p.start(&Drop{holdings.Claim{Shard: s.id, Contents: s.proved}, s})
			}
		case held.Count() > 0 && s.redundant && (!p.local.Retiring || !s.proved.Same(held)):
			surplus = append(surplus, s)
		}
	}
	shortBy := p.local.shortBy(growth)
	for _, s := range p.farthestFirst(surplus) {
		if (shortBy > 0 || p.local.Retiring) && p.proofs < maxProofs && !p.wakeAt(s.restUntil) {
			shortBy -= s.held.All.Bytes()
			p.prove(s)
		}
	}
}

func (p *Planner) prove(s *shard) {
	s.state, s.proof = Proving, &Proof{Held: holdings.Claim{Shard: s.id, Contents: s.held.All}, shard: s}
	for _, t := range s.places {
		s.proof.Holders = append(s.proof.Holders, t.Contact)
	}
	p.proofs++
	p.start(s.proof)
}

func (j *Proof) finish(p *Planner, r Result) bool {
	s := j.shard
	if p.proofs--; s.proof != j { // the shard was taken again meanwhile
		return true
	}
	s.state, s.proof = Surplus, nil
	if r.Outcome == Done {
		if s.proved, s.unproved = j.Held.Contents, 0; !p.local.Retiring {
			s.state, s.dropped = Dropping, false
		}
		return true
	}
	s.unproved++
	s.restUntil = p.now.Add(min(backoff(2*step, s.unproved), usualPatience))
	switch q := p.byID[r.Culprit]; {
	case q == nil, r.Outcome == Busy, r.Outcome == Paused:
	case r.Outcome == Lied:
		p.judge(q, Lied)
	case r.Outcome == Lacking:
		q.stale, s.candidate(q).told = true, holdings.Contents{}
	default:
		q.stale, q.suspectedAt = true, p.now
	}
	return true
}

func (j *Drop) finish(p *Planner, r Result) bool {
	s := j.shard
	if s.state, s.proved = Surplus, (holdings.Contents{}); r.Outcome == Done {
		p.counts.ShardsDropped++
	} else {
		s.restUntil = p.now.Add(urgentPatience)
	}
	return true
}
