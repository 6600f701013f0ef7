package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// proofLife is how old a proof may be when a copy goes, beyond the time that it would take to make them all again.
const proofLife = recordLife / 2

// A Release is the only way in which a copy goes. It asks every holder that has proved one of
// Shards for its summary. If each still owns those shards and has no less of them, and this peer
// has just what was proved, it removes the shards; or if Retire is set, it ends the retirement.
//
// This peer has by then published its own copies as surplus. So of two peers that
// leave a shard together, at least one sees that the other is leaving.
type Release struct {
	Shards  []Proved
	Request holdings.SummaryRequest
	Retire  bool

	shards []*shard
}

// Proved is what some holders have shown of a shard.
type Proved struct {
	holdings.Claim
	Holders []transport.Contact
}

// release lets shards go that have their provers, unless any proof is too old. That is then made again.
func (p *Planner) release(shards []*shard) {
	oldest := p.now.Add(-proofLife)
	for _, s := range shards {
		oldest -= 2 * s.provingTime / maxProofs
	}
	j, recent := &Release{Request: p.summaryRequest(), Retire: p.local.Retiring, shards: shards}, true
	for _, s := range shards {
		proved := Proved{Claim: holdings.Claim{Shard: s.id, Contents: s.held.owed()}}
		for _, t := range s.provers {
			j.Request.Limit = max(j.Request.Limit, t.limit)
			if proved.Holders = append(proved.Holders, t.Contact); t.shownAt < oldest {
				t.shownAt, recent = 0, false
			}
		}
		j.Shards = append(j.Shards, proved)
	}
	if !recent {
		p.ready.Wake = p.now
		return
	}
	if len(shards) == 1 {
		j.Request.Limit, j.Request.Near = 1, shards[0].id
	}
	if j.Retire {
		p.retirement.release = j
	} else {
		shards[0].state = Dropping
	}
	p.proofs++
	p.start(j)
}

func (j *Release) finish(p *Planner, r Result) bool {
	p.proofs--
	for _, s := range j.shards {
		for _, t := range s.candidates {
			i := slices.IndexFunc(r.Verdicts, func(v Verdict) bool { return v.ID == t.ID })
			if i < 0 || r.Verdicts[i].Outcome == Done {
				continue
			}
			// A holder that has not answered keeps its proofs, in case the fault is this peer's line's.
			if t.stale = true; r.Verdicts[i].Outcome == Lacking && t.hasPass() {
				t.shownAt = 0
			}
		}
	}
	if j.Retire {
		if p.retirement.release == j {
			p.retirement.release, p.retirement.restUntil = nil, p.now.Add(2*step)
		}
		return true
	}
	s := j.shards[0]
	if s.state = Surplus; r.Outcome == Done {
		p.counts.ShardsDropped++
	}
	p.pace(s, r.Outcome)
	return true
}
