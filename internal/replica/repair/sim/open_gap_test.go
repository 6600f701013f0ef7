//go:build open

package sim

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// Repair cannot tell this gap from copies that the bridge has yet to make.
func TestAGapIsFilledDuringABackfillThoughNobodyDies(t *testing.T) {
	each(t, 2, options{peers: 40, shardBits: 3, bundleSize: 170_000}, func(t *testing.T, w *world) {
		owners := w.owners(0)
		w.backfill(0, owners, laterBlocks, 20*time.Second, holdings.ShortestPause/2)
		w.run(time.Minute)
		for _, n := range owners[:item.Quorum] {
			n.store(0, oldItem, true)
		}
		w.shards[0].published |= oldItem
		w.disturb(0, 0)
		w.await(t, item.Copies, repairTime)
	})
}
