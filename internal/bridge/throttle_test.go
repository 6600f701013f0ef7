package bridge

import (
	"testing"
	"time"
)

func TestThrottleFindsWhatPeersKeepUpWith(t *testing.T) {
	const farAway, perOffer = 250 * time.Millisecond, 4 * time.Millisecond
	for _, tc := range []struct {
		name        string
		reaction    func(n, open int) time.Duration
		least, most int
	}{
		{"far peers", func(int, int) time.Duration { return farAway }, maxOffers, maxOffers},
		{"one in ten drags", func(n, _ int) time.Duration {
			if n%10 == 0 {
				return time.Minute
			}
			return 100 * time.Millisecond
		}, maxOffers, maxOffers},
		{"a queue that grows with each offer", func(_, open int) time.Duration { return time.Duration(open) * perOffer }, 15, 45},
	} {
		th := throttle{offers: firstOffers}
		for n := range 5000 {
			th.observe(tc.reaction(n, th.limit()))
		}
		if got := th.limit(); got < tc.least || got > tc.most {
			t.Errorf("%s: %d offers are open, want %d to %d", tc.name, got, tc.least, tc.most)
		}
	}
}
