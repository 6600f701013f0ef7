package routing

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// This file is a member's part in other peers' checks. Nobody can use it to aim
// traffic at a victim: a relay calls only peers that it knows, and has a dial
// sent only to an address that has asked for it. A dialer takes that on the word
// only of a peer that it knows, and sends one datagram, shorter than the request.

const (
	// A member sends at most dialsASecond, after a burst of dialBurst. One in 45 s is its share.
	dialsASecond, dialBurst = 4, 64
	// callersKept is how many of the peers that have asked for a check are remembered.
	callersKept = 512
)

// observe tells a caller where it is, and who could dial it. Other callers are
// as good for that as members, and when a network starts there is nobody else.
func (m *Member) observe(req transport.Request, q wire.Observe) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	dialers := m.table.Sample(wire.MaxDialers * 3 / 4)
	for _, c := range m.recentCallers() {
		if len(dialers) < wire.MaxDialers && !slices.Contains(dialers, c) {
			dialers = append(dialers, c)
		}
	}
	if q.From != m.table.self && q.From != 0 {
		m.mu.Lock()
		m.callers.Put(transport.Contact{ID: q.From, Addr: req.From}, time.Now())
		m.mu.Unlock()
		m.checker.nudge()
	}
	return transport.Response{Body: wire.Observation{Reach: m.Reach(), Addr: req.From, Dialers: dialers}.Encode(), Class: transport.Urgent}
}

// recentCallers returns some of the peers that have asked for a check so lately that their routers admit this one.
func (m *Member) recentCallers() (callers []transport.Contact) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for c, at := range m.callers.All {
		if time.Since(at) < RouterMemory/2 {
			if callers = append(callers, c); len(callers) == wire.MaxDialers {
				break
			}
		}
	}
	return callers
}

func (m *Member) dialBack(ctx context.Context, req transport.Request, q wire.DialBack) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	c := m.caller.Load()
	if c == nil || !MayName(req.From, q.Addr) {
		return transport.Response{}
	}
	tried := false
	switch {
	case q.Relay != 0:
		tried = m.knowsRelay(q.Relay, req.From.Addr()) && m.dial(ctx, *c, q)
	case q.Dialer.ID != 0 && !m.knowsDialer(q.Dialer):
	case q.Addr != req.From && !m.consents(ctx, *c, q.Addr):
		tried = true // and even a host that it has called cannot reach it there
	case q.Dialer.ID == 0:
		tried = m.dial(ctx, *c, q)
	default:
		tried = askDialBack(ctx, *c, q.Dialer, wire.DialBack{Dial: q.Dial, Addr: q.Addr, Relay: m.table.self}, pingTimeout)
	}
	reply := []byte{0}
	if tried {
		reply[0] = 1
	}
	return transport.Response{Body: reply, Class: transport.Urgent}
}

func (m *Member) knowsDialer(c transport.Contact) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	_, called := m.callers.Get(c)
	return called || m.table.Has(c)
}

func (m *Member) knowsRelay(id transport.ID, ip netip.Addr) bool {
	known, _ := m.table.get(id)
	return known.Addr.Addr() == ip || m.checker.hasAsked(ip)
}

// once lets an ask go out as one datagram, with no padding.
func once(body []byte) transport.Ask {
	return transport.Ask{Body: body, Limit: 1, Repeat: func() bool { return false }}
}

// consents reports whether a peer answers at an address, and does not disown it.
func (m *Member) consents(ctx context.Context, c Caller, addr netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(ctx, shortWait)
	defer cancel()
	reply, err := c.Do(ctx, transport.Contact{Addr: addr}, once(wire.Ping{To: addr}.Encode()))
	pong, malformed := wire.DecodePong(reply.Body)
	return err == nil && malformed == nil && pong.Reach != wire.Elsewhere
}

// dial sends a dial, unless it has sent too many.
func (m *Member) dial(ctx context.Context, c Caller, q wire.DialBack) bool {
	return m.dials.Allow() && m.asStranger(c, func(c Caller) {
		// There is no reply to wait for, only the datagram's leaving.
		ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		defer cancel()
		_, _ = c.Do(ctx, transport.Contact{Addr: q.Addr}, once(q.Dial.Encode()))
	})
}

// asStranger makes calls from a new port if it can, which a router that filters by
// port keeps out whatever it remembers of this host. It reports whether it made them.
func (m *Member) asStranger(c Caller, calls func(Caller)) bool {
	if m.cfg.NewSocket != nil {
		conn, err := m.cfg.NewSocket()
		if err != nil {
			return false
		}
		endpoint := transport.New(conn, transport.Config{OnSend: m.cfg.Sent.Record})
		defer endpoint.Close()
		c = endpoint
	}
	calls(c)
	return true
}
