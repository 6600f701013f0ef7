package netsim

import (
	"net/netip"
	"time"
)

// Mobile moves a share of a model's clients to mobile lines.
type Mobile struct {
	Model
	Seed  uint64
	Share float64
	// IsClient tells the addresses of clients from those of peers.
	IsClient func(netip.AddrPort) bool
}

// Has reports whether a socket is on a mobile line.
func (m Mobile) Has(addr netip.AddrPort) bool {
	return m.IsClient(addr) && unit(m.draw(addr)) < m.Share
}

func (m Mobile) draw(addr netip.AddrPort) uint64 { return mix(^hashHost(m.Seed, addr)) }

// AccessOf implements [Model].
func (m Mobile) AccessOf(addr netip.AddrPort, role Role) Access {
	if !m.Has(addr) {
		return m.Model.AccessOf(addr, role)
	}
	return Access{Up: 5 * Mbit, Down: 15 * Mbit, Queue: WANQueue, Fading: 0.01}
}

// Between implements [Model]. A mobile line's fading stands in for the path's loss.
func (m Mobile) Between(from, to netip.AddrPort) Path {
	const least, most = 20 * time.Millisecond, 40 * time.Millisecond // added to a round trip
	path := m.Model.Between(from, to)
	for _, end := range [...]netip.AddrPort{from, to} {
		if m.Has(end) {
			path.Delay += (least + time.Duration(mix(m.draw(end))%uint64(most-least))) / 2
			path.Loss = 0
		}
	}
	return path
}
