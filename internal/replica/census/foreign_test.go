package census_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/logsync"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/replica/census"
)

func TestABootstrapPeerOfALargerNetworkCapturesNoCensusOrBridge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const own, foreign = 8, 40
		var moved []string
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: own, ShardBits: 2, Blocks: 4, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index == own {
				moved = []string{node.Contact.Addr.String()}
			}
			if other := *cfg.Root; node.Index >= own {
				other.ShardBits, other.Bootstrap, cfg.Root = 3, moved, &other
			}
		}})
		for range foreign {
			n.Join()
		}
		time.Sleep(15 * time.Second)
		root := *n.Root
		root.Bootstrap, n.Root = []string{moved[0], root.Bootstrap[0]}, &root
		if _, text := take(t, newTaker(t, n)); !strings.Contains(text, "Peers 8 on 8 hosts") {
			t.Error(text)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		n.Chain.Grow(1)
		b := n.Bridge(5, 5)
		if err := b.Run(ctx); err != nil || b.Status().Peers != own {
			t.Errorf("the bridge knew %d peers, and ended with %v", b.Status().Peers, err)
		}
	})
}

// unmarked starts a peer whose pongs name no network, like those of the second release. It returns its address.
func unmarked(t *testing.T, n *peertest.Network, log *history.Log) string {
	conn, err := n.Sim.Listen(netip.AddrPortFrom(n.Nodes[0].Contact.Addr.Addr(), 9), netsim.Peer)
	if err != nil {
		t.Fatal(err)
	}
	table, mux := routing.NewTable(1, n.Root.Hosts), &wire.Mux{}
	mux.Handle(membership.New(membership.Config{Config: reach.Config{Table: table}}), membership.Types...)
	mux.Handle(logsync.New(logsync.Config{Log: log, Table: table}), logsync.Types...)
	endpoint := transport.New(conn, transport.Config{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), Handler: mux})
	t.Cleanup(func() { endpoint.Close() })
	return conn.LocalAddr().String()
}

func TestAPeerThatNamesNoNetworkIsNotCounted(t *testing.T) {
	t.Parallel()
	for _, has := range []string{"ours", "none", "another"} {
		synctest.Test(t, func(t *testing.T) {
			n := peertest.New(t, peertest.Options{Seed: 3, Peers: 8, ShardBits: 2, Blocks: 4})
			root, feed := n.Root, history.Feed(n.Chain)
			if has == "another" {
				other := history.NewBuilder(n.Root.ChainID, []ed25519.PrivateKey{ed25519.NewKeyFromSeed([]byte(strings.Repeat("x", ed25519.SeedSize)))})
				other.Append([32]byte{1})
				root, feed = other.Root(2), other
			}
			log := history.NewLog(root)
			if has != "none" {
				if err := log.Pull(t.Context(), feed); err != nil {
					t.Fatal(err)
				}
			}
			ours := *n.Root
			ours.Bootstrap, n.Root = []string{unmarked(t, n, log), ours.Bootstrap[0]}, &ours
			if c, text := take(t, newTaker(t, n)); c.Peers != 8 {
				t.Errorf("beside a peer whose checkpoint is %s: %s", has, text)
			}
		})
	}
}

func TestACensusSaysWhenItFindsOnlyAnotherNetwork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 8, ShardBits: 2, Blocks: 4})
		wrong := *n.Root
		wrong.ShardBits, n.Root = 3, &wrong
		taker := newTaker(t, n)
		if _, err := taker.Take(t.Context()); !errors.Is(err, census.ErrOtherNetwork) {
			t.Errorf("with the wrong root file: %v", err)
		}
		n.Kill(n.Nodes...)
		if _, err := taker.Take(t.Context()); !errors.Is(err, census.ErrNoPeers) || errors.Is(err, census.ErrOtherNetwork) {
			t.Errorf("with no peers: %v", err)
		}
	})
}

// The other network has the same attesters, and other shards.
func TestAPeerThatNamesNoNetworkIsNotCountedInAnotherOfItsChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 8, ShardBits: 2, Blocks: 4})
		ours, other := *n.Root, *n.Root
		other.ShardBits++
		log := history.NewLog(&other)
		if err := log.Pull(t.Context(), n.Chain); err != nil {
			t.Fatal(err)
		}
		ours.Bootstrap, n.Root = []string{unmarked(t, n, log), ours.Bootstrap[0]}, &ours
		if c, text := take(t, newTaker(t, n)); c.Peers != 8 {
			t.Error(text)
		}
	})
}
