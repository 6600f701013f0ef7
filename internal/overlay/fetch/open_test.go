//go:build open

package fetch_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAStoredBlockIsServedAsSoonAsAnOverloadEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		stop := turnAway(w.peers)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		want := fetch.Want{Key: item.BundleKey(0)}
		for range 4 {
			if _, err := c.Get(ctx, want); err == nil {
				t.Fatal("a swamped network served a block")
			}
		}
		stop()
		if _, err := c.Get(ctx, want); err != nil {
			t.Errorf("with every peer idle again: %v", err)
		}
	})
}
