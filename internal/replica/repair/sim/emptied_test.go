package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

// emptyAllBut has all but some holders of shard 0 restart without it, while a bridge fills the other shards for over 4 minutes.
// They answer pings, and have no claim that could be seen to shrink or fail an audit.
func (w *world) emptyAllBut(keep int, after behaviour) {
	for shard := item.Shard(1); int(shard) < len(w.shards); shard++ {
		w.backfill(shard, w.owners(shard), laterBlocks, 12*time.Second, time.Second)
	}
	w.run(time.Minute)
	kept := w.owners(0)[:keep]
	for _, n := range w.nodes {
		if n.has(0) != 0 && !slices.Contains(kept, n) {
			n.damage(0, n.has(0))
			n.restart(time.Second)
			n.behaviour = after
		}
	}
}

func TestALastCopyIsRescuedDuringABackfillWhenOwnersClaimNothing(t *testing.T) {
	t.Parallel()
	for name, after := range map[string]behaviour{"wiped": honest, "denying": deny} {
		t.Run(name, func(t *testing.T) {
			each(t, 4, calmBackfill, func(t *testing.T, w *world) {
				w.emptyAllBut(1, after)
				w.mustRescue(t, firstItems, rescueTime)
			})
		})
	}
}

func TestALastCopyIsAlwaysRescuedInTimeWhenAllOtherOwnersTurnDeniers(t *testing.T) {
	t.Parallel()
	each(t, 20, calmBackfill, func(t *testing.T, w *world) {
		w.emptyAllBut(1, deny)
		w.mustRescue(t, firstItems, rescueTime)
	}, 38, 54)
}

// This seed leaves three honest hosts, too few for a quorum.
func TestALastCopyReachesEveryHonestHostInTimeAmongDeniers(t *testing.T) {
	t.Parallel()
	each(t, 0, calmBackfill, func(t *testing.T, w *world) {
		w.emptyAllBut(1, deny)
		w.run(rescueTime)
		for _, n := range w.nodes {
			if n.behaviour == honest && n.has(0)&firstItems != firstItems {
				t.Errorf("%v lacks the items%s", n, w.describe(0))
			}
		}
	}, 67)
}

func TestWipedOwnersAreRefilledDuringABackfill(t *testing.T) {
	t.Parallel()
	each(t, 4, calmBackfill, func(t *testing.T, w *world) {
		w.emptyAllBut(item.Quorum, honest)
		if w.run(2 * time.Minute); w.having(0, firstItems) < item.Copies {
			t.Errorf("%d hosts have the items%s", w.having(0, firstItems), w.describe(0))
		}
	})
}
