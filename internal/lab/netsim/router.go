package netsim

import (
	"maps"
	"net/netip"
	"time"
)

// routerMemory is the least that RFC 4787 (REQ-5) lets a router keep a mapping.
const routerMemory = 2 * time.Minute

// BehindRouter puts the socket behind a home router, which admits a packet
// only from an IP address to which this socket has sent in the last 2 minutes.
// That is RFC 4787's address-dependent filtering. The socket keeps its address.
func (c *Conn) BehindRouter() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.router = &router{called: map[netip.Addr]time.Duration{}}
}

// A router remembers when its socket last sent to each address. A nil one admits everything.
type router struct {
	called map[netip.Addr]time.Duration
	swept  time.Duration
}

func (r *router) sent(to netip.Addr, now time.Duration) {
	if r == nil {
		return
	}
	if now-r.swept > routerMemory {
		maps.DeleteFunc(r.called, func(_ netip.Addr, at time.Duration) bool { return now-at > routerMemory })
		r.swept = now
	}
	r.called[to] = now
}

func (r *router) admits(from netip.Addr, now time.Duration) bool {
	if r == nil {
		return true
	}
	at, called := r.called[from]
	return called && now-at <= routerMemory
}
