package netsim_test

import (
	"math"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
)

func TestARouterAdmitsOnlyAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 1)
		home, called, stranger := listen(t, n, 1), listen(t, n, 2), listen(t, n, 3)
		home.BehindRouter()
		expect := func(from *netsim.Conn, admitted uint64, why string) {
			t.Helper()
			before := home.Stats().ReceivedPackets
			_, _ = from.WriteToUDPAddrPort([]byte{1}, host(1))
			time.Sleep(5 * ms)
			if got := home.Stats().ReceivedPackets - before; got != admitted {
				t.Errorf("%s: %d packets came in, want %d", why, got, admitted)
			}
		}
		expect(called, 0, "before any call")
		_, _ = home.WriteToUDPAddrPort([]byte{1}, host(2))
		expect(called, 1, "an answer")
		expect(stranger, 0, "a stranger")
		time.Sleep(119 * time.Second)
		expect(called, 1, "a late answer")
		time.Sleep(time.Second)
		expect(called, 0, "after 2 minutes, which packets from outside do not prolong")
		if got := home.Stats().ArrivedPackets; got != 5 {
			t.Errorf("%d of 5 packets count as arrived", got)
		}
	})
}

func TestCitiesFollowDistance(t *testing.T) {
	model := netsim.Cities{WAN: netsim.WAN{Seed: 1}}
	trips := map[[2]netsim.Region][]time.Duration{}
	for i := range 20_000 {
		a, b := host(2*i), host(2*i+1)
		there, back := model.Between(a, b), model.Between(b, a)
		if (there.Delay - back.Delay).Abs() > time.Microsecond {
			t.Fatalf("%v one way, and %v back", there.Delay, back.Delay)
		}
		pair := [2]netsim.Region{model.SiteOf(a).Region, model.SiteOf(b).Region}
		trips[pair] = append(trips[pair], 2*there.Delay)
	}
	for pair, want := range map[[2]netsim.Region][2]time.Duration{
		{netsim.EU, netsim.EU}: {30 * ms, 50 * ms}, {netsim.EU, netsim.NA}: {120 * ms, 160 * ms}, {netsim.NA, netsim.Asia}: {190 * ms, 250 * ms},
	} {
		slices.Sort(trips[pair])
		if median := trips[pair][len(trips[pair])/2]; median < want[0] || median > want[1] {
			t.Errorf("the median round trip of %v is %v, want within %v", pair, median, want)
		}
	}
}

func TestAMobileLineLosesInBursts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packets, gap = 100_000, 700 * time.Microsecond // just under 15 Mbit/s
		model := netsim.Mobile{Model: netsim.LAN(), Share: 1, IsClient: func(a netip.AddrPort) bool { return a == host(2) }}
		if trip := 2 * model.Between(host(1), host(2)).Delay; trip < 20*ms || trip > 40*ms {
			t.Errorf("the line adds %v to a round trip", trip)
		}
		n := netsim.New(model, 1)
		peer, client := listen(t, n, 1), listen(t, n, 2)
		defer client.Close()
		arrived := make([]bool, packets)
		go func() {
			for b := make([]byte, 3); ; {
				if _, _, err := client.ReadFromUDPAddrPort(b); err != nil {
					return
				}
				arrived[int(b[0])<<16|int(b[1])<<8|int(b[2])] = true
			}
		}()
		for i, b := 0, make([]byte, 1200); i < packets; i++ {
			b[0], b[1], b[2] = byte(i>>16), byte(i>>8), byte(i)
			_, _ = peer.WriteToUDPAddrPort(b, host(2))
			time.Sleep(gap)
		}
		time.Sleep(time.Second)
		synctest.Wait()
		var lost, bursts float64
		for i := 1; i < packets; i++ {
			if !arrived[i] {
				if lost++; arrived[i-1] {
					bursts++
				}
			}
		}
		if math.Abs(lost/packets-0.01) > 0.003 || lost/bursts < 4 || lost/bursts > 8 {
			t.Errorf("%.0f of %d packets were lost, in %.0f bursts", lost, packets, bursts)
		}
	})
}
