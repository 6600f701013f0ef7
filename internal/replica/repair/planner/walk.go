package planner

import (
	"slices"
	"sort"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/placement"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

const (
	// maxReserves is how many newcomers outside the core are left without a
	// shard until it loses a holder. With more, clients would not find the
	// holders at once.
	maxReserves = 2
	// A walk watches the first maxSkipped peers that it skips. It judges
	// further ones by their last summaries, so that any number of full peers
	// costs no pings.
	maxSkipped = 4 * item.Copies
	// A peer with part of a shard keeps its slot for at most maxTimeouts
	// timeouts, however much else it copies.
	maxTimeouts = 20
)

// A walker is the state of one walk outward from a shard's point: see
// [Planner.assignSlots].
type walker struct {
	hosts hostSet
	// want is how many hosts should have the shard now. It is under eight while
	// slots are held open for silent holders.
	want int
	// skipped counts the peers that got no slot, timedOut those of them that
	// ran out of time, and declined those that timed out without beginning.
	// reserves counts the peers that were not needed.
	skipped, timedOut, declined, reserves int
	// unsure says that a slot has gone to a peer that has given no summary yet.
	unsure bool
}

// wants reports whether the peer in the next slot should get the shard now, and
// not only if a silent holder stays away.
func (w *walker) wants() bool { return w.hosts.len < w.want || w.want >= item.Copies }

// assignSlots decides on which peers a shard belongs. It walks through the
// peers from the nearest outward, and gives slots to the first eight hosts that
// hold the shard or can be expected to, and to the peers in its core. It marks
// the peers to nudge, and ends by deciding this peer's own duty.
func (p *Planner) assignSlots(s *shard) {
	w, hasSlot, pastBound := walker{want: p.wantedCopies(s)}, false, p.pastBound()
	if p.mustGo(s) && !p.partition.cutOff() {
		w.want = item.Copies + p.retirement.spares
	}
	s.slots = s.slots[:0]
	i := 0
	for ; ; i++ {
		c, ok := p.nthNearest(s, i)
		// Slots that are held open for silent peers send the walk no further,
		// or a partition would have every peer meet and audit new ones.
		if !ok || w.hosts.len >= max(w.want, item.Quorum) && s.point^uint64(c.ID) > s.near.core && (w.hosts.len >= item.Copies || i >= s.walked) {
			break
		}
		if w.hosts.len >= max(w.want, item.Copies) && !p.hasCoreSlot(s, c) || c == p.Self && pastBound {
			continue
		}
		if c == p.Self {
			if hasSlot = !w.hosts.has(p.host) && w.wants(); s.state != custody.Yielded && !p.local.leaving() {
				w.hosts.add(p.host)
			}
		} else if q := p.partner(c); !w.hosts.has(q.host) && !p.skipsFromMemory(s, q, &w) {
			p.visit(s, s.candidate(q), &w)
		}
	}
	s.walked = i
	inCore := s.near.inCore
	if s.bridgeReplicates { // A backfill writes no further than the radius. The rest of the core waits until it is over.
		inCore = inCore[:sort.Search(len(inCore), func(i int) bool { return s.point^uint64(inCore[i].ID) > p.radius })]
	}
	if w.unsure && (s.urgent() || w.skipped >= item.Copies) {
		p.lookAhead(s, i, min(w.skipped, maxSkipped))
	} else if s.bridgeReplicates { // A bridge gives the next peers what the owners are slow to take, so their deaths matter.
		p.lookAhead(s, max(i, min(len(inCore)+1, placement.MaxInRadius)), item.Quorum-1)
	}
	w.want = min(w.want, item.Copies) // A retirement's spare hosts are optional.
	ranOut := w.hosts.len < w.want
	s.lacksHosts = ranOut && p.hostsWithRoom(s, w.hosts) < w.want
	if p.wantWithoutSlot(s, inCore, placement.MaxInCore, 0); ranOut {
		p.wantWithoutSlot(s, s.near.crowded, placement.MaxInRadius, maxSkipped)
	}
	for _, t := range s.candidates {
		if t.visitedIn != p.round && t.hasSlot { // The walk no longer reaches it. A peer that timed out is not reset, so it gets no more time later.
			t.hasSlot, t.waitingSince = false, 0
		}
	}
	if s.nudgeExpires > p.now {
		p.widenWindow(s, s.nudgedBy)
	}
	p.watchDisplaced(s)
	if p.decideDuty(s, hasSlot); pastBound {
		s.duty = placement.None
	}
	p.concedeCrowds(s, w.declined)
}

// hasCoreSlot reports whether a peer gets a slot for lying in a shard's core,
// however many peers are nearer. Outside the inner core a peer may decline the
// shard for lack of ample room, so nobody waits for it: it gets its slot only
// once it owns the shard.
func (p *Planner) hasCoreSlot(s *shard, c transport.Contact) bool {
	switch distance := s.point ^ uint64(c.ID); {
	case c == p.Self && distance <= (placement.Crowds{}).InnerCore(p.radius): // Otherwise a Sybil cluster could drive this peer out.
		return true
	case distance > s.near.core || s.near.crowds.Has(distance):
		return false
	case distance <= s.near.steadyInner:
		return true
	case c == p.Self:
		return distance <= s.near.inner && s.state.Owns()
	case s.bridgeReplicates && distance > max(p.radius, s.near.inner): // A backfill does not write this far out.
		return false
	}
	return slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.Contact == c && t.owns() })
}

// watchDisplaced keeps watching the holders that have lost their slots, while
// the new owners catch up and for a [normalTimeout] more. Unwatched copies do
// not count, so the shard would otherwise seem to lose copies. The extra time
// is for the newest blocks, whose absence shows only once the horizon moves.
func (p *Planner) watchDisplaced(s *shard) {
	if !s.state.Owns() || !s.mostlyComplete || s.scarce() {
		return // This peer has no count to report, or a rescue comes first.
	}
	if slices.ContainsFunc(s.slots, func(t *candidate) bool { return !t.counts() }) {
		s.uncountedAt = p.now
	}
	for _, t := range s.candidates {
		if t.visitedIn != p.round && t.claim != nil && !t.claim.Mirror && t.record.Passing() && p.before(s.uncountedAt.Add(normalTimeout)) {
			p.wakeAt(s.uncountedAt.Add(normalTimeout))
			p.watch(t.partner)
		}
	}
}

// wantWithoutSlot watches some peers, and marks them to be nudged about a shard
// although they get no slot. peers is sorted by distance, and it takes the
// farthest most, since Sybil identities crowd the near end. For each of those
// that is known to fail it takes one more, up to further.
func (p *Planner) wantWithoutSlot(s *shard, peers []transport.Contact, most, further int) {
	count := most
	for i := 1; i <= min(count, len(peers)) && count < most+further; i++ {
		if q := p.byID[peers[len(peers)-i].ID]; q != nil && (q.failing() || p.claimsNothing(q)) {
			count++
		}
	}
	for _, c := range peers[max(len(peers)-count, 0):] {
		t := s.candidate(p.partner(c))
		if p.watch(t.partner); t.visitedIn != p.round {
			t.visitedIn, t.wantedIn, t.hasSlot = p.round, p.round, false
		}
	}
}

// skipsFromMemory reports whether a walk that has already skipped many peers
// can skip this one without watching it, because it was full or failing when
// last seen. That bounds the pings in a network of mostly full peers.
func (p *Planner) skipsFromMemory(s *shard, q *partner, w *walker) bool {
	if w.skipped < maxSkipped || q.summary == nil || p.now.Sub(q.watchedAt) > recordLife/2 {
		return false
	}
	claim, claims := q.summary.Claim(s.id)
	return q.failing() || (!claims || claim.Surplus) && q.summary.Spare <= s.size
}

// visit is one step of a walk. It watches the candidate, and gives it a slot
// unless it is silent, is kept in reserve, or fails [Planner.qualifyForSlot]. A
// peer that is silent at its first visit is assumed to have had a slot.
func (p *Planner) visit(s *shard, t *candidate, w *walker) {
	p.watch(t.partner)
	p.widenWindow(s, t.partner)
	first := t.visitedIn == 0
	if t.visitedIn = p.round; t.liveness == silent {
		t.hasSlot, t.waitingSince = t.hasSlot || first, 0
		if first && s.state == custody.Mirror { // A mirror has not walked before. Its next plan will hold the slot open.
			w.want = max(w.want-1, 1)
			p.planAgain()
		}
		w.skipped++
		return
	}
	if w.reserves < maxReserves && p.inReserve(s, t, w.want) {
		t.hasSlot, t.waitingSince = false, 0
		w.reserves++
		return
	}
	if w.wants() {
		t.wantedIn = p.round
	}
	if !t.hasSlot {
		t.slotSince = p.now
	}
	if t.hasSlot, t.owned = p.qualifyForSlot(s, t, w), t.owns(); !t.hasSlot {
		w.skipped++
		return
	}
	w.hosts.add(t.host)
	s.slots = append(s.slots, t)
	w.unsure = w.unsure || !p.hasValidSummary(t.partner)
	// Poll now. The next pong may be ten seconds off, which a scarce shard
	// cannot spare.
	t.repoll = t.repoll || s.urgent() && !t.caughtUp && (t.owns() || t.nudges > 0)
}

// inReserve reports whether a near peer can be left without a shard for now: it
// has no copy, lies outside the core, and the shard has all its owners. This
// saves moving a shard each time that a peer joins.
func (p *Planner) inReserve(s *shard, t *candidate, want int) bool {
	return s.owners >= want && t.claim == nil && s.distance(t.partner) > s.near.core && !t.failing() && (t.summary == nil || s.fitsOn(t))
}

// fitsOn reports whether the partner says that it has room for the shard.
func (s *shard) fitsOn(t *candidate) bool { return t.summary.Spare > s.size }

// qualifyForSlot reports whether a peer gets a slot: it owns the shard and is
// caught up, or it has room and its time to copy the shard has not run out. A
// peer that fails audits or proofs gets none. It also starts or stops the
// peer's clock.
func (p *Planner) qualifyForSlot(s *shard, t *candidate, w *walker) bool {
	known := p.hasValidSummary(t.partner)
	switch {
	case t.failing(), p.isBarred(t), s.urgent() && t.record.Faulted(), known && !t.owns() && !s.fitsOn(t), p.claimsNothing(t.partner):
		t.waitingSince = 0
		return false
	case t.owns() && t.caughtUp:
		t.waitingSince = 0
		return true
	case t.waitingSince == 0 && !t.owns(): // Any earlier nudges were about the core, which the peer was free to decline.
		t.waitingSince, t.nudges, t.nextNudge = p.now, 0, 0
	case t.waitingSince == 0, known && !t.owns() && t.nudges == 0: // The peer's time runs from the first nudge.
		t.waitingSince = p.now
	}
	// If one peer after another times out, the fault is probably not theirs, so
	// every eight double the timeout.
	if t.dueAt = p.slotDeadline(s, t, w.timedOut/item.Copies); p.before(t.dueAt) {
		return true
	}
	w.timedOut++
	w.declined += int(bit(!t.owns()))
	return false
}

// slotDeadline returns when a peer that is still to copy a shard loses its
// slot. It has one timeout, doubled doublings times, to claim the shard. After
// that, each growth of its claims renews the timeout.
//
// A peer can lie about growth. So a full holder of a scarce shard goes by its
// own uplink instead: once that has sent nothing as scarce for long enough to
// send the whole shard, the peer cannot be waiting for it.
func (p *Planner) slotDeadline(s *shard, t *candidate, doublings int) Time {
	timeout := normalTimeout
	if s.urgent() {
		timeout = urgentTimeout
	}
	timeout = backoff(timeout, 1+doublings+int(bit(p.recentlyCongested && s.urgent()))) // more recruits would only add to the congestion
	switch {
	case !t.owns():
		return t.waitingSince.Add(timeout)
	case s.urgent() && s.hasFullCopy():
		since := t.waitingSince
		if t.hasSlot { // Otherwise the rescue of another shard would give slots back to peers that have timed out.
			since = max(since, p.local.rescueEnds[s.likelyCopies])
		}
		return since.Add(timeout + time.Duration(s.size/assumedSpeed)*time.Second)
	}
	return min(max(t.waitingSince, t.grewAt).Add(timeout), t.waitingSince.Add(maxTimeouts*timeout))
}

// lookAhead watches the count peers that a walk would reach next, from index
// from on. Their pings and polls then run together, where the walk would
// otherwise discover dead and full peers one batch after another.
func (p *Planner) lookAhead(s *shard, from, count int) {
	for i := range count {
		c, ok := p.nthNearest(s, from+i)
		if !ok {
			return
		}
		if c != p.Self {
			p.watch(s.candidate(p.partner(c)).partner)
		}
	}
}

// decideDuty decides whether the shard belongs on this peer, and whether this
// peer's copy is redundant. hasSlot says that the walk gave this peer a slot.
//
// A peer that was nudged, or already owns the shard, does not wait for nearer
// peers that might take it, since the nudger has done that. It gives way only
// to nearer peers that have taken it.
func (p *Planner) decideDuty(s *shard, hasSlot bool) {
	distance := s.point ^ uint64(p.Self.ID)
	committed := s.state.Owns() || s.nudgeExpires > p.now && !p.before(s.since.Add(checkTime))
	switch {
	case hasSlot, p.before(s.joinedUntil), committed && !p.displaced(s, distance):
		s.duty = placement.Chosen
	case distance <= placement.Core(p.radius), p.takesOver(s, distance):
		s.duty = placement.InCore
	default:
		s.duty = placement.None
	}
	s.redundant = p.redundant(s)
}

// displaced reports whether this peer, at distance, is not needed for a shard:
// eight nearer hosts, or a nearer peer on its own host, own it and pass audits.
// Their copies must satisfy [shard.replacesOurs]. Other hosts displace nobody
// from the inner core.
func (p *Planner) displaced(s *shard, distance uint64) bool {
	var nearer hostSet
	inCrowd := s.near.crowds.Has(distance)
	for _, t := range s.candidates {
		d := s.distance(t.partner)
		if d < distance && p.displacesWhileSilent(s, t) {
			nearer.add(t.host)
		}
		if !t.owns() {
			continue
		}
		// Before it takes the shard, this peer gives its first audits of the
		// others a moment to finish.
		proved := t.record.Passing() || !s.state.Owns() && !t.record.Faulted() && p.before(s.since.Add(urgentTimeout))
		if (d < distance || inCrowd) && !s.near.crowds.Has(d) && proved && s.replacesOurs(t) && !s.isRescuingMoreThan(t) {
			nearer.add(t.host)
		}
	}
	return nearer.len >= item.Copies && !p.hasCoreSlot(s, p.Self) || nearer.has(p.host)
}

// replacesOurs reports whether a nearer owner's copy makes this peer's
// needless. It does if it is complete, or if both peers are still copying and
// the shard is in no danger.
func (s *shard) replacesOurs(t *candidate) bool {
	return t.complete || !t.caughtUp && !s.complete && t.hasSlot && !s.urgent()
}

// isRescuingMoreThan reports whether this peer is receiving more of a shard
// than a partner has, from what may be the last holder. The partner depends on
// the same uplink, so giving way to it would waste what has been sent.
func (s *shard) isRescuingMoreThan(t *candidate) bool {
	return slices.ContainsFunc(s.candidates, func(from *candidate) bool {
		j := from.sync
		return j != nil && (j.slow || j.Copies <= 1) && j.received > 0 && t.claim.Contents.Fewer(j.Claim.Contents)
	})
}
