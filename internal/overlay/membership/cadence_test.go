package membership

import (
	"testing"
	"time"
)

// Anyone can ask to be known under new keys. If that counted as growth, the member would never measure its place.
func TestCallersThatLeaveATableNoLongerAreNoGrowth(t *testing.T) {
	t.Parallel()
	pace := cadence{wait: round}
	pace.copied(500, 0, false)
	if pace.next(500, homeSize); pace.growing {
		t.Error("the table counts as growing")
	}
}

func TestRoundsStayQuickOnlyWhileALargeTableGrows(t *testing.T) {
	t.Parallel()
	for length, want := range map[int]time.Duration{10_100: round / 4, 10_000: round} {
		pace := cadence{whole: true, wait: round}
		pace.copied(10_000, 100, false)
		if pace.next(length, 0); !pace.whole || pace.wait != want {
			t.Errorf("at a length of %d, the next round is whole: %v, and comes after %v", length, pace.whole, pace.wait)
		}
	}
}
