package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

func TestALostShardIsReportedAndItsLocatorsRebuilt(t *testing.T) {
	simulate(t, peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: 64, Locators: 12}, func(t *testing.T, n *peertest.Network) {
		lostBlocks := func(s peer.Stats) uint64 { return uint64(s.Repair.LostBlocks) }
		time.Sleep(2 * time.Minute)
		if got := n.Total(lostBlocks); got != 0 {
			t.Fatalf("a whole network reports %d lost blocks", got)
		}

		n.Kill(n.Sweep()[item.BundleKey(30)]...)
		time.Sleep(7 * time.Minute)
		holders, lost := n.Sweep(), uint64(0)
		for block := uint64(1); block < n.Chain.Size(); block++ {
			keys := n.Chain.Keys(block)
			if len(holders[keys[0]]) == 0 {
				lost++
			} else if i := slices.IndexFunc(keys, func(k item.Key) bool { return len(holders[k]) < item.Copies }); i >= 0 {
				t.Errorf("%v, of block %d, has %d copies", keys[i], block, len(holders[keys[i]]))
			}
		}
		// A peer cannot tell the very first or last block from one that was never published.
		if got := n.Total(lostBlocks); lost < 4 || got > lost || got+2 < lost {
			t.Errorf("peers report %d lost blocks, of %d", got, lost)
		}
	})
}
