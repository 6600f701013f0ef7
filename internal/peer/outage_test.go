package peer_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// loseHolders kills all who have some items, and lets even far peers notice.
func loseHolders(n *peertest.Network, keys ...item.Key) {
	for _, key := range keys {
		n.KillHolders(key)
	}
	enterBy(n, n.Live())
	time.Sleep(4 * time.Minute)
}

// enterBy makes some nodes the root file's, since a new client must be able to reach the survivors.
func enterBy(n *peertest.Network, nodes []*peertest.Node) {
	root := *n.Root
	root.Bootstrap = nil
	for _, node := range nodes {
		root.Bootstrap = append(root.Bootstrap, node.Contact.Addr.String())
	}
	n.Root = &root
}

func staysUnavailable(t *testing.T, n *peertest.Network, key item.Key) {
	t.Helper()
	for start := time.Now(); time.Since(start) < 2*time.Minute; time.Sleep(10 * time.Second) {
		if err := n.AskAsNewClient(key, 8*time.Second); !errors.Is(err, fetch.ErrUnavailable) {
			t.Fatalf("a stored hash whose holders are down, after %v: %v", time.Since(start), err)
		}
	}
}

// locatorBesideItsBundle returns the next block with a locator in its own shard, which no other shard's holder can rebuild.
func locatorBesideItsBundle(n *peertest.Network, from uint64) (uint64, item.Key) {
	for block := from; ; block++ {
		keys := n.Chain.Keys(block)
		for _, key := range keys[1:] {
			if n.Sharding.Of(key) == n.Sharding.Of(keys[0]) {
				return block, key
			}
		}
	}
}

// The nearest peers have no room for one large shard. They are sound, since they hold their others.
func TestManyFullSurvivorsHideNoLostHolders(t *testing.T) {
	for name, full := range map[string]int{"control": 3, "eleven": 11} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loseHoldersPastFullPeers(t, full)
		})
	}
}

func loseHoldersPastFullPeers(t *testing.T, nearest int) {
	synctest.Test(t, func(t *testing.T) {
		const small = 32
		var full []*peertest.Node
		n := peertest.New(t, peertest.Options{Seed: 3, Blocks: small, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if cfg.NoMirrors = true; slices.Contains(full, node) {
				cfg.Capacity = 4_400_000
			}
		}})
		large, key := locatorBesideItsBundle(n, small+1)
		usual := n.Chain.BundleSize
		n.Chain.BundleSize = func(block uint64) int {
			if block == large {
				return 4_400_000
			}
			return usual(block)
		}
		n.Chain.Grow(int(large - small))
		if err := n.Publish(t.Context(), small+1, large); err != nil {
			t.Fatal(err)
		}
		full = n.Nearest(key)[:nearest]
		for some := range slices.Chunk(full, 6) {
			n.Kill(some...)
			for _, node := range some {
				node.Disk = disktest.NewMem()
			}
			n.Start(some...)
			time.Sleep(90 * time.Second)
		}
		// Repair may still be at work. A copy can be on its way, and whoever has the bundle makes the locator again.
		holds := func(node *peertest.Node) bool { return node.Peer.Has(key) || node.Peer.Has(item.BundleKey(large)) }
		for ; slices.ContainsFunc(n.Live(), holds); time.Sleep(time.Second) {
			n.KillHolders(key)
			n.KillHolders(item.BundleKey(large))
		}
		enterBy(n, n.Live())
		for _, node := range full {
			if node.Peer == nil { // it had got a part of the shard, and comes back without it
				node.Disk = disktest.NewMem()
				n.Start(node)
			}
		}
		loseHolders(n)
		staysUnavailable(t, n, key)
	})
}

func TestASettledNewcomerHidesNoLostHolders(t *testing.T) {
	for name, joins := range map[string]bool{"control": false, "newcomer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				n, bundle, locator := shortChain(t)
				if loseHolders(n, bundle, locator); joins {
					n.JoinNear(n.Sharding.Point(n.Sharding.Of(locator)), 8)
				}
				staysUnavailable(t, n, locator)
			})
		})
	}
}

// shortChain returns a network whose one block is on few peers, and that block's bundle and first locator.
func shortChain(t *testing.T) (n *peertest.Network, bundle, locator item.Key) {
	const peers = 24
	n = peertest.New(t, peertest.Options{Seed: 3, Peers: peers, Blocks: 1, Configure: func(node *peertest.Node, cfg *peer.Config) {
		cfg.NoMirrors = node.Index < peers // or all would have so short a chain
	}})
	time.Sleep(time.Minute)
	return n, n.Chain.Keys(1)[0], n.Chain.Keys(1)[1]
}

func TestSurvivorsThatRestartStillMissTheHolders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, bundle, locator := shortChain(t)
		loseHolders(n, bundle, locator)
		survivors := n.Live()
		holders := slices.DeleteFunc(slices.Clone(n.Nodes), func(node *peertest.Node) bool { return node.Peer != nil })
		n.Kill(survivors...)
		n.Start(survivors...)
		time.Sleep(time.Minute)
		staysUnavailable(t, n, locator)

		n.Start(holders...)
		time.Sleep(time.Minute)
		unknown := locator
		unknown.Name[31]++
		if err := n.AskAsNewClient(unknown, 8*time.Second); !errors.Is(err, fetch.ErrNotFound) {
			t.Errorf("an unknown hash, once the holders are back: %v", err)
		}
	})
}

func TestHoldersThatStayDownAfterAPowerCutAreMissed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, bundle, locator := shortChain(t)
		others := slices.DeleteFunc(n.Live(), func(node *peertest.Node) bool { return node.Peer.Has(bundle) || node.Peer.Has(locator) })
		n.Kill(n.Live()...)
		time.Sleep(time.Hour)
		enterBy(n, others)
		n.Start(others...)
		time.Sleep(2 * time.Minute)
		staysUnavailable(t, n, locator)
	})
}

func TestNewcomersThatOutnumberTheSurvivorsLearnOfTheOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, bundle, locator := shortChain(t)
		loseHolders(n, bundle, locator)
		for range len(n.Live()) + 4 {
			n.JoinNear(n.Sharding.Point(n.Sharding.Of(locator)), 1)
		}
		staysUnavailable(t, n, locator)
	})
}

// Nobody offers mirrors, so any survivor may be full.
func TestAnUnknownHashIsNotFoundAfterAnOutageThatLostNothing(t *testing.T) {
	t.Run("every fourth", func(t *testing.T) { deniesAfter(t, 0, func(rank int) bool { return rank%4 == 0 }) })
	t.Run("the nearest five", func(t *testing.T) { deniesAfter(t, 0, func(rank int) bool { return rank < item.Quorum }) })
}

// deniesAfter kills some peers of a network whose bridge has left out so many blocks before the newest.
func deniesAfter(t *testing.T, leftOut int, dies func(rank int) bool) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 32, Blocks: 32, Configure: peertest.WithoutMirrors})
		if leftOut > 0 {
			n.Chain.Grow(leftOut + 1)
			if err := n.Publish(t.Context(), n.Chain.Size()-1, n.Chain.Size()-1); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(time.Minute)
		for i, node := range n.Nearest(item.BundleKey(1)) {
			if dies(i) {
				n.Kill(node)
			}
		}
		loseHolders(n)
		for i := range byte(16) {
			if err := n.AskAsNewClient(item.LocatorKey([32]byte{i << 4}), 8*time.Second); !errors.Is(err, fetch.ErrNotFound) {
				t.Errorf("hash %d: %v", i, err)
			}
		}
	})
}
