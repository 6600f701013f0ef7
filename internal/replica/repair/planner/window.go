package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A window is the part of a partner's claims that this peer knows. A summary has only those nearest
// to its asker, and an early holder may have far more, so one that hides a shared shard is asked for more.
type window struct {
	// limit is how many claims it is asked for, if that is more than usual.
	limit int
	// Its last summary has all claims within a distance of answered. Beyond kept, this peer
	// remembers only those to its own shards, which bounds the memory that a partner can take.
	answered, kept item.Shard
}

// everywhere is the edge of a summary that leaves nothing out.
const everywhere = ^item.Shard(0)

// edge returns the distance of the farthest claim that a request selects, if it leaves any out.
func edge(q holdings.SummaryRequest, claims []holdings.Claim) item.Shard {
	if len(claims) < q.Limit {
		return everywhere
	}
	distances := make([]item.Shard, len(claims))
	for i, c := range claims {
		distances[i] = c.Shard ^ q.Near
	}
	slices.Sort(distances)
	return distances[q.Limit-1]
}

// frame notes the window of a partner's new summary, and removes the claims that are not kept.
func (p *Planner) frame(j *Poll, summary *holdings.Summary) {
	w := &j.of.window
	w.answered, w.kept = edge(j.Request, summary.Claims), everywhere
	if w.limit == 0 {
		return
	}
	w.kept = edge(p.summaryRequest(), summary.Claims)
	summary.Claims = slices.Clone(slices.DeleteFunc(summary.Claims, func(c holdings.Claim) bool {
		s, _ := p.find(c.Shard)
		return s == nil && c.Shard^j.Request.Near > w.kept
	}))
}

// inWindow reports whether a partner's last summary would have its claim to a shard, if it had one.
func (p *Planner) inWindow(s *shard, q *partner) bool {
	return s.id^item.Shard(p.Self.ID>>(64-p.Sharding)) <= q.answered
}

// widen has a partner asked again if its claim to a shard would lie outside its window.
func (p *Planner) widen(s *shard, q *partner) {
	if q.summary == nil || min(q.answered, q.kept) == everywhere {
		return
	}
	usual := p.summaryRequest()
	asked := max(q.limit, usual.Limit)
	switch distance := s.id ^ usual.Near; {
	case distance <= min(q.answered, q.kept):
	case q.poll != nil || q.stale:
		s.disturb()
	case distance > q.answered && asked < holdings.MaxClaims:
		q.limit, q.stale = min(4*asked, holdings.MaxClaims), true
	case distance > q.kept && s.since > q.polledAt:
		q.stale = true
	}
}
