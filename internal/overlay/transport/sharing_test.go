package transport_test

import (
	"context"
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

func callerAddr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 3, 0, byte(i)}), 1)
}

func serveBatches(context.Context, transport.Request) transport.Response {
	return transport.Response{Body: make([]byte, 1<<20), Class: transport.Background}
}

// pullBatches calls the server back to back until ctx ends.
func pullBatches(ctx context.Context, t *testing.T, caller *transport.Endpoint) {
	for ctx.Err() == nil {
		stream := caller.Open(ctx, transport.Contact{Addr: serverAddr}, transport.Ask{})
		if _, err := io.Copy(io.Discard, stream); err != nil && ctx.Err() == nil {
			t.Error(err)
		}
		stream.Close()
	}
}

// mbitOver returns the speed at which an endpoint receives over the next ten seconds.
func mbitOver(e *transport.Endpoint) float64 {
	before := e.Stats().Received
	time.Sleep(10 * time.Second)
	return float64(e.Stats().Received-before) * 8 / 1e7
}

// The neighbour keeps a fixed number of packets on their way, as TCP does between losses.
func TestBackgroundYieldsToANeighbourAndComesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay, inFlight = 30 * time.Millisecond, 230
		n := netsim.New(link(20, netsim.Path{Delay: delay}), 1)
		home, _ := n.Listen(serverAddr, netsim.Peer)
		far, _ := n.Listen(callerAddr(0), netsim.Peer)
		defer transport.New(home, transport.Config{Handler: transport.HandlerFunc(serveBatches)}).Close()
		caller := start(t, n, clientAddr, transport.Config{}, nil)
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		defer tasks.Wait()
		defer stop()
		tasks.Go(func() { pullBatches(ctx, t, caller) })
		time.Sleep(3 * time.Second)

		send := func() { _, _ = home.WriteToUDPAddrPort(make([]byte, transport.MaxDatagram), callerAddr(0)) }
		tasks.Go(func() {
			for {
				if _, _, err := far.ReadFromUDPAddrPort(nil); err != nil {
					return
				}
				time.AfterFunc(delay, send)
			}
		})
		for range inFlight {
			send()
			time.Sleep(10 * time.Millisecond)
		}
		beside := mbitOver(caller)
		_ = far.Close()
		time.Sleep(10 * time.Second)
		alone := mbitOver(caller)
		if t.Logf("of 20 Mbit/s, %.1f beside a neighbour and %.1f after it", beside, alone); beside < 1 || beside > 4 || alone < 14 {
			t.Fail()
		}
	})
}

// crowded gives one caller a slow line with a deep queue.
type crowded struct{ netsim.Uniform }

func (c crowded) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	if addr == callerAddr(0) {
		return netsim.Access{Down: 2 * netsim.Mbit, Queue: time.Second}
	}
	return c.Access
}

func TestOneCallersQueueHoldsNoOtherBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(crowded{link(20, netsim.Path{Delay: 30 * time.Millisecond})}, 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveBatches)}, nil)
		slow, fast := start(t, n, callerAddr(0), transport.Config{}, nil), start(t, n, callerAddr(1), transport.Config{}, nil)
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		tasks.Go(func() { pullBatches(ctx, t, slow) })
		tasks.Go(func() { pullBatches(ctx, t, fast) })
		time.Sleep(5 * time.Second)
		mbit := mbitOver(fast)
		if t.Logf("the other got %.1f of 20 Mbit/s", mbit); mbit < 10 {
			t.Fail()
		}
		stop()
		tasks.Wait()
	})
}

func TestReplyThatWaitsItsTurnKeepsItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: 10 * time.Millisecond}), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent), UploadLimit: 100_000}, nil)
		var tasks sync.WaitGroup
		for i := range 6 {
			caller := start(t, n, callerAddr(i), transport.Config{}, nil)
			tasks.Go(func() {
				if _, err := caller.Do(t.Context(), transport.Contact{ID: server.ID(), Addr: serverAddr}, transport.Ask{Body: sized(1 << 20)}); err != nil {
					t.Error(err)
				}
			})
		}
		tasks.Wait()
	})
}

func TestSlowUplinkIsLearnedFromStrangers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, learning, calls = 150_000, 10, 30
		n := netsim.New(link(2, netsim.Path{Delay: 30 * time.Millisecond}), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		var before uint64
		for i := range learning + calls {
			if i == learning {
				before = server.Stats().Sent
			}
			fetchAndCompare(t, start(t, n, callerAddr(i), transport.Config{}, nil), transport.Contact{ID: server.ID(), Addr: serverAddr}, size)
			time.Sleep(2 * time.Second)
		}
		overhead := float64(server.Stats().Sent-before) / (calls * size)
		if t.Logf("sent %.2f times the replies", overhead); overhead > 1.2 {
			t.Fail()
		}
	})
}

func TestALineThatSlowsIsSoonMeasuredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, slow = 150_000, 10_000_000 / 8
		path := netsim.Path{Delay: 30 * time.Millisecond}
		n := netsim.New(link(10, path), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent), LineSpeed: 100 * slow}, nil)
		for i := range 2 {
			fetchAndCompare(t, start(t, n, callerAddr(i), transport.Config{}, nil), transport.Contact{ID: server.ID(), Addr: serverAddr}, size)
			time.Sleep(time.Second)
		}
		if got := server.LineSpeed(); got < slow*3/4 || got > slow*5/4 {
			t.Errorf("after two replies on a line of %d bytes a second, it is taken for %d", slow, got)
		}
	})
}

// A tunnel that has been idle holds packets back until it is set up again.
func TestLateFirstPacketsCauseNoStorm(t *testing.T) {
	for _, hold := range []time.Duration{time.Second, 3 * time.Second, 4500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const size = 150_000
			n := netsim.New(link(100, netsim.Path{Delay: 10 * time.Millisecond}), 1)
			var handled atomic.Int64
			server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				handled.Add(1)
				return serveContent(ctx, req)
			})}, nil)
			conn, _ := n.Listen(clientAddr, netsim.Peer)
			up := time.Now().Add(hold)
			caller := transport.New(tapped{conn, func(b []byte) []byte {
				if time.Now().Before(up) {
					time.AfterFunc(time.Until(up), func() { _, _ = conn.WriteToUDPAddrPort(b, serverAddr) })
					return nil
				}
				return b
			}}, transport.Config{})
			defer caller.Close()
			fetchAndCompare(t, caller, transport.Contact{ID: server.ID(), Addr: serverAddr}, size)
			sent := server.Stats().Sent
			if t.Logf("held for %v: handled %d times, %d bytes sent", hold, handled.Load(), sent); handled.Load() > 8 || sent > size*11/10 {
				t.Fail()
			}
		})
	}
}

func TestSlowAskIsNotRepeatedOrTakenForAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := pair(t, link(100, netsim.Path{Delay: 10 * time.Millisecond}), func(_ context.Context, req transport.Request) transport.Response {
			if !req.Proved {
				return transport.Response{NeedProof: true}
			}
			time.Sleep(900 * time.Millisecond)
			return transport.Response{Body: []byte{1}}
		})
		const calls, askSize = 10, transport.MaxDatagram - transport.MaxRequest
		for range calls {
			if _, err := client.Do(t.Context(), to, transport.Ask{Slow: true}); err != nil {
				t.Fatal(err)
			}
		}
		rtt, _ := client.RTT(to.Addr)
		if asks := client.Stats().Sent / askSize; asks != calls+1 || client.Lateness() > 0 || rtt > 25*time.Millisecond {
			t.Errorf("%d asks, a lateness of %v, and a round trip of %v", asks, client.Lateness(), rtt)
		}
	})
}

// Every packet becomes late, as on a crowded machine, but nothing is lost.
func TestWaitsWithoutLossAreNotYieldedTo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.Uniform{Path: netsim.Path{Delay: time.Millisecond}}, 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveBatches), UploadLimit: 2_500_000}, nil)
		caller := start(t, n, clientAddr, transport.Config{}, nil)
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		tasks.Go(func() { pullBatches(ctx, t, caller) })
		time.Sleep(2 * time.Second)
		n.SetModel(netsim.Uniform{Path: netsim.Path{Delay: 20 * time.Millisecond}})
		mbit := mbitOver(caller)
		if t.Logf("%.1f Mbit/s under a cap of 20", mbit); mbit < 12 {
			t.Fail()
		}
		stop()
		tasks.Wait()
	})
}

// A caller with a small window tells of a wait for every piece, and the others only once in a hundred.
func TestACallerThatSpeaksOftenHoldsNoOtherBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		thin := map[netip.AddrPort]netsim.Access{callerAddr(0): {Down: 300_000, Queue: 100 * time.Millisecond}}
		n := netsim.New(ownLines{link(10, netsim.Path{Delay: 2 * time.Millisecond}), thin}, 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveBatches)}, nil)
		slow, fast := start(t, n, callerAddr(0), transport.Config{}, nil), start(t, n, callerAddr(1), transport.Config{}, nil)
		ctx, stop := context.WithCancel(t.Context())
		var tasks sync.WaitGroup
		first, end := context.WithTimeout(ctx, 3*time.Second)
		defer end()
		pullBatches(first, t, fast)
		tasks.Go(func() { pullBatches(ctx, t, slow) })
		time.Sleep(5 * time.Second)
		tasks.Go(func() { pullBatches(ctx, t, fast) })
		mbit := mbitOver(fast)
		if t.Logf("the other got %.1f of 10 Mbit/s", mbit); mbit < 4 {
			t.Fail()
		}
		stop()
		tasks.Wait()
	})
}
