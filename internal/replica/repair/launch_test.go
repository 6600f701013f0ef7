package repair_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A backfill goes newest first, so a new network is a few peers with the end of a long chain.
func TestALaunchAtEighteenMillionBlocks(t *testing.T) {
	const length, stored, groups = 18_000_000, 600, 128
	o := peertest.Options{Seed: 74, Peers: 12, ShardBits: publicBits, Blocks: 1, Locators: 1, BundleSize: 400, Configure: peertest.WithoutSpares}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		n.Chain.Grow(length - int(n.Chain.Size()))
		if err := n.Publish(t.Context(), length-stored, length-1); err != nil {
			t.Fatal(err)
		}
		var keys []item.Key
		for block := uint64(length - stored); block < length; block++ {
			keys = append(keys, n.Chain.Keys(block)...)
		}
		time.Sleep(2 * time.Minute)
		n.Kill(n.Nodes[:3]...)
		awaitHolders(t, n, keys, item.Copies, 2*time.Minute)
		for _, node := range n.Live() {
			if got := node.Peer.Stats().Repair.Shards; got > groups {
				t.Errorf("peer %d plans for %d groups", node.Index, got)
			}
		}
	})
}
