package transport

// A Class ranks a call wherever calls wait: for a peer's processor, for its
// uplink, and for the caller's downlink.
type Class int8

// The classes, from the lowest. Up to Background, replies also yield to other programs on the peer's link.
const (
	// Mirror fills copies that are kept only for speed.
	Mirror Class = iota - 2
	// Backfill writes old blocks.
	Backfill
	// Background is repair, and whatever names no class.
	Background
	// Urgent is upkeep that must not wait long, such as a new block or an audit.
	Urgent
	// Client is a light client's read. It has other holders to turn to, so it is told "busy" rather than kept waiting.
	Client
	// LastCopy rescues data that few peers still hold.
	LastCopy

	classCount = int(LastCopy-Mirror) + 1
)

func (c Class) index() int { return int(min(max(c, Mirror), LastCopy) - Mirror) }

// bulkPieces is over a megabyte, which few reads of one transaction reach.
const bulkPieces = 4 * turnPieces

// after returns the rank of a call that has had so many pieces. A client's bulk read gives way to those of others.
func (c Class) after(pieces int) Class {
	if c == Client && pieces >= bulkPieces {
		return Urgent
	}
	return c
}

// weight gives each class four times the share of the one below. So the highest
// that has work takes at least three quarters, and none starves.
func (c Class) weight() int { return 1 << (2 * c.index()) }

// shares divides a resource among the classes that want it, by their weights.
// It is start-time fair queueing (Goyal, Vin and Cheng, 1996).
type shares struct {
	now    uint64 // virtual time
	finish [classCount]uint64
}

func (s *shares) start(c Class) uint64 { return max(s.finish[c.index()], s.now) }

// before reports whether class a has its turn before class b.
func (s *shares) before(a, b Class) bool {
	return s.start(a) < s.start(b) || s.start(a) == s.start(b) && a > b
}

// charge records that a class has had so many units.
func (s *shares) charge(c Class, units int) {
	s.now = s.start(c)
	s.finish[c.index()] = s.now + uint64(units*LastCopy.weight()/c.weight())
}
