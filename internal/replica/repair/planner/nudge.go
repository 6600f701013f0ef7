package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Anyone may nudge, so these bound what strangers can make a peer look at.
// Past them a nudge is ignored, and comes again.
const (
	maxNudgers = 96
	maxInvited = 8192
	// A shard is far if its point is over farRadii away, where 128 peers are
	// expected to be nearer. Each far shard has other partners to watch, so one
	// nudger may have only maxFar looked at. Those that are taken make room for more.
	farRadii = 16
	maxFar   = 64
)

// A Nudge asks a peer to look at this one's claims to some shards.
type Nudge struct {
	Peer   transport.Contact
	Shards []item.Shard
	Need   holdings.Need

	candidates []*candidate
}

// nudging is what a partner has been told of a shard.
type nudging struct {
	// nudges counts those since it last needed none, and the next waits for nextNudge.
	nudges    int
	nextNudge Time
	// need is that of the nudge that waits for the share.
	need holdings.Need
	// told is what this peer held at the last one that was answered. The last that told of a loss was answered at warnedAt.
	told     holdings.Tally
	warnedAt Time
	// nudgedUsAt is when it last nudged this peer, and warnedUsAt when it last did so for a loss. It last called one grave at graveAt.
	nudgedUsAt, warnedUsAt, graveAt Time
	// recruit says that it did not own the shard in the last plan.
	recruit bool
	// declined is set once it has twice been nudged for lying in the region, and has not taken the shard.
	declined *refusal
}

// A refusal has the partner's status, and this peer's radius. The partner lacked ample room, or lay outside the region by its
// own estimate. It is left alone until one of those changes, since each nudge has it watch and audit all the owners.
type refusal struct{ status, radius uint64 }

func (p *Planner) stillDeclines(s *shard, t *candidate) bool {
	return s.isOptionalFor(t) && t.declined != nil && !isAlarming(t.declined.status, t.polledStatus) && p.radius <= t.declined.radius
}

// isOptionalFor reports whether a partner lacks a shard that has its eight owners without it.
func (s *shard) isOptionalFor(t *candidate) bool {
	return !t.placed && !t.owns() && s.kept >= item.Copies
}

// Nudged tells the planner of a nudge that has come from a proved address.
func (p *Planner) Nudged(now Time, from transport.Contact, n holdings.Nudge) {
	p.now = now
	shards := p.namesFor(n)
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
	q.nudgerUntil, q.watchedAt, q.stale = now.Add(lease), now, true
	invited, far := 0, 0
	for _, s := range p.shards {
		if s.held.All.Count() == 0 {
			if invited++; s.inviter == q && p.isFar(s.id) {
				far++
			}
		}
	}
	for _, id := range shards {
		if s, _ := p.find(id); s == nil {
			if uint32(id) >= p.Sharding.Count() || invited >= maxInvited || far >= maxFar && p.isFar(id) {
				continue
			}
			if invited++; p.isFar(id) {
				far++
			}
		}
		s := p.shard(id)
		s.disturb()
		t := s.candidate(q)
		if t.nudgedUsAt = now; n.Need.IsLoss() {
			if t.warnedUsAt, s.warnedUntil = now, q.nudgerUntil; !s.state.Owns() { // an owner sees losses for itself, and two must not warn each other for ever
				s.noteLoss(now)
			}
		}
		if n.Need == holdings.GraveLoss { // the dead may be peers that this one has never watched
			t.graveAt = now
		}
		if s.inviter, s.consideredUntil = q, q.nudgerUntil; n.Need == holdings.SpareCopy {
			s.offeredUntil = q.nudgerUntil
		} else {
			s.invitedUntil = q.nudgerUntil
		}
	}
}

// Consider has the planner find out, over the next minute, who holds some groups, if it still has their grain.
func (p *Planner) Consider(now Time, grain item.Grain, shards []item.Shard) {
	if p.now = now; grain != p.grain {
		return
	}
	for _, id := range shards {
		s := p.shard(id)
		s.consideredUntil = now.Add(lease)
		s.disturb()
	}
}

func (p *Planner) isFar(id item.Shard) bool {
	return (p.Sharding.Point(id)^uint64(p.Self.ID))/farRadii > p.radius
}

// dueNudges tells partners of the shards that they should look at.
func (p *Planner) dueNudges() (calls []call) {
	for _, s := range p.shards {
		p.assess(s, (*Planner).nudgeCandidates)
	}
	p.chooseTopics()
	for _, q := range p.partners {
		u := routine
		for _, s := range q.topics {
			t := s.find(q)
			if t.need.IsLoss() {
				u = max(u, s.urgency)
			}
			if p.isShort(s) && t.placed && !t.owns() {
				u = max(u, lost)
			}
		}
		if len(q.topics) == 0 {
			q.nudgeWait = waiting{}
		} else {
			calls = append(calls, call{q, u, q.nudgeWait.queue(p.now, u), (*Planner).nudge})
		}
	}
	return calls
}

// chooseTopics lists the shards of which each partner is to be told. A spare copy that has been begun costs all its holders polls and
// plans until it is whole. So they are offered only as fast as this peer could copy them, and not while it has no time for its own.
func (p *Planner) chooseTopics() {
	// Each holder begins with another shard, or all would offer the same copies.
	offered, first := max(p.spare.offered, p.spare.owed, p.spare.extras), mix(p.Seed, p.round)%uint64(max(len(p.shards), 1))
	for _, s := range slices.Concat(p.shards[first:], p.shards[:first]) {
		for _, t := range s.telling {
			if t.isFirstOffer() {
				if !p.affords(offered) {
					continue
				}
				offered += p.spare.extraPrice() * float64(s.size)
			}
			t.topics = append(t.topics, s)
		}
	}
}

func (t *candidate) isFirstOffer() bool { return t.need == holdings.SpareCopy && t.nudges == 0 }

func (p *Planner) nudgeCandidates(s *shard) {
	if settled := p.settledFor(s); p.before(settled) {
		p.wakeAt(settled)
		return
	}
	for _, t := range s.candidates {
		if s.grave && t.recruit && t.owns() { // it may have had no room when it was warned, and have the shard from a bridge
			t.warnedAt, t.nextNudge = 0, 0
		}
		t.recruit = !t.owns()
		if t.asked != p.round || !p.believed(t.partner) || !p.needsNudge(s, t) {
			t.nudges, t.nextNudge, t.declined = 0, 0, nil
			continue
		}
		if p.stillDeclines(s, t) {
			continue
		}
		if t.nextNudge == 0 {
			t.nextNudge = p.now
		}
		due, need := t.nextNudge, p.needOf(s, t)
		if !need.IsLoss() { // the partner would sync at once, so this waits for the bridge as a sync does
			due = due.Add(3 * p.fillingPause())
		}
		if due = max(due, t.nudgedAt.Add(step)); need == holdings.Place && t.owns() {
			due = max(due, t.nudgedAt.Add(p.fillingPause()))
		}
		if t.liveness == live && p.before(due) {
			p.wakeAt(due)
		} else if t.liveness == live {
			t.need, s.telling = need, append(s.telling, t)
		}
	}
}

// settledFor returns when this peer, after its start, begins to repair a shard unasked. A last copy waits no longer than for a partition.
// A substitute waits for as long as the holders keep an absent owner's place.
func (p *Planner) settledFor(s *shard) Time {
	if p.isSubstitute(s) && s.since > p.startedAt {
		return max(p.settledAt, s.since.Add(usualTimeout))
	}
	if s.likely <= 1 || s.holding >= item.Quorum-1 && !p.isCommon(s, s.held.Settled) { // counts may hide one
		return min(p.settledAt, p.startedAt.Add(partitionWait))
	}
	return p.settledAt
}

// needsNudge reports whether a partner should take a shard, or may be unaware of
// items that this peer has. Holders watch those that have places, but not a peer
// that a partition or a flood of joins has left with a copy, so that one speaks up.
func (p *Planner) needsNudge(s *shard, t *candidate) bool {
	switch {
	case s.held.All.Count() == 0, t.failing():
		return false
	case !t.owns():
		return s.fits(t) || s.homeless && p.isRoomLeft(s) // a full peer may be able to hand another shard over
	case t.same:
		return false
	case !t.current:
		return t.nudges > 0
	case p.mustWarn(s, t):
		return true
	case s.state.Owns() && (p.local.Filling && t.whole || s.kept >= item.Copies && t.told.Same(s.held.Settled.Total())): // that one knows, and waits for its share
		return false
	}
	return t.lacks(s.held.Settled, s.held.Positions) || !s.state.Owns() && !t.told.Same(s.held.Settled.Total())
}

// mustWarn reports whether a nudge is for a loss. An owner is told of each once, and a recruit for as long as the shard is at risk.
func (p *Planner) mustWarn(s *shard, t *candidate) bool {
	unaware := t.warnedAt < s.lossAt && (s.grave || p.before(s.lossAt.Add(lossLife)))
	if t.owns() {
		return unaware
	}
	return s.atRisk || p.isLeaving(s) || unaware && !p.isCommon(s, s.held.Settled)
}

func (p *Planner) needOf(s *shard, t *candidate) holdings.Need {
	switch {
	case !t.placed && !t.owns() && !s.ranOut && !s.urgent() && !p.isLeaving(s):
		return holdings.SpareCopy
	case !p.mustWarn(s, t):
		return holdings.Place
	case s.grave:
		return holdings.GraveLoss
	}
	return holdings.Loss
}

// nudge tells a partner of all its shards, in one call for each need.
func (p *Planner) nudge(q *partner) {
	var batches [holdings.GraveLoss + 1]*Nudge
	for _, s := range q.topics {
		t := s.find(q)
		if batches[t.need] == nil {
			batches[t.need] = &Nudge{Peer: q.Contact, Need: t.need}
			p.startNudge(batches[t.need])
		}
		p.addToNudge(batches[t.need], s, t)
	}
	q.nudgedAt, q.nudgeWait = p.now, waiting{}
}

func (p *Planner) startNudge(j *Nudge) {
	p.nudges++
	p.start(j)
}

func (p *Planner) addToNudge(j *Nudge, s *shard, t *candidate) {
	s.disturb()
	if len(j.Shards) == holdings.MaxNudged {
		p.wakeAt(p.now.Add(step))
		return
	}
	j.Shards, j.candidates = append(j.Shards, s.id), append(j.candidates, t)
	if t.ignoredSince == 0 && len(t.summary.Claims) == 0 {
		t.ignoredSince = p.now
	}
	if t.isFirstOffer() {
		p.spare.offered += p.spare.extraPrice() * float64(s.size)
	}
	if t.nudges++; t.nudges == 1 && !t.owns() {
		t.waitingSince = p.now
	}
	first := urgentTimeout
	if s.urgent() {
		first /= 2 // so that one lost nudge does not cost the peer its place
	} else if s.kept >= item.Copies && !t.need.IsLoss() {
		first = usualTimeout
	}
	t.nextNudge = p.now.Add(backoff(first, t.nudges))
	p.wakeAt(t.nextNudge)
}

func (j *Nudge) finish(p *Planner, r Result) bool {
	p.nudges--
	for i, t := range j.candidates {
		if s, _ := p.find(j.Shards[i]); s != nil && r.Outcome == Done {
			s.disturb()
			if t.told = s.held.Settled.Total(); j.Need.IsLoss() && (j.Need == holdings.GraveLoss || !s.grave) {
				t.warnedAt = p.now
			}
			if s.isOptionalFor(t) && t.nudges > 1 {
				t.declined = &refusal{t.polledStatus, p.radius}
			}
		}
	}
	return p.direCallsWait
}
