package repair_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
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
	t.Parallel()
	for _, gap := range []time.Duration{20 * time.Second, 3 * time.Second} {
		t.Run(fmt.Sprint("a batch every ", gap), func(t *testing.T) {
			simulate(t, peertest.Options{Seed: 1, Peers: 30, ShardBits: 3, Blocks: 16, Locators: 1, BundleSize: 400}, func(t *testing.T, n *peertest.Network) {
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

// The Sybil cluster stores the shard and passes audits, and could delete it at will.
func TestASybilClusterIsNotLeftWithEveryCopy(t *testing.T) {
	t.Parallel()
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

func TestOnlyARescuesRequestsRankAheadOfClients(t *testing.T) {
	var ahead sync.Map // by type
	o := peertest.Options{Seed: 6, Peers: 24, ShardBits: 1, Blocks: 16, Locators: 1, BundleSize: 20_000, Configure: func(_ *peertest.Node, cfg *peer.Config) {
		cfg.NoMirrors, cfg.Wrap = true, func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if req.Class == transport.LastCopy {
					ahead.Store(wire.Type(req.Body[0]), true)
				}
				return h.Serve(ctx, req)
			})
		}
	}}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		key := item.BundleKey(7)
		n.Kill(n.Sweep()[key][0])
		time.Sleep(2 * time.Minute)
		for request := range ahead.Range {
			t.Errorf("after one death, a request of type %#x went ahead", request)
		}
		n.KillHolders(key, n.Sweep()[key][0])
		awaitHolders(t, n, []item.Key{key}, item.Quorum, rescueTime)
		for _, request := range []wire.Type{holdings.TypeNudge, holdings.TypePull} {
			if _, ok := ahead.Load(request); !ok {
				t.Errorf("no request of type %#x went ahead", request)
			}
		}
	})
}

// Greedy hosts fill the line of every peer that has a scarce block, the new holders' too.
func TestScarceShardsAreRescuedOverLinesThatClientsFill(t *testing.T) {
	const greedy = 8
	o := peertest.Options{Seed: 6, Peers: 48, ShardBits: 7, Blocks: 64, BundleSize: 150_000, Locators: 16}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		n.Sim.SetModel(netsim.Uniform{Access: netsim.Access{Up: 4 * netsim.Mbit, Queue: 100 * time.Millisecond}, Path: netsim.Path{Delay: 20 * time.Millisecond}})
		key, before := item.BundleKey(7), n.Sweep()
		survivor := before[key][0]
		doomed := func(node *peertest.Node) bool { return node != survivor && node.Peer.Has(key) }
		var scarce []item.Key
		hot := map[*peertest.Node][]item.Key{}
		for _, k := range n.Keys() {
			if left := len(slices.DeleteFunc(before[k], doomed)); left > 0 && left < 5 {
				if scarce = append(scarce, k); k.Kind == item.Bundle {
					for _, node := range slices.DeleteFunc(n.Nearest(k), doomed)[:item.Copies] {
						hot[node] = append(hot[node], k)
					}
				}
			}
		}
		ctx, stop := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer stop()
		for host := range greedy {
			e := transport.New(n.Socket(), transport.Config{})
			defer e.Close()
			for node, keys := range hot {
				readers.Go(func() {
					for i := host; ctx.Err() == nil; i++ {
						q := wire.Read{Key: keys[i%len(keys)], Known: n.Chain.Size(), To: 1}
						_, _ = e.Do(ctx, node.Contact, transport.Ask{Body: q.Encode(), Class: transport.Client, Expect: 10_000})
						time.Sleep(100 * time.Millisecond)
					}
				})
			}
		}
		time.Sleep(10 * time.Second)
		n.KillHolders(key, survivor)
		awaitHolders(t, n, scarce, 5, rescueTime)
	})
}

// Nearly all of the block is code, which a pull only names.
func TestALastCopyOfMuchCodeIsSentOnceBeforeAnyTwice(t *testing.T) {
	const blobs, blobSize, line = 500, 24_000, 20 * netsim.Mbit
	const sendOnce = 8 * blobs * blobSize * time.Second / time.Duration(line)
	o := peertest.Options{Seed: 6, Peers: 30, ShardBits: 1, Blocks: 200, BundleSize: 400, Locators: 1, Configure: peertest.WithoutMirrors}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		block, code := n.Chain.Size(), make([]item.Blob, blobs)
		for i := range code {
			noise := make([]byte, blobSize)
			_, _ = rand.Read(noise)
			code[i] = item.NewBlob(noise)
		}
		n.Chain.Code = map[uint64][]item.Blob{block: code}
		n.Chain.Grow(1)
		if err := n.Publish(t.Context(), block, block); err != nil {
			t.Fatal(err)
		}
		n.Sim.SetModel(netsim.Uniform{Access: netsim.Access{Up: line, Queue: 100 * time.Millisecond}, Path: netsim.Path{Delay: 20 * time.Millisecond}})
		time.Sleep(2 * time.Minute)
		key := item.BundleKey(block)
		n.KillHolders(key, n.Sweep()[key][0])
		awaitHolders(t, n, []item.Key{key}, 5, rescueTime+sendOnce)
	})
}
