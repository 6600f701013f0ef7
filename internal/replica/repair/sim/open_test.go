//go:build open

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestIdleRecruitsHoldUpNoRescueOnHardSeeds(t *testing.T) {
	for _, seed := range []uint64{20, 91} {
		for _, squatters := range []int{4, 7} {
			t.Run(fmt.Sprint(seed, " ", squatters), func(t *testing.T) {
				t.Parallel()
				w := newWorld(options{seed: seed, peers: 100, shardBits: 5, bundleSize: 170_000})
				shard := w.anyShard()
				w.strand(shard)
				for _, c := range closest(nil, w.table, w.shardBits.Point(shard), 0, w.peers) {
					if n := w.byID[c.ID]; n.up && n.has(shard) == 0 && len(n.shards) > 0 && len(w.squatters()) < squatters {
						n.behaviour = squat
						w.backfill(n.shards[0], []*node{n}, laterBlocks, 5*time.Second, time.Second)
					}
				}
				w.excuseAll(auditTime)
				w.await(t, item.Quorum, rescueTime+w.lineTime())
			})
		}
	}
}

func TestAMassDeathHoldsBackNoRescue(t *testing.T) {
	each(t, 4, options{peers: 100, shardBits: 3, bundleSize: 20_000}, func(t *testing.T, w *world) {
		survivor, _ := w.strand(w.anyShard())
		for i, n := range w.nodes {
			if n.up && n != survivor && i%4 != 0 {
				n.die()
			}
		}
		w.await(t, item.Quorum, rescueTime+w.lineTime())
	})
}
