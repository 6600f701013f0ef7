package planner

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// heirRadii bounds how far off a peer takes a shard on a retiring holder's word, which anyone can give.
const heirRadii = 4

// A retirement ends when every shard has eight hosts at once, but among peers that often restart, some holder
// of some shard is always away. So once one has been lost, each shard is given to spareHosts more.
const spareHosts = 2

// A retirement is how far a peer is with leaving.
type retirement struct {
	// since is when it began, or zero.
	since Time
	// setBack says that a holder has fallen silent, or given a shard up, after it had shown it.
	setBack bool
	// rereading says that the last release met a read error that may yet pass.
	rereading bool
	// release is the one that would end it, while that runs. The next waits for restUntil.
	release   *Release
	restUntil Time
}

// A Farewell tells a partner that this peer is retiring, so that its silence will not be taken for a line that is down.
// The answer names those who have said the same to the partner, which this peer may have missed.
type Farewell struct {
	Peer transport.Contact

	of *partner
}

func (j *Farewell) finish(p *Planner, r Result) bool {
	if r.Outcome != Done {
		return false
	}
	before := j.of.retired
	j.of.retired = p.hostsOf(r.Retired)
	return !slices.Equal(before, j.of.retired)
}

// planRetirement ends a retirement when every copy may go at once.
func (p *Planner) planRetirement() {
	r := &p.retirement
	if !p.local.Retiring {
		return
	}
	if r.since == 0 {
		r.since = p.now
	}
	for _, q := range p.partners {
		if q.liveness == live && !p.before(q.farewellAt.Add(urgentTimeout)) {
			q.farewellAt = p.now
			p.start(&Farewell{q.Contact, q})
		}
		p.wakeAt(q.farewellAt.Add(urgentTimeout))
	}
	p.wakeAt(r.restUntil, r.since.Add(urgentTimeout))
	switch left := slices.ContainsFunc(p.shards, (*shard).left); {
	case left && r.release != nil:
		p.stop(r.release)
		r.release = nil
	case left && r.setBack:
		p.proveSpares()
	case !left && r.release == nil && !p.before(r.restUntil):
		p.release(slices.DeleteFunc(slices.Clone(p.shards), func(s *shard) bool { return !s.held.any() }))
	}
}

// proveSpares uses the proofs that no shard needs on the further holders of those that could go already.
func (p *Planner) proveSpares() {
	for _, s := range p.shards {
		if p.proofs < p.proofBurst.size() && s.obstacle == 0 && !s.handingOver() && p.copyOf(s).Owed().Count() > 0 && len(p.due(s)) > 0 {
			p.prove(s)
		}
	}
}

// hostsFor returns how many live hosts are to have a shard now. A copy that must go waits for no silent holder.
func (p *Planner) hostsFor(s *shard) int {
	if want := p.want(s); !p.mustGo(s) || p.partition.cutOff() {
		return want
	}
	return item.Copies + spareHosts*int(bit(p.retirement.setBack))
}

// succeeds reports whether this peer holds a shard, which is at a distance, for a retiring holder that has asked it to, or
// may count on its copy. That one needs eight proofs at once, and may have found wanting an owner that passes for sound here.
func (p *Planner) succeeds(s *shard, distance uint64) bool {
	for _, t := range s.candidates {
		if t.leavingUntil > p.now && t.record.Sound() && t.claim != nil && (s.taken() || p.before(t.nudgedUsAt.Add(lease))) {
			s.leaver = t.partner
		}
	}
	if s.leaver == nil || distance/heirRadii > p.radius || !p.before(s.leaver.leavingUntil) {
		s.leaver = nil
		return false
	}
	p.watch(s.leaver)
	return true
}

// isAwaited reports whether a shard is short of copies, or a retiring peer waits for this one's.
func (s *shard) isAwaited() bool { return s.rank() < item.Copies || s.leaver != nil && s.taken() }

// left reports whether a retiring peer has yet to hand a shard over.
func (s *shard) left() bool { return s.held.any() && s.obstacle != 0 }

// mayYetCopy reports whether a partner has lost its place only for being slow, as all are behind a slow line.
func (s *shard) mayYetCopy(t *candidate) bool {
	return t.liveness == live && t.summary != nil && !t.placed && !t.whole && !t.failing() && (t.owns() || s.fits(t))
}

// terms returns what a retiring peer makes do with for a shard, or nil if it is not retiring.
func (p *Planner) terms(s *shard) *custody.Terms {
	if !p.local.Retiring {
		return nil
	}
	e := &p.extent
	return &custody.Terms{Least: e.least(), Host: p.host, Awaited: s.awaited > 0 || p.awaitsStraggler(s), Silence: p.cutOff() || len(e.present) < min(len(e.known), e.least())}
}

// awaitsStraggler reports whether a host without a place is still copying a shard. Where none can replace it, it is one
// more copy for the waiting. That it copies is its own word, so it has only as long as any part may keep a place.
func (p *Planner) awaitsStraggler(s *shard) bool {
	until := cmp.Or(p.retirement.since, p.now).Add(maxTimeouts * usualTimeout)
	if len(s.places) >= item.Copies || !p.before(until) || !slices.ContainsFunc(s.candidates, func(t *candidate) bool {
		return s.mayYetCopy(t) && t.owns() && !slices.ContainsFunc(s.places, func(placed *candidate) bool { return placed.host == t.host })
	}) {
		return false
	}
	p.wakeAt(until)
	return true
}

// obstacle returns what a retirement waits for, once it has had the time that it usually needs.
func (p *Planner) obstacle() (worst custody.Obstacle) {
	if !p.local.Retiring || p.before(p.retirement.since.Add(urgentTimeout)) {
		return 0
	}
	if p.retirement.rereading && p.local.Abandon {
		worst = custody.Rereading
	}
	for _, s := range p.shards {
		if worst = max(worst, custody.Copying); s.left() {
			worst = max(worst, s.obstacle)
		}
	}
	return worst
}
