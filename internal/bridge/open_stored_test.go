//go:build open

package bridge_test

import (
	"context"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Every peer but one is among a shard's 16 nearest. See journal/review-of-slices.md.
func TestFiveLiarsCountsHideNoLoss(t *testing.T) {
	const peers, blocks = 17, 12
	var (
		liars = map[int]bool{}
		boast = holdings.Summary{LogSize: blocks + 2}
	)
	for shard := range item.Shard(64) {
		bundles := expected.List{Kind: item.Bundle, Sharding: 6, Shard: shard}.Of(blockset.Through(1, blocks+1)).Len()
		boast.Claims = append(boast.Claims, holdings.Claim{Shard: shard, Contents: holdings.Contents{{Count: int(bundles)}, {Count: 100}}})
	}
	lie := intercept(holdings.TypeSummary, func(_ context.Context, peer int, req transport.Request) (transport.Response, bool) {
		return transport.Response{Body: boast.Append(nil)}, fromBridge(req) && liars[peer]
	})
	simulate(t, layout{peers: peers, blocks: blocks, blockScale: 0.03, amend: func(i int, cfg *peer.Config) { noRepair(i, cfg); lie(i, cfg) }}, func(_ *testing.T, n *network) {
		finish := n.loadAllBut(setup{})
		n.killHolders(item.BundleKey(1))
		for i, p := range n.peers {
			if p != nil && len(liars) < item.Quorum {
				liars[i] = true
			}
		}
		finish()
		n.wantHosts("live copies", n.liveCopies(), n.all(), 1)
	})
}

// The first slice has ended when its holders die, and no bridge hears from another.
func TestATallyCountsNoBlockWhoseHoldersDiedBetweenTwoSlices(t *testing.T) {
	simulate(t, layout{peers: 20, blocks: 24, blockScale: 0.03, shardBits: 9}, func(_ *testing.T, n *network) {
		runs := []*run{n.bridge(setup{To: 24, Slice: bridge.Slice{Index: 0, Count: 2}})}
		n.await(runs, time.Minute)
		n.killHolders(item.BundleKey(2))
		runs = append(runs, n.bridge(setup{To: 24, Slice: bridge.Slice{Index: 1, Count: 2}}))
		n.await(runs, 5*time.Minute)
		n.wantHosts("live copies", n.liveCopies(), addUp(runs).Stored, 1)
	})
}
