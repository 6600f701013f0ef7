package pipeline

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestResultsKeepTheirOrderWhileWorkOverlaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		seconds := []time.Duration{3, 1, 2, 1, 1, 3}
		sleep := func(_ context.Context, s time.Duration) time.Duration {
			time.Sleep(s * time.Second)
			return s
		}
		start := time.Now()
		if got := slices.Collect(Map(t.Context(), slices.Values(seconds), 3, sleep)); !slices.Equal(got, seconds) {
			t.Errorf("got %v, want %v", got, seconds)
		}
		// The first holds back the second three, which a window of 3 allows no sooner.
		if took := time.Since(start); took != 6*time.Second {
			t.Errorf("took %v, want 6s", took)
		}
	})
}

func TestBreakingCancelsAndWaits(t *testing.T) {
	var ended atomic.Int32
	work := func(ctx context.Context, i int) int {
		if i > 0 {
			<-ctx.Done()
		}
		ended.Add(1)
		return i
	}
	for range Map(t.Context(), slices.Values([]int{0, 1, 2, 3, 4}), 3, work) {
		break
	}
	if ended.Load() != 3 {
		t.Errorf("%d calls ended, want the 3 of the window", ended.Load())
	}
}
