package serve

import (
	"math/rand/v2"
	"sync"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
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
func (r *ring) draw(table *routing.Table, point uint64, radius int) []transport.Contact {
	if radius == 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if version := table.Version(); r.point != point || r.version != version {
		nearest := table.Nearest(point, asked+maxRadius)
		r.point, r.version, r.peers = point, version, nearest[min(len(nearest), asked):]
	}
	caches := make([]transport.Contact, min(named, len(r.peers)))
	for i := range caches {
		caches[i] = r.peers[rand.N(min(radius, len(r.peers)))]
	}
	return caches
}
