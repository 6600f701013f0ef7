package repair_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// grow has a bridge follow the chain, which gains a block every 2 s. Others backfill so many old blocks, one every 2 s.
func grow(ctx context.Context, n *peertest.Network, old int) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	next := n.Chain.Size()
	n.Chain.Grow(old + 1)
	tip := n.Chain.Size() - 1
	follower := n.Bridge(tip, 0)
	var bridges sync.WaitGroup
	bridges.Go(func() { _ = follower.Run(ctx) })
	bridges.Go(func() {
		for tick := 0; beat.Sleep(ctx, 2*time.Second) == nil; tick++ {
			if n.Chain.Grow(1); tick%4 == 0 && next+4 <= tip {
				b := n.Bridge(next, next+3)
				bridges.Go(func() { _ = b.Run(ctx) })
				next += 4
			}
		}
	})
	return func() {
		cancel()
		bridges.Wait()
	}
}

// newBundles returns those from a block on that have at least so many copies.
func newBundles(n *peertest.Network, from uint64, copies int) (keys []item.Key) {
	for key, holders := range n.Sweep() {
		if key.Kind == item.Bundle && key.Block() >= from && len(holders) >= copies {
			keys = append(keys, key)
		}
	}
	return keys
}

const oldBlocks = 400

func TestTheNewestBlocksAreRescuedDuringABackfill(t *testing.T) {
	o := peertest.Options{Seed: 92, Peers: 16, ShardBits: 2, Blocks: 8, Locators: 1, BundleSize: 400, Configure: peertest.WithoutSpares}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		defer grow(t.Context(), n, oldBlocks)()
		time.Sleep(time.Minute)
		stored := newBundles(n, oldBlocks, item.Copies)
		n.Kill(n.Sweep()[item.BundleKey(1)][1:item.Copies]...)
		left := newBundles(n, oldBlocks, 1)
		stored = slices.DeleteFunc(stored, func(key item.Key) bool { return !slices.Contains(left, key) })
		awaitHolders(t, n, stored, item.Quorum, rescueTime)
		awaitHolders(t, n, stored, item.Copies, time.Minute)
	})
}

func TestBlocksThatWereMissedInAPartitionAreFetchedDuringABackfill(t *testing.T) {
	o := peertest.Options{Seed: 93, Peers: item.Copies, ShardBits: 2, Blocks: 8, Locators: 1, BundleSize: 400}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		defer grow(t.Context(), n, oldBlocks)()
		time.Sleep(time.Minute)
		n.Partition(n.Nodes[item.Quorum:])
		time.Sleep(70 * time.Second)
		stored := newBundles(n, oldBlocks, item.Quorum)
		n.Sim.Heal()
		awaitHolders(t, n, stored, item.Copies, 105*time.Second)
	})
}

func TestShortRestartsOnAGrowingChainCopyNoOldBlock(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			o := peertest.Options{Seed: 94 + seed, Peers: 20, ShardBits: 4, Blocks: 48, Locators: 1, BundleSize: 400, Configure: peertest.WithoutMirrors}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				old := n.Keys()
				defer grow(t.Context(), n, 0)()
				time.Sleep(2 * time.Minute)
				before := n.Sweep()
				for some := range slices.Chunk(n.Nodes[:9], 3) {
					n.Kill(some...)
					time.Sleep(40 * time.Second)
					n.Start(some...)
					time.Sleep(5 * time.Second)
				}
				time.Sleep(time.Minute)
				after := n.Sweep()
				for _, key := range old {
					if len(after[key]) != len(before[key]) {
						t.Fatalf("%v had %d copies, and has %d", key, len(before[key]), len(after[key]))
					}
				}
			})
		})
	}
}

// Its horizon jumps past blocks that a bridge is still placing. If it were filling, nobody would nudge it for those that it has missed.
func TestARestartedPeerDoesNotTakeNewBlocksForABackfill(t *testing.T) {
	o := peertest.Options{Seed: 97, Peers: item.Copies, ShardBits: 1, Blocks: 8, Locators: 1, BundleSize: 400}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		node, caller := n.Nodes[0], transport.New(n.Socket(), transport.Config{})
		defer caller.Close()
		publish := func(block uint64) *holdings.Summary {
			if err := n.Publish(t.Context(), block, block); err != nil || !node.Peer.Has(item.BundleKey(block)) {
				t.Fatalf("the peer has not got block %d: %v", block, err)
			}
			time.Sleep(3 * time.Second) // for a plan
			remote := holdings.Remote{Endpoint: caller, Sharding: n.Sharding, Peer: node.Contact}
			summary, err := remote.Summary(t.Context(), holdings.SummaryRequest{Below: n.Chain.Size(), Limit: 2})
			if err != nil {
				t.Fatal(err)
			}
			return summary
		}
		n.Kill(node)
		n.Start(node)
		time.Sleep(20 * time.Second)
		n.Chain.Grow(3)
		if fresh := publish(9).Fresh; fresh.Has(10) {
			t.Fatalf("its horizon has not jumped: %v are fresh", fresh)
		}
		if publish(10).Filling {
			t.Error("a block of a few seconds' age has made it filling")
		}
		if time.Sleep(time.Minute); !publish(11).Filling {
			t.Error("a block of over a minute's age has not made it filling")
		}
	})
}
