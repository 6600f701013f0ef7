package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

const (
	// watchedDepth is how far out on a walk a partner is held to its offer. Of the mirrors
	// that are equally needed it takes the nearest first, so it has room for many of those.
	watchedDepth = 4 * item.Copies
	// A partner shirks if it claims under one in shirkRatio of the mirrors that are expected
	// of it, and so many are. That allows for two tables that differ.
	shirkRatio = 4
)

// A mirrorHistory is how a partner has done at keeping mirrors. It decides only
// whether clients are sent to it, so mirrors can neither win nor lose it a place.
type mirrorHistory struct {
	// expected lists the shards around this peer that the hints say it mirrors.
	expected []item.Shard
	// It has claimed too few of them, and no more than mirrored, since shirkingSince, or that is zero.
	mirrored      int
	shirkingSince Time

	mirrorRecord    audit.Record
	mirrorAuditedAt Time
}

// failsMirrors reports whether a partner does not keep the mirrors that it offers.
func (p *Planner) failsMirrors(q *partner) bool {
	return q.mirrorRecord.Failing() || q.shirkingSince != 0 && p.now.Sub(q.shirkingSince) > recordLife
}

// discredited reports whether a partner fails the audits that cover its claim.
func (t *candidate) discredited() bool {
	return t.record.Failing() || t.claim != nil && t.claim.Mirror && t.mirrorRecord.Failing()
}

// planMirrorAudits audits one partner's mirrors in turn, and those in doubt again.
func (p *Planner) planMirrorAudits() {
	m := &p.mirrors
	var next *partner
	seen := 0
	for _, q := range p.partners {
		if q.liveness != live || q.watched != p.round || q.summary == nil {
			continue
		}
		q.weighOffer(p.now)
		if q.auditing || !q.record.Sound() || !slices.ContainsFunc(q.summary.Claims, holdings.Claim.IsMirror) {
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

// weighOffer compares a partner's claims with what the hints expect of it.
func (q *partner) weighOffer(now Time) {
	mirrored, lacking := 0, 0
	for _, id := range q.expected { // one that it owns shows nothing
		claim, claimed := q.summary.Claim(id)
		mirrored, lacking = mirrored+int(bit(claim.Surplus)), lacking+int(bit(!claimed))
	}
	if lacking < shirkRatio || shirkRatio*mirrored >= mirrored+lacking {
		q.shirkingSince = 0
	} else if q.shirkingSince == 0 || mirrored > q.mirrored {
		q.shirkingSince = now
	}
	q.mirrored = mirrored
}

func (p *Planner) auditMirrors(q *partner) {
	if p.auditsFull() {
		return
	}
	q.auditing = true
	p.audits++
	p.start(&Audit{Peer: q.Contact, Claims: q.summary.Mirrors(), Below: q.below, Mirrors: true, of: q})
}

func (p *Planner) judgeMirrors(q *partner, outcome Outcome) {
	q.mirrorAuditedAt = p.now
	switch {
	case outcome == Done, outcome == Shed:
		q.mirrorRecord = q.mirrorRecord.Pass()
	case outcome == Lied:
		p.judge(q, Lied)
	case q.liveness == live && outcome != Paused && outcome != Busy && !p.local.Strained:
		if !q.mirrorRecord.Failing() {
			q.failedAt = p.now
		}
		q.mirrorRecord, q.stale = q.mirrorRecord.Fail(), true
	}
}
