package transport_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A starved socket is that of a process which runs for 5 ms at a time, and then waits up to 400 ms for its core.
type starved struct {
	*netsim.Conn
	random *rand.Rand
	until  time.Time
}

func (s *starved) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := s.Conn.ReadFromUDPAddrPort(b)
	if time.Now().After(s.until) {
		time.Sleep(time.Duration(s.random.IntN(400)) * time.Millisecond)
		s.until = time.Now().Add(5 * time.Millisecond)
	}
	return n, from, err
}

func TestStarvedCallersDoNotTalkTheLinkDown(t *testing.T) {
	for seed := range uint64(6) {
		run(t, fmt.Sprint(seed), func(t *testing.T) {
			n := netsim.New(ownLines{link(100, netsim.Path{Delay: 40 * time.Millisecond, Loss: 0.003}), uplinkOf(10_000, 100*time.Millisecond)}, seed)
			server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent), LineSpeed: int(seed%2) * 100e6 / 8}, nil)
			var callers sync.WaitGroup
			for i := range 8 {
				conn, err := n.Listen(callerAddr(i), netsim.Peer)
				if err != nil {
					t.Fatal(err)
				}
				caller := transport.New(&starved{Conn: conn, random: rand.New(rand.NewPCG(seed, uint64(i)))}, transport.Config{})
				defer caller.Close()
				callers.Go(func() {
					random := rand.New(rand.NewPCG(uint64(i), seed))
					for range 12 {
						time.Sleep(time.Duration(random.IntN(8000)) * time.Millisecond)
						size := 50_000 + random.IntN(450_000)
						if _, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size), Expect: size}); err != nil {
							t.Error(err)
						}
					}
				})
			}
			time.Sleep(10 * time.Second)
			mean, least := 0.0, 100.0
			for range 40 {
				time.Sleep(time.Second)
				speed, _ := server.Load()
				mean, least = mean+float64(speed)/125_000/40, min(least, float64(speed)/125_000)
			}
			callers.Wait()
			if t.Logf("a line of 10 Mbit/s was taken for %.1f in the mean, and %.1f at least", mean, least); mean < 8 || mean > 12 {
				t.Fail()
			}
		})
	}
}
