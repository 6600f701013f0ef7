//go:build open

package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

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
	}, append(slices.Collect(maps.Keys(lateShards)), lateSeeds...)...)
}

func TestTricklersAddNoTimeToARescue(t *testing.T) { rescueAmongTricklers(t, 0) }

// Whatever its line has not sent by then is lost if the holder dies.
func TestASlowLastHolderNeedsOnlyItsLinesTime(t *testing.T) {
	each(t, 16, options{peers: 24, shardBits: 3, bundleSize: 170_000, liars: 0.2}, func(t *testing.T, w *world) {
		survivor, _ := w.strand(w.anyShard())
		if survivor == nil {
			t.Skip("these deaths would lose a shard")
		}
		survivor.speed = slowSpeed
		w.excuseAll(survivor.slowLineTime())
		began, least := w.now, w.lineTime()+pingRound+pingTimeout
		if w.await(t, 2, time.Hour); w.now-began > least+least/10 {
			t.Errorf("second copies took %v, and the deaths' notice and the line need %v", w.now-began, least)
		}
	}, 24, 32, 38, 59)
}
