package membership

import "testing"

// Anyone can ask to be known under new keys. If that counted as growth, the member would never measure its place.
func TestCallersThatLeaveATableNoLongerAreNoGrowth(t *testing.T) {
	t.Parallel()
	pace := cadence{wait: round}
	pace.copied(500, 0, false)
	if pace.next(500, homeSize); pace.growing {
		t.Error("the table counts as growing")
	}
}
