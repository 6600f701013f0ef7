package transport_test

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// ownLines gives some addresses lines of their own.
type ownLines struct {
	netsim.Uniform
	of map[netip.AddrPort]netsim.Access
}

func (l ownLines) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	if access, own := l.of[addr]; own {
		return access
	}
	return l.Access
}

// withCallers starts a server and its callers, on lines of 100 Mbit/s but for those that are given.
func withCallers(t *testing.T, count int, own map[netip.AddrPort]netsim.Access) (server *transport.Endpoint, callers []*transport.Endpoint) {
	n := netsim.New(ownLines{link(100, netsim.Path{Delay: 20 * time.Millisecond}), own}, 1)
	for i := range count {
		callers = append(callers, start(t, n, callerAddr(i), transport.Config{}, nil))
	}
	return start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil), callers
}

func uplinkOf(kbit netsim.Rate, queue time.Duration) map[netip.AddrPort]netsim.Access {
	return map[netip.AddrPort]netsim.Access{serverAddr: {Up: kbit * 1000, Down: 20 * netsim.Mbit, Queue: queue}}
}

// keepReading has callers begin replies of a size for a span, one after another. It returns the bytes of those that came whole, and the kbit/s that this makes.
func keepReading(t *testing.T, callers []*transport.Endpoint, size int, span time.Duration) (bytes, kbit float64) {
	var came atomic.Int64
	var tasks sync.WaitGroup
	began := time.Now()
	for _, caller := range callers {
		tasks.Go(func() {
			for time.Since(began) < span {
				if reply, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size)}); err != nil {
					time.Sleep(time.Second)
				} else {
					came.Add(int64(len(reply.Body)))
				}
			}
		})
	}
	tasks.Wait()
	return float64(came.Load()), float64(came.Load()) * 8 / 1000 / time.Since(began).Seconds()
}

func TestASlowUplinkIsNotFlooded(t *testing.T) {
	for _, line := range []netsim.Rate{100, 200} {
		run(t, fmt.Sprint(line, " kbit"), func(t *testing.T) {
			server, callers := withCallers(t, 12, uplinkOf(line, 500*time.Millisecond))
			keepReading(t, callers, 30_000, 30*time.Second)
			before := server.Stats().Sent
			bytes, kbit := keepReading(t, callers, 30_000, 3*time.Minute)
			share, overhead := kbit/float64(line), float64(server.Stats().Sent-before)/bytes
			if t.Logf("%.2f of the line was used, and %.2f times the replies were sent", share, overhead); share < 0.75 || overhead > 1.6 {
				t.Fail()
			}
		})
	}
}

func TestPiecesThatWaitInARouterAreNotPulledOverAndOver(t *testing.T) {
	run(t, "1 Mbit", func(t *testing.T) {
		_, callers := withCallers(t, 3, uplinkOf(1000, 500*time.Millisecond))
		_, kbit := keepReading(t, callers, 300_000, time.Minute)
		if t.Logf("replies came at %.0f kbit/s", kbit); kbit < 800 {
			t.Fail()
		}
	})
}

func TestSlowCallersDoNotSlowAPeerUnderItsLeastPace(t *testing.T) {
	run(t, "100 kbit", func(t *testing.T) {
		slow := netsim.Access{Up: netsim.Mbit, Down: 100_000, Queue: 300 * time.Millisecond}
		server, callers := withCallers(t, 4, map[netip.AddrPort]netsim.Access{callerAddr(0): slow, callerAddr(1): slow, callerAddr(2): slow})
		var tasks sync.WaitGroup
		defer tasks.Wait()
		tasks.Go(func() { keepReading(t, callers[:3], 30_000, 2*time.Minute) })
		time.Sleep(time.Minute)
		before, _ := server.Load()
		_, kbit := keepReading(t, callers[3:], 100_000, 5*time.Second)
		after, _ := server.Load()
		if t.Logf("a fast caller got %.0f kbit/s, and the peer's estimate went from %d to %d", kbit, before/125, after/125); kbit < 500 || after < 1_000_000/8 {
			t.Fail()
		}
	})
}

func TestSlowPeersOfABackfillLeaveThePaceForFastOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thin := netsim.Access{Down: 3 * netsim.Mbit / 10, Queue: 100 * time.Millisecond}
		lines := uplinkOf(30_000, 100*time.Millisecond)
		lines[callerAddr(0)], lines[callerAddr(1)], lines[callerAddr(2)] = thin, thin, thin
		n := netsim.New(ownLines{link(100, netsim.Path{Delay: 2 * time.Millisecond}), lines}, 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			return transport.Response{Body: serveContent(ctx, req).Body, Class: transport.Backfill}
		})}, nil)
		var callers []*transport.Endpoint
		for i := range 6 {
			callers = append(callers, start(t, n, callerAddr(i), transport.Config{}, nil))
		}
		pull := func(callers []*transport.Endpoint, batches int) time.Duration {
			var tasks sync.WaitGroup
			began := time.Now()
			for _, caller := range callers {
				tasks.Go(func() {
					for range batches {
						if _, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(300_000), Expect: 300_000, Class: transport.Backfill}); err != nil {
							t.Error(err)
						}
					}
				})
			}
			tasks.Wait()
			return time.Since(began)
		}
		before := pull(callers[3:], 12)
		pull(callers[:3], 2)
		after := pull(callers[3:], 12)
		if t.Logf("the fast ones took %v, and after the slow ones %v", before, after); after > before*7/5 {
			t.Fail()
		}
	})
}

func TestCallersAreCongestedOnlyWhileThePaceFalls(t *testing.T) {
	for name, c := range map[string]struct {
		lines map[netip.AddrPort]netsim.Access
		want  int
	}{
		"slow uplink":     {uplinkOf(1500, 100*time.Millisecond), 2},
		"fast uplink":     {nil, 0},
		"one slow caller": {map[netip.AddrPort]netsim.Access{callerAddr(0): {Down: netsim.Mbit, Queue: 100 * time.Millisecond}}, 0},
	} {
		run(t, name, func(t *testing.T) {
			server, callers := withCallers(t, 2, c.lines)
			var reading sync.WaitGroup
			reading.Go(func() { keepReading(t, callers, 500_000, 2*time.Second) })
			most := 0
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				most = max(most, len(server.Congested()))
			}
			reading.Wait()
			time.Sleep(5 * time.Second)
			if after := len(server.Congested()); most != c.want || after > 0 {
				t.Errorf("up to %d callers were congested, and %d afterwards; want %d, and none", most, after, c.want)
			}
		})
	}
}

// crowdOf starts a server that has not measured its link, and has twelve clients ask it for a usual reply 5 ms apart. It returns the wait for those.
func crowdOf(t *testing.T, own map[netip.AddrPort]netsim.Access) (server *transport.Endpoint, callers []*transport.Endpoint, wait func()) {
	n := netsim.New(ownLines{link(100, netsim.Path{Delay: 40 * time.Millisecond}), own}, 1)
	server = start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveClass)}, nil)
	var reads sync.WaitGroup
	for i := range 12 {
		caller := start(t, n, callerAddr(i), transport.Config{}, nil)
		callers = append(callers, caller)
		reads.Go(func() { // most are turned away
			_, _ = caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(80_000), Expect: 80_000, Class: transport.Client})
		})
		time.Sleep(5 * time.Millisecond)
	}
	return server, callers, reads.Wait
}

func TestACrowdSoonShowsAThinUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, _, wait := crowdOf(t, uplinkOf(3000, 100*time.Millisecond))
		defer wait()
		time.Sleep(600 * time.Millisecond)
		if speed, _ := server.Load(); speed < 2_000_000/8 || speed > 4_000_000/8 {
			t.Errorf("a line of 3,000 kbit/s is taken for %d", speed/125)
		}
	})
}

func TestASlowCallerAtTheHeadOfACrowdDoesNotKeepAPeerSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, callers, wait := crowdOf(t, map[netip.AddrPort]netsim.Access{callerAddr(0): {Down: 2 * netsim.Mbit, Queue: 100 * time.Millisecond}})
		wait()
		if _, kbit := keepReading(t, callers[1:], 200_000, 2*time.Second); kbit < 8000 {
			t.Errorf("the others then got %.0f kbit/s", kbit)
		}
	})
}
