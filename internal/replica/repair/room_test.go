package repair_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// tight returns options in which eight copies take 58 MB, on disks of 4.5 to
// 8 MB that add up to 100 MB.
func tight(seed uint64) peertest.Options {
	return peertest.Options{
		Seed: seed, Peers: 16, ShardBits: 6, Blocks: 256, BundleSize: 27_000, Locators: 1,
		Configure: func(node *peertest.Node, cfg *peer.Config) { cfg.Capacity = 4_500_000 + int64(node.Index%8)*500_000 },
	}
}

func TestTightDisksHoldEightCopies(t *testing.T) {
	simulate(t, tight(41), func(t *testing.T, n *peertest.Network) {
		n.Kill(n.Some(3)...)
		for range 3 {
			n.Join()
		}
		n.AwaitCopies(item.Copies, 3*time.Minute)
		// Shards move to make room, but a copy goes only when eight others are there.
		for range 12 {
			time.Sleep(5 * time.Second)
			n.AwaitCopies(item.Copies, 0)
		}
		before := n.Total(pulled)
		time.Sleep(3 * time.Minute)
		if got := n.Total(pulled) - before; got > 0 {
			t.Errorf("%d items are still moving", got)
		}
	})
}

func TestFullPeersSignForWhatTheyHold(t *testing.T) {
	var shrunk atomic.Bool
	o := peertest.Options{Seed: 46, Peers: 5, ShardBits: 5, Blocks: 256, BundleSize: 27_000, Locators: 1, Configure: func(_ *peertest.Node, cfg *peer.Config) {
		if shrunk.Load() {
			cfg.Capacity = 4_500_000
		}
	}}
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, o)
		n.Kill(n.Nodes...)
		shrunk.Store(true)
		n.Start(n.Nodes...)
		time.Sleep(2 * time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := n.Publish(ctx, 1, n.Chain.Size()-1); err != nil {
			t.Errorf("a second bridge: %v", err)
		}
	})
}

// Half of the space has over 50 hosts, and room for about three quarters of its copies.
func TestAFullRegionSpillsIntoTheNext(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		inFullHalf := func(node *peertest.Node) bool { return node.Contact.ID>>63 == 0 }
		n := peertest.New(t, peertest.Options{
			Seed: 45, Peers: 32, ShardBits: 7, Blocks: 1, Locators: 1,
			Configure: func(node *peertest.Node, cfg *peer.Config) {
				if inFullHalf(node) {
					cfg.Capacity = 4_400_000
				}
			},
		})
		for range 38 {
			n.JoinNear(0, 1)
		}
		time.Sleep(20 * time.Second)
		n.Chain.BundleSize = func(block uint64) int {
			if block > 1 && n.Sharding.Point(n.Sharding.Of(item.BundleKey(block)))>>63 == 0 {
				return 100_000
			}
			return 2000
		}
		n.Chain.Grow(511)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		began := time.Now()
		if err := n.Publish(ctx, 2, 512); err != nil {
			t.Fatal(err)
		}
		t.Logf("the load took %v", time.Since(began))
		// Shards move to make room, but a copy goes only when eight others are there.
		for range 8 {
			n.AwaitCopies(item.Copies, 0)
			time.Sleep(15 * time.Second)
		}
		n.Kill(slices.DeleteFunc(n.Live(), inFullHalf)[:3]...)
		n.AwaitCopies(item.Copies, 3*time.Minute)
	})
}

func TestDisplacedCopiesMakeRoomForNewBlocks(t *testing.T) {
	o := tight(42)
	o.Peers, o.Blocks = 12, 128
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		for range 8 {
			n.Join()
		}
		time.Sleep(time.Minute)
		n.Chain.Grow(192)
		if err := n.Publish(t.Context(), 129, 320); err != nil {
			t.Fatal(err)
		}
		n.AwaitCopies(item.Copies, 5*time.Minute)
		if n.Total(dropped) == 0 {
			t.Error("no shard was dropped")
		}
	})
}

func TestRetiringHandsOverFirst(t *testing.T) {
	simulate(t, peertest.Options{Seed: 43, Peers: 20}, func(t *testing.T, n *peertest.Network) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		leavers := n.Nearest(item.BundleKey(1))[:8] // every holder of one shard, at once
		errs := make(chan error, len(leavers))
		for _, node := range leavers {
			go func() { errs <- node.Peer.Retire(ctx) }()
		}
		for range leavers {
			if err := <-errs; err != nil {
				t.Fatal(err)
			}
		}
		n.Kill(leavers...)
		n.AwaitCopies(item.Copies, 0)
	})
}

// The others have passed their audits, and go on listing all and serving locators.
func TestNothingIsHandedToPeersThatHaveLostTheBundles(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string]int{"small shards": 16, "large shards": 80} {
		t.Run(name, func(t *testing.T) {
			var lost atomic.Bool
			o := peertest.Options{Seed: 46, Peers: 9, ShardBits: 2, Blocks: blocks, Configure: func(_ *peertest.Node, cfg *peer.Config) {
				cfg.Wrap = func(honest transport.Handler) transport.Handler {
					return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
						if q, err := wire.DecodeRead(req.Body); err == nil && q.Key.Kind == item.Bundle && lost.Load() {
							return transport.Response{Body: wire.Answer{Status: wire.StatusNotHere}.Encode()}
						}
						return honest.Serve(ctx, req)
					})
				}
			}}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				lost.Store(true)
				if err := n.Nearest(item.BundleKey(1))[0].Peer.Retire(ctx); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("Retire = %v, want it to wait", err)
				}
			})
		})
	}
}

func TestRetiringFromAFewPeers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 44, Peers: 6})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := n.Nodes[0].Peer.Retire(ctx); err != nil {
			t.Fatal(err)
		}
		n.Kill(n.Nodes[:5]...)
		time.Sleep(20 * time.Second)
		if err := n.Nodes[5].Peer.Retire(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the last peer's Retire = %v, want it to wait", err)
		}
	})
}
