package bridge_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Five hosts have the first blocks and five others the rest, so each item has its quorum, and no host has a whole shard.
func TestShardsThatLieInPartsAreStoredUntilAHolderDies(t *testing.T) {
	const blocks = 24
	var takingHalf atomic.Int64
	busy := func(_ context.Context, peer int) (transport.Response, bool) {
		return bridge.Busy, int64(peer%2) != takingHalf.Load()
	}
	simulate(t, layout{peers: 2 * item.Quorum, blocks: blocks, blockScale: 0.05, shardBits: 2, onOffer: busy, amend: noRepair}, func(t *testing.T, n *network) {
		folders := []*disktest.Mem{disktest.NewMem(), disktest.NewMem()}
		load := func(from, to uint64) (runs []*run) {
			for i, folder := range folders {
				runs = append(runs, n.bridge(setup{FS: folder, From: from, To: to, Slice: bridge.Slice{Index: i, Count: len(folders)}}))
			}
			n.await(runs, 5*time.Minute)
			return runs
		}
		load(1, blocks/2)
		takingHalf.Store(1)
		load(blocks/2+1, blocks)
		takingHalf.Store(-1) // so no offer can make a copy whole
		runs := load(1, blocks)
		for key, hosts := range n.copies() {
			if len(hosts) != item.Quorum {
				t.Fatalf("%v is on %d hosts, so the shards are not in two parts", key, len(hosts))
			}
		}
		if stored := n.prove(runs); !slices.Equal(stored, n.all()) {
			t.Errorf("a tally calls %v stored", stored)
		}
		n.stopPeer(len(n.peers) - 2)
		if stored := n.prove(runs); stored.Has(1) {
			t.Errorf("with four holders of the first blocks left, a tally calls %v stored", stored)
		}
	})
}
