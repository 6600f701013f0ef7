package membership_test

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A filter is what a router compares a packet's source with.
type filter string

const (
	open      filter = "open"
	byAddress filter = "by address"
	byPort    filter = "by address and port"
)

// A router stands in front of all of a host's sockets. Unless it is open, it
// admits only packets from where the host has sent in the last two minutes.
type router struct {
	mu     sync.Mutex
	filter filter
	ips    map[netip.Addr]time.Time
	flows  map[netip.AddrPort]time.Time
}

func newRouter(f filter) *router {
	return &router{filter: f, ips: map[netip.Addr]time.Time{}, flows: map[netip.AddrPort]time.Time{}}
}

func (r *router) set(f filter) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.filter = f
}

func (r *router) admits(from netip.AddrPort) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	sent := map[filter]time.Time{open: time.Now(), byAddress: r.ips[from.Addr()], byPort: r.flows[from]}[r.filter]
	return time.Since(sent) <= 2*time.Minute
}

type routed struct {
	transport.Conn
	*router
}

func (c routed) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	c.mu.Lock()
	c.ips[to.Addr()], c.flows[to] = time.Now(), time.Now()
	c.mu.Unlock()
	return c.Conn.WriteToUDPAddrPort(b, to)
}

func (c routed) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	for {
		if n, from, err := c.Conn.ReadFromUDPAddrPort(b); err != nil || c.admits(from) {
			return n, from, err
		}
	}
}

// joinBehind starts a node behind a router. It dials others from new ports, as a real peer does.
func joinBehind(t *testing.T, n *netsim.Network, i int, r *router, behaviour workload.Behaviour) *node {
	var port atomic.Uint32
	return start(t, routed{listen(t, n, addr(i)), r}, i, behaviour, func(cfg *membership.Config) {
		cfg.NewSocket = func() (transport.Conn, error) {
			conn, err := n.Listen(netip.AddrPortFrom(addr(i).Addr(), uint16(10_000+port.Add(1))), netsim.Peer)
			return routed{conn, r}, err
		}
	})
}

// openNetwork starts so many nodes, of which one in five lies if liars is set. It returns the honest ones.
func openNetwork(t *testing.T, n *netsim.Network, size int, liars bool) (honest []*node) {
	for i := range size {
		if liars && i%5 == 3 {
			joinBehind(t, n, i, newRouter(open), workload.Misroute)
		} else {
			honest = append(honest, joinBehind(t, n, i, newRouter(open), workload.Honest))
		}
	}
	return honest
}

// during checks a condition every half second.
func during(t *testing.T, d time.Duration, nodes []*node, what string, holds func(*node) bool) {
	t.Helper()
	for start := time.Now(); time.Since(start) < d; time.Sleep(time.Second / 2) {
		for _, p := range nodes {
			if !holds(p) {
				t.Fatalf("after %v, %v is not %s", time.Since(start), p.Contact, what)
			}
		}
	}
}

// await returns how long it took for every node to have a reach.
func await(t *testing.T, limit time.Duration, want wire.Reach, nodes ...*node) time.Duration {
	t.Helper()
	start := time.Now()
	for _, p := range nodes {
		for ; p.member.Reach() != want; time.Sleep(time.Second / 4) {
			if time.Since(start) > limit {
				t.Fatalf("after %v, the reach of %v is %d, not %d", limit, p.Contact, p.member.Reach(), want)
			}
		}
	}
	return time.Since(start)
}

func TestPeersBehindRoutersSaySoAndAreInNoTable(t *testing.T) {
	t.Parallel()
	for _, f := range []filter{byAddress, byPort} {
		for _, liars := range []bool{false, true} {
			t.Run(fmt.Sprint(f, ", liars ", liars), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					n := netsim.New(netsim.WAN{Seed: 1}, 1)
					public := openNetwork(t, n, 20, liars)
					var hidden []*node
					for i := 20; i < 60; i++ {
						hidden = append(hidden, joinBehind(t, n, i, newRouter(f), workload.Honest))
					}
					during(t, 4*time.Minute, hidden, "kept out", func(p *node) bool { return p.member.Reach() != wire.Reachable })
					await(t, 0, wire.Unreachable, hidden...)
					await(t, 0, wire.Reachable, public...)
					if stray, full := known(public, hidden), known(public, public); stray > 0 || full < 1 {
						t.Errorf("tables have %.1f%% of the hidden peers, and %.1f%% of the others", 100*stray, 100*full)
					}
				})
			})
		}
	}
}

func TestAFewPeersSufficeToFindARouter(t *testing.T) {
	t.Parallel()
	for f, size := range map[filter]int{byAddress: 8, byPort: 1} {
		synctest.Test(t, func(t *testing.T) {
			n := netsim.New(netsim.WAN{Seed: 8}, 8)
			openNetwork(t, n, size, false)
			time.Sleep(10 * time.Second)
			p := joinBehind(t, n, 20, newRouter(f), workload.Honest)
			during(t, time.Minute, []*node{p}, "kept out", func(p *node) bool { return p.member.Reach() != wire.Reachable })
			await(t, 0, wire.Unreachable, p)
			during(t, 20*time.Minute, []*node{p}, "unreachable", func(p *node) bool { return p.member.Reach() == wire.Unreachable })
		})
	}
}

// With so few public hosts, a peer has called them all before it knows.
func TestFourPublicPeersSufficeForFourBehindRouters(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.WAN{Seed: 9}, 9)
		openNetwork(t, n, 4, false)
		time.Sleep(10 * time.Second)
		var hidden []*node
		for i := 4; i < 8; i++ {
			hidden = append(hidden, joinBehind(t, n, i, newRouter(byAddress), workload.Honest))
		}
		during(t, 5*time.Minute, hidden, "kept out", func(p *node) bool { return p.member.Reach() != wire.Reachable })
		await(t, 5*time.Minute, wire.Unreachable, hidden...)
	})
}

func TestAPeerThatLosesItsPortIsFoundOutAndComesBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		filter filter
		peers  int
		limit  time.Duration
	}{{byPort, 5, 2 * time.Minute}, {byPort, 60, 2 * time.Minute}, {byAddress, 60, 10 * time.Minute}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, r := netsim.New(netsim.WAN{Seed: 2}, 2), newRouter(open)
				others, p := openNetwork(t, n, c.peers-1, false), joinBehind(t, n, c.peers-1, r, workload.Honest)
				time.Sleep(time.Minute)
				await(t, 0, wire.Reachable, p)
				r.set(c.filter)
				t.Log("found out after", await(t, c.limit, wire.Unreachable, p))
				time.Sleep(15 * time.Second)
				for _, other := range others {
					for _, neighbour := range other.member.Neighbours() {
						if neighbour.Contact == p.Contact {
							t.Errorf("%v still has it as a neighbour", other.Contact)
						}
					}
				}
				r.set(open)
				t.Log("back after", await(t, 10*time.Minute, wire.Reachable, p))
				if time.Sleep(time.Minute); known(others, []*node{p}) < 0.5 {
					t.Error("its neighbours have not taken it back")
				}
			})
		})
	}
}

// Relays name two invented dialers, and say that their dials were sent. That is a doubt which nothing proves or ends.
func TestAPeerThatMissesStrangersPutsOffItsSweepButNotForEver(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 30
		n := netsim.New(netsim.LAN(), 2)
		others, p := openNetwork(t, n, size, false), joinBehind(t, n, size, newRouter(open), workload.Honest)
		time.Sleep(30 * time.Second)
		// Addresses may share an entry of the peer's log, and one that it takes for called is never a dialer.
		var strangers []netip.AddrPort
		for i := 90; len(strangers) < 2; i++ {
			if p.sent.QuietFor(addr(i).Addr(), reach.RouterMemory) {
				strangers = append(strangers, addr(i))
			}
		}
		var pinged [size]atomic.Bool
		for i, other := range others {
			other.reword.Store(new(func(request, reply []byte) []byte {
				if q, err := wire.DecodeObserve(request); err == nil && q.From == p.ID {
					return wire.Observation{Addr: p.Addr, Dialers: []transport.Contact{{ID: 1, Addr: strangers[0]}, {ID: 1 << 63, Addr: strangers[1]}}}.Encode()
				}
				if q, err := wire.DecodeDialBack(request); err == nil && q.Addr == p.Addr {
					return []byte{1}
				}
				if q, err := wire.DecodePing(request); err == nil && q.From.ID == p.ID {
					pinged[i].Store(true)
				}
				return reply
			}))
		}
		pingedIn := func(d time.Duration) (count int) {
			time.Sleep(d)
			for i := range pinged {
				if pinged[i].Swap(false) {
					count++
				}
			}
			return count
		}
		pingedIn(2 * time.Minute)
		// The sweep is due in this time.
		if got := pingedIn(reach.LongestRest - 2*time.Minute); got > size*2/3 || !p.member.NeedsStrangers() {
			t.Errorf("it pinged %d of %d hosts; it needs strangers: %v", got, size, p.member.NeedsStrangers())
		}
		if got := pingedIn(3 * time.Minute); got < size*5/6 || p.member.NeedsStrangers() || p.member.Reach() != wire.Reachable {
			t.Errorf("later it pinged %d; it needs strangers: %v; its reach is %d", got, p.member.NeedsStrangers(), p.member.Reach())
		}
	})
}

func TestLiarsCannotTalkAPeerOutOfBeingReachable(t *testing.T) {
	t.Parallel()
	for _, size := range []int{5, 10, 30} {
		synctest.Test(t, func(t *testing.T) {
			honest := openNetwork(t, netsim.New(netsim.WAN{Seed: 3}, 3), size, true)
			// One whose only stranger is a liar rests once before it joins.
			during(t, 3*time.Minute, honest, "hopeful", func(p *node) bool { return p.member.Reach() != wire.Unreachable })
			during(t, 7*time.Minute, honest, "reachable at its own address", func(p *node) bool {
				return p.member.Reach() == wire.Reachable && p.member.Addr() == p.Addr
			})
		})
	}
}

func TestTheSmallestNetworksForm(t *testing.T) {
	t.Parallel()
	for size := 2; size <= 6; size++ {
		synctest.Test(t, func(t *testing.T) {
			nodes := openNetwork(t, netsim.New(netsim.WAN{Seed: 4}, 4), size, false)
			t.Log(size, "peers were reachable after", await(t, 20*time.Second, wire.Reachable, nodes...))
			if time.Sleep(10 * time.Second); known(nodes, nodes) < 1 {
				t.Errorf("%d peers do not all know each other", size)
			}
		})
	}
}

// The newcomer has one stranger, which it soon calls. That one's first dial is lost.
func TestALostDialIsNotTakenForARouter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const bootstrap, stranger, newcomer = 0, 4, 5
		n := netsim.New(netsim.LAN(), 1)
		join := func(i int) *node { return joinBehind(t, n, i, newRouter(open), workload.Honest) }
		await(t, 30*time.Second, wire.Reachable, join(bootstrap), join(stranger))
		var lost atomic.Bool
		n.Block(func(from, to netip.AddrPort) bool {
			return from.Addr() == addr(stranger).Addr() && from != addr(stranger) && to == addr(newcomer) && !lost.Swap(true)
		})
		if await(t, 30*time.Second, wire.Reachable, join(newcomer)); !lost.Load() {
			t.Error("no dial was lost")
		}
	})
}

// Behind a router that translates addresses, a peer's own socket says nothing of where it is.
func TestAPeerLearnsItsAddressFromOthers(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1, 30} {
		synctest.Test(t, func(t *testing.T) {
			n := netsim.New(netsim.WAN{Seed: 5}, 5)
			openNetwork(t, n, size, true)
			time.Sleep(20 * time.Second)
			p := start(t, listen(t, n, addr(50)), 50, workload.Honest, func(cfg *membership.Config) {
				cfg.Local, cfg.Port = []netip.Addr{netip.MustParseAddr("127.9.9.9")}, 1
			})
			t.Log("reachable after", await(t, 3*time.Minute, wire.Reachable, p))
			if p.member.Addr() != p.Addr {
				t.Errorf("it takes %v for its address", p.member.Addr())
			}
		})
	}
}

func TestAnUnreachablePeerIsAGuestOfThoseWhoWatchIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.WAN{Seed: 6}, 6)
		host, p := openNetwork(t, n, 20, false)[7], joinBehind(t, n, 20, newRouter(byPort), workload.Honest)
		await(t, time.Minute, wire.Unreachable, p)
		p.member.Watch([]transport.Contact{host.Contact})
		time.Sleep(time.Second)
		host.member.Watch([]transport.Contact{p.Contact})
		time.Sleep(time.Second)
		during(t, 5*time.Minute, []*node{host}, "host to one guest", func(h *node) bool {
			guests := h.member.Guests()
			return len(guests) == 1 && guests[0].Contact == p.Contact && !h.table.Has(p.Contact)
		})
		p.stop()
		if time.Sleep(15 * time.Second); len(host.member.Guests()) > 0 {
			t.Error("a dead peer is a guest")
		}
	})
}

// A bystander is named as the address to dial, and as the dialer.
func TestADialBackSendsABystanderLessThanItCost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 7)
		nodes := openNetwork(t, n, 8, false)
		time.Sleep(20 * time.Second)
		bystander := listen(t, n, addr(90))
		defer bystander.Close()
		asker := transport.New(listen(t, n, addr(91)), transport.Config{})
		defer asker.Close()
		for _, c := range []struct {
			q      wire.DialBack
			pinged bool // to ask for its consent
		}{
			{wire.DialBack{Addr: addr(90)}, true},
			{wire.DialBack{Addr: addr(90), Dialer: nodes[1].Contact}, true},
			{wire.DialBack{Addr: addr(90), Relay: nodes[1].ID}, false},
			{wire.DialBack{Addr: addr(91), Dialer: contactOf(90)}, false},
		} {
			before, sent := bystander.Stats(), asker.Stats().Sent
			if _, err := asker.Do(t.Context(), nodes[0].Contact, transport.Ask{Body: c.q.Encode(), Slow: true}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(10 * time.Second)
			got := bystander.Stats()
			if got.ReceivedPackets > before.ReceivedPackets != c.pinged || got.ReceivedBytes-before.ReceivedBytes >= asker.Stats().Sent-sent {
				t.Errorf("%+v: the bystander went from %+v to %+v", c.q, before, got)
			}
		}
	})
}
