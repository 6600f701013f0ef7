package transport_test

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/netsim"
	"github.com/larchain/tracewell/internal/transport"
)

// A party is a caller, two peers that introduce it, and the peers that they introduce it to.
type party struct {
	net         *netsim.Network
	client      *transport.Endpoint
	introducers []transport.Contact
	others      []transport.Contact
	ticket      transport.Ticket
	// passed is the request that the introducers pass on.
	passed []byte
	// toClient counts the bytes that any peer sends to the client.
	toClient atomic.Int64
}

type countedConn struct {
	transport.Conn
	toClient *atomic.Int64
}

func (c countedConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if to == clientAddr {
		c.toClient.Add(int64(len(b)))
	}
	return c.Conn.WriteToUDPAddrPort(b, to)
}

func newParty(t *testing.T, others int) *party {
	p := &party{net: netsim.New(link(100, netsim.Path{Delay: 10 * time.Millisecond}), 1), ticket: transport.NewTicket()}
	p.client = start(t, p.net, clientAddr, transport.Config{}, nil)
	peer := func(i int, h transport.HandlerFunc) transport.Contact {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, 0, byte(1 + i)}), 1)
		conn, err := p.net.Listen(addr, netsim.Peer)
		if err != nil {
			t.Fatal(err)
		}
		e := transport.New(countedConn{conn, &p.toClient}, transport.Config{Handler: h})
		t.Cleanup(func() { e.Close() })
		return transport.Contact{ID: e.ID(), Addr: addr}
	}
	for i := range others {
		p.others = append(p.others, peer(i, serveContent))
	}
	for i := range 2 {
		p.introducers = append(p.introducers, peer(others+i, func(ctx context.Context, req transport.Request) transport.Response {
			resp := serveContent(ctx, req)
			resp.Introduce = transport.Introduction{Ticket: p.ticket, Body: p.passed, To: p.others}
			return resp
		}))
	}
	return p
}

// ask calls each introducer, and waits until all that follows has happened.
func (p *party) ask(ctx context.Context, ask transport.Ask, introducers ...transport.Contact) {
	ctx, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
	defer cancel()
	for _, to := range introducers {
		defer p.client.Open(ctx, to, ask).Close()
	}
	<-ctx.Done()
}

func TestIntroducedPeerAnswersOnceAndGivesItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParty(t, 1)
		p.passed = sized(100)
		awaited := p.client.Await(t.Context(), p.others[0], p.ticket, p.passed)
		p.ask(t.Context(), transport.Ask{Body: sized(0), Introduce: true}, p.introducers...)
		if reply, err := awaited.Finish(); err != nil || reply.From != p.others[0] || !bytes.Equal(reply.Body, content(100)) {
			t.Fatalf("got %d bytes from %v, error %v", len(reply.Body), reply.From, err)
		}
		const introOverhead = 79
		if got := p.toClient.Load(); got != 3*introOverhead+100 {
			t.Errorf("two empty replies and one of 100 bytes took %d bytes", got)
		}
		if rtt, known := p.client.RTT(p.others[0].Addr); known {
			t.Errorf("the way through a third peer was taken for a round trip of %v", rtt)
		}
		before := p.client.Stats().Sent
		fetchAndCompare(t, p.client, p.others[0], 10_000)
		if sent := p.client.Stats().Sent - before; sent > 100 {
			t.Errorf("the caller sent %d bytes, so it had no token", sent)
		}
	})
}

func TestIntroducerCannotChangeTheQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParty(t, 1)
		p.passed = sized(99)
		awaited := p.client.Await(t.Context(), p.others[0], p.ticket, sized(100))
		p.ask(t.Context(), transport.Ask{Body: sized(0), Introduce: true}, p.introducers[0])
		sent := p.client.Stats().Sent
		if reply, err := awaited.Finish(); !errors.Is(err, transport.ErrTimeout) || p.client.Stats().Sent != sent {
			t.Errorf("got %d bytes and error %v, after sending %d more", len(reply.Body), err, p.client.Stats().Sent-sent)
		}
	})
}

func TestIntroductionsKeepTheLimitOnAmplification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newParty(t, 40)
		p.net.Block(func(_, to netip.AddrPort) bool { return to == clientAddr }) // as if its address were forged
		most := int64(0)
		for _, own := range []int{0, 90, 1200, 3400, 1 << 20} {
			for _, passed := range []int{0, 145, 146, 3000} {
				for _, pad := range []bool{false, true} {
					p.ticket, p.passed = transport.NewTicket(), sized(passed)
					before := p.client.Stats().Sent
					p.ask(t.Context(), transport.Ask{Body: sized(own), Introduce: pad}, p.introducers[0])
					sent, drawn := int64(p.client.Stats().Sent-before), p.toClient.Swap(0)
					if drawn > 3*sent {
						t.Errorf("replies of %d and %d: %d bytes drew %d", own, passed, sent, drawn)
					}
					if own == 0 {
						most = max(most, drawn)
					}
				}
			}
		}
		if most < 2*transport.MaxDatagram {
			t.Errorf("introductions drew only %d bytes, which does not try the limit", most)
		}
	})
}
