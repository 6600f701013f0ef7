package peer_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/store"
)

func TestAPeerRejoinsWhenTheBootstrapPeersAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 12, Blocks: 8})
		time.Sleep(time.Minute)
		n.Kill(n.Nodes...)
		rest := n.Nodes[len(n.Root.Bootstrap):]
		n.Start(rest...)
		time.Sleep(30 * time.Second)
		for _, node := range rest {
			stats := node.Peer.Stats()
			if stats.Neighbours != len(rest)-1 || stats.LogSize != n.Chain.Size() || stats.Reach != wire.Reachable || stats.Contact != node.Contact {
				t.Errorf("peer %d: %+v", node.Index, stats)
			}
		}
	})
}

func TestAFolderOfAnotherNetworkIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 2, Peers: item.Copies, Blocks: 8})
		n.Kill(n.Nodes[0])
		conn := n.Socket()
		_ = n.Nodes[0].Disk.Remove("identity") // if it has one
		_, err := peer.Start(peer.Config{Root: n.Chain.Root(9), Conn: conn, FS: n.Nodes[0].Disk, Capacity: 1 << 30, Verifier: n.Chain})
		if _, err := n.Nodes[0].Disk.Size("identity"); err == nil {
			t.Error("the refused folder is given an identity")
		}
		if !errors.Is(err, store.ErrOtherNetwork) {
			t.Errorf("Start = %v", err)
		}
		if _, _, err := conn.ReadFromUDPAddrPort(nil); !errors.Is(err, net.ErrClosed) {
			t.Errorf("the socket is left open: %v", err)
		}
	})
}

func TestAFolderOfAnotherChainWithTheSameAttestersIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 2, Peers: item.Copies, Blocks: 8})
		n.Kill(n.Nodes[0])
		n.Nodes[0].Disk.SetFault(func(op disktest.Op, name string) error {
			if op.Changes() && name != "" {
				t.Errorf("%s was changed", name)
			}
			return nil
		})
		other := historytest.NewBuilder(make([][32]byte, n.Chain.Size())...).Root(n.Root.ShardBits)
		_, key, _ := ed25519.GenerateKey(nil)
		_, err := peer.Start(peer.Config{Root: other, Conn: n.Socket(), FS: n.Nodes[0].Disk, Capacity: 1 << 30, Verifier: n.Chain, Key: key})
		if !errors.Is(err, history.ErrForeign) {
			t.Errorf("Start = %v", err)
		}
	})
}

// asked is a [peer.Forward] that notes whether it is kept.
type asked struct{ atomic.Bool }

func (a *asked) Outside() uint16 { return 0 }

func (a *asked) Keep(ctx context.Context, _ func() uint16) {
	a.Store(true)
	<-ctx.Done()
}

// translated is a socket whose owner sees a private address, and others its own.
type translated struct{ transport.Conn }

func (translated) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv4(192, 168, 0, 2), Port: 1000} }

func TestOnlyAPeerBehindARouterOnTheInternetAsksItToForward(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 5, Blocks: 2})
		for _, c := range []struct {
			outside          string // in the simulated network
			translated, want bool
		}{{"10.3.0.1:1000", true, false}, {"1.2.3.4:1000", false, false}, {"1.2.4.4:1000", true, true}} {
			conn, err := n.Sim.Listen(netip.MustParseAddrPort(c.outside), netsim.Peer)
			if err != nil {
				t.Fatal(err)
			}
			var forward asked
			cfg := peer.Config{Root: n.Root, Conn: conn, FS: disktest.NewMem(), Capacity: 1 << 30, Verifier: n.Chain, Forward: &forward}
			if c.translated {
				cfg.Conn = translated{conn}
			}
			p, err := peer.Start(cfg)
			if err != nil {
				t.Fatal(err)
			}
			time.Sleep(30 * time.Second)
			if stats := p.Stats(); forward.Load() != c.want || stats.Outside.String() != c.outside || stats.Reach != wire.Reachable {
				t.Errorf("%+v: asked %v, and is at %v with reach %d", c, forward.Load(), stats.Outside, stats.Reach)
			}
			if err := p.Close(); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// The router outlasts the peer, so after a restart it still admits all whom the peer had called.
func TestAPeerBehindARouterTakesNothingEvenAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const public = 10
		n := peertest.New(t, peertest.Options{Seed: 4, Peers: public + 1, Blocks: 16, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index == public {
				cfg.Conn.(*netsim.Conn).BehindRouter()
			}
		}})
		hidden := n.Nodes[public]
		time.Sleep(time.Minute)
		if stats := hidden.Peer.Stats(); stats.Reach != wire.Unreachable || stats.Store.Bundles.Count > 0 {
			t.Fatalf("its reach is %d, and it has %d bundles", stats.Reach, stats.Store.Bundles.Count)
		}
		n.Kill(hidden)
		conn, err := n.Sim.Listen(hidden.Contact.Addr, netsim.Peer)
		if err != nil {
			t.Fatal(err)
		}
		conn.BehindRouter()
		for _, node := range n.Live() {
			_, _ = conn.WriteToUDPAddrPort([]byte{0}, node.Contact.Addr)
		}
		p, err := peer.Start(peer.Config{Root: n.Root, Conn: conn, FS: hidden.Disk, Capacity: 1 << 30, Verifier: n.Chain})
		if err != nil {
			t.Fatal(err)
		}
		defer p.Close()
		for range 200 {
			if time.Sleep(time.Second); p.Stats().Reach == wire.Reachable {
				t.Fatal("it took an old partner for a stranger")
			}
		}
		if reach := p.Stats().Reach; reach != wire.Unreachable {
			t.Errorf("its reach is %d", reach)
		}
	})
}

// Peers that could be reached when they took their copies come back behind routers, and all the others are new.
func TestTheOnlyCopiesComeOutFromBehindRouters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const public = 8
		hidden := false
		n := peertest.New(t, peertest.Options{Seed: 5, Peers: public + 12, ShardBits: 3, Blocks: 16, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if hidden && node.Index >= public {
				cfg.Conn.(*netsim.Conn).BehindRouter()
			}
		}})
		time.Sleep(time.Minute)
		n.Kill(n.Nodes...)
		for _, node := range n.Nodes[:public] {
			node.Disk = disktest.NewMem()
		}
		hidden = true
		n.Start(n.Nodes...)
		for _, node := range n.Nodes[public:] {
			node.Dishonest = true // so that its copies are not counted
		}
		time.Sleep(8 * time.Minute)
		holders := n.Sweep()
		for _, key := range n.Keys() {
			if len(holders[key]) != public {
				t.Fatalf("%v is on %d peers that strangers can reach", key, len(holders[key]))
			}
		}
	})
}

func TestARestartedPeerKnowsAtOnceThatItHasShardsToHandOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 6, Peers: 6, ShardBits: 2, Blocks: 4})
		n.Kill(n.Nodes[5])
		if n.Start(n.Nodes[5]); n.Nodes[5].Peer.ShardsLeft() != 4 {
			t.Errorf("%d of 4 shards are left", n.Nodes[5].Peer.ShardsLeft())
		}
	})
}

func TestAPeerOnASmallDeviceDownloadsLittleMoreThanItKeeps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const device = 16_000_000
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 7, Blocks: 128, BundleSize: 200_000, Locators: 1, Configure: func(node *peertest.Node, _ *peer.Config) {
			if node.Index == 7 {
				node.Disk.SetSize(device)
			}
		}})
		small := n.Join()
		time.Sleep(6 * time.Minute)
		stats := small.Peer.Stats()
		if t.Logf("it received %d bytes, and keeps %d", stats.Transport.Received, stats.Store.Bundles.Bytes); stats.Transport.Received > 2*device || stats.Store.Bundles.Bytes < device/2 {
			t.Fail()
		}
	})
}
