package gateway

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
)

func TestASearchThatMovesSlowlyNamesAShorterRange(t *testing.T) {
	for pause, want := range map[time.Duration]query.Reason{2800 * time.Millisecond: query.TooLarge, 300 * time.Millisecond: query.Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			defer cancel()
			progress := newRangeProgress(ctx, query.Filter{From: 1, To: 20})
			for block := range uint64(2) {
				time.Sleep(pause)
				progress.done(block + 1)
			}
			<-ctx.Done()
			if err := progress.explain(ctx, query.Refuse(query.Unavailable, "block 3")); !errors.Is(err, want) {
				t.Errorf("after two blocks of %v each: %v", pause, err)
			}
		})
	}
}
