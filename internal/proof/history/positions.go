package history

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
)

// Where identities are anchored, a host has a few positions in the ID space, which follow from
// its address, and a peer counts only at one of them. So nobody can choose which shards to hold
// without choosing addresses. BitTorrent's BEP 42 has the same rule.

const (
	// DefaultPositions is one, since each further position lets a host's owner lie in more regions.
	DefaultPositions = 1
	// DefaultAnchorBits fixes a peer's place to one 65,536th of the space. A key takes 2 s of a core to find.
	DefaultAnchorBits = 16
	// maxAnchorBits costs half a minute.
	maxAnchorBits = 20

	positionLabel = "tracewell position"
)

// WithAnchoring returns the rule that gives each host so many positions, and counts as
// many of its peers. A peer's ID must match one of the positions in its first bits.
func (h HostRule) WithAnchoring(positions, bits int) HostRule {
	h.bits = bits
	return h.WithPeersPerHost(positions)
}

// Anchored reports whether a peer counts only at one of its host's positions.
func (h HostRule) Anchored() bool { return h.bits > 0 }

// AnchorBits returns how many bits of an ID its host fixes, which is none unless [HostRule.Anchored].
func (h HostRule) AnchorBits() int { return h.bits }

// Position returns one of the positions of an address's host. They are numbered from 0, and below [HostRule.PeersPerHost].
func (h HostRule) Position(addr netip.Addr, number int) uint64 {
	host := h.Of(addr).Addr().As16()
	in := append(make([]byte, 0, 64), positionLabel...)
	sum := sha256.Sum256(append(append(in, host[:]...), byte(number)))
	return binary.BigEndian.Uint64(sum[:])
}

// IsAt reports whether an ID matches a position.
func (h HostRule) IsAt(id, position uint64) bool { return (id^position)>>(64-h.bits) == 0 }

// Fits reports whether an ID is at one of the positions of an address's host. Every ID is, unless [HostRule.Anchored].
func (h HostRule) Fits(id uint64, addr netip.Addr) bool {
	if !h.Anchored() {
		return true
	}
	for number := range h.PeersPerHost() {
		if h.IsAt(id, h.Position(addr, number)) {
			return true
		}
	}
	return false
}
