package transport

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
