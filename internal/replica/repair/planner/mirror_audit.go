package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A mirrorHistory is how a partner has done in audits of its mirrors. It decides only whether their claims
// are believed and clients are sent to it, so mirrors can neither win nor lose it a place.
type mirrorHistory struct {
	mirrorRecord    audit.Record
	mirrorAuditedAt Time
}

// discredited reports whether a partner fails the audits that cover its claim.
func (t *candidate) discredited() bool {
	return t.record.Failing() || t.claim != nil && t.claim.Mirror && t.mirrorRecord.Failing()
}

// planMirrorAudits audits the mirrors of the partners that are suspected, as one is that claims more than it then sends.
// No other needs it: a mirror counts for nothing, and one that passed could still stall every client.
func (p *Planner) planMirrorAudits() {
	for _, q := range p.partners {
		wait, _ := q.mirrorRecord.Retry()
		if wait == 0 && q.suspectedAt <= q.mirrorAuditedAt || q.liveness != live || q.watched != p.round || q.summary == nil ||
			q.auditing || !q.record.Sound() || !slices.ContainsFunc(q.summary.Claims, holdings.Claim.IsMirror) {
			continue
		}
		if p.wakeAt(q.mirrorAuditedAt.Add(wait)); !p.before(q.mirrorAuditedAt.Add(wait)) && !p.auditsFull() {
			q.auditing = true
			p.audits++
			p.start(&Audit{Peer: q.Contact, Claims: q.summary.Mirrors(), Below: q.below, Mirrors: true, of: q})
		}
	}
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
