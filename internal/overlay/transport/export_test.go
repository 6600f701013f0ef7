package transport

import (
	"net/netip"
	"time"
)

// HoldLapsedToken leaves a caller that has heard from a peer long ago, and must pay.
func (e *Endpoint) HoldLapsedToken(from netip.AddrPort) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.tokens.Put(pack(from), hold(1, time.Now().Add(-TokenLife)))
}
