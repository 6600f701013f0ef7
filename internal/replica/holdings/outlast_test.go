package holdings

import (
	"testing"
	"time"
)

func TestAReplyThatOutlastsItsBookingGivesWay(t *testing.T) {
	var u Uplink
	began := time.Now()
	u.Book(began, 75_000, Demand{Pull: Pull{Shard: 1}, Copies: 8}, 3_000_000)
	for _, later := range []time.Duration{45 * time.Second, 3 * time.Minute} {
		if _, ok := u.Displaced(began.Add(later), 25_000, 1_900_000, Demand{Pull: Pull{Shard: 2}, Copies: 1}); !ok {
			t.Errorf("after %v a last copy waits for it", later)
		}
	}
}
