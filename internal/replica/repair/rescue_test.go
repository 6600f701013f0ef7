package repair_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// rescueTime is the longest that a last copy may wait for four more, if its holder's line is no limit.
const rescueTime = 45 * time.Second

// awaitHolders waits until some items each have so many honest holders.
func awaitHolders(t *testing.T, n *peertest.Network, keys []item.Key, copies int, limit time.Duration) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(limit / 15) {
		holders := n.Sweep()
		i := slices.IndexFunc(keys, func(key item.Key) bool { return len(holders[key]) < copies })
		if i < 0 {
			t.Logf("%d copies after %v", copies, time.Since(began))
			return
		} else if time.Since(began) >= limit {
			t.Fatalf("after %v, %v has %d copies, want %d", limit, keys[i], len(holders[keys[i]]), copies)
		}
	}
}

func TestALastCopyIsRescuedDuringABackfill(t *testing.T) {
	for _, gap := range []time.Duration{20 * time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint("a batch every ", gap), func(t *testing.T) {
			simulate(t, peertest.Options{Seed: 1, Peers: 20, ShardBits: 3, Blocks: 16, Locators: 1, BundleSize: 400}, func(t *testing.T, n *peertest.Network) {
				old := n.Keys()
				n.Chain.Grow(4000)
				ctx, stop := context.WithCancel(t.Context())
				var bridges sync.WaitGroup
				defer bridges.Wait()
				defer stop()
				for i := range uint64(3 * rescueTime / gap) {
					b := n.Bridge(17+8*i, 24+8*i)
					bridges.Go(func() {
						select {
						case <-time.After(time.Duration(i) * gap):
						case <-ctx.Done():
						}
						_ = b.Run(ctx)
					})
				}
				time.Sleep(40 * time.Second)
				n.KillHolders(item.BundleKey(7), n.Sweep()[item.BundleKey(7)][0])
				holders := n.Sweep()
				awaitHolders(t, n, slices.DeleteFunc(old, func(key item.Key) bool { return len(holders[key]) == 0 }), 5, rescueTime)
			})
		})
	}
}

// The crowd stores the shard and passes audits, and could delete it at will.
func TestACrowdIsNotLeftWithEveryCopy(t *testing.T) {
	for name, bits := range map[string]int{"packed": 12, "spread": 3} {
		t.Run(name, func(t *testing.T) {
			simulate(t, peertest.Options{Seed: 61, Peers: 56, ShardBits: 4, Blocks: 16, Locators: 1}, func(t *testing.T, n *peertest.Network) {
				key := item.BundleKey(5)
				for range 20 {
					n.JoinNear(n.Sharding.Point(n.Sharding.Of(key)), bits).Dishonest = true
				}
				time.Sleep(18 * time.Second)
				n.KillHolders(key, n.Sweep()[key][0])
				awaitHolders(t, n, []item.Key{key}, 5, rescueTime)
				awaitHolders(t, n, []item.Key{key}, item.Copies, 2*time.Minute)
			})
		})
	}
}

func TestCopiesGoPastFullPeersToWhoeverHasRoom(t *testing.T) {
	const full = 120 // more than a search by count would pass
	o := peertest.Options{Seed: 62, Peers: item.Copies, ShardBits: 3, Blocks: 16, Locators: 1, BundleSize: 20_000}
	o.Configure = func(node *peertest.Node, cfg *peer.Config) {
		if node.Index >= item.Copies && node.Index < item.Copies+full {
			if _, err := node.Disk.Size("ballast"); err != nil {
				_ = node.Disk.WriteAt("ballast", make([]byte, 4_000_000), 0) // memory does not fail
			}
			cfg.Capacity = 4_400_000
		}
	}
	simulate(t, o, func(_ *testing.T, n *peertest.Network) {
		for range full + item.Copies - 1 {
			n.Join()
		}
		time.Sleep(30 * time.Second)
		n.Kill(n.Nodes[1:item.Copies]...)
		n.AwaitCopies(5, rescueTime)
		n.AwaitCopies(item.Copies, 2*time.Minute)
	})
}
