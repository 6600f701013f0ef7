// Package pointer finds holders that a search around a shard's point would miss.
//
// A network can grow around a holder until it is far from its shards, and if the
// newcomers have no room, the shards stay where they are. Such a holder tells a
// few keepers, who keep a pointer to it in memory. A client that has found no
// holder near the point asks the same keepers.
//
// A pointer is only a hint. docs/protocol/pointers.md has the rules and formats.
package pointer

import (
	"math/bits"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/peerselect"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A shard has one point in each quarter of the space: its own, and three that
// differ from it in the first two bits. So the points have no keeper in common,
// and yet neighbouring shards share theirs, which lets a holder tell them in batches.
const (
	quarterBits = 2
	quarters    = 1 << quarterBits
)

func inQuarter(point uint64, quarter int) uint64 { return point ^ uint64(quarter)<<(64-quarterBits) }

// A reach is the peers around a point that lie within the radius where so many
// are expected, however many are there, or else among so many nearest hosts.
type scope struct{ expected, hosts int }

var (
	// asked is whom a client asks at each point: 13 peers in all, on average.
	asked = scope{expected: 3, hosts: 2}
	// told is whom a holder tells. It is wider, since no two tables are quite alike.
	told = scope{expected: 4, hosts: 4}
	// searched is where a holder needs no pointer. It is three quarters of a client's search.
	searched = scope{expected: 12, hosts: 12}
)

// searchedPeers is three quarters of the nearest peers among whom a client counts those hosts.
const searchedPeers = 3 * peerselect.MaxNearest / 4

// within returns the peers in the narrowest slice around a point that covers the scope.
func (s scope) within(t *routing.Table, radius, point uint64) []transport.Contact {
	for depth := bits.LeadingZeros64(radius); ; depth-- {
		if peers := t.In(wire.SliceOf(point, depth)); depth == 0 || len(hostsOf(t, peers, s.hosts)) == s.hosts {
			return peers
		}
	}
}

// hostsOf returns the peers' distinct hosts, up to a limit.
func hostsOf(t *routing.Table, peers []transport.Contact, limit int) (set []netip.Prefix) {
	for _, c := range peers {
		if len(set) == limit {
			break
		}
		if host := t.Host(c); !slices.Contains(set, host) {
			set = append(set, host)
		}
	}
	return set
}

// Keepers returns the peers to ask for pointers to a shard: about 13, unless
// there is a Sybil cluster at one of its points. A Sybil cluster adds to the list, and displaces
// nobody within the radius. The points take turns, so that a Sybil cluster at one of
// them does not delay the others.
func Keepers(t *routing.Table, sharding item.Sharding, shard item.Shard) []transport.Contact {
	radius := t.Radius(asked.expected)
	var keepers []transport.Contact
	turn := map[transport.Contact]int{}
	for quarter := range quarters {
		point := inQuarter(sharding.Point(shard), quarter)
		peers := slices.DeleteFunc(asked.within(t, radius, point), func(c transport.Contact) bool { return !t.Counts(c) })
		routing.SortByDistance(peers, point)
		n := 0
		for n < len(peers) && (uint64(peers[n].ID)^point <= radius || len(hostsOf(t, peers[:n], asked.hosts)) < asked.hosts) {
			n++
		}
		// The farthest come first: a Sybil cluster gathers at the point itself.
		for i, c := range slices.Backward(peers[:n]) {
			if _, listed := turn[c]; !listed {
				keepers, turn[c] = append(keepers, c), n-i
			}
		}
	}
	slices.SortStableFunc(keepers, func(a, b transport.Contact) int { return turn[a] - turn[b] })
	return keepers
}
