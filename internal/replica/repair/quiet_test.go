package repair_test

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

func TestNothingIsAskedWhileNothingChanges(t *testing.T) {
	var asked atomic.Int64
	count := func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if kind := wire.Type(req.Body[0]); kind == holdings.TypeSummary || kind == holdings.TypePull {
					asked.Add(1)
				}
				return h.Serve(ctx, req)
			})
		}
	}
	simulate(t, peertest.Options{Seed: 31, Peers: 16, Configure: count}, func(t *testing.T, n *peertest.Network) {
		time.Sleep(time.Minute)
		asked.Store(0)
		time.Sleep(10 * time.Minute)
		if got := asked.Load(); got > 0 {
			t.Errorf("%d summaries and pulls in ten idle minutes", got)
		}
		if got := n.Total(func(s peer.Stats) uint64 { return s.Repair.AuditsFailed }); got > 0 {
			t.Errorf("honest peers failed %d audits", got)
		}
	})
}

func TestAGrowingTipIsLeftToTheBridge(t *testing.T) {
	simulate(t, peertest.Options{Seed: 32, Peers: 20, Locators: 8, Configure: peertest.WithoutMirrors}, func(t *testing.T, n *peertest.Network) {
		const blocks = 120
		ctx, stop := context.WithCancel(t.Context())
		var bridge sync.WaitGroup
		follower := n.Bridge(n.Chain.Size(), 0)
		bridge.Go(func() { _ = follower.Run(ctx) })
		listedBefore, pulledBefore, storedBefore := n.Total(listings), n.Total(repaired), n.Total(placed)
		for range blocks {
			n.Chain.Grow(1)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		stop()
		bridge.Wait()
		n.AwaitCopies(item.Copies, 0)
		listed, copied, kept := n.Total(listings)-listedBefore, n.Total(repaired)-pulledBefore, n.Total(placed)-storedBefore
		t.Logf("%d listings; %d of %d new copies came by repair", listed, copied, kept)
		if copied > kept/50 {
			t.Errorf("repair pulled %d items of %d", copied, kept)
		}
		if listed > copied/2 {
			t.Errorf("%d listings found %d items", listed, copied)
		}
	})
}

func TestABackfillIsLeftToTheBridge(t *testing.T) { backfillIsLeftToTheBridge(t, false) }

func TestABackfillOfAKnownChainIsLeftToTheBridge(t *testing.T) { backfillIsLeftToTheBridge(t, true) }

// A bridge writes to a shard's eight nearest peers at least. The other owners may fetch it in their spare time.
func backfillIsLeftToTheBridge(t *testing.T, chainIsKnown bool) {
	type pull struct {
		by    netip.AddrPort
		shard item.Shard
	}
	var mu sync.Mutex
	bytesPulled := map[pull]uint64{}
	o := peertest.Options{Seed: 33, Peers: 20, ShardBits: 4, Blocks: 16, Locators: 2, BundleSize: 400}
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				resp := h.Serve(ctx, req)
				if q, err := holdings.ParsePull(req.Body); err == nil {
					mu.Lock()
					defer mu.Unlock()
					bytesPulled[pull{req.From, q.Shard}] += uint64(len(resp.Body))
				}
				return resp
			})
		}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		const batches, blocks = 60, 8
		first := n.Chain.Size()
		n.Chain.Grow(4000)
		if chainIsKnown {
			if err := n.Publish(t.Context(), n.Chain.Size()-1, n.Chain.Size()-1); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Minute)
		}
		listedBefore, pulledBefore, storedBefore := n.Total(listings), n.Total(repaired), n.Total(placed)
		mu.Lock()
		clear(bytesPulled)
		mu.Unlock()
		var bridges sync.WaitGroup
		for i := range uint64(batches) { // for longer than any wait of repair's
			b := n.Bridge(first+i*blocks, first+(i+1)*blocks-1)
			bridges.Go(func() { _ = b.Run(t.Context()) })
			time.Sleep(4 * time.Second)
		}
		bridges.Wait()
		listed, copied, kept := n.Total(listings)-listedBefore, n.Total(repaired)-pulledBefore, n.Total(placed)-storedBefore
		mu.Lock()
		defer mu.Unlock()
		var all, byNearest uint64
		for _, bytes := range bytesPulled {
			all += bytes
		}
		for block := range uint64(n.Sharding.Count()) {
			key := item.BundleKey(block)
			for _, node := range n.Nearest(key)[:item.Copies] {
				byNearest += bytesPulled[pull{node.Contact.Addr, n.Sharding.Of(key)}]
			}
		}
		raced := copied * byNearest / max(all, 1)
		if t.Logf("%d listings; %d of %d new copies came by repair, about %d of them to the nearest eight", listed, copied, kept, raced); raced > kept/50 || listed > copied+kept/50 {
			t.Fail()
		}
	})
}
