package plan

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Sources returns peers that may hold the item: up to most of those that have said so, fastest first, and then the likeliest until there are least.
func (p *Planner) Sources(least, most int) (sources []transport.Contact) {
	peers := slices.DeleteFunc(slices.Clone(p.peers), func(q *peer) bool { return q.standing == banned || q.denied })
	slices.SortStableFunc(peers, func(a, b *peer) int {
		return cmp.Or(rank(b.claimed)-rank(a.claimed), rank(a.claimed)*(p.speed(b)-p.speed(a)))
	})
	for i, q := range peers {
		if i < least || q.claimed && i < most {
			sources = append(sources, q.Contact)
		}
	}
	return sources
}
