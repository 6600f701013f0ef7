package peer_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

var anchored = history.ByAddress.WithAnchoring(1, 8)

// A routed socket is behind a router that forwards its port, so its owner does not know its address.
type routed struct {
	sim     *netsim.Network
	outside atomic.Pointer[netsim.Conn]
}

func (r *routed) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv4zero, Port: 1} }
func (r *routed) Close() error        { return r.outside.Load().Close() }

func (r *routed) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	return r.outside.Load().WriteToUDPAddrPort(b, to)
}

func (r *routed) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	for {
		conn := r.outside.Load()
		if n, from, err := conn.ReadFromUDPAddrPort(b); err == nil || conn == r.outside.Load() {
			return n, from, err
		}
	}
}

// reconnect gives the router an address.
func (r *routed) reconnect(addr netip.AddrPort) (transport.Conn, error) {
	conn, err := r.sim.Listen(addr, netsim.Peer)
	if err != nil {
		return nil, err
	}
	_ = r.outside.Swap(conn).Close() // its owner may have closed it
	return r, nil
}

// A town is a network whose peers are all behind routers, and keep their keys in their folders.
type town struct {
	*peertest.Network
	t       *testing.T
	routers map[*peertest.Node]*routed
}

// newTown loads a network under a rule. Some of its peers may misroute, and so name a false address.
func newTown(t *testing.T, peers int, hosts history.HostRule, lies func(*peertest.Node) bool) *town {
	w := &town{t: t, routers: map[*peertest.Node]*routed{}}
	w.Network = peertest.New(t, peertest.Options{Seed: 3, Peers: peers, Hosts: hosts, ShardBits: 4, Blocks: 16, Locators: 1, Configure: func(node *peertest.Node, cfg *peer.Config) {
		cfg.Key, cfg.NoMirrors = nil, true
		if node.Dishonest = lies != nil && lies(node); node.Dishonest {
			dishonest.Infect(cfg, dishonest.Config{Behaviour: workload.Misroute, Dead: plan.DeadAddr, Accomplices: func() []transport.Contact { return nil }}).SetLying(true)
			return
		}
		r := &routed{sim: node.Sim}
		r.outside.Store(cfg.Conn.(*netsim.Conn))
		w.routers[node], cfg.Conn = r, r
		cfg.Relisten = func() (transport.Conn, error) {
			return r.reconnect(r.outside.Load().LocalAddr().(*net.UDPAddr).AddrPort())
		}
	}})
	return w
}

func isAnchored(node *peertest.Node) bool {
	return anchored.Fits(uint64(node.Peer.Contact().ID), node.Contact.Addr.Addr())
}

// awaitAnchored waits for nodes to take keys that fit, and notes those.
func (w *town) awaitAnchored(limit time.Duration, nodes ...*peertest.Node) {
	w.t.Helper()
	for start := time.Now(); slices.ContainsFunc(nodes, func(node *peertest.Node) bool { return !isAnchored(node) }); time.Sleep(time.Second) {
		if time.Since(start) > limit {
			w.t.Fatalf("after %v, not all of %d peers are anchored", limit, len(nodes))
		}
	}
	for _, node := range nodes {
		node.Contact.ID = node.Peer.Contact().ID
	}
}

func (w *town) readAll(when string) {
	w.t.Helper()
	for _, key := range w.Keys()[:16] {
		if err := w.AskAsNewClient(key, 10*time.Second); err != nil {
			w.t.Fatalf("%s, %v: %v", when, key, err)
		}
	}
}

// awaitHandedOn waits until each item is on five of the eight peers that are nearest to it.
func (w *town) awaitHandedOn(limit time.Duration) {
	w.t.Helper()
	astray := func(key item.Key) bool {
		return len(slices.DeleteFunc(w.Nearest(key)[:item.Copies], func(node *peertest.Node) bool { return !node.Peer.Has(key) })) < item.Quorum
	}
	start := time.Now()
	for ; slices.ContainsFunc(w.Keys(), astray); time.Sleep(5 * time.Second) {
		if time.Since(start) > limit {
			w.t.Fatalf("after %v, %v is not where it belongs", limit, w.Keys()[slices.IndexFunc(w.Keys(), astray)])
		}
	}
	w.t.Log("all is handed on after", time.Since(start))
}

func (w *town) restartWith(hosts history.HostRule, nodes ...*peertest.Node) {
	root := *w.Root
	root.Hosts = hosts
	w.Root = &root
	w.Kill(nodes...)
	w.Start(nodes...)
}

func TestANetworkBehindRoutersAnchorsItselfAndKeepsItsKeys(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 20, anchored, func(node *peertest.Node) bool { return node.Index%5 == 4 })
		honest := slices.DeleteFunc(w.Live(), func(node *peertest.Node) bool { return node.Dishonest })
		w.awaitAnchored(time.Minute, honest...)
		w.AwaitCopies(item.Quorum, time.Minute)
		for _, node := range honest {
			saved, err := peer.Identity(node.Disk.Clone())
			if err != nil || transport.PublicKey(saved[32:]).ID() != node.Contact.ID {
				t.Errorf("peer %d has not saved its key: %v", node.Index, err)
			}
		}
		time.Sleep(5 * time.Minute)
		for _, node := range honest {
			if node.Peer.Contact().ID != node.Contact.ID {
				t.Errorf("liars have made peer %d change its key", node.Index)
			}
		}
	})
}

// farFrom returns an address whose position is in the other half of the space from a node's.
func farFrom(node *peertest.Node) netip.AddrPort {
	addr := netip.MustParseAddrPort("10.3.0.1:1")
	for (anchored.Position(addr)^uint64(node.Contact.ID))>>63 == 0 {
		addr = netip.AddrPortFrom(addr.Addr().Next(), 1)
	}
	return addr
}

func TestARunningPeerFollowsItsAddress(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 12, anchored, nil)
		w.awaitAnchored(time.Minute, w.Live()...)
		node := w.Nodes[11]
		secret, err := peer.Secret(node.Disk.Clone())
		before := node.Peer.Stats()
		node.Contact.Addr = farFrom(node)
		if _, moveErr := w.routers[node].reconnect(node.Contact.Addr); errors.Join(err, moveErr) != nil {
			t.Fatal(err, moveErr)
		}
		w.awaitAnchored(10*time.Minute, node)
		if now := node.Peer.Stats(); now.Reach != wire.Reachable || now.Store.Bundles.Count < before.Store.Bundles.Count || now.Transport.Sent < before.Transport.Sent {
			t.Errorf("it was %+v, and is %+v", before, now)
		}
		if same, _ := peer.Secret(node.Disk.Clone()); !bytes.Equal(same, secret) {
			t.Error("the secret by which its router knows it has changed")
		}
	})
}

// Its name first keeps the old address, as dynamic DNS does for a while.
func TestAPeerFollowsTheNameThatItAdvertises(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const last = 11
		var name atomic.Pointer[netip.AddrPort]
		r := &routed{}
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: last + 1, ShardBits: 2, Blocks: 2, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index == last {
				name.Store(new(node.Contact.Addr))
				r.outside.Store(cfg.Conn.(*netsim.Conn))
				r.sim, cfg.Conn, cfg.Advertise = node.Sim, r, func() netip.AddrPort { return *name.Load() }
			}
		}})
		await := func(reach wire.Reach, addr netip.AddrPort) {
			t.Helper()
			for start := time.Now(); ; time.Sleep(time.Second) {
				if s := n.Nodes[last].Peer.Stats(); s.Reach == reach && s.Outside == addr && s.Advertised == addr {
					return
				} else if time.Since(start) > 20*time.Minute {
					t.Fatalf("its reach at %v is %v, and not %v at %v", s.Outside, s.Reach, reach, addr)
				}
			}
		}
		old, moved := *name.Load(), netip.MustParseAddrPort("10.3.0.1:1")
		await(wire.Reachable, old)
		if _, err := r.reconnect(moved); err != nil {
			t.Fatal(err)
		}
		await(wire.Unreachable, old)
		name.Store(&moved)
		await(wire.Reachable, moved)
	})
}

// The folder has lost all but its identity, so the peer gives something up. Its new key is found while it retires.
func TestAMovedPeerThatRetiresStillListsWhatItGaveUp(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 12, anchored, nil)
		w.awaitAnchored(time.Minute, w.Live()...)
		node := w.Nodes[11]
		w.Kill(node)
		identity, err := disk.ReadFile(node.Disk, "identity")
		node.Disk, node.Contact.Addr = disktest.NewMem(), farFrom(node)
		if err := errors.Join(err, disk.Replace(node.Disk, "identity", identity)); err != nil {
			t.Fatal(err)
		}
		w.Start(node)
		node.Peer.SetAbandon(true)
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		defer cancel()
		if err := node.Peer.Retire(ctx); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(5 * time.Second); len(node.Peer.Abandoned()) == 0 {
			t.Error("it lists nothing as given up")
		}
	})
}

func TestAPeerKnowsWhyItDoesNotCount(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 12, anchored, nil)
		w.awaitAnchored(time.Minute, w.Live()...)
		first, second := w.Nodes[10], w.Nodes[11]
		second.Contact.Addr = netip.AddrPortFrom(first.Contact.Addr.Addr(), first.Contact.Addr.Port()+1)
		if _, err := w.routers[second].reconnect(second.Contact.Addr); err != nil {
			t.Fatal(err)
		}
		for start := time.Now(); !second.Peer.Stats().Unanchored; time.Sleep(time.Second) {
			if time.Since(start) > 10*time.Minute || isAnchored(second) {
				t.Fatal("it never said that it waits for a key")
			}
		}
		w.awaitAnchored(10*time.Minute, second)
		time.Sleep(time.Minute)
		a, b := first.Peer.Stats(), second.Peer.Stats()
		if a.Rival.IsValid() == b.Rival.IsValid() || a.Rival != second.Contact.Addr && b.Rival != first.Contact.Addr || a.Unanchored || b.Unanchored {
			t.Errorf("the rivals are %v and %v, and they are unanchored: %v and %v", a.Rival, b.Rival, a.Unanchored, b.Unanchored)
		}
	})
}

// The holder is away for so long that nobody copies from it before it has its new key.
func TestALastCopyOutlastsItsHoldersChangeOfAddress(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 80, anchored, nil)
		w.awaitAnchored(time.Minute, w.Live()...)
		key := item.BundleKey(9)
		w.awaitHandedOn(5 * time.Minute)
		holder := w.Nearest(key)[slices.IndexFunc(w.Nearest(key), func(node *peertest.Node) bool { return node.Peer.Has(key) })]
		w.KillHolders(key)
		time.Sleep(2 * time.Minute)
		holder.Contact.Addr = farFrom(holder)
		w.Start(holder)
		w.awaitAnchored(time.Minute, holder)
		time.Sleep(5 * time.Second)
		t.Log("it is number", slices.Index(w.Nearest(key), holder), "by distance, and there are", len(w.Sweep()[key]), "copies")
		if err := w.AskAsNewClient(key, 10*time.Second); err != nil {
			t.Errorf("under its holder's new key: %v", err)
		}
		w.awaitHandedOn(10 * time.Minute)
	})
}

// No operator should do this, but it is the worst case: every copy of everything is far from its shard at once.
func TestNothingIsLostWhenAllPeersAnchorAtOnce(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 64, history.ByAddress, nil)
		w.restartWith(anchored, w.Live()...)
		w.awaitAnchored(time.Minute, w.Live()...)
		time.Sleep(10 * time.Second)
		w.readAll("just after")
		w.awaitHandedOn(10 * time.Minute)
	})
}

func TestAnchoringIsTurnedOnInTwoSteps(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 32, history.ByAddress, nil)
		willing, stragglers := w.Nodes[:24], w.Nodes[24:]
		for _, rule := range []history.HostRule{anchored.Lenient(), anchored} {
			for some := range slices.Chunk(willing, 12) {
				w.restartWith(rule, some...)
				w.awaitAnchored(time.Minute, some...)
				w.readAll("meanwhile")
			}
		}
		// One that does not count can still hand its data on.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
		defer cancel()
		if err := stragglers[0].Peer.Retire(ctx); err != nil {
			t.Errorf("an unanchored peer cannot retire: %v", err)
		}
		w.Kill(stragglers...)
		w.awaitHandedOn(10 * time.Minute)
		w.readAll("without the unanchored peers")
	})
}

func TestANewPeerThatIsToldItsAddressStartsAnchored(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 6, Hosts: anchored, Blocks: 1, Configure: func(_ *peertest.Node, cfg *peer.Config) { cfg.Key = nil }})
		node := n.Join()
		id := node.Peer.Contact().ID
		n.Kill(node)
		if n.Start(node); !isAnchored(node) || node.Peer.Contact().ID != id {
			t.Errorf("it began as %v, and is now %v", id, node.Peer.Contact())
		}
	})
}

// One peer of a host counts, and half of the new IDs rank after the old ones, which tables would keep for 90 s.
func TestAWipedPeerSoonCountsInPlaceOfItsOldKey(t *testing.T) {
	t.Parallel()
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newTown(t, 20, anchored, nil)
		wiped := w.Nodes[10:]
		w.Kill(wiped...)
		for _, node := range wiped {
			node.Disk = disktest.NewMem()
		}
		w.Start(wiped...)
		w.awaitAnchored(time.Minute, w.Live()...)
		time.Sleep(20 * time.Second)
		endpoint, table := transport.New(w.Socket(), transport.Config{}), routing.NewTable(0, anchored)
		defer endpoint.Close()
		table.Survey(t.Context(), endpoint, w.Root.Bootstrap, nil)
		for _, node := range wiped {
			if !table.Has(node.Contact) || !table.Counts(node.Contact) {
				t.Errorf("peer %d does not count", node.Index)
			}
		}
	})
}
