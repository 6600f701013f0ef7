package transport

// Queued returns about how many bytes of long replies are still to be sent, other than to clients.
func (e *Endpoint) Queued() (bytes int) {
	s := e.server
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.sender.calls {
		if t := c.transfer; t.class != Client {
			bytes += (t.total - t.fresh + len(t.repeats)) * MaxDatagram
		}
	}
	return bytes
}
