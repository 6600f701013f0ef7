package repair_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/store"
)

// simulate runs a test on a network that has been loaded, and has settled.
func simulate(t *testing.T, o peertest.Options, test func(*testing.T, *peertest.Network)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, o)
		n.AwaitCopies(item.Copies, 2*time.Minute)
		time.Sleep(30 * time.Second)
		test(t, n)
	})
}

// tightly adds [peertest.WithoutSpares] to another change of the peers.
func tightly(configure func(*peertest.Node, *peer.Config)) func(*peertest.Node, *peer.Config) {
	return func(node *peertest.Node, cfg *peer.Config) {
		peertest.WithoutSpares(node, cfg)
		configure(node, cfg)
	}
}

func pulled(s peer.Stats) uint64   { return s.Repair.ItemsPulled }
func listings(s peer.Stats) uint64 { return s.Repair.Listings }
func dropped(s peer.Stats) uint64  { return s.Repair.ShardsDropped }
func stored(s peer.Stats) uint64   { return uint64(s.Store.Bundles.Count + s.Store.Locators.Count) }

func mirroredItems(s peer.Stats) uint64 { return s.Repair.ItemsMirrored }

// These leave out what was copied for mirrors.
func repaired(s peer.Stats) uint64 { return pulled(s) - mirroredItems(s) }
func placed(s peer.Stats) uint64   { return stored(s) - mirroredItems(s) }

// checkFindable fails unless each item is on eight of the ten nearest peers,
// which are those that a client asks first.
func checkFindable(t *testing.T, n *peertest.Network) {
	t.Helper()
	holders := n.Sweep()
	for _, key := range n.Keys() {
		near := slices.DeleteFunc(n.Nearest(key)[:10], func(node *peertest.Node) bool { return !slices.Contains(holders[key], node) })
		if len(near) < item.Copies {
			t.Fatalf("%v is on %d of the 10 nearest peers", key, len(near))
		}
	}
}

func TestOneSurvivorIsEnough(t *testing.T) {
	simulate(t, peertest.Options{Seed: 1, Peers: 48}, func(t *testing.T, n *peertest.Network) {
		n.KillHolders(item.BundleKey(7), n.WholeHolders(item.BundleKey(7))[0])
		five := n.AwaitCopies(5, time.Minute)
		eight := five + n.AwaitCopies(item.Copies, 2*time.Minute)
		t.Logf("5 copies after %v, 8 after %v", five, eight)
	})
}

func TestCopiesAreOnDistinctHosts(t *testing.T) {
	simulate(t, peertest.Options{Seed: 2, Peers: 36, PeersPerHost: 3, Configure: peertest.WithoutSpares}, func(_ *testing.T, n *peertest.Network) {
		n.Kill(n.Nodes[9:18]...)
		n.AwaitRepair(2 * time.Minute)
	})
}

func TestReturningDisksCatchUp(t *testing.T) {
	t.Parallel()
	faults := map[string]func(n *peertest.Network, node *peertest.Node, old *disktest.Mem){
		"empty":   func(_ *peertest.Network, node *peertest.Node, _ *disktest.Mem) { node.Disk = disktest.NewMem() },
		"old":     func(_ *peertest.Network, node *peertest.Node, old *disktest.Mem) { node.Disk = old },
		"damaged": func(n *peertest.Network, node *peertest.Node, _ *disktest.Mem) { node.Disk.Corrupt(n.Rand, 16) },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			simulate(t, peertest.Options{Seed: 3, Peers: 16, Blocks: 48, Configure: peertest.WithoutSpares}, func(t *testing.T, n *peertest.Network) {
				nodes, old := n.Some(5), map[*peertest.Node]*disktest.Mem{}
				for _, node := range nodes {
					old[node] = node.Disk.Clone()
				}
				n.Chain.Grow(48)
				if err := n.Publish(t.Context(), 49, 96); err != nil {
					t.Fatal(err)
				}
				n.Kill(nodes...)
				for _, node := range nodes {
					fault(n, node, old[node])
				}
				n.Start(nodes...)
				n.AwaitCopies(item.Copies, 2*time.Minute)
				time.Sleep(time.Minute)
				checkFindable(t, n)
			})
		})
	}
}

func TestDamageUnderARunningPeerIsMended(t *testing.T) {
	simulate(t, peertest.Options{Seed: 4, Peers: item.Copies}, func(_ *testing.T, n *peertest.Network) {
		for _, node := range n.Some(4) {
			node.Disk.Corrupt(n.Rand, 16)
		}
		n.AwaitRepair(3 * time.Minute)
	})
}

func TestDataFollowsAFloodOfJoins(t *testing.T) {
	simulate(t, peertest.Options{Seed: 5, Peers: 12}, func(t *testing.T, n *peertest.Network) {
		for range 48 {
			n.Join()
		}
		time.Sleep(2 * time.Minute)
		checkFindable(t, n)
		if got := n.Total(dropped); got > 0 {
			t.Errorf("peers with room dropped %d shards", got)
		}
	})
}

func TestChurnLosesNothing(t *testing.T) {
	simulate(t, peertest.Options{Seed: 6, Peers: 20, Blocks: 48}, func(t *testing.T, n *peertest.Network) {
		// The bootstrap peers go last, since newcomers need one.
		for _, node := range slices.Backward(n.Nodes[1:]) {
			n.Kill(node)
			n.Join()
			time.Sleep(15 * time.Second)
		}
		n.AwaitCopies(item.Copies, time.Minute)
		time.Sleep(30 * time.Second)
		checkFindable(t, n)
	})
}

// Items of an open epoch are proved from the epoch's header hashes. If the chain
// moves on by whole epochs while no bridge runs, no peer sees the last of them.
func TestOldItemsOutliveAGapBetweenBridges(t *testing.T) {
	simulate(t, peertest.Options{Seed: 7, Peers: 16, Blocks: 32, Configure: peertest.WithoutSpares}, func(t *testing.T, n *peertest.Network) {
		n.Chain.Grow(3 * history.EpochSize)
		newest := n.Chain.Size() - 1
		if err := n.Publish(t.Context(), newest, newest); err != nil {
			t.Fatal(err)
		}
		n.Kill(n.Some(4)...)
		time.Sleep(90 * time.Second)
		holders := n.Sweep()
		for block := uint64(1); block <= 32; block++ {
			if got := len(holders[item.BundleKey(block)]); got < item.Copies {
				t.Fatalf("block %d has %d copies", block, got)
			}
		}
	})
}

// withholdOne has holders list block 1 and never send it, and counts the pulls of it. It returns two minutes after
// three of them have died, by when every other item must have its copies.
func withholdOne(t *testing.T, tries *atomic.Int64) *peertest.Network {
	withheld := store.Range{From: 1, To: 2}
	const shardBits = 5
	shard := item.Sharding(shardBits).Of(item.BundleKey(withheld.From))
	withhold := func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if pull, err := holdings.ParsePull(req.Body); err == nil && pull.Kind == item.Bundle && pull.Blocks[0].From < withheld.To {
					if pull.Shard == shard {
						tries.Add(1)
					}
					pull.Blocks[0].From = min(withheld.To, pull.Blocks[0].To)
					req.Body = pull.Append(nil)
				}
				return h.Serve(ctx, req)
			})
		}
	}
	n := peertest.New(t, peertest.Options{Seed: 8, Peers: 16, ShardBits: shardBits, Configure: tightly(withhold)})
	n.Kill(n.Sweep()[item.BundleKey(1)][:3]...)
	time.Sleep(2 * time.Minute)
	holders := n.Sweep()
	for _, key := range n.Keys()[1:] {
		if len(holders[key]) < item.Copies {
			t.Fatalf("%v has %d copies", key, len(holders[key]))
		}
	}
	return n
}

func TestAnItemThatNobodySendsHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var tries atomic.Int64
		n := withholdOne(t, &tries)
		whole := len(n.Sweep()[item.BundleKey(1)])
		before := n.Total(listings)
		time.Sleep(8 * time.Minute)
		tries.Store(0)
		time.Sleep(2 * time.Minute)
		// Ever more peers are asked to take the shard. A holder lists each once, since it has fewer items but may have others.
		pairs := whole * (len(n.Live()) - whole)
		if got := n.Total(listings) - before; got > uint64(pairs) {
			t.Errorf("%d more listings in ten minutes, among %d pairs", got, pairs)
		}
		if got := tries.Load(); got > 2*16 { // the wait is minutes by now
			t.Errorf("%d more tries in two minutes", got)
		}
	})
}

func TestAPullGoesOnInsideABlock(t *testing.T) {
	t.Parallel()
	joinAfterALongBlock(t, 1200, 2*time.Minute)
}

// This load always lasts long enough to pass for a backfill.
func TestANewcomerJustAfterALongLoadIsFilledInAMinute(t *testing.T) {
	t.Parallel()
	joinAfterALongBlock(t, 1800, 0)
}

// Each shard has over three replies' worth of the one block's locators.
func joinAfterALongBlock(t *testing.T, locators int, pause time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 10, Peers: 5, ShardBits: 1, Blocks: 1, Locators: locators, LocatorSize: 5500})
		time.Sleep(pause)
		newcomer := n.Join()
		time.Sleep(time.Minute)
		if lacking := slices.DeleteFunc(n.Keys(), newcomer.Peer.Has); len(lacking) > 0 {
			t.Errorf("the newcomer lacks %d items", len(lacking))
		}
		if got, want := pulled(newcomer.Peer.Stats()), uint64(len(n.Keys())); got != want {
			t.Errorf("it has pulled %d items of %d", got, want)
		}
	})
}
