//go:build open

package sim

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/way"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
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

func TestTricklersAddNoTimeToARescue(t *testing.T) { rescueAmongTricklers(t, way.Width{}, 0) }

// Recruits that the last holder has refused as busy do not ask it again for minutes.
func TestAWholeRegionOfTricklersDoesNotHoldUpASlowLastHolder(t *testing.T) {
	rescueAmongTricklers(t, way.Whole, audit.Allowance(0))
}

// Nineteen of 24 hosts turn deniers, and get the items again before the last honest ones do.
func TestALastCopyIsRescuedInTimeWhenAWholeRegionTurnsDeniers(t *testing.T) {
	o := calmBackfill
	o.region = way.Whole
	each(t, 0, o, func(t *testing.T, w *world) {
		w.emptyAllBut(1, deny)
		w.mustRescue(t, firstItems, rescueTime)
	}, 38)
}

func TestASlowLastHolderThatDoesNotKnowItsSpeedNeedsOnlyItsLinesTime(t *testing.T) {
	rescueFromASlowHolder(t, false)
}
