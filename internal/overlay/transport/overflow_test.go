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

// A queue's first sample may span a lull. Late news of an overflow then cuts the pace to less than the line carries.
func TestAPaceThatWasCutByALowSampleSoonRecovers(t *testing.T) {
	const line, low = 6_000_000, 4_500_000
	for _, c := range []struct{ then, least, most int }{
		{line, line, line * 11 / 10},
		{low, low, low * 11 / 10}, // that sample was right
	} {
		d, now := newDownlink(0, 1<<20), time.Now()
		d.waiting = []*booking{{}}
		carry := func(speed int, span time.Duration) {
			for end := now.Add(span); now.Before(end); {
				now = now.Add(timeFor(dataPayload, speed))
				d.fill(now)
				d.measure(now)
			}
		}
		overflow := func(host byte) {
			d.lost(netip.AddrFrom4([4]byte{10, 0, 0, host}), tallyPieces, now)
		}
		carry(line, lineQueue/2)
		overflow(1)
		carry(line/2, lineQueue/2+sampleTime)
		carry(low, tallyTime)
		overflow(2)
		if d.pace > low || !d.losers[1].IsValid() {
			t.Fatalf("two overflows leave a pace of %d", d.pace)
		}
		carry(c.then, 2*lineQueue) // the router's queue drains
		if d.pace < c.then*5/6 || d.pace > c.then {
			t.Errorf("a line has shown a speed of %d, and the pace is %d", c.then, d.pace)
		}
		for range 300 {
			carry(min(d.pace, c.then), sampleTime)
		}
		if d.pace < c.least || d.pace > c.most {
			t.Errorf("on a line of %d, the pace is %d three seconds after the cut", c.then, d.pace)
		}
	}
}
