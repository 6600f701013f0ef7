package planner

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
)

// A Release is the only way in which a copy goes. It asks every holder that has proved one of Shards
// for its summary, and reads the store again. If [custody.MayGo] still agrees, it removes the
// shard; or if Retire is set, it ends the retirement.
//
// This peer has by then published its own copies as surplus. So of two peers that
// leave a shard together, at least one sees that the other is leaving.
type Release struct {
	Shards  []Proved
	Request holdings.SummaryRequest
	Retire  bool

	shards []*shard
}

// Proved is a shard that may go, on the proofs of some holders.
type Proved struct {
	Shard   item.Shard
	Case    custody.Case
	Provers []transport.Contact
}

// caseOf gathers all that bears on whether a copy may go.
func (p *Planner) caseOf(s *shard, maxAge time.Duration) custody.Case {
	c := custody.Case{State: s.state, Copy: p.copyOf(s), MaxAge: maxAge, Retiring: p.terms(s)}
	for _, t := range s.candidates {
		h := custody.Holder{
			Contact: t.Contact, Host: t.host, Place: slices.Contains(s.places, t), Core: s.inCore(t),
			Owner: s.vouches(t), Failing: t.failsProofs(), Slow: s.mayYetCopy(t),
		}
		if t.proofRecord != nil {
			h.Asked, h.Shown, h.Age = t.summoned, t.shown, p.now.Sub(t.shownAt)
		}
		if h.Place || t.proofRecord != nil || h.Slow {
			c.Holders = append(c.Holders, h)
		}
	}
	return c
}

// release lets shards go, unless a proof that they need is too old. That is then made again.
func (p *Planner) release(shards []*shard) {
	maxAge := proofLife
	for _, s := range shards {
		maxAge += 2 * s.provingTime / fewestProofs
	}
	j := &Release{Request: p.summaryRequest(), Retire: p.local.Retiring, shards: shards}
	for _, s := range shards {
		c := p.caseOf(s, maxAge)
		if provers, obstacle := custody.MayGo(c); obstacle == 0 {
			j.Shards = append(j.Shards, Proved{s.id, c, provers})
		}
		for _, t := range s.candidates {
			if t.hasPass() && p.now.Sub(t.shownAt) > maxAge {
				t.revoke()
			} else if t.hasPass() {
				j.Request.Limit = max(j.Request.Limit, t.limit)
			}
		}
	}
	if len(j.Shards) < len(shards) {
		p.planAgain()
		return
	}
	if len(shards) == 1 {
		j.Request.Limit, j.Request.Near = 1, shards[0].id
	}
	if j.Retire {
		p.retirement.release = j
	} else {
		shards[0].release = j
	}
	p.proofs++
	p.start(j)
}

func (j *Release) finish(p *Planner, r Result) bool {
	p.proofs--
	for _, s := range j.shards {
		s.disturb()
		for _, t := range s.candidates {
			i := slices.IndexFunc(r.Verdicts, func(v Verdict) bool { return v.ID == t.ID })
			if i < 0 || r.Verdicts[i].Outcome == Done {
				continue
			}
			// A holder that has not answered keeps its proofs, in case the fault is this peer's line's.
			if t.stale = true; slices.Contains(r.Verdicts[i].Lacks, s.id) && t.hasPass() {
				t.revoke()
			}
		}
	}
	if j.Retire {
		if p.retirement.release == j {
			p.retirement.release, p.retirement.restUntil = nil, p.now.Add(2*step)
			p.retirement.rereading = r.Outcome == Unwritten
		}
		return true
	}
	s := j.shards[0]
	if s.release = nil; r.Outcome == Done {
		p.counts.ShardsDropped++
	}
	p.pace(s, r.Outcome)
	return true
}
