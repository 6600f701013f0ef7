package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	maxAudits = 8
	// A peer makes a routine audit of one partner this often. The gap grows to
	// the longest over six minutes in which no sound partner goes bad. Partners
	// pass on suspicions, so each is in effect audited as often.
	shortestRoutine = 15 * time.Second
	longestRoutine  = 90 * time.Second
	// suspectFor is how long a suspicion is passed on, and not acted on twice.
	suspectFor = 5 * time.Minute
	// excusesToFail is how many audits in a row a partner may be too busy for.
	excusesToFail = 4
	excuseGap     = 5 * time.Second
)

// An auditor paces a peer's audits.
type auditor struct {
	running int
	// calmSince is when a sound partner last went bad, and routineAt the time
	// of the next routine audit.
	calmSince, routineAt time.Time
}

// A trial is a partner's history of audits.
type trial struct {
	record    audit.Record
	auditedAt time.Time
	auditing  bool
	// shown says, for each kind, whether it has passed with such an item of a shard that matters here.
	shown   [len(holdings.Kinds)]bool
	excuses int
	// suspectedAt is when a partner's word last brought it an audit, and
	// turnedAt when it last failed one while sound.
	suspectedAt, turnedAt time.Time
}

// doubted reports whether a partner fails audits, or has had one and passed none.
func (t *trial) doubted() bool {
	return t.record.Failing() || !t.record.Sound() && !t.auditedAt.IsZero()
}

// startAudits audits the partners that are new, in doubt, or next in turn.
func (r *Repairer) startAudits(ctx context.Context) {
	var next *partner
	for _, p := range r.partners {
		if !p.live || p.summary == nil || p.auditing || !p.needed.Equal(r.now) {
			continue
		}
		wait, doubted := p.record.Retry()
		switch {
		case r.audits.running >= r.auditsAtOnce():
			return
		case doubted || p.excuses > 0:
			if r.due(p.auditedAt.Add(max(wait, time.Duration(p.excuses)*excuseGap))) {
				r.audit(ctx, p, r.drawFrom(p, r.evidence(p)))
			}
		case p.suspectedAt.After(p.auditedAt):
			r.audit(ctx, p, r.drawAudit(p))
		case slices.Contains(p.shown[:], false):
			if a := r.drawAudit(p); a.Covers()[0] && !p.shown[0] || a.Covers()[1] && !p.shown[1] {
				r.audit(ctx, p, a)
				continue
			}
			fallthrough
		default:
			if next == nil || p.auditedAt.Before(next.auditedAt) {
				next = p
			}
		}
	}
	if next != nil && r.due(r.audits.routineAt) {
		gap := min(max(r.now.Sub(r.audits.calmSince)/4, shortestRoutine), longestRoutine)
		first := r.audits.routineAt.IsZero()
		r.audits.routineAt = r.now.Add(gap/2 + rand.N(gap))
		if r.due(r.audits.routineAt); !first && !r.audit(ctx, next, r.drawAudit(next)) {
			next.auditedAt = r.now // or it would be next for ever
		}
	}
}

// auditsAtOnce is never so few that the partners who stall hold up the rest.
func (r *Repairer) auditsAtOnce() int { return max(r.atOnce(maxAudits), maxAudits/2) }

// drawAudit draws from a partner's claims to the shards that matter here.
func (r *Repairer) drawAudit(p *partner) audit.Audit { return r.drawFrom(p, r.sharedClaims(p)) }

func (r *Repairer) sharedClaims(p *partner) []holdings.Claim {
	return slices.DeleteFunc(slices.Clone(p.summary.Claims), func(c holdings.Claim) bool { return r.shards[c.Shard] == nil })
}

// evidence returns the claims on which a partner that is new or in doubt is judged. If it has taken
// shards that matter here and has nothing of them yet, its others show whether a copy would count.
func (r *Repairer) evidence(p *partner) []holdings.Claim {
	if shared := r.sharedClaims(p); len(shared) == 0 || slices.ContainsFunc(shared, hasItems) {
		return shared
	}
	return p.summary.Claims
}

func hasItems(c holdings.Claim) bool { return c.Contents.Count() > 0 }

func (r *Repairer) drawFrom(p *partner, claims []holdings.Claim) audit.Audit {
	a := audit.Draw(claims, p.below)
	for k, probe := range a.Probes {
		if probe.Claim.Count > 0 && probe.Claim.Same(r.contents.of(probe.Slice.Shard, p.below)[k]) {
			a.Probes[k].Own = r.cfg.Store
		}
	}
	return a
}

// urgency returns the copies by which a partner's audit is paced: the fewest of
// any shard that it claims, and no more than safeCopies until it has passed one.
func (r *Repairer) urgency(p *partner) int {
	copies := item.Copies
	if !p.record.Sound() && !p.record.Failing() {
		copies = safeCopies
	}
	for _, c := range p.summary.Claims {
		if s := r.shards[c.Shard]; s != nil && s.duty != placement.None {
			copies = min(copies, s.likely)
		}
	}
	return copies
}

// audit starts an audit if the pace allows, and reports false if there is nothing to ask for.
func (r *Repairer) audit(ctx context.Context, p *partner, a audit.Audit) bool {
	if a.Empty() {
		return false
	}
	remote, copies := r.remote(p), r.urgency(p)
	if !r.due(r.pace.next(copies)) {
		return true
	}
	p.auditing = true
	r.audits.running++
	r.startQuiet(ctx, func() func() bool {
		err := r.pace.spend(ctx, a.Bytes(), copies)
		if err == nil {
			err = a.Run(ctx, r.cfg.Fetcher, remote)
		}
		return func() bool {
			before, waited := p.record, r.audits.running >= r.auditsAtOnce()
			r.audits.running--
			if p.auditing = false; errors.Is(err, errNoTime) {
				return true
			}
			p.auditedAt = time.Now()
			for k, covered := range a.Covers() {
				p.shown[k] = p.shown[k] || err == nil && covered && r.shards[a.Probes[k].Slice.Shard] != nil
			}
			r.judge(p, err)
			return err != nil || p.record != before || waited
		}
	})
	return true
}

// judge enters the outcome of an audit in a partner's record.
func (r *Repairer) judge(p *partner, err error) {
	wasSound := p.record.Sound()
	switch {
	case err == nil:
		p.record, p.excuses = p.record.Pass(), 0
		r.stats.AuditsPassed++
		return
	case audit.IsLie(err):
		p.record = p.record.Condemn()
	case !p.live:
		return // its death says nothing of its disk
	case p.excuses < excusesToFail && (audit.IsExcuse(err) || audit.IsLate(err) && (r.crowded() || p.filling())),
		p.excuses == 0 && errors.Is(err, transport.ErrTimeout): // it may just have died, or been cut off
		p.excuses++
		return
	default:
		p.record, p.stale = p.record.Fail(), true
	}
	r.stats.AuditsFailed++
	if !wasSound {
		return
	}
	// One strike is worth passing on: a peer that then withdraws its claims gets no second.
	if p.turnedAt = time.Now(); p.record.Failing() {
		r.audits.calmSince = p.turnedAt
		r.cfg.Logger.Info("a holder has begun to fail audits", "peer", p.contact, "err", err)
	}
}

// suspects returns the partners that were sound, and have just failed an audit.
func (r *Repairer) suspects() []transport.ID {
	var ids []transport.ID
	for id, p := range r.partners {
		if _, doubted := p.record.Retry(); doubted && !r.due(p.turnedAt.Add(suspectFor)) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids[:min(len(ids), holdings.MaxSuspects)]
}

// heedSuspects brings forward the audits of those whom a sound partner suspects.
func (r *Repairer) heedSuspects(witness *partner) {
	for _, id := range witness.summary.Suspects {
		if p := r.partners[id]; p != nil && witness.record.Sound() && time.Since(p.suspectedAt) > suspectFor {
			p.suspectedAt = time.Now()
		}
	}
}
