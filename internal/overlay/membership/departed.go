package membership

import (
	"maps"
	"math"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// Holders that fall silent within together of each other may have left repair no time.
	together = 10 * time.Minute
	// A peer that has fallen silent is remembered for mourning, among the latest maxDeparted. That is a day's churn of two home slices.
	mourning    = 24 * time.Hour
	maxDeparted = 256
)

// departures holds when each peer fell silent, until it answers again. It outlasts the peer's place in the table.
type departures map[transport.Contact]time.Time

func (d departures) add(c transport.Contact) {
	if len(d) == maxDeparted {
		delete(d, slices.MinFunc(slices.Collect(maps.Keys(d)), func(a, b transport.Contact) int { return d[a].Compare(d[b]) }))
	}
	d[c] = time.Now()
}

// LostHolders reports whether all who should hold the keys at a point have fallen silent together, as far
// as this peer knew them. Those who are left then lack the items whether they are stored or not.
func (m *Member) LostHolders(point uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.departed) < item.Copies {
		return false
	}
	survivor := m.survivor(point)
	left := map[netip.Prefix]time.Time{}
	for c, at := range m.departed {
		if host := m.table.Host(c); uint64(c.ID)^point < survivor && time.Since(at) < mourning && at.After(left[host]) {
			left[host] = at
		}
	}
	times := slices.SortedFunc(maps.Values(left), time.Time.Compare)
	for i := item.Copies - 1; i < len(times); i++ {
		if times[i].Sub(times[i+1-item.Copies]) < together {
			return true
		}
	}
	return false
}

// survivor returns the distance from a point within which some live peer holds its keys. A peer that is not
// sound may hold nothing. Nor may one that offers no room for mirrors, so it takes as many of those as there are copies.
func (m *Member) survivor(point uint64) uint64 {
	nearest := uint64(math.MaxUint64)
	var maybeFull []uint64
	consider := func(id transport.ID, h hint.Hint) {
		if distance := uint64(id) ^ point; h.Sound() && h.Mirrors {
			nearest = min(nearest, distance)
		} else if h.Sound() && distance < nearest {
			maybeFull = append(maybeFull, distance)
		}
	}
	consider(m.table.Self(), m.own)
	for c, p := range m.peers {
		if h := p.said; p.state == live && !p.hidden && uint64(c.ID)^point < nearest {
			h.Failing = m.table.Hint(c).Failing
			consider(c.ID, h)
		}
	}
	if slices.Sort(maybeFull); len(maybeFull) >= item.Copies {
		return min(nearest, maybeFull[item.Copies-1])
	}
	return nearest
}
