package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// takeoverRadii bounds how far off a peer takes a shard on a retiring holder's word, which anyone can give.
const takeoverRadii = 4

// A retirement ends when every shard has eight hosts at once. Among a few dozen
// peers that often restart, some holder of some shard is always away. So once a
// proved holder has fallen silent, each shard is given to spareHosts more.
const spareHosts = 2

// A retirement is a peer's progress in leaving the network for good.
type retirement struct {
	// since is when it began, or zero.
	since Time
	// spares is how many hosts past the eighth it asks to take each shard.
	spares int
	// release is the running job that would end the retirement, or nil. The
	// next waits for backoffUntil.
	release      *Release
	backoffUntil Time
}

// A RetireNotice tells a partner that this peer is retiring, so that its later
// silence is not mistaken for a broken link. The answer names the peers that
// have told the partner the same, which this peer may have missed.
type RetireNotice struct {
	Peer transport.Contact

	of *partner
}

// finish stores the retired hosts that the partner named, and asks for a plan
// if they have changed.
func (j *RetireNotice) finish(p *Planner, r Result) bool {
	if r.Outcome != Done {
		return false
	}
	before := j.of.retired
	j.of.retired = p.hostsOf(r.Retired)
	return !slices.Equal(before, j.of.retired)
}

// planRetirement does a retiring peer's extra work. It keeps telling its
// partners that it is leaving, asks for spare hosts if a proved holder falls
// silent, and starts the final [Release] once every shard may go at the same
// time.
func (p *Planner) planRetirement() {
	r := &p.retirement
	if !p.local.Retiring {
		return
	}
	if r.since == 0 {
		r.since = p.now
	}
	for _, s := range p.shards {
		if slices.ContainsFunc(s.candidates, func(t *candidate) bool { return t.hasProved() && t.liveness == silent }) {
			r.spares = spareHosts
		}
	}
	for _, q := range p.partners {
		if q.liveness == live && !p.before(q.notifiedAt.Add(urgentTimeout)) {
			q.notifiedAt = p.now
			p.start(&RetireNotice{q.Contact, q})
		}
		p.wakeAt(q.notifiedAt.Add(urgentTimeout))
	}
	p.wakeAt(r.backoffUntil, r.since.Add(urgentTimeout))
	switch left := slices.ContainsFunc(p.shards, (*shard).awaitsHandover); {
	case left && r.release != nil:
		p.stop(r.release)
		r.release = nil
	case !left && r.release == nil && !p.before(r.backoffUntil):
		p.release(slices.DeleteFunc(slices.Clone(p.shards), func(s *shard) bool { return !s.held.any() }))
	}
}

// takesOver reports whether this peer, at distance from a shard, should hold it
// because a retiring holder has nudged it, and keeps that holder watched. The
// retiring peer needs eight proofs, and may have rejected an owner that seems
// fine from here.
func (p *Planner) takesOver(s *shard, distance uint64) bool {
	if q := s.nudgedBy; s.nudgeExpires > p.now && q.leavingUntil > p.now && q.record.Passing() && s.candidate(q).claim != nil {
		s.retiree = q
	}
	if s.retiree == nil || distance/takeoverRadii > p.radius || !p.before(s.retiree.leavingUntil) {
		s.retiree = nil
		return false
	}
	p.watch(s.retiree)
	return true
}

// awaitsHandover reports whether a retiring peer has yet to hand a shard over.
func (s *shard) awaitsHandover() bool { return s.held.any() && s.obstacle != 0 }

// mayYetCopy reports whether a partner has lost its slot only for copying
// slowly, as all do if this peer's own uplink is slow. The operator is then
// told that copying goes on, and not that hosts are too few.
func (s *shard) mayYetCopy(t *candidate) bool {
	return t.liveness == live && t.summary != nil && !t.hasSlot && !t.caughtUp && !t.failing() && (t.owns() || s.fitsOn(t))
}

// retirementTerms returns the conditions on which a retiring peer may leave a
// shard with under eight copies: how many hosts must prove it, and whether
// silent hosts forbid that for now. It returns nil if the peer is not retiring.
func (p *Planner) retirementTerms(s *shard) *custody.Terms {
	if !p.local.Retiring {
		return nil
	}
	e := &p.otherHosts
	return &custody.Terms{Least: e.least(), Host: p.host, Silence: s.silentSlots > 0 || p.cutOff() || len(e.present) < min(len(e.known), e.least())}
}

// obstacle returns the most serious reason why a retirement is still waiting,
// for the operator. It returns zero for the first [urgentTimeout], which a
// retirement usually needs anyway.
func (p *Planner) obstacle() (worst custody.Obstacle) {
	if !p.local.Retiring || p.before(p.retirement.since.Add(urgentTimeout)) {
		return 0
	}
	for _, s := range p.shards {
		if worst = max(worst, custody.Copying); s.awaitsHandover() {
			worst = max(worst, s.obstacle)
		}
	}
	return worst
}
