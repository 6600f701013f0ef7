package netsim

import (
	"net/netip"
	"time"
)

// A Rate is a line's speed in bits a second. Zero is unlimited.
type Rate int64

// Mbit is one megabit a second.
const Mbit Rate = 1_000_000

// A Role tells a [Model] what kind of line a socket has.
type Role uint8

// The roles.
const (
	Peer Role = iota
	Client
)

// An Access is the line between one socket and the rest of the network.
type Access struct {
	Up, Down Rate
	// Queue is how much traffic waits in each direction; the rest is dropped.
	Queue time.Duration
	// Fading is the share of the time in which a direction loses all that it carries, in spells of 4 ms.
	Fading float64
}

// A Path is what happens to a packet, one way, between two lines.
type Path struct {
	Delay time.Duration
	// Jitter adds a uniform draw of up to this much, so packets pass each other.
	Jitter time.Duration
	// Loss and Duplicate are probabilities.
	Loss, Duplicate float64
	// MTU is the largest payload that gets through. Zero is unlimited.
	MTU int
}

// A Model describes a network. Its answers depend on the arguments alone, so
// separate processes that hold equal models agree.
type Model interface {
	AccessOf(addr netip.AddrPort, role Role) Access
	Between(from, to netip.AddrPort) Path
}

// Uniform gives every socket the same line, and every pair the same path.
type Uniform struct {
	Access
	Path
}

// AccessOf implements [Model].
func (u Uniform) AccessOf(netip.AddrPort, Role) Access { return u.Access }

// Between implements [Model].
func (u Uniform) Between(_, _ netip.AddrPort) Path { return u.Path }

// LAN returns the model that adds nothing.
func LAN() Model { return Uniform{} }
