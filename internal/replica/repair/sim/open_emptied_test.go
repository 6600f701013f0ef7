//go:build open

package sim

import "testing"

func TestALastCopyIsAlwaysRescuedInTimeWhenAllOtherOwnersTurnDeniers(t *testing.T) {
	each(t, 20, calmBackfill, func(t *testing.T, w *world) {
		w.emptyAllBut(1, deny)
		w.mustRescue(t, firstItems, rescueTime)
	}, 54, 67)
}
