package planner

import (
	"net/netip"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// Nearly all of a plan's time would go to the candidates of shards to which nothing has happened. So a shard is assessed only
// when something that its assessment reads has changed: the planner's [localInput], a partner's [partnerInput], its own [shardInput], a claim
// to it, its neighbourhood, or the answer of a [Planner.before]. Otherwise it rests, and its last assessment stands.

// A rest is what a shard keeps of its last assessment, which was in a round and at a time.
type rest struct {
	round      uint64
	assessedAt Time
	shardInput shardInput
	// It stands until validUntil, and has asked for a plan at wake, or that is zero.
	validUntil, wake Time
	// watching are the partners that it has watched, and lagging those whose growth matters. If it is needy, all are asked with its urgency.
	watching, lagging []*partner
	needy             bool
	// telling are those that it has to nudge.
	telling []*candidate
}

// disturb has the next plan assess the shard.
func (r *rest) disturb() { r.validUntil = 0 }

// A localInput is what every assessment reads of the peer itself.
type localInput struct {
	host                                                                                     netip.Prefix
	below, damaged                                                                           uint64
	absentUntil, settledAt                                                                   Time
	halvings                                                                                 int
	filling, loading, hidden, faulty, busy, spares, pastBound, cutOff, suspected, overloaded bool
}

// A partnerInput is what any may read of a partner, besides its claims.
type partnerInput struct {
	transport.Contact
	liveness                                                      liveness
	record, mirrorRecord                                          audit.Record
	misses                                                        int
	restartedAt                                                   Time
	alarm                                                         uint64
	spare                                                         int64
	window                                                        window
	believed, hidden, ignores, denies, leaving, distrusts, timing bool
}

// A reading is what a partner's claims are read with.
type reading struct {
	summary                    *holdings.Summary
	believed, stands, unmarred bool
}

// A shardInput is what an assessment reads of its shard, and other steps change.
type shardInput struct {
	state        custody.State
	all, settled holdings.Tally
	choice       *choice
	positioned   bool
}

func (s *shard) ownShardInput() shardInput {
	return shardInput{s.state, s.held.All.Total(), s.held.Settled.Total(), s.choice, s.held.Positions[0] != nil}
}

func (p *Planner) partnerInputOf(q *partner) partnerInput {
	st := partnerInput{
		Contact: q.Contact, liveness: q.liveness, record: q.record, mirrorRecord: q.mirrorRecord, misses: q.misses, alarm: q.polledStatus >> alarmBit, window: q.window,
		believed: p.believed(q), hidden: q.hidden, ignores: q.ignoredSince != 0, denies: p.denies(q), leaving: p.before(q.leavingUntil), timing: q.timeouts.since != 0,
	}
	if q.summary != nil {
		st.spare, st.distrusts = q.summary.Spare, q.summary.Distrusts
	}
	if q.summaryAt >= q.restartedAt {
		st.restartedAt = q.restartedAt
	}
	return st
}

// wakeShards lists those that this plan assesses.
func (p *Planner) wakeShards() {
	l := &p.local
	view := localInput{
		host: p.host, below: l.Below, damaged: l.Damaged, absentUntil: p.absentUntil, settledAt: p.settledAt, halvings: int(p.spare.halvings),
		filling: l.Filling, loading: p.loading, hidden: l.Hidden, faulty: l.Faulty, busy: p.busy, spares: p.mirrors.spares, pastBound: p.pastBound(), cutOff: p.partition.cutOff(),
		suspected: p.partition.suspected, overloaded: p.overloaded(),
	}
	all := view != p.localInput
	clear(p.awake) // or its array would keep the shards that have since been forgotten
	p.localInput, p.awake = view, p.awake[:0]
	for _, s := range p.shards {
		if all || s.shardInput != s.ownShardInput() || p.isLeaving(s) || p.hasMoved(s) {
			s.disturb()
		}
	}
	for _, q := range p.partners {
		if now := p.partnerInputOf(q); now != q.partnerInput {
			p.disturbFor(q, q.partnerInput, now)
			q.partnerInput = now
		}
		if now := (reading{q.summary, p.believed(q), q.status == q.polledStatus, !isDurable(q.polledStatus, q.status)}); now != q.reading {
			q.reading = now
			p.reread(q)
		}
	}
	for _, s := range p.shards {
		if !p.before(s.validUntil) {
			p.resume(s)
			p.awake = append(p.awake, s)
		}
	}
}

// disturbFor disturbs the shards that have met a partner, and to which its change matters. Its room and its alarms change far more often than the rest.
func (p *Planner) disturbFor(q *partner, was, now partnerInput) {
	spare, alarmed := was.spare, was.alarm != now.alarm
	was.spare, was.alarm = now.spare, now.alarm
	for _, s := range p.shards {
		if t := s.find(q); t != nil && (was != now || (spare > s.size) != (now.spare > s.size) || alarmed && t.declined != nil) {
			s.disturb()
		}
	}
}

// reread disturbs the resting shards of which a partner now claims something else. The others get its new claims, so that the old can be freed.
func (p *Planner) reread(q *partner) {
	if !p.believed(q) {
		return
	}
	claims := q.summary.Claims
	for _, s := range p.shards {
		if !p.before(s.validUntil) {
			continue
		}
		for len(claims) > 0 && claims[0].Shard < s.id {
			claims = claims[1:]
		}
		switch t, claimed := s.find(q), len(claims) > 0 && claims[0].Shard == s.id; {
		case claimed != (t != nil && t.claim != nil), claimed && !t.claim.Same(&claims[0]):
			s.disturb()
		case claimed:
			was := t.current
			if p.readClaim(t, &claims[0]); t.current != was && !t.same {
				s.disturb()
			} else if t.differsSince == 0 {
				t.syncedBelow = q.below
			}
		}
	}
}

// resume credits a shard's copies with the plans that it has rested through, in which they would have been found as they were.
func (p *Planner) resume(s *shard) {
	catchUp := func(l *lastWhole) {
		if l.wholeIn == s.round && s.round != 0 {
			l.wholeIn = p.round - 1
		}
	}
	if catchUp(&s.lastWhole); s.uncountedAt == s.assessedAt && s.round != 0 {
		s.uncountedAt = p.plannedAt
	}
	for i := 0; s.round+1 < p.round && i < len(s.candidates); i++ {
		t := s.candidates[i]
		if catchUp(&t.lastWhole); t.keptUpAt == s.assessedAt && t.dueBy != 0 {
			t.dueBy = t.dueBy.Add(p.plannedAt.Sub(s.assessedAt))
		}
		if t.differsSince == 0 && t.notedAt != 0 {
			t.syncedAt = max(t.syncedAt, t.knownAt)
		}
		if t.same {
			t.warnedAt = max(t.warnedAt, t.knownAt)
		}
	}
	s.rest = rest{round: p.round, assessedAt: p.now, shardInput: s.ownShardInput(), validUntil: p.now.Add(usualTimeout), watching: s.watching[:0], lagging: s.lagging[:0], telling: s.telling[:0]}
}

// assess runs a step of a shard's assessment, unless the shard rests.
func (p *Planner) assess(s *shard, step func(*Planner, *shard)) {
	if s.round == p.round {
		p.assessing = s
		step(p, s)
		p.assessing = nil
	}
}

// attend does for a shard's partners what its last assessment has asked.
func (p *Planner) attend(s *shard) {
	for _, q := range s.watching {
		p.watch(q)
	}
	for i := 0; s.needy && i < len(s.partners); i++ {
		s.partners[i].urgency = max(s.partners[i].urgency, s.urgency)
	}
	for _, q := range s.lagging {
		q.lagged = p.round
	}
}

// settle ends a plan. A shard that it has changed after all is assessed by the next.
func (p *Planner) settle() {
	for _, s := range p.shards {
		if p.wakeAt(s.wake); s.round != p.round && s.state != s.shardInput.state {
			p.planAgain()
		}
	}
	for _, q := range p.partners {
		q.knownAt = p.knownAt(q)
	}
	p.plannedAt = p.now
}
