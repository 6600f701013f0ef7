//go:build open

package fetch

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Each turn may hold 16 MB, and a peer's memory has room for two. See journal/bugs/peer-passes-its-memory.md.
func TestRescuesFromSlowSourcesHoldTwoLargeItemsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		large := NewLarge()
		var held atomic.Int32
		for range 4 {
			go func() {
				if turn := (Turn{Of: large}); turn.Press(ctx) == nil {
					held.Add(1)
				}
			}()
		}
		if <-ctx.Done(); held.Load() > 2 {
			t.Errorf("%d are in hand", held.Load())
		}
	})
}
