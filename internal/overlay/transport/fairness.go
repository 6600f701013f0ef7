package transport

import (
	"net/netip"
	"time"
)

// A client asks a peer for little, and seldom. A host that asks for more has its reads ranked one
// class lower, so that it takes what the others leave, and its queue is not counted in their wait.
const (
	// usualRequests are more than one trace has in hand at a peer.
	usualRequests = 4
	// usualBytes may be sent to a host at once, and a usualShare of the link over time.
	usualBytes = bulkPieces * MaxDatagram
	usualShare = 16
)

// A usage is a leaky bucket of the bytes that a host has been sent.
type usage struct {
	bytes int
	at    time.Time
}

// The methods below run with s.mu held.

// queueRank returns the class in which a new request waits for a processor.
func (s *server) queueRank(c *call) Class {
	if _, host := c.asker.accounts(); c.ask.class == Client && s.handling.held[host] >= usualRequests {
		return Urgent
	}
	return c.ask.class
}

// linkRank returns the class in which a reply to a host waits for the link.
func (s *server) linkRank(class Class, host netip.Prefix, now time.Time) Class {
	if class == Client && s.used(host, now) >= usualBytes {
		return Urgent
	}
	return class
}

func (s *server) used(host netip.Prefix, now time.Time) int {
	u, known := s.sender.usage.Get(host)
	if !known {
		return 0
	}
	return max(u.bytes-int(now.Sub(u.at).Seconds()*float64(s.sender.link.speed)/usualShare), 0)
}

func (s *server) use(host netip.Prefix, bytes int, now time.Time) {
	s.sender.usage.Put(host, usage{min(s.used(host, now)+bytes, 2*usualBytes), now})
}
