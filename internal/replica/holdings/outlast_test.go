package holdings

import (
	"testing"
	"time"
)

func TestAReplyThatOutlastsItsBookingGivesWay(t *testing.T) {
	var u Uplink
	began := time.Now()
	u.Book(began, 75_000, Demand{Pull: Pull{Shard: 1}, Copies: 8}, 3_000_000)
	if _, ok := u.Displaced(began.Add(45*time.Second), 25_000, Demand{Pull: Pull{Shard: 2}, Copies: 1}); !ok {
		t.Error("a last copy waits for it")
	}
}
