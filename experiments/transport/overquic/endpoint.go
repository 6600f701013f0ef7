// Package overquic carries Tracewell's long replies over quic-go, in each of
// the ways that lost to internal/overlay/transport. Probes, locators and upkeep stay on
// datagrams, and share the socket.
package overquic

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/larchain/tracewell/experiments/simkit"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Mode is a way to carry a long reply.
type Mode string

// The modes.
const (
	// Tracewell is internal/overlay/transport, with no QUIC.
	Tracewell Mode = "tracewell"
	// Handshake connects to a holder once it has been chosen.
	Handshake Mode = "handshake"
	// Raced connects to every peer that is probed, beside the probe.
	Raced Mode = "raced"
	// Resumed sends the request to the chosen holder by 0-RTT.
	Resumed Mode = "0-rtt"
	// Head is Handshake, with the first bytes sent by datagram meanwhile.
	Head Mode = "head"
)

const (
	// headSize is about what QUIC's own first window carries.
	headSize = 40_000
	// typeHead goes before a request of which only the head is wanted.
	typeHead = 0x1f
	// reuse is how long a connection serves later calls: one fetch, but not the next.
	reuse = 2 * time.Second
)

// An Endpoint is a transport.Endpoint that reads bundles in one of the modes.
type Endpoint struct {
	*transport.Endpoint
	mode    Mode
	carrier *Carrier // nil in mode Tracewell
	tasks   sync.WaitGroup

	mu    sync.Mutex
	dials map[netip.AddrPort]*dial
}

type dial struct {
	started time.Time
	done    chan struct{}
	conn    *quic.Conn
	err     error
}

// New starts an endpoint, which owns conn. One with a handler needs a key.
func New(mode Mode, conn transport.Conn, cfg transport.Config) (*Endpoint, error) {
	e := &Endpoint{mode: mode, dials: map[netip.AddrPort]*dial{}}
	var tickets *Tickets
	switch mode {
	case Tracewell:
		e.Endpoint = transport.New(conn, cfg)
		return e, nil
	case Resumed:
		tickets = new(Tickets)
		// Without a ticket, a dial makes a full handshake.
		e.tasks.Go(func() { _ = tickets.Fill(conn.LocalAddr().(*net.UDPAddr).AddrPort()) })
	case Handshake, Raced, Head:
	default:
		return nil, fmt.Errorf("there is no mode %q", mode)
	}
	const quicBit = 0x40
	ports := simkit.Split(conn, 2, func(packet []byte, _ netip.AddrPort) int {
		if len(packet) > 0 && packet[0]&quicBit != 0 {
			return 1
		}
		return 0
	})
	e.carrier = NewCarrier(simkit.PacketConn{Conn: ports[1]}, tickets)
	if cfg.Handler != nil {
		if err := e.carrier.Serve(cfg.Key, cfg.Handler); err != nil {
			return nil, err
		}
		cfg.Handler = withHeads(cfg.Handler)
	}
	e.Endpoint = transport.New(ports[0], cfg)
	return e, nil
}

func withHeads(h transport.Handler) transport.HandlerFunc {
	return func(ctx context.Context, req transport.Request) transport.Response {
		if len(req.Body) == 0 || req.Body[0] != typeHead {
			return h.Serve(ctx, req)
		}
		req.Body = req.Body[1:]
		resp := h.Serve(ctx, req)
		if resp.Body != nil {
			resp.Body = withLength(len(resp.Body), resp.Body[:min(len(resp.Body), headSize)])
		}
		return resp
	}
}

// Close ends every call, and closes the socket.
func (e *Endpoint) Close() error {
	err := e.Endpoint.Close()
	if e.carrier != nil {
		e.carrier.Close()
	}
	e.tasks.Wait()
	return err
}

// FirstByte returns how long after a request to a probed peer its reply begins.
func (e *Endpoint) FirstByte(addr netip.AddrPort) (time.Duration, bool) {
	rtt, ok := e.RTT(addr)
	if e.mode == Handshake {
		rtt *= 2
	}
	return rtt, ok
}

// Open sends a request and returns at once. The caller must close the stream.
func (e *Endpoint) Open(ctx context.Context, to transport.Contact, ask transport.Ask) Stream {
	q, err := wire.DecodeRead(ask.Body)
	ours := err == nil && e.carrier != nil && q.Key.Kind == item.Bundle && !q.Upkeep
	if ours && q.Probe && e.mode == Raced {
		e.connect(to)
	}
	if !ours || q.Probe {
		return e.Endpoint.Open(ctx, to, ask)
	}
	ctx, cancel := context.WithCancel(ctx)
	s, offset, headRead := newStream(to, cancel), 0, make(chan bool, 1)
	if e.mode == Head {
		offset = headSize
		e.tasks.Go(func() {
			head := e.Endpoint.Open(ctx, to, transport.Ask{Body: append([]byte{typeHead}, ask.Body...)})
			defer head.Close()
			headRead <- s.take(head, nil, false)
		})
	} else {
		headRead <- true
	}
	e.tasks.Go(func() {
		if rest, err := e.request(ctx, to, ask.Body, offset); <-headRead {
			s.take(rest, err, true)
		}
	})
	return s
}

func (e *Endpoint) request(ctx context.Context, to transport.Contact, body []byte, offset int) (io.Reader, error) {
	d := e.connect(to)
	select {
	case <-d.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if d.err != nil {
		return nil, d.err
	}
	return Request(ctx, d.conn, body, offset)
}

// connect starts a connection, unless there is a recent one. Each ends by its idle timeout.
func (e *Endpoint) connect(to transport.Contact) *dial {
	e.mu.Lock()
	defer e.mu.Unlock()
	if d := e.dials[to.Addr]; d != nil && time.Since(d.started) < reuse {
		return d
	}
	d := &dial{started: time.Now(), done: make(chan struct{})}
	e.dials[to.Addr] = d
	e.tasks.Go(func() {
		d.conn, d.err = e.carrier.Dial(context.Background(), to)
		if close(d.done); d.err == nil {
			<-d.conn.Context().Done()
		}
		e.mu.Lock()
		defer e.mu.Unlock()
		maps.DeleteFunc(e.dials, func(_ netip.AddrPort, other *dial) bool { return other == d })
	})
	return d
}
