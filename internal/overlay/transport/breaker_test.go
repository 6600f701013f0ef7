package transport_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A swarm is peers that pull batches from each other without end, and ping each other.
type swarm struct {
	conns                    []*netsim.Conn
	endpoints                []*transport.Endpoint
	pulled, pings, pingsLate atomic.Int64
}

func startSwarm(t *testing.T, n *netsim.Network, size int, class transport.Class) *swarm {
	const batch = 300_000
	s, zeros := &swarm{}, make([]byte, batch)
	for i := range size {
		conn, _ := n.Listen(crowdAddr(i), netsim.Peer)
		e := transport.New(conn, transport.Config{Handler: transport.HandlerFunc(func(_ context.Context, req transport.Request) transport.Response {
			return transport.Response{Body: zeros[:len(req.Body)*batch]}
		})})
		t.Cleanup(func() { e.Close() })
		s.conns, s.endpoints = append(s.conns, conn), append(s.endpoints, e)
	}
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	repeat := func(i, role int, call func(to transport.Contact)) {
		random := rand.New(rand.NewPCG(uint64(i), uint64(role)))
		tasks.Go(func() {
			for t.Context().Err() == nil {
				time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
				call(transport.Contact{Addr: crowdAddr((i + 1 + random.IntN(min(size-1, 16))) % size)})
			}
		})
	}
	for i, e := range s.endpoints {
		for role := range 2 {
			repeat(i, role, func(to transport.Contact) {
				reply, _ := e.Do(t.Context(), to, transport.Ask{Body: []byte{1}, Class: class})
				s.pulled.Add(int64(len(reply.Body)))
			})
		}
		repeat(i, 2, func(to transport.Contact) {
			s.pings.Add(1)
			began := time.Now()
			if _, err := e.Do(t.Context(), to, transport.Ask{Limit: 1}); err != nil || time.Since(began) > 1500*time.Millisecond {
				s.pingsLate.Add(1)
			}
		})
	}
	return s
}

// watch returns the Mbit/s of whole batches over a span, and the shares of packets that were lost and of pings that were late.
func (s *swarm) watch(span time.Duration) (mbit, lost, late float64) {
	count := func() (counts [5]float64) {
		counts = [...]float64{float64(s.pulled.Load()), float64(s.pingsLate.Load()), float64(s.pings.Load()), 0, 0}
		for _, conn := range s.conns {
			counts[3], counts[4] = counts[3]+float64(conn.Stats().ArrivedPackets), counts[4]+float64(conn.Stats().SentPackets)
		}
		return counts
	}
	a := count()
	time.Sleep(span)
	b := count()
	return (b[0] - a[0]) * 8 / 1e6 / span.Seconds(), 1 - (b[3]-a[3])/(b[4]-a[4]), (b[1] - a[1]) / (b[2] - a[2])
}

// Each peer's share of the line is far under the floor of its own pace. Without the breaker, the
// queue stays full after the line has widened: a sixth of the packets are lost, and every ping is late.
func TestManyPeersShareOneBottleneck(t *testing.T) { shareOneBottleneck(t, transport.Background) }

// Behind one congested line live holders seem dead, so that is when most pulls are rescues.
func TestRescuesShareOneBottleneckToo(t *testing.T) { shareOneBottleneck(t, transport.LastCopy) }

func shareOneBottleneck(t *testing.T, class transport.Class) {
	synctest.Test(t, func(t *testing.T) {
		const peers, narrow, wide = 100, 8, 30
		n := netsim.NewCoarse(link(50, netsim.Path{Delay: 30 * time.Millisecond}), 1, 5*time.Millisecond)
		n.Narrow(narrow*netsim.Mbit, time.Second)
		s := startSwarm(t, n, peers, class)
		time.Sleep(time.Minute)
		n.Narrow(wide*netsim.Mbit, time.Second)
		time.Sleep(20 * time.Second)
		mbit, lost, late := s.watch(30 * time.Second)
		if t.Logf("%.1f of %d Mbit/s, with %.2f lost and %.2f of the pings late", mbit, wide, lost, late); mbit < 0.7*wide || lost > 0.05 || late > 0.1 {
			t.Fail()
		}
	})
}

func TestAPeerThatHoldsItsUpkeepBackStillReadsForClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		n := netsim.NewCoarse(link(50, netsim.Path{Delay: 30 * time.Millisecond}), 1, 5*time.Millisecond)
		n.Narrow(2*netsim.Mbit, time.Second)
		s := startSwarm(t, n, 20, transport.Background)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		time.Sleep(30 * time.Second)
		n.Narrow(0, 0)
		e, began := s.endpoints[0], time.Now()
		if _, err := e.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size), Class: transport.Client}); err != nil || time.Since(began) > 5*time.Second || !e.HeldBack() {
			t.Errorf("a read took %v, with error %v; held back: %v", time.Since(began), err, e.HeldBack())
		}
	})
}
