// Package way works out, from a table of peers, whom to ask for a shard.
//
// A client does so from its own table. A peer does the same for a client whose
// table is empty or wrong, so both look in the same places.
package way

import (
	"net/netip"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// likelyHosts hold a shard: its copies, and room for liars and newcomers.
	likelyHosts = item.Copies + 3
	// perHost peers of one host are on a shortlist. Only one of them holds the shard.
	perHost = 2
	// searched is how many peers are expected in a region. A holder that lies
	// beyond three quarters of that leaves pointers.
	searched = 16
	// mostNearest peers cover that many hosts, since a table takes 8 of a host in one place.
	mostNearest = 8 * searched
)

// LongestShortlist bounds what [Shortlist] returns.
const LongestShortlist = perHost * likelyHosts

// Shortlist returns the likely holders of a point, nearest first.
func Shortlist(t *routing.Table, point uint64) (list []transport.Contact) {
	hosts := map[netip.Prefix]int{}
	for _, c := range t.Around(point, LongestShortlist) {
		if host := t.Host(c); len(hosts) < likelyHosts && hosts[host] < perHost {
			hosts[host]++
			list = append(list, c)
		}
	}
	return list
}

// Members returns the region round a point, in a network of some size: all
// within the radius where 16 peers are expected, and all as near as the 16th host.
// Identities that are ground to lie near the point add to it, and displace nobody.
func Members(t *routing.Table, point uint64, size int) []transport.Contact {
	radius, hosts := routing.Radius(size, searched), map[netip.Prefix]bool{}
	for _, c := range t.Nearest(point, mostNearest) {
		if hosts[t.Host(c)] = true; len(hosts) > searched {
			break
		}
		radius = max(radius, uint64(c.ID)^point)
	}
	return t.Within(point, radius)
}
