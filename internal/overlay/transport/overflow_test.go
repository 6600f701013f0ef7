package transport

import (
	"net/netip"
	"testing"
	"time"
)

func TestADownlinkIsFullWhenManyHostsLoseWholeTrains(t *testing.T) {
	const line = 600_000
	for losers, full := range map[byte]bool{1: false, 12: true} {
		d, now := newDownlink(0, 1<<20), time.Now()
		d.meter = speedometer{best: line, latest: line}
		for host := range byte(12) {
			for range 10 {
				d.hosts.sent(netip.AddrFrom4([4]byte{127, 0, 0, host}))
			}
		}
		for host := range losers {
			d.lost(netip.AddrFrom4([4]byte{127, 0, 1, host}), 120/int(losers), now)
		}
		if d.pace < line != full {
			t.Errorf("after %d hosts have lost all that they sent, the pace is %d", losers, d.pace)
		}
	}
}
