package transport_test

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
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

// keepReading has callers read replies of a size from the server, one after another. It returns how many have come, and failed.
func keepReading(t *testing.T, callers []*transport.Endpoint, size int, span time.Duration) (came, failed int) {
	var good, bad atomic.Int64
	var tasks sync.WaitGroup
	for _, caller := range callers {
		tasks.Go(func() {
			for began := time.Now(); time.Since(began) < span; {
				if _, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size)}); err != nil {
					bad.Add(1)
					time.Sleep(time.Second)
				} else {
					good.Add(1)
				}
			}
		})
	}
	tasks.Wait()
	return int(good.Load()), int(bad.Load())
}

func TestASlowUplinkIsNotFlooded(t *testing.T) {
	for _, kbit := range []netsim.Rate{100, 200, 500, 1000, 3000} {
		for _, queue := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond} {
			for _, count := range []int{1, 3, 12} {
				for _, size := range []int{30_000, 300_000} {
					run(t, fmt.Sprintf("%04d kbit/%v/%02d callers/%06d", kbit, queue, count, size), func(t *testing.T) {
						line := netsim.Access{Up: kbit * 1000, Down: 20 * netsim.Mbit, Queue: max(queue, time.Second*30/time.Duration(kbit))}
						n := netsim.New(ownLines{link(100, netsim.Path{Delay: 20 * time.Millisecond}), map[netip.AddrPort]netsim.Access{serverAddr: line}}, 1)
						server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
						var callers []*transport.Endpoint
						for i := range count {
							callers = append(callers, start(t, n, callerAddr(i), transport.Config{}, nil))
						}
						began := time.Now()
						came, failed := keepReading(t, callers, size, 3e6*8*time.Second/time.Duration(line.Up))
						speed, _ := server.Load()
						t.Logf("RES %s use %.2f sent %.2f failed %d/%d speed %.2f", t.Name(), float64(came*size*8)/time.Since(began).Seconds()/float64(line.Up), float64(server.Stats().Sent)/float64(came*size), failed, came, float64(speed*8)/float64(line.Up))
					})
				}
			}
		}
	}
}

func TestNoiseIsNotTakenForASlowUplink(t *testing.T) {
	for _, loss := range []float64{0.05, 0.1, 0.2, 0.3} {
		run(t, fmt.Sprint(loss), func(t *testing.T) {
			n := netsim.New(link(20, netsim.Path{Delay: 20 * time.Millisecond, Loss: loss}), 1)
			start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
			var callers []*transport.Endpoint
			for i := range 3 {
				callers = append(callers, start(t, n, callerAddr(i), transport.Config{}, nil))
			}
			came, failed := keepReading(t, callers, 300_000, 2*time.Minute)
			t.Log("RES", t.Name(), came, failed)
		})
	}
}
