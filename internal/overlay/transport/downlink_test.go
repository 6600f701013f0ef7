package transport_test

import (
	"bytes"
	"fmt"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func TestASlowReaderHoldsItsReplyBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := pair(t, link(100, netsim.Path{Delay: 10 * time.Millisecond, Loss: 0.003}), serveContent)
		s := client.Open(t.Context(), to, transport.Ask{Body: sized(transport.MaxReply)})
		defer s.Close()
		time.Sleep(time.Minute)
		if p := s.Progress(); p.Received > 1024*transport.MaxDatagram || !p.Paused {
			t.Errorf("for a reader that has read nothing: %+v", p)
		}
		if body, err := io.ReadAll(s); err != nil || !bytes.Equal(body, content(transport.MaxReply)) {
			t.Errorf("then got %d bytes, error %v", len(body), err)
		}
	})
}

// run is a subtest on a simulated clock.
func run(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func home(mbit netsim.Rate) lines {
	caller := netsim.Access{Up: 10 * netsim.Mbit, Down: mbit * netsim.Mbit, Queue: 100 * time.Millisecond}
	return lines{link(100, netsim.Path{Delay: 25 * time.Millisecond, Loss: 0.003}), caller}
}

// readFor keeps a read going to each peer. It returns the bytes that arrived within the span,
// and how many were sent for each that was read.
func readFor(t *testing.T, span time.Duration, client *transport.Endpoint, servers []*transport.Endpoint, to []transport.Contact) (arrived, overhead float64) {
	const size = 130_000
	var reads, sent atomic.Int64
	var tasks sync.WaitGroup
	received := client.Stats().Received
	for i, server := range servers {
		tasks.Go(func() {
			before := server.Stats().Sent
			for began := time.Now(); time.Since(began) < span; reads.Add(1) {
				if _, err := client.Do(t.Context(), to[i], transport.Ask{Body: sized(size), Expect: size}); err != nil {
					t.Error(err)
				}
			}
			sent.Add(int64(server.Stats().Sent - before))
		})
	}
	time.Sleep(span)
	arrived = float64(client.Stats().Received - received)
	tasks.Wait()
	return arrived, float64(sent.Load()) / float64(reads.Load()*size)
}

func TestManyCallsFillTheDownlinkAndNoMore(t *testing.T) {
	for _, mbit := range []netsim.Rate{5, 15, 50, 100, 200} {
		run(t, fmt.Sprint(mbit, " Mbit"), func(t *testing.T) {
			client, servers, to := peers(t, home(mbit), 32)
			line, span := float64(mbit)*1e6/8, 250*time.Second/time.Duration(max(mbit, 25))
			for _, learned := range []bool{false, true} {
				arrived, overhead := readFor(t, span, client, servers, to)
				share, measured := arrived/span.Seconds()/line, float64(client.Downlink())/line
				t.Logf("%.2f of the line was used, %.2f times the replies were sent, and it was measured as %.2f", share, overhead, measured)
				if learned && (share < 0.85 || overhead > 1.2 || measured < 0.85 || measured > 1.15) {
					t.Fail()
				}
			}
		})
	}
}

// The oldest call and the urgent one should each take under half as long as the last in turn. A lost ask, or
// a probe of the line that overflows its router, delays one of them by more in up to 3 rounds of 1,000.
func TestTheDownlinkGoesToTheUrgentAndTheOld(t *testing.T) {
	const calls, rounds, maxMisses = 12, 100, 5
	var oldest, urgent, last time.Duration
	misses := 0
	for range rounds {
		synctest.Test(t, func(t *testing.T) {
			took := timeCallsInTurn(t, calls)
			oldest, urgent, last = oldest+took[0], urgent+took[calls-1], last+took[calls-2]
			if max(took[0], took[calls-1]) > took[calls-2]/2 {
				misses++
				t.Log(took)
			}
		})
	}
	t.Logf("%d misses; on average the oldest took %v, the urgent one %v, and the last %v", misses, oldest/rounds, urgent/rounds, last/rounds)
	if misses > maxMisses || max(oldest, urgent) > last/3 {
		t.Fail()
	}
}

// timeCallsInTurn opens long calls one after another, on a line that has been measured. The last is a client's.
func timeCallsInTurn(t *testing.T, calls int) []time.Duration {
	client, servers, to := peers(t, home(15), calls)
	readFor(t, 2*time.Second, client, servers, to)
	took := make([]time.Duration, calls)
	var tasks sync.WaitGroup
	for i := range calls {
		ask := transport.Ask{Body: sized(200_000)}
		if i == calls-1 {
			ask.Class = transport.Client
		}
		s, began := client.Open(t.Context(), to[i], ask), time.Now()
		tasks.Go(func() {
			if _, err := s.Finish(); err != nil {
				t.Error(err)
			}
			took[i] = time.Since(began)
		})
		time.Sleep(time.Millisecond)
	}
	tasks.Wait()
	return took
}

// A smallBuffer holds what Linux gives by default, and its reader waits for a signal.
type smallBuffer struct {
	*netsim.Conn
	awake chan struct{}
}

const usualBuffer = 2 * 212_992 / 2304 * transport.MaxDatagram

func (smallBuffer) ReadBuffer() int { return usualBuffer }

func (c smallBuffer) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	<-c.awake
	return c.Conn.ReadFromUDPAddrPort(b)
}

func TestFirstFlightsFitTheSocketTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 8
		n := netsim.New(link(1000, netsim.Path{Delay: 50 * time.Millisecond}), 1)
		conn, _ := n.Listen(clientAddr, netsim.Client)
		awake := make(chan struct{})
		client := transport.New(smallBuffer{conn, awake}, transport.Config{})
		defer client.Close()
		defer close(awake)
		for i := range calls {
			server := start(t, n, callerAddr(i), transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
			client.Accept(callerAddr(i), server.Invite(clientAddr))
			defer client.Open(t.Context(), transport.Contact{Addr: callerAddr(i)}, transport.Ask{Body: sized(150_000)}).Close()
		}
		time.Sleep(300 * time.Millisecond)
		// Each call may also draw a short reply.
		if got := conn.Stats().ReceivedBytes; got > usualBuffer+calls*3*transport.MaxDatagram || got < 150_000 {
			t.Errorf("%d bytes came for a buffer of %d", got, usualBuffer)
		}
	})
}
