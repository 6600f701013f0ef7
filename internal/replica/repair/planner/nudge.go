package planner

import (
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Anyone may nudge, so these bound the peers and shards that nudges can make a
// peer track. Past them a nudge is ignored, and its sender repeats it later.
const (
	maxNudgers    = 96
	maxConsidered = 8192
	// A shard is far if its point is over farRadii radii away, where 128 peers
	// are expected to be nearer. Each far shard brings new partners to watch,
	// so one nudger may have only maxFar of them tracked and still empty.
	farRadii = 16
	maxFar   = 64
)

// A Nudge asks a peer to look at this one's claims to some shards.
type Nudge struct {
	Peer   transport.Contact
	Shards []item.Shard

	candidates []*candidate
}

// nudging is what a partner has been told of a shard.
type nudging struct {
	// nudges counts the nudges since the partner last needed none. The next
	// waits for nextNudge.
	nudges    int
	nextNudge Time
	// told is what this peer held at the last nudge that was answered, at
	// toldAt.
	told   holdings.Tally
	toldAt Time
	// declined is set once the partner has twice been nudged about a slot in
	// the core, and has not taken it.
	declined *refusal
	// nudgedUsAt is when the partner last nudged this peer about the shard.
	nudgedUsAt Time
}

// A refusal records the partner's status and this peer's radius when the
// partner declined a slot in the core. It lacked ample room, or lay outside the
// core by its own estimate of the network's size. It is not nudged again until
// one of those changes, since every owner asks, and each nudge has it watch and
// audit them all.
type refusal struct{ status, radius uint64 }

// stillDeclines reports whether a partner that declined a slot in the core
// would decline again, and so needs no nudge. It would, unless its status shows
// new room or a restart, or the core has grown.
func (p *Planner) stillDeclines(s *shard, t *candidate) bool {
	return s.isOptionalFor(t) && t.declined != nil && !isUrgentChange(t.declined.status, t.polledStatus) && p.radius <= t.declined.radius
}

// isOptionalFor reports whether a partner lacks a shard that has its eight owners without it.
func (s *shard) isOptionalFor(t *candidate) bool {
	return !t.hasSlot && !t.owns() && s.owners >= item.Copies
}

// Nudged tells the planner of a nudge that has come from a proved address. For
// a [lease], the planner watches the sender and tracks the shards, within
// limits against abuse. Its next plans decide for themselves whether to take
// them.
func (p *Planner) Nudged(now Time, from transport.Contact, shards []item.Shard) {
	p.now = now
	nudgers := 0
	for _, q := range p.partners {
		if q.nudgerUntil > now {
			nudgers++
		}
	}
	if from.ID == p.Self.ID || p.byID[from.ID] == nil && nudgers >= maxNudgers {
		return
	}
	q := p.partner(from)
	if q.Contact != from {
		return
	}
	q.nudgerUntil, q.watchedAt, q.repoll = now.Add(lease), now, true
	considered, far := 0, 0
	for _, s := range p.shards {
		if s.held.All.Count() == 0 {
			if considered++; s.nudgedBy == q && p.isFar(s.id) {
				far++
			}
		}
	}
	for _, id := range shards {
		if s, _ := p.find(id); s == nil {
			if uint32(id) >= p.Sharding.Count() || considered >= maxConsidered || far >= maxFar && p.isFar(id) {
				continue
			}
			if considered++; p.isFar(id) {
				far++
			}
		}
		s := p.shard(id)
		s.candidate(q).nudgedUsAt = now
		if !s.state.Owns() {
			s.recruitedAt = now
		}
		s.nudgedBy, s.nudgeExpires, s.consideredUntil = q, q.nudgerUntil, q.nudgerUntil
	}
}

// Consider has the planner track some shards for the next minute, so that
// [Planner.Best] can say what their holders have. It does nothing if the grain
// has changed.
func (p *Planner) Consider(now Time, grain item.Grain, shards []item.Shard) {
	if p.now = now; grain != p.grain {
		return
	}
	for _, id := range shards {
		p.shard(id).consideredUntil = now.Add(lease)
	}
}

// isFar reports whether a shard lies over [farRadii] radii from this peer, and
// so is unlikely to belong here.
func (p *Planner) isFar(id item.Shard) bool {
	return (p.Sharding.Point(id)^uint64(p.Self.ID))/farRadii > p.radius
}

// planNudges nudges each live partner that should have a shard and
// [Planner.needsNudge], with backoff. One partner's shards are gathered in one
// nudge.
func (p *Planner) planNudges() {
	for _, s := range p.shards {
		if p.before(p.warmupEndsFor(s)) {
			p.wakeAt(p.warmupEndsFor(s))
			continue
		}
		for _, t := range s.candidates {
			// Owners do not watch a holder of surplus, so it sends them an
			// empty nudge. They can then pull from it after a death.
			if s.leftToBridge && !s.state.Owns() && t.wantedIn == p.round && t.owns() && t.liveness == live && p.now.Sub(t.nudgedAt) >= lease {
				p.beginNudge(t.partner)
			}
			// A peer that has declined a slot in the core would take another
			// nudge as a call to replace a silent owner.
			if !t.hasSlot && !t.owns() && !s.lacksHosts && (s.silentSlots > 0 || t.liveness == silent) {
				continue
			}
			if t.wantedIn != p.round || !p.hasValidSummary(t.partner) || !p.needsNudge(s, t) {
				t.nudges, t.nextNudge, t.declined = 0, 0, nil
				continue
			}
			if p.stillDeclines(s, t) {
				continue
			}
			if t.nextNudge == 0 {
				t.nextNudge = p.now
			}
			due := t.nextNudge
			if t.nudge == nil {
				due = max(due, t.nudgedAt.Add(step))
			}
			if t.liveness == live && p.before(due) {
				p.wakeAt(due)
			} else if t.liveness == live {
				p.nudge(s, t)
			}
		}
	}
	for _, q := range p.partners {
		q.nudge = nil
	}
}

// warmupEndsFor returns when this peer, after its start, begins to repair a
// shard without being nudged. The warm-up lets its table fill and its partners
// restart. It is shorter for a copy that must be handed over, and for a last
// copy.
func (p *Planner) warmupEndsFor(s *shard) Time {
	if p.mustGo(s) {
		return min(p.warmupEnds, p.startedAt.Add(pingCycle))
	} else if s.likelyCopies <= 1 {
		return min(p.warmupEnds, p.startedAt.Add(partitionWait))
	}
	return p.warmupEnds
}

// needsNudge reports whether a partner should take a shard, or may be unaware
// of items that this peer has. Owners watch only the peers with slots. So a
// peer that a partition or a flood of joins has left with surplus must tell
// them of it.
func (p *Planner) needsNudge(s *shard, t *candidate) bool {
	switch {
	case s.held.All.Count() == 0, t.failing(), s.leftToBridge:
		return false
	case p.inBackfill && !t.hasSlot && t.nudges == 0: // A peer that has timed out is nudged on, since resetting its nudges would give it its slot again.
		return false
	case !t.owns():
		return s.fitsOn(t) || s.lacksHosts && p.isRoomLeft(s) // a full peer may be able to hand another shard over
	case p.inBackfill:
		return t.toldAt < s.lossAt
	case t.has.Same(s.held.BelowHorizon), t.backfilling && s.state.Owns() && !s.urgent():
		return false
	case !t.comparable:
		return t.nudges > 0
	}
	return t.has.Fewer(s.held.BelowHorizon) || !s.state.Owns() && !t.told.Same(s.held.BelowHorizon.Total())
}

// beginNudge starts this plan's nudge of a partner, if there is none yet. A
// nudge with no shards only has the partner watch and poll this peer.
func (p *Planner) beginNudge(q *partner) {
	if q.nudge == nil {
		q.nudge, q.nudgedAt = &Nudge{Peer: q.Contact}, p.now
		p.start(q.nudge)
	}
}

// nudge adds a shard to this plan's nudge of a partner, and schedules a repeat
// with backoff. The first nudge starts the partner's time to take up its slot.
func (p *Planner) nudge(s *shard, t *candidate) {
	if p.beginNudge(t.partner); len(t.nudge.Shards) == holdings.MaxNudged {
		p.wakeAt(p.now.Add(step))
		return
	}
	t.nudge.Shards, t.nudge.candidates = append(t.nudge.Shards, s.id), append(t.nudge.candidates, t)
	if t.ignoredSince == 0 && len(t.summary.Claims) == 0 {
		t.ignoredSince = p.now
	}
	if t.nudges++; t.nudges == 1 && t.hasSlot && !t.owns() {
		t.waitingSince = p.now
	}
	first := urgentTimeout
	if s.urgent() {
		first /= 2 // so that one lost nudge does not cost the peer its slot
	}
	if s.isOptionalFor(t) && t.nudges > 1 {
		first = recordLife
	}
	t.nextNudge = p.now.Add(backoff(first, t.nudges))
	p.wakeAt(t.nextNudge)
}

// finish records, if the nudge was answered, what the partner has now been told
// of each shard, so that it is not told the same again. It never calls for a
// plan.
func (j *Nudge) finish(p *Planner, r Result) bool {
	for i, t := range j.candidates {
		if s, _ := p.find(j.Shards[i]); s != nil && r.Outcome == Done {
			t.told, t.toldAt = s.held.BelowHorizon.Total(), p.now
			if s.isOptionalFor(t) && t.nudges > 1 {
				t.declined = &refusal{t.polledStatus, p.radius}
			}
		}
	}
	return false
}
