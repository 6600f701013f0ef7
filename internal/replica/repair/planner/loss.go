package planner

import (
	"cmp"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A bridge calls an item stored only at five copies, so only a loss can leave a stored item scarce. Any other difference
// between holders may be a write on its way, and is routine work. After a loss, each owner takes in what
// every holder has, unless five hosts have the same. The shard stays urgent until five have what this peer had.

// lossLife is how long a loss is news: the time in which a shard should have eight copies again.
const lossLife = recordLife / 2

// A loss is the last that this peer has seen of a shard.
type loss struct {
	// lossAt may be that of a silence, which is forgotten if the holders come back. certainAt is that of the last that is not.
	lossAt, certainAt Time
	// atRisk says that five audited hosts have not been seen to have the shard since.
	atRisk bool
	// holding counts the other hosts that claimed items of it in the last plan, and were not failing.
	// expected counts the silent ones too.
	holding, expected int
	// queued says that this peer waits for the line of a holder to which it owes a sync. Any other may get those items first.
	queued bool
	// low says that it may have been down to its last copies since it has been scarce, and grave that no partition explains that.
	low, grave bool
	// dead is the most holders that have been silent for a timeout since it has been at risk. A table soon forgets them.
	dead int
	// Until warnedUntil a partner has told of a loss.
	warnedUntil Time
	// urgency is that of the work for the loss. It is routine while five copies seem to be left, or a partition is waited out.
	urgency urgency
}

// noteClaim takes in what a partner's summary says of a shard, and notices an owner that has lost some of its items, or all.
// Surplus may be dropped. But an owner could call its copy surplus first, so it stays one here for as long as it claims any.
func (p *Planner) noteClaim(s *shard, t *candidate) {
	if t.notedAt == t.summaryAt || t.claim == nil && (!p.believed(t.partner) || !p.inWindow(s, t.partner)) {
		return
	}
	var has holdings.Contents
	if t.claim != nil {
		has = t.claim.Contents
	}
	if t.wasOwner && has.Fewer(t.has) {
		t.shrankAt = p.now
		s.noteLoss(p.now)
	}
	if has.Count() > t.has.Count() {
		t.grewAt = p.now
	}
	t.notedAt, t.wasOwner, t.has = t.summaryAt, t.claim != nil && (t.wasOwner || !t.claim.Surplus), has
}

// noteLoss makes a shard urgent, if it is scarce, unless the loss is known or came long before the shard did.
func (s *shard) noteLoss(at Time) {
	s.certainAt = max(s.certainAt, at)
	s.suspectLoss(at)
}

func (s *shard) suspectLoss(at Time) {
	if at <= s.lossAt || at.Add(lossLife) <= s.since {
		return
	}
	s.lossAt = at
	s.endanger()
}

// endanger puts a shard at risk, and leaves its holders no time to catch up.
func (s *shard) endanger() {
	s.atRisk = true
	for _, t := range s.candidates {
		t.pace, t.nextNudge = pace{}, 0
	}
}

// lastDeath returns when a holder last died or failed, and when one last fell silent that may yet be back. Either may be zero.
// One silent host may only be slow, so it gets a timeout if it leaves four copies.
func (p *Planner) lastDeath(s *shard) (last, silentAt Time) {
	var silentHosts hostSet
	for _, t := range s.candidates {
		if last = max(last, t.unseenAt); t.record.Failing() && !p.overrun() {
			last = max(last, t.failedAt)
		}
		if t.placed && t.claim == nil && t.summaryAt >= t.restartedAt { // a wiped peer cannot tell of its loss itself
			last = max(last, t.restartedAt)
		}
		// A peer that never gave a summary may be a liar's invention, so it counts only while the shard is new here.
		unheard := t.summaryAt == 0 && t.since > s.since.Add(usualTimeout)
		if t.liveness != silent || unheard || !p.before(t.since.Add(lossLife)) {
			continue
		}
		silentHosts.add(t.host)
		if silentAt = max(silentAt, t.since); !p.before(t.since.Add(usualTimeout)) {
			last = max(last, t.since)
		}
	}
	if silentHosts.len > 1 || s.holding < min(s.expected, item.Quorum-1) {
		return last, silentAt
	}
	return last, 0
}

// recountHolders reports whether a shard's holders have just dwindled to under a quorum, other than by a silence. A
// bridge may have counted one that fails its first audit here, or that gives no more summaries.
func (s *shard) recountHolders() bool {
	var hosts, expected hostSet
	for _, t := range s.candidates {
		holds := t.claim != nil && !t.claim.Mirror && t.has.Count() > 0 && !t.failing()
		if holds {
			hosts.add(t.host)
		}
		if t.held = holds || t.held && t.liveness == silent; t.held {
			expected.add(t.host)
		}
	}
	before := s.expected
	s.holding, s.expected = hosts.len, expected.len
	return expected.len < min(before, item.Quorum-1)
}

// weighLosses notes a shard's losses, and what this peer owes its holders for them. A copy that has to go is one, anew in each [lease].
func (p *Planner) weighLosses(s *shard) {
	if s.recountHolders() && !p.overrun() || p.isLeaving(s) && !p.before(s.lossAt.Add(lease)) {
		s.noteLoss(p.now)
	}
	diedAt, silentAt := p.lastDeath(s)
	s.noteLoss(max(p.absentUntil, diedAt))
	s.suspectLoss(silentAt)
	s.lossAt, s.queued = min(s.lossAt, max(s.certainAt, silentAt)), false
	for _, t := range s.candidates {
		if since := s.owedSince(t); t.sizedFor < since && t.summary != nil && t.summaryAt >= since {
			t.debt = debt{blocks: t.summary.LogSize, sizedFor: since}
		}
		t.dueBelow = min(t.blocks, p.local.Below)
		t.owing = p.owesSync(s, t)
		s.queued = s.queued || t.emptySyncs == 0 && (t.refusals > 0 || t.slow) && t.owing
	}
}

// isLeaving reports whether this peer's copy of a shard is of no use to clients, or must soon give up its room.
func (p *Planner) isLeaving(s *shard) bool {
	return p.local.leaving() || p.mustGo(s) || !s.state.Owns() && (p.local.Full || s.unproved > 0 && p.isPressed(p.local.shortBy(0)))
}

// noteSynced records that a partner has nothing which this peer lacks, or that both have the same.
func (p *Planner) noteSynced(s *shard, t *candidate) {
	t.same = t.claim != nil && t.has.Same(s.held.Settled)
	switch at := p.knownAt(t.partner); {
	case t.same:
		t.syncedAt, t.syncedBelow, t.warnedAt = max(t.syncedAt, at), t.below, max(t.warnedAt, at)
		if t.differsSince = 0; t.claim.Surplus { // or every owner would list it as soon as the shard has grown
			t.absorbed, t.damaged = t.has.Total(), p.local.Damaged
		}
	case p.believed(t.partner) && (t.claim == nil || p.hasAbsorbed(t)):
		t.syncedAt, t.syncedBelow, t.differsSince = max(t.syncedAt, at), t.below, 0
	default:
		t.differsSince = cmp.Or(t.differsSince, p.now)
	}
}

// knownAt returns the last time at which a partner is known to have had no more than it claims.
func (p *Planner) knownAt(q *partner) Time {
	if q.stale || q.poll != nil || isAlarming(q.polledStatus, q.status) {
		return q.summaryAt
	}
	return p.now
}

// A debt is how far a partner's items are owed. A sync brings only those under the horizon, so
// another is owed at each move of that, until it has passed the blocks that there were at the loss.
type debt struct {
	// blocks is the size of the partner's log in its first summary after sizedFor.
	blocks   uint64
	sizedFor Time
	// dueBelow is the part of those that is under the horizon.
	dueBelow uint64
}

func (s *shard) owedSince(t *candidate) Time { return max(s.lossAt, t.warnedUsAt) }

// owesSync reports whether this peer has yet to take in what a partner had at the last loss,
// and that may be scarce. A copy that has to go is owed in any case, since its holder waits for this one.
// Otherwise the eight places see to that, and a spare copy owes nothing.
func (p *Planner) owesSync(s *shard, t *candidate) bool {
	if t.claim == nil || t.has.Count() == 0 || t.syncedAt >= s.owedSince(t) && t.syncedBelow >= t.dueBelow {
		return false
	}
	return t.waitsToGo() || !s.isSpare() && !p.isCommon(s, t.has)
}

// isCommon reports whether five live hosts claim just these items of a shard. Counts alone cannot show that no locator is scarce.
func (p *Planner) isCommon(s *shard, items holdings.Contents) bool {
	var hosts hostSet
	if items.Same(s.held.Settled) {
		hosts.add(p.host)
	}
	for _, t := range s.candidates {
		if hosts.len < item.Quorum && t.claim != nil && !t.claim.Mirror && t.liveness == live && !t.discredited() && t.has.Same(items) {
			hosts.add(t.host)
		}
	}
	return hosts.len >= item.Quorum
}

// urgent reports whether a loss has left a shard scarce.
func (s *shard) urgent() bool { return s.atRisk && s.scarce() && s.urgency != routine }

// lastCopies is how few make a shard's rescue critical.
const lastCopies = 2

// weighGravity gives a loss its urgency. Only what a holder has seen for itself is grave: a recruit may not have met the others yet.
func (p *Planner) weighGravity(s *shard) {
	fewest, wasGrave := p.fewestCopies(s), s.grave
	s.low = s.held.any() && s.state != custody.Mirror && (s.low && s.atRisk && s.scarce() && fewest < item.Quorum || fewest <= lastCopies && (s.atRisk || p.before(s.lossAt.Add(lossLife))))
	if s.grave = s.low && (s.awaited == 0 || p.wantDespiteSilence(s, fewest) > fewest); s.grave && !wasGrave && !p.spare.isAmple() {
		for _, t := range s.candidates {
			t.warnedAt, t.nextNudge = 0, 0 // they may be waiting for their shares
		}
	}
	alarms := func(t *candidate) bool { // until this peer has what that one had
		return t.syncedAt < t.graveAt && (t.owing && t.emptySyncs == 0 || p.before(t.graveAt.Add(lease)) && (s.scarce() || t.summaryAt < t.graveAt))
	}
	waited := !p.partition.suspected || p.before(s.warnedUntil) && !s.whole // whoever has warned a recruit has
	switch {
	case s.grave, slices.ContainsFunc(s.candidates, alarms), p.local.Retiring: // for which an operator waits
		s.urgency = critical
	case waited && (fewest < item.Quorum || s.scarce() && !p.overloaded()), p.isLeaving(s), slices.ContainsFunc(s.candidates, (*candidate).waitsToGo):
		s.urgency = lost
	default:
		s.urgency = routine
	}
}

// waitsToGo reports whether a partner has a copy that it must give up, and has asked this peer to take it in.
func (t *candidate) waitsToGo() bool {
	return t.claim != nil && t.claim.Surplus && t.syncedAt < t.warnedUsAt
}

// fewestCopies returns how few copies an item of a shard may have. In a backfill claims cannot show that, unless five
// hosts have just the same. Each holder that is silent, or has just restarted or shrunk, may then have been one of the item's five signers.
func (p *Planner) fewestCopies(s *shard) int {
	var missing, dead, late hostSet
	for _, t := range s.candidates {
		switch owned := t.owned || t.wasOwner || t.held || t.placed && t.seenPlaced; {
		case (owned || t.placed) && p.isOnlyLate(t):
			late.add(t.host)
		case owned && (t.liveness == silent || p.before(max(t.restartedAt, t.shrankAt).Add(lease))):
			if missing.add(t.host); t.liveness == silent && !p.before(t.since.Add(usualTimeout)) {
				dead.add(t.host)
			}
		}
	}
	s.dead = max(s.dead*int(bit(s.atRisk)), dead.len)
	if !p.loading {
		return s.likely + late.len
	}
	gone := max(missing.len, s.dead)
	if p.before(p.absentUntil.Add(lossLife)) { // it may have missed any number
		gone = item.Quorum
	}
	if gone > 1 && s.held.All.Count() > 0 && p.isCommon(s, s.held.Settled) { // a holder of anything scarcer will say so
		gone = 1
	}
	return min(1+s.holding+late.len, max(item.Quorum-gone, lastCopies))
}

// isOnlyLate reports whether an overload may be all that keeps a holder from counting. That lets it answer now and then.
// One that drops pings does so all over the network.
func (p *Planner) isOnlyLate(t *candidate) bool {
	switch {
	case !p.overloaded() || t.summary != nil && t.has.Count() == 0:
		return false
	case t.liveness == silent:
		return !p.partition.clear() && p.before(t.since.Add(partitionWait))
	case t.liveness == unknown: // as the dead become, once no table has them
		return t.unseenAt <= t.presentAt
	case t.summary == nil || t.lapsed || !t.isPresent():
		return p.before(t.presentAt.Add(lossLife))
	}
	return t.timeouts.before.Sound() && p.before(t.timeouts.since.Add(lossLife))
}

// isRescue reports whether a sync from a partner is called for by a loss, so that it has the shard's urgency.
func (p *Planner) isRescue(s *shard, t *candidate) bool {
	return s.state != custody.Mirror && (s.atRisk && s.rank() < item.Quorum || s.queued || t.owing)
}

// standsStill reports whether this peer and every other holder give their positions, which none does while a bridge fills it.
func (s *shard) standsStill() bool {
	return s.held.Positions[0] != nil && !slices.ContainsFunc(s.candidates, func(t *candidate) bool {
		return t.claim != nil && t.has.Count() > 0 && t.claim.Positions[0] == nil
	})
}

// noteRescued ends a shard's risk once five audited hosts have it, and this peer owes no sync.
// Until then its partners are polled and audited with its urgency, as they are for a shard that comes or goes.
func (p *Planner) noteRescued(s *shard) {
	// If no write is on its way, a loss has gone unseen. What has just been pulled may be of a backfill that only the next pongs will show.
	if !s.atRisk && s.scarce() && s.whole && !p.local.Filling && s.standsStill() && !p.before(s.pulledAt.Add(noticeTime+step)) {
		s.endanger() // the claims show what is scarce, so no sync is owed to find out
	}
	owes := s.state.Owns() && slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.owing && t.emptySyncs == 0 })
	s.atRisk = s.atRisk && (s.copies < item.Quorum || s.scarce() || owes)
	p.weighGravity(s)
	s.needy = s.atRisk || p.isLeaving(s) || !s.state.Owns() && p.before(s.invitedUntil)
}

// A pace is how a partner keeps up with a shard that grows. Its summary is always a little
// behind, so it is judged by whether it has by now what it should have had when it last kept up.
type pace struct {
	due target
	// It last kept up at keptUpAt.
	dueBy, keptUpAt Time
}

// keepsPace reports whether an owner lacks only what is too new to be a gap.
func (p *Planner) keepsPace(t *candidate, place *target, timeout time.Duration) bool {
	switch {
	case !t.owns() || t.has.Count() == 0:
		t.pace = pace{}
	case t.due.counts == [len(holdings.Kinds)]int{}:
		t.due = *place
	}
	if t.owns() && t.has.Count() > 0 && (t.whole || t.due.shareOf(&t.has, &t.claim.Positions, isAll) == entire) {
		t.pace = pace{*place, p.now.Add(timeout), p.now}
	}
	return p.before(t.dueBy)
}
