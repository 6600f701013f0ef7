package fetch

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

func TestADripIsTakenOverWholeAndASlowLineInPart(t *testing.T) {
	const parts, partSize = 100, 2000
	offer := wire.Offer{Speed: 1_250_000, Sizes: slices.Repeat([]int{partSize}, parts)}
	all, now := span{0, parts}, time.Now()
	first := &transfer{holder: &holder{Offer: offer, rtt: 60 * time.Millisecond, flight: parts * partSize}, asked: all, wanted: all}
	other := &holder{Offer: offer, rtt: 100 * time.Millisecond, flight: parts * partSize}
	// It is 20 ms since the first piece came.
	takeOver := func(received int, last time.Time) int {
		p := transport.Progress{Received: received, Total: parts * partSize, First: now.Add(-20 * time.Millisecond), Last: last}
		at, _ := split(first, judge(first.holder, all, 80*time.Millisecond, p, now, margin), other)
		return at
	}
	if at := takeOver(1195, now.Add(-20*time.Millisecond)); at != 0 {
		t.Errorf("a holder that has sent one piece keeps %d parts", at)
	}
	if at := takeOver(15_000, now); at < parts/4 || at == parts {
		t.Errorf("a holder that sends at 5 Mbit/s keeps %d of %d parts", at, parts)
	}
}
