package transport

import (
	"net/netip"
	"slices"
	"time"
)

// A Queue is about how many bytes of long replies are still to be sent, by class.
type Queue [classCount]int

// In returns those of one class.
func (q Queue) In(class Class) int { return q[class.index()] }

// Upkeep returns those of every class but [Client].
func (q Queue) Upkeep() (bytes int) {
	for _, n := range q {
		bytes += n
	}
	return bytes - q.In(Client)
}

// Queued returns the endpoint's queue.
func (e *Endpoint) Queued() Queue { return e.QueuedFor(func(netip.AddrPort) bool { return true }) }

// QueuedFor returns the part of it that is for some callers.
func (e *Endpoint) QueuedFor(caller func(netip.AddrPort) bool) (q Queue) {
	s := e.server
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.sender.calls {
		if t := c.transfer; caller(c.id.from) {
			q[t.class.index()] += (t.total - t.fresh + len(t.repeats)) * MaxDatagram
		}
	}
	return q
}

// Withdraw drops the long replies to a caller, of a class or under. Its next pull is reset.
func (e *Endpoint) Withdraw(caller netip.AddrPort, class Class) {
	s := e.server
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range slices.Clone(s.sender.calls) {
		if c.id.from == caller && c.transfer.class <= class {
			s.drop(c)
		}
	}
}

// Waiting returns the callers that have asked for more than a few pieces which the link has yet to find time for.
func (e *Endpoint) Waiting() map[netip.AddrPort]bool {
	s := e.server
	s.mu.Lock()
	defer s.mu.Unlock()
	callers := map[netip.AddrPort]bool{}
	for _, c := range s.sender.calls {
		if s.ready(c) > minWindow {
			callers[c.id.from] = true
		}
	}
	return callers
}

// Congested returns the callers that are losing pieces because the pace has yet to fall to the link's speed.
// They wait for the link too, but their queue is in a router, where [Endpoint.Waiting] does not see it.
func (e *Endpoint) Congested() map[netip.AddrPort]bool {
	s, now := e.server, time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.sender.link.falling(now) {
		return nil
	}
	callers := map[netip.AddrPort]bool{}
	for _, c := range s.sender.calls {
		if c.transfer.repeated > 0 {
			callers[c.id.from] = true
		}
	}
	return callers
}
