package transport

import "net/netip"

// Queued returns about how many bytes of long replies are still to be sent, other than to clients,
// and whether any are to a client.
func (e *Endpoint) Queued() (bytes int, clients bool) {
	s := e.server
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.sender.calls {
		t := c.transfer
		if left := t.total - t.fresh + len(t.repeats); t.class != Client {
			bytes += left * MaxDatagram
		} else if left > 0 {
			clients = true
		}
	}
	return bytes, clients
}

// Waiting returns the callers that have asked for pieces which the link has yet to find time for.
func (e *Endpoint) Waiting() map[netip.AddrPort]bool {
	s := e.server
	s.mu.Lock()
	defer s.mu.Unlock()
	callers := map[netip.AddrPort]bool{}
	for _, c := range s.sender.calls {
		if s.ready(c) > 0 {
			callers[c.id.from] = true
		}
	}
	return callers
}
