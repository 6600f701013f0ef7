//go:build open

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
	root := *n.Root
	root.Bootstrap = nil // a new client must be able to reach the survivors
	for _, node := range n.Live() {
		root.Bootstrap = append(root.Bootstrap, node.Contact.Addr.String())
	}
	n.Root = &root
	time.Sleep(4 * time.Minute)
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
	for name, c := range map[string]struct{ full, leastLeft int }{"control": {3, 1}, "eleven": {11, item.Copies}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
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
				full = n.Nearest(key)[:c.full]
				for some := range slices.Chunk(full, 6) {
					n.Kill(some...)
					for _, node := range some {
						node.Disk = disktest.NewMem()
					}
					n.Start(some...)
					time.Sleep(90 * time.Second)
				}
				loseHolders(n, key) // a full peer that has got a part of the shard may be among them
				down := func(node *peertest.Node) bool { return node.Peer == nil }
				if left := len(slices.DeleteFunc(slices.Clone(full), down)); left < c.leastLeft {
					t.Fatalf("the set-up has left only %d full peers", left)
				}
				staysUnavailable(t, n, key)
			})
		})
	}
}

func TestASettledNewcomerHidesNoLostHolders(t *testing.T) {
	for name, joins := range map[string]bool{"control": false, "newcomer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const peers = 24
				n := peertest.New(t, peertest.Options{Seed: 3, Peers: peers, Blocks: 1, Configure: func(node *peertest.Node, cfg *peer.Config) {
					cfg.NoMirrors = node.Index < peers // or all would have so short a chain
				}})
				time.Sleep(time.Minute)
				keys := n.Chain.Keys(1)
				if loseHolders(n, keys[0], keys[1]); joins {
					n.JoinNear(n.Sharding.Point(n.Sharding.Of(keys[1])), 8)
				}
				staysUnavailable(t, n, keys[1])
			})
		})
	}
}
