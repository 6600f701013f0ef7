package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// flight is the most that a peer sends a host before an echo, and long a reply that fills it.
const flight, long = 208 * transport.MaxDatagram, 220_000

// A notarized network has peers that accept one notary's certificates.
type notarized struct {
	*netsim.Network
	t      *testing.T
	notary *transport.Endpoint
	peers  []transport.Contact
}

func newNotarized(t *testing.T, peers int) *notarized {
	n := &notarized{Network: netsim.New(link(1000, netsim.Path{Delay: roundTrip / 2}), 1), t: t}
	n.notary = start(t, n.Network, serverAddr, transport.Config{}, nil)
	for i := range peers {
		addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 5, 0, byte(i)}), 1)
		cfg := transport.Config{Handler: transport.HandlerFunc(serveContent), Notaries: [][32]byte{n.notary.Key()}, LineSpeed: 100e6}
		n.peers = append(n.peers, transport.Contact{ID: start(t, n.Network, addr, cfg, nil).ID(), Addr: addr})
	}
	return n
}

func (n *notarized) certify(e *transport.Endpoint, host netip.AddrPort) *transport.Endpoint {
	e.Hold(transport.FamilyOf(host.Addr()), n.notary.Certify(host.Addr(), e.Key()), time.Now())
	return e
}

// client returns a new one with a certificate.
func (n *notarized) client(i int) *transport.Endpoint {
	return n.certify(start(n.t, n.Network, callerAddr(i), transport.Config{}, nil), callerAddr(i))
}

// A third address is one in whose name a forger sends, and at which it sees nothing.
type third struct {
	*netsim.Conn
	addr netip.AddrPort
}

func (n *notarized) third(i int) *third {
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 6, 0, byte(i)}), 1)
	conn := must(n.Listen(addr, netsim.Peer))
	n.t.Cleanup(func() { conn.Close() })
	return &third{Conn: conn, addr: addr}
}

// blind is a third address's socket, as its forger has it.
type blind struct {
	transport.Conn
	closed chan struct{}
}

func (b blind) ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error) {
	<-b.closed
	return 0, netip.AddrPort{}, net.ErrClosed
}

func (b blind) Close() error {
	close(b.closed)
	return nil
}

// forger returns an endpoint that calls in the name of a third address, for which it has a good certificate.
func (n *notarized) forger(in *third) *transport.Endpoint {
	e := transport.New(blind{in.Conn, make(chan struct{})}, transport.Config{})
	n.t.Cleanup(func() { e.Close() })
	return n.certify(e, in.addr)
}

func forge(e *transport.Endpoint, to transport.Contact) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Millisecond)
	defer cancel()
	_, _ = e.Do(ctx, to, certifiedAsk(long))
}

// excess logs what has reached some addresses, and returns the bytes past three times those sent in their names.
func excess(t *testing.T, what string, at ...*third) int {
	t.Helper()
	time.Sleep(10 * time.Second)
	var sum netsim.Stats
	for _, a := range at {
		s := a.Stats()
		sum.SentPackets, sum.SentBytes = sum.SentPackets+s.SentPackets, sum.SentBytes+s.SentBytes
		sum.ArrivedPackets, sum.ArrivedBytes = sum.ArrivedPackets+s.ArrivedPackets, sum.ArrivedBytes+s.ArrivedBytes
	}
	t.Logf("%s: %d packets of %d bytes drew %d of %d", what, sum.SentPackets, sum.SentBytes, sum.ArrivedPackets, sum.ArrivedBytes)
	return int(sum.ArrivedBytes) - 3*int(sum.SentBytes)
}

func certifiedAsk(size int) transport.Ask {
	return transport.Ask{Class: transport.Client, Body: sized(size), Expect: max(size, 10_000)}
}

func certifiedTrips(t *testing.T, e *transport.Endpoint, to transport.Contact, size int) int {
	t.Helper()
	start := time.Now()
	if reply, err := e.Do(t.Context(), to, certifiedAsk(size)); err != nil || !bytes.Equal(reply.Body, content(size)) {
		t.Fatalf("%d bytes came, and the error %v", len(reply.Body), err)
	}
	return int(time.Since(start) / roundTrip)
}

// All of them together draw several times what may be unechoed at once.
func TestACertifiedStrangerWaitsOneRoundTripAndPaysNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNotarized(t, 1)
		for i := range 30 {
			e := n.client(i)
			if got := certifiedTrips(t, e, n.peers[0], []int{3000, 150_000, 150_000}[i%3]); got != 1 || e.Stats().Sent > 2*transport.MaxDatagram {
				t.Fatalf("client %d took %d round trips, and sent %d bytes", i, got, e.Stats().Sent)
			}
		}
	})
}

// A client races holders, and gives up on the slower one before a packet of its reply has come.
func TestCallsThatAreGivenUpLeaveTheBudgetToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNotarized(t, 1)
		for i := range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), roundTrip/2)
			_, _ = n.client(i).Do(ctx, n.peers[0], certifiedAsk(long))
			cancel()
			time.Sleep(2 * roundTrip)
		}
		if got := certifiedTrips(t, n.client(20), n.peers[0], long); got != 1 {
			t.Errorf("the next took %d round trips", got)
		}
	})
}

// A carrier knows a call of its victim's. With a stolen notary's key, it can have replies sent under that call.
func TestAClientEchoesFewRepliesThatItHasNotAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNotarized(t, 1)
		e, liar := n.client(0), n.third(0)
		warrant := e.Warrant(nil, transport.IPv4)
		e.Open(t.Context(), n.peers[0], transport.Ask{Class: transport.Client, Warrant: warrant}).Close()
		for _, call := range []uint64{warrant.Call + 1, warrant.Call} {
			for range 100 {
				must(liar.WriteToUDPAddrPort(append(binary.BigEndian.AppendUint64([]byte{0x24}, call), content(70)...), callerAddr(0)))
			}
			if time.Sleep(time.Second); liar.Stats().ArrivedPackets != 4*(warrant.Call+1-call) {
				t.Errorf("%d were echoed", liar.Stats().ArrivedPackets)
			}
		}
	})
}

func TestACertificateProvesNoPort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNotarized(t, 0)
		var proved []bool
		server := start(t, n.Network, clientAddr, transport.Config{Notaries: [][32]byte{n.notary.Key()}, Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			proved = append(proved, req.Proved)
			return serveContent(ctx, req)
		})}, nil)
		if got := certifiedTrips(t, n.client(0), transport.Contact{ID: server.ID(), Addr: clientAddr}, 50_000); got != 1 || len(proved) != 1 || proved[0] {
			t.Errorf("%d round trips, and the handler saw %v", got, proved)
		}
	})
}

func TestABadCertificateCostsNoMoreThanNone(t *testing.T) {
	for name, spoil := range map[string]func(*notarized, *transport.Endpoint) *transport.Certificate{
		"for another host": func(n *notarized, e *transport.Endpoint) *transport.Certificate {
			return n.notary.Certify(clientAddr.Addr(), e.Key())
		},
		"for another key": func(n *notarized, _ *transport.Endpoint) *transport.Certificate {
			return n.notary.Certify(callerAddr(0).Addr(), n.notary.Key())
		},
		"by no notary": func(n *notarized, e *transport.Endpoint) *transport.Certificate {
			c := e.Certify(callerAddr(0).Addr(), e.Key())
			c.Notary = n.notary.Key()[0]
			return c
		},
		"with another time": func(_ *notarized, e *transport.Endpoint) *transport.Certificate {
			c := *e.Held(transport.IPv4).Certificate
			c.Made--
			return &c
		},
		// The caller goes by the notary's clock, which to it now seems that far behind its own.
		"taken for 3 minutes newer": func(_ *notarized, e *transport.Endpoint) *transport.Certificate {
			time.Sleep(3 * time.Minute)
			return e.Held(transport.IPv4).Certificate
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNotarized(t, 3)
			e := n.client(0)
			e.Hold(transport.IPv4, spoil(n, e), time.Now())
			for i, to := range n.peers {
				if got, doubted := certifiedTrips(t, e, to, 100_000), e.Held(transport.IPv4).Doubted(); got != 2 || doubted != (i > 0) {
					t.Errorf("%s: call %d took %d round trips, and it is doubted: %v", name, i, got, doubted)
				}
			}
		})
	}
}

func TestEachFamilyHasItsOwnCertificate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNotarized(t, 0)
		e := n.client(0)
		if e.Warrant(nil, transport.IPv4).Certificate == nil || e.Warrant(nil, transport.IPv6).Certificate != nil {
			t.Error("a warrant has another family's certificate, or lacks its own")
		}
		if time.Sleep(transport.CertificateLife); e.Warrant(nil, transport.IPv4).Certificate != nil {
			t.Error("a warrant has an expired certificate")
		}
	})
}

// A liar that a client asks has its certificate and its signature, and forges its address.
func TestAReplayedCertificateDrawsNoFlightFromOtherPeers(t *testing.T) {
	const callAt, requestAt = 1, transport.MaxDatagram - transport.MaxRequest
	for name, c := range map[string]struct {
		change    func(ask []byte, round int)
		otherHost bool
		most      int // packets, from the peer that it was meant for
	}{
		"as it was":         {change: func([]byte, int) {}, most: flight / transport.MaxDatagram},
		"from another host": {change: func([]byte, int) {}, otherHost: true},
		"as other calls":    {change: func(b []byte, round int) { b[callAt] ^= byte(1 + round) }},
		"for more":          {change: func(b []byte, _ int) { b[requestAt+3] ^= 1 }},
		"to another key":    {change: func(b []byte, _ int) { b[callAt+8] ^= 1 }},
		"3 minutes later":   {change: func([]byte, int) { time.Sleep(3 * time.Minute) }},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := newNotarized(t, 20)
			victim, asks := n.third(0), make(chan []byte, 10)
			forge(n.certify(start(t, n.Network, clientAddr, transport.Config{}, func(b []byte) []byte {
				asks <- b
				return nil
			}), victim.addr), n.peers[0])
			if c.otherHost {
				victim = n.third(1)
			}
			ask := <-asks
			for round := range 10 {
				forged := bytes.Clone(ask)
				c.change(forged, round)
				for _, to := range n.peers {
					must(victim.WriteToUDPAddrPort(forged, to.Addr))
				}
				time.Sleep(5 * time.Second)
			}
			// An ask that proves nothing draws two pieces and a hello.
			excess(t, name, victim)
			if got := int(victim.Stats().ArrivedPackets) - 3*10*len(n.peers); got > c.most || got < c.most*3/4 {
				t.Errorf("%s: %d packets more than with no certificate", name, got)
			}
		})
	}
}

// Whoever has had an address can sign new calls with its certificate, until that expires.
func TestACertificateDrawsOneFlightFromAPeerWithoutAnEcho(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNotarized(t, 2)
		victim := n.third(0)
		e := n.forger(victim)
		for range 50 {
			forge(n.certify(e, victim.addr), n.peers[0]) // not even a new one renews the allowance
			time.Sleep(10 * time.Second)
		}
		if got := excess(t, "while it lasts", victim); got > flight || victim.Stats().ArrivedBytes < long {
			t.Errorf("%d bytes too many", got)
		}
		victim = n.third(1)
		e = n.forger(victim)
		old := e.Held(transport.IPv4).Certificate
		time.Sleep(transport.CertificateLife - time.Minute)
		e.Hold(transport.IPv4, old, time.Now().Add(-transport.CertificateLife+2*time.Minute))
		time.Sleep(61 * time.Second) // its holder thinks that it has a minute left
		if forge(e, n.peers[1]); victim.Stats().SentBytes < transport.MaxDatagram || excess(t, "once it has expired", victim) > 0 {
			t.Error("an expired certificate was taken, or not shown")
		}
	})
}

// A thief, or a notary that lies, can make a certificate for any host.
func TestAStolenNotaryKeyAimsAFewFlightsFromEachPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minutes = 10
		n := newNotarized(t, 1)
		var victims []*third
		for i := range 200 {
			victims = append(victims, n.third(i))
			forge(n.forger(victims[i]), n.peers[0])
			if time.Sleep(minutes * time.Minute / 200); i == 4 {
				if got := certifiedTrips(t, n.client(0), n.peers[0], 100_000); got != 2 {
					t.Errorf("meanwhile an honest client took %d round trips", got)
				}
			}
		}
		if got := excess(t, "200 hosts in 10 minutes", victims...); got > (4+minutes)*flight || got < 4*flight {
			t.Errorf("%d bytes too many", got)
		}
		if time.Sleep(time.Minute); certifiedTrips(t, n.client(1), n.peers[0], 100_000) != 1 {
			t.Error("a minute later, the peer still takes no certificate")
		}
	})
}

func TestAPeerChecksFewBadSignaturesAndNoneForAShortReply(t *testing.T) {
	for size, want := range map[int]int{100: 1, 10_000: 2} {
		synctest.Test(t, func(t *testing.T) {
			n := newNotarized(t, 1)
			for i := range 250 {
				e := transport.New(blind{n.third(i).Conn, make(chan struct{})}, transport.Config{})
				defer e.Close()
				defer n.certify(e, clientAddr).Open(t.Context(), n.peers[0], certifiedAsk(size)).Close()
				if i%50 == 49 { // so that they do not fill its places
					time.Sleep(time.Microsecond)
				}
			}
			if got := certifiedTrips(t, n.client(0), n.peers[0], 100_000); got != want {
				t.Errorf("after bad certificates for replies of %d, a good one took %d round trips", size, got)
			}
			if time.Sleep(10 * time.Second); certifiedTrips(t, n.client(1), n.peers[0], 100_000) != 1 {
				t.Error("the peer never checks again")
			}
		})
	}
}

func FuzzCertificate(f *testing.F) {
	f.Add(content(69))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := codec.NewReader(b)
		if c := transport.ReadCertificate(r); (r.Finish() == nil) != (len(b) == 69) || len(b) == 69 && !bytes.Equal(c.Append(nil), b) {
			t.Errorf("%x was read as %+v", b, c)
		}
	})
}
