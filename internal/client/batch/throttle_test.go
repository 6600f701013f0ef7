package batch

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/larchain/query"
)

func TestSlotsGoInOrderHoweverGoroutinesStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		targets := make([]query.Target, 20)
		turns := slices.Collect(inTurn(slices.Values(targets), nil))
		slots := newThrottle(1)
		var order []int
		var wg sync.WaitGroup
		for i, place := range slices.Backward(turns) {
			wg.Go(func() {
				_ = slots.do(t.Context(), place, func() error {
					order = append(order, i)
					return nil
				})
			})
			synctest.Wait()
		}
		wg.Wait()
		if len(order) != len(turns) || !slices.IsSorted(order) {
			t.Errorf("fetches ran in the order %v", order)
		}
	})
}
