package reach

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// This file is a checker's part in other peers' checks. Nobody can use it to aim
// traffic at a victim: a relay calls only peers that it knows, and has a dial
// sent only to an address that has asked for it. A dialer takes that on the word
// only of a peer that it knows, and sends one datagram, shorter than the request.

const (
	// A peer sends at most dialsASecond, after a burst of dialBurst. One in 45 s is its share.
	dialsASecond, dialBurst = 4, 64
	// probesASecond bounds a dialer's work. A peer asks for about one in 10 s.
	probesASecond = 16
	// callersKept is how many of the peers that have asked for a check are remembered.
	callersKept = 512
	// maxSpent is how many of a small network's strangers a peer dials before its own verdict. At its start, somebody must.
	maxSpent = 1
)

// Types lists the requests that a [Checker] serves.
var Types = []wire.Type{wire.TypeProbe, wire.TypeObserve, wire.TypeDialBack, wire.TypeDial}

// Serve implements [transport.Handler].
func (k *Checker) Serve(ctx context.Context, req transport.Request) transport.Response {
	if q, err := wire.DecodeProbe(req.Body); err == nil {
		return k.probe(ctx, req, q.Peer)
	}
	if q, err := wire.DecodeObserve(req.Body); err == nil {
		return k.tellObserved(req, q)
	}
	if q, err := wire.DecodeDialBack(req.Body); err == nil {
		return k.dialBack(ctx, req, q)
	}
	if number, err := wire.DecodeDial(req.Body); err == nil {
		k.dialed(number, req.From)
	}
	return transport.Response{}
}

// tellObserved tells a caller where it is, and who could dial it. Other callers are
// as good for that as members, and when a network starts there is nobody else.
func (k *Checker) tellObserved(req transport.Request, q wire.Observe) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	dialers := k.cfg.Table.Sample(wire.MaxDialers * 3 / 4)
	for _, c := range k.recentCallers() {
		if len(dialers) < wire.MaxDialers && !slices.Contains(dialers, c) {
			dialers = append(dialers, c)
		}
	}
	if q.From != k.cfg.Table.Self() && q.From != 0 {
		k.mu.Lock()
		k.callers.Put(transport.Contact{ID: q.From, Addr: req.From}, time.Now())
		k.mu.Unlock()
		k.nudge()
	}
	return transport.Response{Body: wire.Observation{Addr: req.From, Dialers: dialers}.Encode(), Class: transport.Urgent}
}

// recentCallers returns some of the peers that have asked for a check so lately that their routers admit this one.
// One that has stopped asking may be resting, and each call to it would make that longer.
func (k *Checker) recentCallers() (callers []transport.Contact) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for c, at := range k.callers.All {
		if time.Since(at) < RouterMemory/4 {
			if callers = append(callers, c); len(callers) == wire.MaxDialers {
				break
			}
		}
	}
	return callers
}

func (k *Checker) dialBack(ctx context.Context, req transport.Request, q wire.DialBack) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	c := k.caller.Load()
	if c == nil || !routing.MayName(req.From, q.Addr) {
		return transport.Response{}
	}
	tried := false
	switch {
	case q.Relay != 0:
		tried = k.knowsRelay(q.Relay, req.From.Addr()) && k.spares(q.Addr.Addr()) && k.dial(ctx, *c, q)
	case q.Dialer.ID != 0 && !k.knowsDialer(q.Dialer):
	case q.Addr != req.From && !k.consents(ctx, *c, q.Addr):
		tried = true // and even a host that it has called cannot reach it there
	case q.Dialer.ID == 0:
		tried = k.dial(ctx, *c, q)
	default:
		tried = askDialBack(ctx, *c, q.Dialer, wire.DialBack{Dial: q.Dial, Addr: q.Addr, Relay: k.cfg.Table.Self()}, routing.PingTimeout)
	}
	reply := []byte{0}
	if tried {
		reply[0] = 1
	}
	return transport.Response{Body: reply, Class: transport.Urgent}
}

func (k *Checker) knowsDialer(c transport.Contact) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	_, called := k.callers.Get(c)
	return called || k.cfg.Table.Has(c)
}

func (k *Checker) knowsRelay(id transport.ID, ip netip.Addr) bool {
	known, _ := k.cfg.Table.Get(id)
	return known.Addr.Addr() == ip || k.hasAsked(ip)
}

// spares reports whether this peer can afford to dial a host, which is then a stranger no more.
// A small network has few, and a peer with no verdict needs them for its own check.
func (k *Checker) spares(ip netip.Addr) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.verdict.reach != wire.Unchecked || !k.cfg.Sent.QuietFor(ip, RouterMemory) {
		return true
	}
	var hosts []netip.Prefix
	for _, c := range k.heard {
		hosts = withHost(hosts, c)
	}
	k.verdict.spent++
	return k.verdict.spent <= maxSpent || len(hosts) >= missesToFail
}

// once lets an ask go out as one datagram, with no padding.
func once(body []byte) transport.Ask {
	return transport.Ask{Body: body, Limit: 1, Repeat: func() bool { return false }}
}

// consents reports whether a peer answers at an address, and does not disown it.
func (k *Checker) consents(ctx context.Context, c routing.Caller, addr netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(ctx, routing.ShortWait)
	defer cancel()
	reply, err := c.Do(ctx, transport.Contact{Addr: addr}, once(wire.Ping{To: addr}.Encode()))
	pong, malformed := wire.DecodePong(reply.Body)
	return err == nil && malformed == nil && pong.Reach != wire.Elsewhere
}

// dial sends a dial, unless it has sent too many.
func (k *Checker) dial(ctx context.Context, c routing.Caller, q wire.DialBack) bool {
	return k.dialRate.Allow() && k.asStranger(c, func(c routing.Caller) {
		// There is no reply to wait for, only the datagram's leaving.
		ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		defer cancel()
		_, _ = c.Do(ctx, transport.Contact{Addr: q.Addr}, once(q.Dial.Encode()))
	})
}

// asStranger makes calls from a new port if it can, which a router that filters by
// port keeps out whatever it remembers of this host. It reports whether it made them.
func (k *Checker) asStranger(c routing.Caller, calls func(routing.Caller)) bool {
	if k.cfg.NewSocket != nil {
		conn, err := k.cfg.NewSocket()
		if err != nil {
			return false
		}
		endpoint := transport.New(conn, transport.Config{OnSend: k.cfg.Sent.Record})
		defer endpoint.Close()
		c = endpoint
	}
	calls(c)
	return true
}

// probe is a dialer's part. The peer gets one datagram, shorter than the request.
func (k *Checker) probe(ctx context.Context, req transport.Request, peer transport.Contact) transport.Response {
	if !req.Proved {
		return transport.Response{NeedProof: true}
	}
	c := k.caller.Load()
	if c == nil || !routing.MayBelieve(req.From, peer) || !k.probeRate.Allow() {
		return transport.Response{}
	}
	var reply []byte
	k.asStranger(*c, func(c routing.Caller) {
		if responds(ctx, c, peer, false) {
			reply = []byte{1}
		} else if control, ok := k.owner.AnyLive(peer); ok && responds(ctx, c, control, false) { // or the fault is this host's own firewall
			reply = []byte{0}
		}
	})
	return transport.Response{Body: reply, Class: transport.Urgent}
}

// responds sends a dial that nobody has asked for, and reports whether the peer resets it. One that is sent for another peer must not be repeated.
func responds(ctx context.Context, c routing.Caller, to transport.Contact, repeat bool) bool {
	ctx, cancel := context.WithTimeout(ctx, routing.ShortWait)
	defer cancel()
	ask := once(wire.Dial(0).Encode())
	if repeat {
		ask.Repeat = nil
	}
	_, err := c.Do(ctx, to, ask)
	return errors.Is(err, transport.ErrReset) || errors.Is(err, transport.ErrBusy)
}
