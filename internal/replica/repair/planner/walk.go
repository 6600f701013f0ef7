package planner

import (
	"slices"
	"sort"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/placement"
)

const (
	// A walk watches maxPassed of the peers that it passes over. It goes by its
	// memory of further ones, so that any number of full peers costs no pings.
	maxPassed = 4 * item.Copies
	// However a part of a scarce shard grows, it keeps its place for only so many timeouts.
	maxTimeouts = 20
	// Any other must grow at a pace that makes it whole in so many, after the first. A peer that is
	// any slower is replaced while there is time left, and goes on copying without a place.
	copyTimeouts = 2
)

// A walker goes outward from a shard's point, and gives out its places.
type walker struct {
	hosts hostSet
	// want is how many should have the shard now. Fewer than eight do while silent holders are waited for.
	want int
	// passed counts the peers that got no place, and stragglers those of them that ran out of time.
	passed, stragglers int
	// declined counts the stragglers that have not begun.
	declined int
	// unsure says that a place has gone to a peer of which nothing is known yet.
	unsure bool
}

// wants reports whether the next place is to be filled now.
func (w *walker) wants() bool { return w.hosts.len < w.want || w.want >= item.Copies }

// walk finds the peers on which a shard belongs, which are eight hosts and all in its region, and this peer's own duty.
func (p *Planner) walk(s *shard) {
	w, placed, pastBound := walker{want: p.hostsFor(s)}, false, p.localInput.pastBound
	s.places = s.places[:0]
	i := 0
	for ; ; i++ {
		c, ok := p.candidate(s, i)
		// Places that are kept for the silent send the walk no further, or a partition would have every peer meet and audit new ones.
		if !ok || w.hosts.len >= max(w.want, item.Quorum) && s.point^uint64(c.ID) > s.near.edge && (w.hosts.len >= item.Copies || i >= s.walked) {
			break
		}
		if w.hosts.len >= max(w.want, item.Copies) && !p.hasRegionPlace(s, c) || c == p.Self && pastBound {
			continue
		}
		if c == p.Self {
			if placed = !w.hosts.has(p.host) && w.wants(); !s.givesUpPlace() && !p.local.leaving() {
				w.hosts.add(p.host)
			}
		} else if q := p.partner(c); !w.hosts.has(q.host) && !p.passesFromMemory(s, q, &w) {
			p.visit(s, s.candidate(q), &w)
		}
	}
	s.walked = i
	region := s.near.region
	if p.local.Filling { // a backfill goes no further than the radius, and the rest waits until it is over
		region = region[:sort.Search(len(region), func(i int) bool { return s.point^uint64(region[i].ID) > p.radius })]
	}
	if w.unsure && (s.urgent() || w.passed >= item.Copies) {
		p.lookAhead(s, i, min(w.passed, maxPassed))
	} else if p.local.Filling { // a bridge gives these what the owners are slow to take, so their deaths matter
		p.lookAhead(s, max(i, min(len(region)+1, placement.MaxInRadius)), item.Quorum-1)
	}
	needed := min(w.want, item.Copies)
	s.ranOut = w.hosts.len < needed
	s.homeless = s.ranOut && p.hostsWithRoom(s, w.hosts) < needed
	if p.ask(s, p.inTurn(region), placement.MaxInRegion, 0); s.ranOut {
		p.ask(s, s.near.crowded, placement.MaxInRadius, maxPassed)
	}
	p.overflow(s)
	inRegion := s.near.within || p.takesOverflow(s)
	for _, t := range s.candidates {
		if t.met != p.round && t.placed { // one that has run out of time gets no more if the walk returns to it
			t.placed, t.waitingSince = false, 0
		}
	}
	if p.before(max(s.invitedUntil, s.offeredUntil)) {
		p.widen(s, s.inviter)
	}
	p.watchDisplaced(s)
	if p.judgeDuty(s, placed, inRegion); pastBound {
		s.duty = placement.None
	}
	p.concedeSybilClusters(s, w.declined)
}

// hasRegionPlace reports whether a peer has a place however many are nearer. Past the inner core a peer may decline
// a shard for want of ample room, so nobody waits for it: it has its place once it owns the shard.
func (p *Planner) hasRegionPlace(s *shard, c transport.Contact) bool {
	switch distance := s.point ^ uint64(c.ID); {
	case c == p.Self && distance <= (placement.SybilClusters{}).InnerCore(p.radius): // or a Sybil cluster could drive it out
		return true
	case distance > s.near.edge || s.near.sybilClusters.Has(distance):
		return false
	case distance <= s.near.steadyInner:
		return true
	case c == p.Self:
		return distance <= s.near.inner && s.taken()
	case p.local.Filling && distance > max(p.radius, s.near.inner): // a backfill passes it over
		return false
	}
	return slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.Contact == c && t.owns() })
}

// watchDisplaced watches the holders that have lost their places, or their copies would not count. They
// keep those until the new owners are whole, and what these have missed of the newest blocks shows only later.
func (p *Planner) watchDisplaced(s *shard) {
	if !s.state.Owns() || !s.mostHere || s.scarce() {
		return // it has no count to report, or a rescue comes first
	}
	if slices.ContainsFunc(s.places, func(t *candidate) bool { return !t.counts() }) {
		s.uncountedAt = p.now
	}
	for _, t := range s.candidates {
		if t.met != p.round && t.claim != nil && !t.claim.Mirror && t.record.Sound() && p.before(s.uncountedAt.Add(usualTimeout)) {
			p.wakeAt(s.uncountedAt.Add(usualTimeout))
			p.watch(t.partner)
		}
	}
}

// inTurn leaves out the farthest of a region's peers that have had their turn to be asked. So a Sybil cluster at its edge keeps no nearer peer out for good.
func (p *Planner) inTurn(region []transport.Contact) []transport.Contact {
	turns := max((len(region)+placement.MaxInRegion-1)/placement.MaxInRegion, 1)
	return region[:len(region)-int(p.now.Sub(p.startedAt)/recordLife)%turns*placement.MaxInRegion]
}

// ask has the farthest so many of some peers nudged to hold a shard, without a place.
// It goes one nearer for each that is known not to deliver, up to so many further.
func (p *Planner) ask(s *shard, peers []transport.Contact, most, further int) {
	count := most
	for i := 1; i <= min(count, len(peers)) && count < most+further; i++ {
		if q := p.byID[peers[len(peers)-i].ID]; q != nil && (q.failing() || p.denies(q)) {
			count++
		}
	}
	for _, c := range peers[max(len(peers)-count, 0):] {
		t := s.candidate(p.partner(c))
		if p.watch(t.partner); t.met != p.round {
			t.met, t.asked, t.placed = p.round, p.round, false
		}
	}
}

// passesFromMemory passes over a far peer, without watching it, if it was full or failing when last seen.
func (p *Planner) passesFromMemory(s *shard, q *partner, w *walker) bool {
	if w.passed < maxPassed || q.summary == nil || p.now.Sub(q.watchedAt) > recordLife/2 {
		return false
	}
	claim, claims := q.summary.Claim(s.id)
	return q.failing() || (!claims || claim.Surplus) && q.summary.Spare <= s.size
}

// visit gives a peer a place, or passes over it.
func (p *Planner) visit(s *shard, t *candidate, w *walker) {
	p.watch(t.partner)
	p.widen(s, t.partner)
	first := t.met == 0
	if t.met = p.round; p.isAway(t) {
		t.placed, t.waitingSince = t.placed || first, 0
		w.passed++
		return
	}
	if w.wants() {
		t.asked = p.round
	}
	if t.placed = p.judgePlace(s, t, w); !t.placed || p.believed(t.partner) {
		t.owned = t.owns()
	}
	if !t.placed {
		w.passed++
		return
	}
	t.seenPlaced = t.seenPlaced || t.liveness == live
	w.hosts.add(t.host)
	s.places = append(s.places, t)
	w.unsure = w.unsure || !p.believed(t.partner)
	// The next ping may be ten seconds off, which a scarce shard cannot spare.
	t.stale = t.stale || s.urgent() && !t.whole && (t.owns() || t.nudges > 0)
}

func (s *shard) fits(t *candidate) bool { return t.summary.Spare > s.size }

// judgePlace reports whether a peer holds a shard or can be expected to soon, and starts or stops the clock on it.
func (p *Planner) judgePlace(s *shard, t *candidate, w *walker) bool {
	known := p.believed(t.partner)
	// Until this peer may nudge, it gains nothing by going on one strike, which a silence may yet take back.
	struck := s.urgent() && t.record.Faulted() && !p.before(p.settledFor(s))
	switch {
	case t.failing(), p.bars(t), struck, known && !t.owns() && !s.fits(t), p.denies(t.partner):
		t.waitingSince = 0
		return false
	case t.owns() && t.whole:
		t.waitingSince = 0
		return true
	case t.waitingSince == 0 && t.declined != nil: // that was only a spare copy
		t.waitingSince, t.nudges, t.nextNudge, t.declined = p.now, 0, 0, nil
	case t.waitingSince == 0, known && !t.owns() && t.nudges == 0: // its time runs from the first nudge
		t.waitingSince = p.now
	}
	// If one after another gets nowhere, the fault is probably not theirs.
	if until := p.placeUntil(s, t, w.stragglers/item.Copies); p.before(until) {
		p.wakeAt(until)
		return true
	}
	w.stragglers += int(bit(t.ignoredSince == 0)) // an honest peer claims the shard at once, however long it then waits for it
	w.declined += int(bit(!t.owns()))
	return false
}

// isShort reports whether a shard lacks some of its eight copies, and its recruits would make those at once.
func (p *Planner) isShort(s *shard) bool {
	return s.kept < item.Copies && !p.loading && !p.partition.suspected
}

// placeUntil returns when a peer that should get a whole copy runs out of
// time. It has a timeout, doubled so many times, from when its part last grew.
//
// Growth is the peer's own word. So a holder of a scarce shard goes by its own line instead:
// once that has carried nothing as scarce for long enough to send the shard, nobody is waiting for it.
func (p *Planner) placeUntil(s *shard, t *candidate, doublings int) Time {
	timeout := p.spareTimeout(s.size * int64(bit(t.owns())))
	if s.urgent() {
		timeout = urgentTimeout + p.lossPause(s)
	} else if p.isLeaving(s) {
		timeout = usualTimeout + p.lossPause(s)
	}
	timeout = backoff(timeout, 1+doublings+int(bit(p.busy && s.urgent()))) // more recruits would only add to the load
	since := t.waitingSince
	if t.placed { // an owner may have lagged unasked while there was no hurry
		since = max(since, s.urgentSince)
	}
	switch {
	case !t.owns():
		return t.waitingSince.Add(timeout)
	case s.urgent() && s.whole:
		if t.placed { // or the rescue of another shard would give places back to those that have run out of time
			since = max(since, p.local.lineExcuses(s.likely))
		}
		return since.Add(timeout + time.Duration(s.size/usualSpeed)*time.Second)
	}
	earned := maxTimeouts * timeout
	if !s.urgent() {
		share := min(float64(t.has.Bytes())/float64(max(s.size, 1)), 1)
		earned = timeout + time.Duration(share*copyTimeouts*float64(timeout))
	}
	return min(max(since, t.grewAt).Add(timeout), since.Add(earned))
}

// lineExcuses returns until when this peer's line may have kept a recruit waiting for a shard with so many copies. One that was refused asks
// again within a step. So on a fast line its timeout has all but run out then, or a small pull every few seconds would keep every place for ever.
func (l *Local) lineExcuses(copies int) Time {
	if l.Uplink < audit.MinSpeed {
		return l.rescueEnds[copies]
	}
	return l.rescueEnds[copies].Add(step - urgentTimeout)
}

// lookAhead watches the peers to which a walk may come next. It would otherwise
// find the dead and the full among them one wave after another.
func (p *Planner) lookAhead(s *shard, from, count int) {
	for i := range count {
		c, ok := p.candidate(s, from+i)
		if !ok {
			return
		}
		if c != p.Self {
			p.watch(s.candidate(p.partner(c)).partner)
		}
	}
}

// judgeDuty says whether the shard belongs on this peer, which the walk may have placed.
//
// A peer that was nudged, or has begun, does not wait for nearer peers that might
// take the shard: whoever nudged it has done that. It counts only those that have.
func (p *Planner) judgeDuty(s *shard, placed, inRegion bool) {
	distance := s.point ^ uint64(p.Self.ID)
	committed := s.state.Owns() && !p.isSubstitute(s) || p.before(s.invitedUntil) && !p.before(s.since.Add(checkTime))
	switch successor := p.succeeds(s, distance); {
	case placed, p.before(s.joinedUntil), committed && !p.displaced(s, distance):
		s.duty = placement.Chosen
	case inRegion, successor:
		s.duty = placement.InRegion
	default:
		s.duty = placement.None
	}
	s.redundant = p.redundant(s)
}

// displaced reports whether eight nearer hosts, or a nearer peer on this one,
// have proved that they hold the shard. If this peer's copy is not whole, it
// is enough that they pass audits and are getting theirs, unless the shard is scarce.
// Other hosts displace nobody from the inner core.
func (p *Planner) displaced(s *shard, distance uint64) bool {
	var nearer hostSet
	inSybilCluster := s.near.sybilClusters.Has(distance)
	for _, t := range s.candidates {
		d := s.distance(t.partner)
		if !t.owns() {
			continue
		}
		// Before it begins, a peer gives its first audits a moment more.
		proved := t.record.Sound() || !s.state.Owns() && !t.record.Faulted() && p.before(s.since.Add(urgentTimeout))
		if (d < distance || inSybilCluster) && !s.near.sybilClusters.Has(d) && proved && s.suffices(t) && !s.rescuing(t) {
			nearer.add(t.host)
		}
	}
	return nearer.len >= item.Copies && !p.hasRegionPlace(s, p.Self) || nearer.has(p.host)
}

// suffices reports whether a nearer owner's copy makes this peer's needless: it is complete, or may soon be.
func (s *shard) suffices(t *candidate) bool {
	return t.complete || !t.whole && !s.whole && t.placed && !s.urgent()
}

// rescuing reports whether this peer is being sent more of a shard than a partner has, by what may
// be its last holder. The partner then waits for the same line, and to give way would waste it.
// So it is if a sound holder that has nudged this peer is too busy to send yet, which says nothing against its claim.
func (s *shard) rescuing(t *candidate) bool {
	return slices.ContainsFunc(s.candidates, func(from *candidate) bool {
		if from.refusals > 0 && from.emptySyncs == 0 && from.isSound() && from.nudgedUsAt > from.syncedAt && t.has.Fewer(from.has) {
			return true
		}
		j := from.sync
		return j != nil && (j.salvage || j.Copies <= 1) && j.received > 0 && t.claim.Contents.Fewer(j.Claim.Contents)
	})
}
