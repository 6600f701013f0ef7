// Package graft is what the simulate script splices into a temporary copy of
// the product, in place of a few calls on a *transport.Endpoint. It reads the
// mode from RIVAL_MODE, and the workload's seed from RIVAL_SEED.
package graft

import (
	"context"
	"log"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/larchain/tracewell/experiments/transport/overquic"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Stream replaces *transport.Stream.
type Stream = overquic.Stream

// rivals maps a *transport.Endpoint to the rival round it, so that the product's types can stay.
var rivals sync.Map

type rival struct {
	*overquic.Endpoint
	uplink int // bytes a second
}

func rivalOf(e *transport.Endpoint) (rival, bool) {
	r, _ := rivals.Load(e)
	found, ok := r.(rival)
	return found, ok
}

// New replaces transport.New.
func New(conn transport.Conn, cfg transport.Config) *transport.Endpoint {
	seed, err := strconv.ParseUint(os.Getenv("RIVAL_SEED"), 10, 64)
	if err != nil {
		log.Fatalf("RIVAL_SEED: %v", err)
	}
	e, err := overquic.New(overquic.Mode(os.Getenv("RIVAL_MODE")), conn, cfg)
	if err != nil {
		log.Fatal(err)
	}
	line := netsim.WAN{Seed: seed}.AccessOf(conn.LocalAddr().(*net.UDPAddr).AddrPort(), netsim.Peer)
	rivals.Store(e.Endpoint, rival{e, int(line.Up / 8)})
	return e.Endpoint
}

// Close replaces Endpoint.Close.
func Close(e *transport.Endpoint) error {
	r, _ := rivalOf(e)
	defer rivals.Delete(e)
	return r.Close()
}

// Open replaces Endpoint.Open.
func Open(ctx context.Context, e *transport.Endpoint, to transport.Contact, ask transport.Ask) Stream {
	if r, ok := rivalOf(e); ok {
		return r.Open(ctx, to, ask)
	}
	return e.Open(ctx, to, ask)
}

// RTT replaces Endpoint.RTT where a fetch predicts a holder's first byte.
func RTT(e *transport.Endpoint, addr netip.AddrPort) (time.Duration, bool) {
	if r, ok := rivalOf(e); ok {
		return r.FirstByte(addr)
	}
	return e.RTT(addr)
}

// Load replaces Endpoint.Load. A QUIC peer is simply told the true speed of its
// line. Its queue is in the router, so it cannot know the wait.
func Load(e *transport.Endpoint) func() (int, time.Duration) {
	r, _ := rivalOf(e)
	return func() (int, time.Duration) { return r.uplink, 0 }
}
