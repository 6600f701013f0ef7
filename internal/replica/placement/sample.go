package placement

import (
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/proof/history"
)

// A Sample is the identities near a point that chance has placed independently, which the search for Sybil clusters assumes.
// Anchored peers of one host may share a position, and are then one draw.
type Sample struct {
	Hosts history.HostRule
	// Distances are from the point, in rising order.
	Distances []uint64

	lastPosition []netip.Prefix // the hosts that have been seen there
}

// Add takes the next peer, in order of distance.
func (s *Sample) Add(distance uint64, addr netip.Addr) {
	if s.Hosts.Anchored() && s.Hosts.PeersPerHost() > 1 {
		if n := len(s.Distances); n > 0 && (s.Distances[n-1]^distance)>>(64-s.Hosts.AnchorBits()) != 0 {
			s.lastPosition = s.lastPosition[:0]
		}
		host := s.Hosts.Of(addr)
		if slices.Contains(s.lastPosition, host) {
			return
		}
		s.lastPosition = append(s.lastPosition, host)
	}
	s.Distances = append(s.Distances, distance)
}
