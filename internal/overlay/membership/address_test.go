package membership_test

import (
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// It watches every other peer, as a holder in a small network does, so none becomes a stranger.
func TestAPeerThatCallsEveryoneNoticesItsOpenedPort(t *testing.T) {
	t.Parallel()
	for _, liars := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) { openThePortOfAPeerThatCallsEveryone(t, byPort, liars) })
	}
}

func openThePortOfAPeerThatCallsEveryone(t *testing.T, closed filter, liars bool) {
	n, r := netsim.New(netsim.WAN{Seed: 2}, 2), newRouter(closed)
	openNetwork(t, n, 11, liars)
	time.Sleep(3 * time.Minute)
	p := joinBehind(t, n, 20, r, workload.Honest)
	await(t, 5*time.Minute, wire.Unreachable, p)
	var everyone []transport.Contact
	for i := range 11 {
		everyone = append(everyone, contactOf(i))
	}
	p.member.Watch(everyone)
	during(t, 8*time.Minute, []*node{p}, "unreachable", func(p *node) bool { return p.member.Reach() == wire.Unreachable })
	r.set(open)
	t.Log("reachable after", await(t, 8*time.Minute, wire.Reachable, p))
}

// bothFamilies is a socket with an address in each family.
type bothFamilies struct {
	transport.Conn // IPv4
	v6             transport.Conn
	in             chan datagram
	closed         chan struct{}
}

type datagram struct {
	body []byte
	from netip.AddrPort
}

func newBothFamilies(v4, v6 transport.Conn) bothFamilies {
	c := bothFamilies{v4, v6, make(chan datagram), make(chan struct{})}
	for _, conn := range []transport.Conn{v4, v6} {
		go func() {
			for {
				b := make([]byte, transport.MaxDatagram)
				n, from, err := conn.ReadFromUDPAddrPort(b)
				if err != nil {
					return
				}
				select {
				case c.in <- datagram{b[:n], from}:
				case <-c.closed:
				}
			}
		}()
	}
	return c
}

func (c bothFamilies) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	select {
	case d := <-c.in:
		return copy(b, d.body), d.from, nil
	case <-c.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (c bothFamilies) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if to.Addr().Is4() {
		return c.Conn.WriteToUDPAddrPort(b, to)
	}
	return c.v6.WriteToUDPAddrPort(b, to)
}

func (c bothFamilies) Close() error {
	close(c.closed)
	return errors.Join(c.Conn.Close(), c.v6.Close())
}

func at4(i int, port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i), 1}), port)
}

func at6(i int, port uint16) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0xfd, 7: byte(i), 15: 1}), port)
}

func TestOnePeerOnIPv4MovesNoNetworkOfIPv6(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size, volunteer = 9, 8
		n := netsim.New(netsim.LAN(), 1)
		var nodes []*node
		for i := range size {
			if i == volunteer {
				time.Sleep(time.Minute)
			}
			var ports atomic.Uint32
			socket := func() (transport.Conn, error) {
				port := uint16(6999 + ports.Add(1))
				return newBothFamilies(listen(t, n, at4(i, port)), listen(t, n, at6(i, port))), nil
			}
			conn, _ := socket()
			nodes = append(nodes, start(t, conn, i, workload.Honest, func(cfg *membership.Config) {
				cfg.Local, cfg.NewSocket, cfg.Bootstrap = []netip.Addr{at4(i, 0).Addr(), at6(i, 0).Addr()}, socket, nil
				for j := range volunteer {
					if cfg.Bootstrap = append(cfg.Bootstrap, at6(j, 7000).String()); i == volunteer {
						cfg.Bootstrap[j] = at4(j, 7000).String()
					}
				}
			}))
		}
		during(t, 10*time.Minute, nodes[:volunteer], "on IPv6", func(p *node) bool { return p.member.Addr().Addr().Is6() })
	})
}

// startWithBoth starts a node whose IPv4 and IPv6 each pass a router. The first six are the bootstrap peers, in both families.
func startWithBoth(t *testing.T, n *netsim.Network, i int, v4, v6 *router) *node {
	var ports atomic.Uint32
	socket := func() (transport.Conn, error) {
		port := uint16(6999 + ports.Add(1))
		return newBothFamilies(routed{listen(t, n, at4(i, port)), v4}, routed{listen(t, n, at6(i, port)), v6}), nil
	}
	conn, _ := socket()
	return start(t, conn, i, workload.Honest, func(cfg *membership.Config) {
		cfg.Local, cfg.NewSocket, cfg.Bootstrap = []netip.Addr{at4(i, 0).Addr(), at6(i, 0).Addr()}, socket, nil
		for j := range 6 {
			cfg.Bootstrap = append(cfg.Bootstrap, at4(j, 7000).String(), at6(j, 7000).String())
		}
	})
}

// A peer takes a key for the address of its finding.
func TestAPeerWithBothFamiliesHasNoFindingBeforeItHasTriedIPv4(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 1)
		for i := range 9 {
			startWithBoth(t, n, i, newRouter(open), newRouter(open))
		}
		time.Sleep(time.Minute)
		for i := 9; i < 30; i++ {
			v4, closed := newRouter(open), i%5 == 0
			if closed {
				v4.set(byPort)
			}
			p, began := startWithBoth(t, n, i, v4, newRouter(open)), time.Now()
			for ; !p.member.Finding().Addr.IsValid(); time.Sleep(time.Millisecond) {
				if time.Since(began) > 5*time.Minute {
					t.Fatalf("peer %d has no finding", i)
				}
			}
			if addr := p.member.Finding().Addr; addr.Addr().Is6() != closed {
				t.Errorf("the first finding of peer %d is %v", i, addr)
			}
		}
	})
}

func TestAPeerWhoseIPv4ClosesTakesIPv6IfItIsReachableThere(t *testing.T) {
	t.Parallel()
	for f, want := range map[filter]wire.Reach{open: wire.Reachable, byPort: wire.Unreachable} {
		synctest.Test(t, func(t *testing.T) {
			n := netsim.New(netsim.LAN(), 1)
			for i := range 9 {
				startWithBoth(t, n, i, newRouter(open), newRouter(open))
			}
			time.Sleep(time.Minute)
			v4, v6 := newRouter(open), newRouter(open)
			p := startWithBoth(t, n, 9, v4, v6)
			time.Sleep(5 * time.Minute)
			during(t, time.Second, []*node{p}, "on IPv4", func(p *node) bool { return p.member.Addr().Addr().Is4() })
			v4.set(byPort)
			v6.set(f)
			time.Sleep(4 * time.Minute)
			during(t, 10*time.Minute, []*node{p}, "as reachable as its IPv6", func(p *node) bool {
				return p.member.Reach() == want && (want == wire.Unreachable || p.member.Addr().Addr().Is6())
			})
		})
	}
}

func TestAPeerWithBothFamiliesTakesIPv4IfItIsReachableThere(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size, filtered = 9, 8
		n := netsim.New(netsim.LAN(), 1)
		var nodes []*node
		for i := range size {
			r := newRouter(open)
			if i == filtered {
				r.set(byPort)
			}
			var ports atomic.Uint32
			socket := func() (transport.Conn, error) {
				port := uint16(6999 + ports.Add(1))
				return newBothFamilies(routed{listen(t, n, at4(i, port)), r}, listen(t, n, at6(i, port))), nil
			}
			conn, _ := socket()
			nodes = append(nodes, start(t, conn, i, workload.Honest, func(cfg *membership.Config) {
				cfg.Local, cfg.NewSocket, cfg.Bootstrap = []netip.Addr{at4(i, 0).Addr(), at6(i, 0).Addr()}, socket, nil
				if i == filtered {
					cfg.Bootstrap = []string{at4(size, 7000).String()} // nobody is there, but it has the peer try IPv4
				}
				for j := range filtered {
					if cfg.Bootstrap = append(cfg.Bootstrap, at6(j, 7000).String()); i != filtered {
						cfg.Bootstrap = append(cfg.Bootstrap, at4(j, 7000).String())
					}
				}
			}))
		}
		time.Sleep(2 * time.Minute)
		during(t, 8*time.Minute, nodes, "reachable in the right family", func(p *node) bool {
			return p.member.Reach() == wire.Reachable && p.member.Addr().Addr().Is4() == (p != nodes[filtered])
		})
	})
}
