package serve

import (
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// The link is always full. Forty hosts ask every second, and one every 45.
func TestTurnsKeepToTheirShareAndComeToEveryHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const speed, size, seconds = 125_000, 30_000, 600
		turns, sent := newTurns(), 0
		var had [41]int
		for second := range seconds {
			for host := range had {
				req := transport.Request{From: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(host), 1}), 1), Proved: true, Speed: speed, Wait: time.Second}
				if (host < 40 || second%45 == 0) && turns.admits(req, 0) && turns.admits(req, size) {
					had[host]++
					sent += size
				}
			}
			if second < 20 && sent > 0 {
				t.Fatalf("a host had a turn after %d s", second)
			}
			time.Sleep(time.Second)
		}
		if sent > speed*seconds/7 {
			t.Errorf("turns took %d%% of the link", 100*sent/(speed*seconds))
		}
		for host, count := range had {
			if count < 4 {
				t.Errorf("host %d had %d turns", host, count)
			}
		}
	})
}
