//go:build open

package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestHeavyShardsNeedLineTimeOnlyForLastCopies(t *testing.T) {
	// These seeds are in time for other shards.
	lateShards := map[uint64]item.Shard{3: 127, 14: 113}
	each(t, 0, heavyShards, func(t *testing.T, w *world) {
		survivor, _ := w.strand(cmp.Or(lateShards[w.seed], w.target()))
		if survivor == nil {
			t.Skip("these deaths would lose a shard")
		}
		survivor.speed = 10e6 / 8
		w.excuseAll(w.lineTime())
		w.await(t, item.Quorum, rescueTime+w.lineTime())
	}, slices.Concat(slices.Collect(maps.Keys(lateShards)), lateSeeds, []uint64{7, 11, 15, 29, 38})...)
}

func TestTricklersAddNoTimeToARescue(t *testing.T) { rescueAmongTricklers(t, 0) }

func TestASlowLastHolderThatDoesNotKnowItsSpeedNeedsOnlyItsLinesTime(t *testing.T) {
	rescueFromASlowHolder(t, false)
}
