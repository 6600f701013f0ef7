package serve

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// named caches go in each answer.
const named = 2

// asked is about how many of the nearest peers are holders, or are asked anyway.
const asked = item.Copies + 3

// A ring is the peers that lie just beyond those whom every client asks about a
// point. It remembers the last one, since a crowd asks about the same one.
type ring struct {
	mu             sync.Mutex
	point, version uint64
	peers          []transport.Contact
}

// draw returns some of the first radius peers of the ring round a point.
func (r *ring) draw(table *routing.Table, self func() hint.Hint, point uint64, radius int) []transport.Contact {
	if radius == 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if version := table.HintsVersion(); r.point != point || r.version != version {
		walk, here := table.Walk(point, asked+maxRadius), self().Place
		walk = slices.DeleteFunc(walk[min(len(walk), asked):], func(e hint.Entry) bool { return e.Failing })
		// Clients ask holders that are near them, so a holder's own site comes first.
		slices.SortStableFunc(walk, func(a, b hint.Entry) int {
			return cmp.Compare(a.Place.Apart(here)/hint.Near, b.Place.Apart(here)/hint.Near)
		})
		r.point, r.version, r.peers = point, version, routing.Contacts(walk)
	}
	caches := make([]transport.Contact, min(named, len(r.peers)))
	for i := range caches {
		caches[i] = r.peers[rand.N(min(radius, len(r.peers)))]
	}
	return caches
}
