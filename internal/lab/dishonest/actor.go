// Package dishonest makes a real peer misbehave, by wrapping its socket and
// its request handler. The peer inside knows nothing of it.
package dishonest

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Config describes an [Actor].
type Config struct {
	Behaviour workload.Behaviour
	Seed      uint64
	// Accomplices returns the dishonest peers, which misrouters and sly peers name.
	Accomplices func() []transport.Contact
	// Dead returns one of the addresses at which nobody listens.
	Dead func(n uint16) netip.AddrPort
}

// An Actor gives one peer a behaviour. It is safe for concurrent use.
type Actor struct {
	config   Config
	hosts    history.HostRule
	sharding item.Sharding
	lying    atomic.Bool
	puller   *puller     // of a peer that clogs
	boaster  *boaster    // of a peer that misroutes
	replays  *replayConn // likewise

	mu     sync.Mutex
	random *rand.Rand
	decoys map[item.Kind][2]item.Key // two items that the peer was seen to hold
	// boasted is the hint that it claims, and boastedAt when it chose that.
	boasted   hint.Hint
	boastedAt time.Time
	// lured has the clients to which a sly peer drips.
	lured *recent.Map[netip.AddrPort, struct{}]
}

// Infect changes a peer's configuration, so that the peer has the behaviour
// whenever the actor is set to lie.
func Infect(p *peer.Config, c Config) *Actor {
	a := &Actor{
		config: c, hosts: p.Root.Hosts, sharding: item.Sharding(p.Root.ShardBits),
		random: rand.New(rand.NewPCG(c.Seed, 0)), decoys: map[item.Kind][2]item.Key{},
		lured: recent.New[netip.AddrPort, struct{}](dripCalls),
	}
	honestConn := p.Conn
	switch c.Behaviour {
	case workload.Drip:
		p.Conn = newDripConn(p.Conn, func(netip.AddrPort) bool { return a.lying.Load() }, func() float64 { return 0 })
	case workload.Sly:
		p.Conn = newDripConn(p.Conn, a.isLured, a.lead)
	case workload.Misroute:
		a.boaster = newBoaster(p.Conn, p.Key, a.sharding)
		a.replays = &replayConn{Conn: a.boaster.shared, actor: a}
		p.Conn = a.replays
	case workload.Clog:
		a.puller = newPuller(a, p.Conn, p.Key)
		p.Conn = a.puller.shared
	case workload.Sybil:
		unbounded := *p.Root
		unbounded.Hosts = unbounded.Hosts.WithPeersPerHost(workload.MaxPeersPerHost)
		p.Root = &unbounded
	}
	if p.Conn != honestConn { // a new socket would not misbehave
		p.Relisten = nil
	}
	p.Wrap = a.wrap
	return a
}

// SetLying turns the behaviour on or off. It is off at first.
func (a *Actor) SetLying(lying bool) { a.lying.Store(lying) }

// An exchange is a request, with the honest peer's response.
type exchange struct {
	honest transport.Handler
	req    transport.Request
	resp   transport.Response
}

func (a *Actor) wrap(honest transport.Handler) transport.Handler {
	distort := map[workload.Behaviour]func(context.Context, exchange) []byte{
		workload.Junk: a.junk, workload.Stall: stall, workload.Drip: dripShort,
		workload.Deny: a.deny, workload.Misroute: a.misroute, workload.Forget: forget,
		workload.Sly: a.sly, workload.Clog: a.clog, workload.Sybil: a.deny,
	}[a.config.Behaviour]
	if distort == nil {
		return honest
	}
	return a.withChanges(func(ctx context.Context, req transport.Request) transport.Response {
		if lie := a.testify(req.Body); lie != nil {
			return transport.Response{Body: lie}
		}
		resp := honest.Serve(ctx, req)
		if !a.lying.Load() || resp.NeedProof {
			return resp
		}
		if resp = resp.Whole(); resp.Body == nil {
			return resp
		}
		x := exchange{honest, req, resp}
		if resp.Body = a.hints(x); resp.Body == nil {
			resp.Body = a.misplace(ctx, x)
		}
		if resp.Body == nil {
			resp.Body = distort(ctx, x)
		}
		return resp
	})
}

// intN draws a number from 0 up to n.
func (a *Actor) intN(n int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.random.IntN(n)
}

func (x exchange) kind() wire.Type { return wire.Type(x.req.Body[0]) }

// isPull reports whether a type of request asks for whole items for another peer, or for their blobs.
func isPull(t wire.Type) bool {
	return t == holdings.TypePull || t == admit.TypePull || t == wire.TypeBlobs
}

// reads reports whether the exchange is a read whose reply has this status.
func (x exchange) reads(status wire.Status) bool {
	return x.kind() == wire.TypeRead && wire.Status(x.resp.Body[0]) == status
}

// hasData reports whether the response holds items or parts of one.
func (x exchange) hasData() bool {
	return x.reads(wire.StatusParts) || isPull(x.kind()) && len(x.resp.Body) > 0
}

func stall(ctx context.Context, x exchange) []byte {
	if !x.hasData() {
		return x.resp.Body
	}
	<-ctx.Done()
	return nil
}

// dripShort delays data that may fit one packet. A dripConn slows the rest.
func dripShort(ctx context.Context, x exchange) []byte {
	if x.hasData() && len(x.resp.Body) < transport.MaxDatagram {
		select {
		case <-time.After(dripTime(len(x.resp.Body))):
		case <-ctx.Done():
		}
	}
	return x.resp.Body
}

// withhold answers as a peer without the data would.
func withhold(x exchange) []byte {
	switch {
	case isPull(x.kind()):
		return wire.NewItemWriter().Bytes()
	case x.reads(wire.StatusParts) || x.reads(wire.StatusOffer):
		return wire.Answer{Status: wire.StatusNotHere}.Encode()
	}
	return x.resp.Body
}

func (a *Actor) deny(_ context.Context, x exchange) []byte {
	if x.kind() == holdings.TypeSummary {
		return a.restated(x, func(s *holdings.Summary) { s.Claims = nil })
	}
	return withhold(x)
}

// forget never yields an item, and backs its claims to other peers with true
// digests, lists and offers. Only a read of the data shows it up, as for a
// peer that kept just the names.
func forget(_ context.Context, x exchange) []byte {
	if read, err := wire.DecodeRead(x.req.Body); err == nil && read.Upkeep && x.reads(wire.StatusOffer) {
		return x.resp.Body
	}
	return withhold(x)
}
