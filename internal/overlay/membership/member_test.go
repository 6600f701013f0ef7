package membership_test

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"flag"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
)

var sybilCluster = flag.Int("peers", 300, "peers that join at once in the tests of crowds")

func addr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1 + byte(i>>16), byte(i >> 8), byte(i)}), 7000)
}

type node struct {
	transport.Contact
	table  *routing.Table
	member *membership.Member
	ep     *transport.Endpoint
	sent   *reach.SentLog
	stop   func()
	// reword, once it is set, changes each reply.
	reword atomic.Pointer[func(request, reply []byte) []byte]
}

func keyOf(i int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append(make([]byte, 29), byte(i>>16), byte(i>>8), byte(i)))
}

func contactOf(i int) transport.Contact {
	return transport.Contact{ID: transport.PublicKey(keyOf(i)[32:]).ID(), Addr: addr(i)}
}

func join(t *testing.T, n *netsim.Network, i int) *node { return joinAs(t, n, i, workload.Honest) }

func joinAs(t *testing.T, n *netsim.Network, i int, behaviour workload.Behaviour) *node {
	return start(t, listen(t, n, addr(i)), i, behaviour, nil)
}

func listen(t *testing.T, n *netsim.Network, at netip.AddrPort) *netsim.Conn {
	conn, err := n.Listen(at, netsim.Peer)
	if err != nil {
		t.Fatal(err)
	}
	return conn
}

// start runs node i on a socket, after configure, if not nil, has seen its configuration.
func start(t *testing.T, conn transport.Conn, i int, behaviour workload.Behaviour, configure func(*membership.Config)) *node {
	p := &node{Contact: contactOf(i)}
	p.table = routing.NewTable(p.ID, history.ByAddress)
	cfg := membership.Config{Config: reach.Config{
		Table: p.table, Bootstrap: []string{addr(0).String(), addr(1).String(), addr(2).String(), addr(3).String()},
		Sent: reach.NewSentLog(), Local: []netip.Addr{p.Addr.Addr()}, Port: p.Addr.Port(),
	}}
	if configure != nil {
		configure(&cfg)
	}
	p.member, p.sent = membership.New(cfg), cfg.Sent
	conduct := peer.Config{Root: &history.Root{}, Conn: conn, Key: keyOf(i)}
	dishonest.Infect(&conduct, dishonest.Config{
		Behaviour: behaviour, Seed: uint64(i),
		Accomplices: func() []transport.Contact { return nil },
		Dead:        func(d uint16) netip.AddrPort { return addr(1<<16 + int(d)) },
	}).SetLying(true)
	serve := transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		p.member.CalledBy(req.From)
		response := p.member.Serve(ctx, req)
		if reword := p.reword.Load(); reword != nil {
			response.Body = (*reword)(req.Body, response.Body)
		}
		return response
	})
	p.ep = transport.New(conduct.Conn, transport.Config{Key: keyOf(i), Handler: conduct.Wrap(serve), OnSend: cfg.Sent.Record})
	ctx, cancel := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	wg.Go(func() { p.member.Run(ctx, p.ep) })
	p.stop = func() {
		cancel()
		p.ep.Close()
		wg.Wait()
	}
	t.Cleanup(p.stop)
	return p
}

func network(t *testing.T, size int) (*netsim.Network, []*node) {
	n := netsim.New(netsim.WAN{Seed: 1}, 1)
	nodes := make([]*node, size)
	for i := range nodes {
		nodes[i] = join(t, n, i)
	}
	return n, nodes
}

// known returns the share of pairs, out of a sample, in which the first has the second in its table.
func known(from, to []*node) float64 {
	rng, hits, pairs := rand.New(rand.NewPCG(2, 2)), 0, 0
	for range 20_000 {
		if a, b := from[rng.IntN(len(from))], to[rng.IntN(len(to))]; a != b {
			if pairs++; a.table.Has(b.Contact) {
				hits++
			}
		}
	}
	return float64(hits) / float64(pairs)
}

func TestSybilClusterConverges(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, *sybilCluster)
		for start := time.Now(); time.Since(start) < 2*time.Minute; {
			time.Sleep(5 * time.Second)
			share, sent := known(nodes, nodes), uint64(0)
			for _, p := range nodes {
				sent += p.ep.Stats().Sent
			}
			boot := slices.MaxFunc(nodes[:4], func(a, b *node) int { return cmp.Compare(a.ep.Stats().Sent, b.ep.Stats().Sent) }).ep.Stats()
			t.Logf("%v: tables are %.2f%% full; a peer has sent %d KB; the busiest bootstrap peer has sent %d KB and received %d KB",
				time.Since(start), 100*share, sent/uint64(len(nodes))/1000, boot.Sent/1000, boot.Received/1000)
			if share > 0.995 {
				return
			}
		}
		t.Error("tables did not fill in two minutes")
	})
}

// A liar's copy can fill a newcomer's table with as many false contacts as there are true ones.
func TestFalseContactsGiveWayQuickly(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, 200)
		time.Sleep(time.Minute)
		victim, rng := nodes[199], rand.New(rand.NewPCG(3, 3))
		far := wire.SliceOf(^uint64(victim.ID), 1)
		ghosts := victim.table.In(far)
		for i := range ghosts {
			ghosts[i] = transport.Contact{ID: transport.ID(far.Prefix | rng.Uint64()>>1), Addr: addr(1000 + i)}
		}
		victim.table.ReplaceEntries(far, routing.Entries(ghosts))
		time.Sleep(90 * time.Second)
		if share := known(nodes[199:], nodes); share < 0.99 {
			t.Errorf("the table has %.1f%% of the peers", 100*share)
		}
	})
}

func TestInventedNeighboursAreSoonDropped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, 20)
		time.Sleep(time.Minute)
		victim := nodes[19]
		for i := range 10 {
			victim.table.Add(transport.Contact{ID: victim.ID ^ transport.ID(1+i), Addr: addr(1000 + i)})
		}
		time.Sleep(25 * time.Second)
		if got := victim.table.Len(); got != 19 {
			t.Errorf("the table has %d contacts, of 19 peers", got)
		}
	})
}

func TestInventedPeersDoNotSpread(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.WAN{Seed: 1}, 1)
		var honest, all []*node
		for i := range *sybilCluster {
			if i%6 == 5 {
				all = append(all, joinAs(t, n, i, workload.Misroute))
			} else {
				honest = append(honest, join(t, n, i))
			}
		}
		all = append(all, honest...)
		time.Sleep(30 * time.Second)
		invented := 0
		for _, p := range honest {
			for _, c := range p.table.In(wire.Slice{}) {
				if c.Addr.Compare(addr(*sybilCluster)) >= 0 {
					invented++
				}
			}
		}
		share, full := float64(invented)/float64(len(honest)*len(all)), known(honest, all)
		t.Logf("tables have %.1f invented peers for 100 real ones, and are %.1f%% full", 100*share, 100*full)
		if share > 0.005 || full < 0.99 {
			t.Error("want at most 0.5, and 99%")
		}
	})
}

func TestDeathIsNoticedAndForgotten(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, nodes := network(t, 120)
		time.Sleep(time.Minute)
		living, dead := nodes[:100], nodes[100:]
		for _, p := range dead {
			p.stop()
		}
		time.Sleep(15 * time.Second)
		for _, p := range living {
			for _, n := range p.member.Neighbours()[:6] {
				if slices.ContainsFunc(dead, func(d *node) bool { return d.Contact == n.Contact }) {
					t.Errorf("%v still has the dead %v as a neighbour", p.ID, n.ID)
				}
			}
		}
		time.Sleep(10 * time.Minute)
		if stale, fresh := known(living, dead), known(living, living); stale > 0.02 || fresh < 0.99 {
			t.Errorf("tables hold %.1f%% of the dead and %.1f%% of the living", 100*stale, 100*fresh)
		}
	})
}

func TestPartitionHeals(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 100)
		time.Sleep(time.Minute)
		n.Partition(func(a netip.AddrPort) bool { return a.Addr().As4()[3] >= 70 })
		time.Sleep(20 * time.Minute)
		n.Heal()
		time.Sleep(time.Minute)
		if share := known(nodes, nodes); share < 0.98 {
			t.Errorf("a minute after healing, tables are %.1f%% full", 100*share)
		}
	})
}

func TestJoinsWhenTheNetworkComesUpLate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 1)
		early := join(t, n, 9)
		time.Sleep(10 * time.Minute)
		if early.member.Reach() != wire.Unchecked {
			t.Error("reached, with nobody there")
		}
		boot := join(t, n, 0)
		time.Sleep(90 * time.Second)
		if !boot.table.Has(early.Contact) || early.member.Reach() != wire.Reachable {
			t.Error("the early peer did not join")
		}
	})
}

func TestAPeerInASybilClusterIsStillKnown(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, honest := network(t, 40)
		const victim = 40
		for i, ground := 1000, 0; ground < 40; i++ {
			if (contactOf(i).ID^contactOf(victim).ID)>>55 == 0 {
				joinAs(t, n, i, workload.Misroute)
				ground++
			}
		}
		time.Sleep(30 * time.Second)
		p := join(t, n, victim)
		time.Sleep(3 * time.Minute)
		if share, knows := known(honest, []*node{p}), known([]*node{p}, honest); share < 0.9 || knows < 0.9 {
			t.Errorf("%.0f%% of honest peers know it, and it knows %.0f%% of them", 100*share, 100*knows)
		}
	})
}

// flows counts the hosts to which a socket has sent.
type flows struct {
	transport.Conn
	first sync.Map // when, by address
}

func (f *flows) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	f.first.LoadOrStore(to, time.Now())
	return f.Conn.WriteToUDPAddrPort(b, to)
}

func TestAJoinDoesNotFloodItsRouter(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, _ := network(t, 130)
		time.Sleep(10 * time.Second)
		n.SetModel(netsim.LAN())
		conn, began, inFirstSecond := &flows{Conn: listen(t, n, addr(200))}, time.Now(), 0
		var known []transport.Contact
		for i := range 130 {
			known = append(known, contactOf(i))
		}
		p := start(t, conn, 200, workload.Honest, func(cfg *membership.Config) { cfg.Known = known })
		time.Sleep(10 * time.Second)
		for _, at := range conn.first.Range {
			if at.(time.Time).Sub(began) < time.Second {
				inFirstSecond++
			}
		}
		if inFirstSecond > 90 || p.table.Len() != 130 {
			t.Errorf("it called %d hosts in a second, and knows %d", inFirstSecond, p.table.Len())
		}
	})
}

// All are unchecked when their neighbours first ping them. Half have lost their tables, and are asked for slices.
func TestANetworkThatStartsAtOnceKeepsItsTables(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 100
		n := netsim.New(netsim.WAN{Seed: 1}, 1)
		var all []transport.Contact
		for i := range size {
			all = append(all, contactOf(i))
		}
		var full []*node
		for i := range size {
			p := start(t, listen(t, n, addr(i)), i, workload.Honest, func(cfg *membership.Config) {
				if i%2 == 0 {
					cfg.Table.Merge(wire.Slice{}, all)
				}
			})
			if p.member.Watch(p.table.Nearest(uint64(p.ID), 24)); i%2 == 0 {
				full = append(full, p)
			}
		}
		during(t, 30*time.Second, full, "keeping its table", func(p *node) bool { return p.table.Len() >= size-5 })
	})
}

// The newcomers have the bootstrap addresses, so they form a network of their own and call none of the survivors.
func TestSurvivorsSoonMeetNewPeersAtOldAddresses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size, wiped = 20, 13
		n, nodes := network(t, size)
		time.Sleep(150 * time.Second) // just after their lookups, which would find the newcomers too
		for _, p := range nodes[:wiped] {
			p.stop()
		}
		for i := range wiped {
			nodes[i] = start(t, listen(t, n, addr(i)), size+i, workload.Honest, func(cfg *membership.Config) {
				cfg.Local = []netip.Addr{addr(i).Addr()}
			})
			nodes[i].Addr = addr(i)
		}
		time.Sleep(40 * time.Second)
		if share := known(nodes[:wiped], nodes[wiped:]); share < 0.99 {
			t.Errorf("the newcomers know %.0f%% of the survivors", 100*share)
		}
	})
}
