package planner

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A window is the part of a partner's claims that this peer knows. A summary
// has only a limited number, those nearest to its asker. An early peer of a
// grown network may have far more, so if a shared shard may have been left out,
// the limit is raised.
type window struct {
	// limit is how many claims the partner is asked for, if that is more than
	// usual.
	limit int
	// The last summary has all claims within the distance answered. Beyond the
	// distance kept, this peer remembers only claims to shards that it tracks,
	// which bounds the memory that a partner can take.
	answered, kept item.Shard
}

// everywhere is the [windowEdge] of a summary that leaves nothing out.
const everywhere = ^item.Shard(0)

// windowEdge returns the distance from q.Near up to which a reply to q has all
// of claims, given the request's limit. Beyond it, the lack of a claim means
// nothing.
func windowEdge(q holdings.SummaryRequest, claims []holdings.Claim) item.Shard {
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

// noteWindow records how far a partner's new summary reaches. If it was asked
// for more claims than usual, the extra ones to untracked shards are discarded,
// to bound memory.
func (p *Planner) noteWindow(j *Poll, summary *holdings.Summary) {
	w := &j.of.window
	w.answered, w.kept = windowEdge(j.Request, summary.Claims), everywhere
	if w.limit == 0 {
		return
	}
	w.kept = windowEdge(p.summaryRequest(), summary.Claims)
	summary.Claims = slices.Clone(slices.DeleteFunc(summary.Claims, func(c holdings.Claim) bool {
		s, _ := p.find(c.Shard)
		return s == nil && c.Shard^j.Request.Near > w.kept
	}))
}

// inWindow reports whether a partner's last summary reaches as far as a shard,
// so that the lack of a claim means that the partner lacks the shard.
func (p *Planner) inWindow(s *shard, q *partner) bool {
	return s.id^item.Shard(p.Self.ID>>(64-p.Sharding)) <= q.answered
}

// widenWindow has a partner polled again if its claim to a shard may be
// unknown: with four times the limit if the last summary stopped short of the
// shard, or with the same if the claim was discarded before the shard was
// tracked.
func (p *Planner) widenWindow(s *shard, q *partner) {
	if q.summary == nil || q.poll != nil || q.repoll || min(q.answered, q.kept) == everywhere {
		return
	}
	usual := p.summaryRequest()
	asked := max(q.limit, usual.Limit)
	switch distance := s.id ^ usual.Near; {
	case distance > q.answered && asked < holdings.MaxClaims:
		q.limit, q.repoll = min(4*asked, holdings.MaxClaims), true
	case distance > q.kept && s.since > q.polledAt:
		q.repoll = true
	}
}
