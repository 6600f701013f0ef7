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

// SetClockBack has the token of addr look as they would once the clock has been set back by d.
func (e *Endpoint) SetClockBack(addr netip.AddrPort, d time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	held, _ := e.tokens.Get(pack(addr))
	held.got, held.kept = held.got+stamp(d.Seconds()), held.kept+stamp(d.Seconds())
	e.tokens.Put(pack(addr), held)
}
