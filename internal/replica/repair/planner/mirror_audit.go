package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

const (
	// A partner is expected to mirror a shard only if it is among the
	// watchedDepth peers nearest to it. Of equally needed mirrors a peer takes
	// the nearest first, so it should have room for those.
	watchedDepth = 4 * item.Copies
	// A partner falls short if it claims under one in minMirrorShare of the
	// mirrors expected of it, and lacks at least that many. The margin allows
	// for routing tables that differ.
	minMirrorShare = 4
)

// A mirrorHistory is how a partner has done at keeping mirrors. It decides only
// whether clients are sent to the partner, so mirrors can neither win nor lose
// it a slot.
type mirrorHistory struct {
	// expected lists the shards around this peer that the hints say the partner
	// mirrors.
	expected []item.Shard
	// mirrored is how many of those the partner claims. shortSince is since
	// when that has been too few and has not grown, or zero.
	mirrored   int
	shortSince Time

	mirrorRecord    audit.Record
	mirrorAuditedAt Time
}

// failsMirrors reports whether a partner does not keep the mirrors that it
// offers: it fails their audits, or has claimed too few for a [recordLife].
// Clients should then not be sent to it.
func (p *Planner) failsMirrors(q *partner) bool {
	return q.mirrorRecord.Failing() || q.shortSince != 0 && p.now.Sub(q.shortSince) > recordLife
}

// discredited reports whether a partner fails the audits that cover its claim
// to the shard: the usual ones or, if the claim is of a mirror, those of its
// mirrors.
func (t *candidate) discredited() bool {
	return t.record.Failing() || t.claim != nil && t.claim.Mirror && t.mirrorRecord.Failing()
}

// planMirrorAudits checks that partners keep the mirrors that they offer. It
// audits again those that have failed or are suspected and, while this peer is
// idle, one random partner in each [longestPause].
func (p *Planner) planMirrorAudits() {
	m := &p.mirrors
	var next *partner
	seen := 0
	for _, q := range p.partners {
		if q.liveness != live || q.watchedIn != p.round || q.summary == nil {
			continue
		}
		q.checkMirrorOffer(p.now)
		if q.auditing || !q.record.Passing() || !slices.ContainsFunc(q.summary.Claims, holdings.Claim.IsMirror) {
			continue
		}
		wait, _ := q.mirrorRecord.Retry()
		p.wakeAt(q.mirrorAuditedAt.Add(wait))
		if wait > 0 && !p.before(q.mirrorAuditedAt.Add(wait)) || wait == 0 && q.suspectedAt > q.mirrorAuditedAt {
			p.auditMirrors(q)
		} else if seen++; p.now >= m.auditAt && p.random.IntN(seen) == 0 {
			next = q
		}
	}
	if next != nil && p.idle() {
		if m.auditAt != 0 {
			p.auditMirrors(next)
		}
		m.auditAt = p.now.Add(longestPause)
	}
}

// checkMirrorOffer compares the mirrors that a partner claims with those that
// the hints expect of it. It starts a clock if they are too few, and restarts
// the clock whenever the partner gains one.
func (q *partner) checkMirrorOffer(now Time) {
	mirrored, lacking := 0, 0
	for _, id := range q.expected { // A shard that the partner owns counts neither way.
		claim, claimed := q.summary.Claim(id)
		mirrored, lacking = mirrored+int(bit(claim.Surplus)), lacking+int(bit(!claimed))
	}
	if lacking < minMirrorShare || minMirrorShare*mirrored >= mirrored+lacking {
		q.shortSince = 0
	} else if q.shortSince == 0 || mirrored > q.mirrored {
		q.shortSince = now
	}
	q.mirrored = mirrored
}

// auditMirrors starts an audit of a partner's mirrors, unless too many audits
// are running.
func (p *Planner) auditMirrors(q *partner) {
	if p.auditsFull() {
		return
	}
	q.auditing = true
	p.audits++
	p.start(&Audit{Peer: q.Contact, Claims: q.summary.Mirrors(), Horizon: q.horizon, Mirrors: true, of: q})
}

// recordMirrorAudit enters an outcome in a partner's record for mirrors, which
// is apart from its usual record. Only an invalid proof counts against both. A
// failure is ignored if either peer was busy, or the partner is no longer live.
func (p *Planner) recordMirrorAudit(q *partner, outcome Outcome) {
	q.mirrorAuditedAt = p.now
	switch {
	case outcome == Done, outcome == Shed:
		q.mirrorRecord = q.mirrorRecord.Pass()
	case outcome == Lied:
		p.recordAudit(q, Lied)
	case q.liveness == live && outcome != Paused && outcome != Busy && !p.local.Congested:
		if !q.mirrorRecord.Failing() {
			q.failedAt = p.now
		}
		q.mirrorRecord, q.repoll = q.mirrorRecord.Fail(), true
	}
}
