package peerselect

import (
	"math"
	"net/netip"
	"slices"
)

// RegionSize is how many peers are expected in a region's radius, and how many hosts it has at least. Clients search
// the region, and every peer in it keeps the shard as room allows. Sixteen withstand a fifth of liars: see journal/region.md.
const RegionSize = 16

// RegionRadius returns that of a region in a network of some size.
func RegionRadius(peers int) uint64 {
	if peers <= RegionSize {
		return math.MaxUint64
	}
	return uint64(math.MaxUint64 / float64(peers) * RegionSize)
}

// A Region picks out the peers around a point that should hold its shard: all within a radius, and the nearest
// peer of each of the nearest hosts. Identities that lie near the point can push nobody out of the radius, and
// a radius that has few peers by chance is made up by the hosts. It is shown the peers that count, nearest first.
type Region struct {
	radius uint64
	size   int
	hosts  []netip.Prefix
	seen   int
}

// NewRegion returns the region of so many hosts, where as many peers are expected within the radius.
func NewRegion(size int, radius uint64) Region { return Region{radius: radius, size: size} }

// EndsBefore reports whether no peer at a distance or beyond can be in the region.
func (r *Region) EndsBefore(distance uint64) bool {
	return distance > r.radius && (len(r.hosts) == r.size || r.seen >= MaxNearest)
}

// Admit takes the next peer, and reports whether it is in the region.
func (r *Region) Admit(distance uint64, host netip.Prefix) bool {
	if r.EndsBefore(distance) {
		return false
	}
	r.seen++
	first := len(r.hosts) < r.size && !slices.Contains(r.hosts, host)
	if first {
		r.hosts = append(slices.Grow(r.hosts, r.size-len(r.hosts)), host)
	}
	return first || distance <= r.radius
}
