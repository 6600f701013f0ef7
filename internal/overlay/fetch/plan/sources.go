package plan

import "github.com/larchain/tracewell/internal/overlay/transport"

// Sources returns up to n peers that may hold the item: those that have said so, and then the likeliest.
func (p *Planner) Sources(n int) (sources []transport.Contact) {
	for _, claimed := range [...]bool{true, false} {
		for _, q := range p.peers {
			if q.claimed == claimed && q.standing != banned && !q.denied && len(sources) < n {
				sources = append(sources, q.Contact)
			}
		}
	}
	return sources
}
