package sim

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// The load ends for all peers within a second, when each has last heard from the others that it goes on.
// The next pongs would tell them otherwise, but those are up to ten seconds off.
func TestRepairBeginsAsSoonAsALoadIsOver(t *testing.T) {
	t.Parallel()
	each(t, 16, options{peers: 16, shardBits: 3, bundleSize: 2_000}, func(t *testing.T, w *world) {
		for shard := range item.Shard(len(w.shards)) {
			owners := w.owners(shard)
			w.backfill(shard, owners, laterBlocks, 0, time.Second)
			w.backfill(shard, owners[:item.Quorum], oldItem, 0, time.Second)
		}
		w.run(time.Second + holdings.ShortestPause + 5*time.Second)
		for shard := range item.Shard(len(w.shards)) {
			for _, n := range w.owners(shard) {
				if n.has(shard)&oldItem == 0 {
					t.Fatalf("%v still lacks an item%s", n, w.describe(shard))
				}
			}
		}
	})
}
