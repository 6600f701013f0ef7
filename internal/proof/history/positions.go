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
	h.bits, h.lenient = bits, false
	return h.WithPeersPerHost(positions)
}

// Lenient returns the rule under which peers take keys that fit, and count whether or not they have. An existing
// network passes through it, or its first anchored peers would take themselves for the only holders of everything.
func (h HostRule) Lenient() HostRule {
	h.lenient = h.Anchored()
	return h
}

// Anchored reports whether peers take keys at their hosts' positions.
func (h HostRule) Anchored() bool { return h.bits > 0 }

// Enforced reports whether a peer counts only if its ID [HostRule.Fits].
func (h HostRule) Enforced() bool { return h.Anchored() && !h.lenient }

// AnchorBits returns how many bits of an ID its host fixes, which is none unless [HostRule.Anchored].
func (h HostRule) AnchorBits() int { return h.bits }

// positions returns the first position of an address's host, and the step from each to the next.
// So one hash serves for all of them, which matters to a table of 20,000 peers.
func (h HostRule) positions(addr netip.Addr) (first, step uint64) {
	host := h.Of(addr).Addr().As16()
	sum := sha256.Sum256(append(append(make([]byte, 0, 64), positionLabel...), host[:]...))
	return binary.BigEndian.Uint64(sum[:]), binary.BigEndian.Uint64(sum[8:])
}

// Position returns the position that a peer takes at an address. It is picked by the port and the address's
// place in its host, so peers on consecutive ports, or at consecutive addresses, differ without asking each other.
func (h HostRule) Position(addr netip.AddrPort) uint64 {
	first, step := h.positions(addr.Addr())
	ip, host := addr.Addr().As16(), h.Of(addr.Addr()).Addr().As16()
	return first + step*uint64((int(addr.Port())+int(ip[15]^host[15]))%h.PeersPerHost())
}

// Fits reports whether an ID is at any position of an address's host. Every ID is, unless [HostRule.Anchored].
func (h HostRule) Fits(id uint64, addr netip.Addr) bool {
	if !h.Anchored() {
		return true
	}
	position, step := h.positions(addr)
	for range h.PeersPerHost() {
		if (id^position)>>(64-h.bits) == 0 {
			return true
		}
		position += step
	}
	return false
}
