package transport_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"go.uber.org/goleak"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

var (
	serverAddr = netip.MustParseAddrPort("127.1.0.1:1")
	clientAddr = netip.MustParseAddrPort("127.2.0.1:1")
)

// content is the reply to a request for n bytes.
func content(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(n)}).Read(b)
	return b
}

func sized(n int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(n)) }

func serveContent(_ context.Context, req transport.Request) transport.Response {
	if len(req.Body) != 4 {
		return transport.Response{}
	}
	return transport.Response{Body: content(int(binary.BigEndian.Uint32(req.Body))), Class: transport.Client}
}

func link(mbit netsim.Rate, path netsim.Path) netsim.Uniform {
	return netsim.Uniform{Access: netsim.Access{Up: mbit * 1e6, Down: mbit * 1e6, Queue: 100 * time.Millisecond}, Path: path}
}

// tapped lets a test see or change what an endpoint sends.
type tapped struct {
	transport.Conn
	tap func([]byte) []byte
}

func (c tapped) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if c.tap != nil {
		b = c.tap(bytes.Clone(b))
	}
	return c.Conn.WriteToUDPAddrPort(b, to)
}

func start(t testing.TB, n *netsim.Network, addr netip.AddrPort, cfg transport.Config, tap func([]byte) []byte) *transport.Endpoint {
	t.Helper()
	conn, err := n.Listen(addr, netsim.Peer)
	if err != nil {
		t.Fatal(err)
	}
	e := transport.New(tapped{conn, tap}, cfg)
	t.Cleanup(func() { e.Close() })
	return e
}

func pair(t testing.TB, model netsim.Model, h transport.HandlerFunc) (server, client *transport.Endpoint, to transport.Contact) {
	n := netsim.New(model, 1)
	server = start(t, n, serverAddr, transport.Config{Handler: h}, nil)
	return server, start(t, n, clientAddr, transport.Config{}, nil), transport.Contact{ID: server.ID(), Addr: serverAddr}
}

func fetchAndCompare(t *testing.T, client *transport.Endpoint, to transport.Contact, size int) {
	t.Helper()
	reply, err := client.Do(t.Context(), to, transport.Ask{Body: sized(size), Expect: 3000})
	if err != nil || !bytes.Equal(reply.Body, content(size)) || reply.From != to {
		t.Fatalf("%d bytes: got %d from %v, error %v", size, len(reply.Body), reply.From, err)
	}
}

func TestRepliesSurviveBadLinks(t *testing.T) {
	const ms = time.Millisecond
	for name, model := range map[string]netsim.Model{
		"lan":        netsim.LAN(),
		"lossy":      link(50, netsim.Path{Delay: 50 * ms, Loss: 0.05}),
		"reordering": link(50, netsim.Path{Delay: 20 * ms, Jitter: 3 * ms, Duplicate: 0.05}),
		"slow":       link(1, netsim.Path{Delay: 100 * ms}),
		"narrow":     link(50, netsim.Path{Delay: ms, MTU: 1280 - 48}),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, client, to := pair(t, model, serveContent)
				for _, size := range []int{2500, 0, 1, 1152, 1153, 1154, 3539, 3540, 40_000, 150_000, 3 << 20} {
					fetchAndCompare(t, client, to, size)
				}
			})
		})
	}
}

func TestCongestionCutsTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client, to := pair(t, link(2, netsim.Path{Delay: 25 * time.Millisecond}), serveContent)
		const size, calls = 1 << 20, 8
		for range calls {
			fetchAndCompare(t, client, to, size)
		}
		sent := server.Stats().Sent
		if t.Logf("sent %d bytes to deliver %d over a link slower than any estimate", sent, size*calls); sent > size*calls*5/4 {
			t.Fail()
		}
	})
}

func TestUnprovedAddressGetsAtMostThreeTimesItsBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		client := start(t, n, clientAddr, transport.Config{}, nil)
		n.Block(func(_, to netip.AddrPort) bool { return to == clientAddr }) // as if its address were forged
		for _, size := range []int{0, 50, 93, 94, 95, 1000, 1200, 2400, 3400, 3539, 3540, 50_000, 1 << 20} {
			for _, expect := range []int{0, size, 1 << 20} {
				before := server.Stats()
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				_, _ = client.Do(ctx, transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size), Expect: expect})
				cancel()
				after := server.Stats()
				if in, out := after.Received-before.Received, after.Sent-before.Sent; in == 0 || out > 3*in {
					t.Errorf("reply of %d, expecting %d: %d bytes in, %d out", size, expect, in, out)
				}
			}
		}
	})
}

// Whoever sees a call go by can repeat its ask, in the caller's name.
func TestRepeatedAsksDoNotReplayAReplyForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(netsim.LAN(), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		conn, _ := n.Listen(clientAddr, netsim.Peer)
		var ask atomic.Pointer[[]byte]
		client := transport.New(tapped{conn, func(b []byte) []byte {
			if b[0] != 0x21 {
				return nil // the peer never hears that the call is done
			}
			ask.Store(&b)
			return b
		}}, transport.Config{})
		defer client.Close()
		for _, size := range []int{1, 10_000} { // with a token, the second needs no pull
			fetchAndCompare(t, client, transport.Contact{ID: server.ID(), Addr: serverAddr}, size)
		}
		forged := bytes.Clone(*ask.Load())
		clear(forged[41:49]) // it needs no token
		for range 2000 {
			_, _ = conn.WriteToUDPAddrPort(forged, serverAddr)
			time.Sleep(10 * time.Millisecond)
		}
		if stats := server.Stats(); stats.Sent > 3*stats.Received+250*transport.MaxDatagram {
			t.Errorf("%d bytes in, %d out", stats.Received, stats.Sent)
		}
	})
}

func TestTamperingNeverChangesAReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		rng := rand.New(rand.NewPCG(1, 2))
		flip := func(b []byte) []byte {
			mu.Lock()
			defer mu.Unlock()
			if rng.IntN(8) == 0 {
				b[rng.IntN(min(len(b), 1+rng.IntN(2000)))] ^= 1 << rng.IntN(8)
			}
			return b
		}
		n := netsim.New(link(100, netsim.Path{Delay: 5 * time.Millisecond}), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, flip)
		answered := 0
		for i := range 200 {
			client := start(t, n, netip.AddrPortFrom(clientAddr.Addr(), uint16(1+i)), transport.Config{}, flip)
			size := []int{10, 3000, 20_000}[i%3]
			reply, err := client.Do(t.Context(), transport.Contact{ID: server.ID(), Addr: serverAddr}, transport.Ask{Body: sized(size), Expect: size, Limit: size})
			if err == nil && !bytes.Equal(reply.Body, content(size)) {
				t.Fatalf("call %d took a changed reply", i)
			} else if err == nil {
				answered++
			}
		}
		if answered < 150 {
			t.Errorf("only %d of 200 calls got through", answered)
		}
	})
}

func TestFailuresAreTold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := pair(t, netsim.LAN(), serveContent)
		for want, call := range map[error]struct {
			to  transport.Contact
			ask transport.Ask
		}{
			transport.ErrWrongPeer: {transport.Contact{ID: to.ID + 1, Addr: to.Addr}, transport.Ask{Body: sized(1)}},
			transport.ErrTimeout:   {transport.Contact{Addr: netip.MustParseAddrPort("127.9.9.9:9")}, transport.Ask{Body: sized(1)}},
			transport.ErrReset:     {to, transport.Ask{Body: []byte("?")}},
			transport.ErrTooLong:   {to, transport.Ask{Body: sized(100_000), Limit: 50_000}},
		} {
			if _, err := client.Do(t.Context(), call.to, call.ask); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
	})
}

func TestSlowHandlerKeepsItsCallerAndOverloadIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, client, to := pair(t, netsim.LAN(), func(ctx context.Context, req transport.Request) transport.Response {
			if bytes.Equal(req.Body, sized(1)) {
				time.Sleep(30 * time.Second)
			}
			return serveContent(ctx, req)
		})
		fetchAndCompare(t, client, to, 0) // for a token
		errs := make([]error, 200)
		var wg sync.WaitGroup
		for i := range errs {
			wg.Go(func() { _, errs[i] = client.Do(t.Context(), to, transport.Ask{Body: sized(1)}) })
		}
		wg.Wait()
		count := map[error]int{}
		for _, err := range errs {
			count[err]++
		}
		if count[nil] != 65 || count[transport.ErrBusy] != 135 {
			t.Errorf("outcomes = %v, want one address's share answered and the rest busy", count)
		}
	})
}

func TestCaps(t *testing.T) {
	for _, side := range []string{"upload", "download"} {
		synctest.Test(t, func(t *testing.T) {
			const limit, size = 100_000, 1_000_000
			serverCfg, clientCfg := transport.Config{Handler: transport.HandlerFunc(serveContent)}, transport.Config{}
			if side == "upload" {
				serverCfg.UploadLimit = limit
			} else {
				clientCfg.DownloadLimit = limit
			}
			n := netsim.New(link(100, netsim.Path{Delay: 10 * time.Millisecond}), 1)
			server, client := start(t, n, serverAddr, serverCfg, nil), start(t, n, clientAddr, clientCfg, nil)
			began := time.Now()
			fetchAndCompare(t, client, transport.Contact{ID: server.ID(), Addr: serverAddr}, size)
			if took := time.Since(began); took < 9500*time.Millisecond || took > 14*time.Second {
				t.Errorf("%s cap: ten seconds' worth took %v", side, took)
			}
		})
	}
}

func TestDownloadCapCoversManyShortReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, burst = 100_000, 60_000
		n := netsim.New(link(100, netsim.Path{Delay: 5 * time.Millisecond}), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		client := start(t, n, clientAddr, transport.Config{DownloadLimit: limit}, nil)
		began := time.Now()
		var wg sync.WaitGroup
		for range 12 {
			wg.Go(func() {
				for range 10 {
					if _, err := client.Do(t.Context(), transport.Contact{ID: server.ID(), Addr: serverAddr}, transport.Ask{Body: sized(15_000)}); err != nil {
						t.Error(err)
					} else if speed := client.Downlink(); speed > limit {
						t.Errorf("a capped line is taken to carry %d bytes a second", speed)
					}
				}
			})
		}
		wg.Wait()
		allowed := limit * time.Since(began).Seconds()
		if got := float64(client.Stats().Received); got > allowed+burst || got < allowed*0.8 {
			t.Errorf("received %.0f bytes in the time for %.0f", got, allowed)
		}
	})
}

func TestCancelledCallsLeaveNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client, to := pair(t, link(100, netsim.Path{Delay: time.Millisecond}), serveContent)
		fetchAndCompare(t, client, to, 10)
		synctest.Wait()
		before := goleak.IgnoreCurrent()
		for i := range 1000 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%5)*time.Millisecond)
			_, _ = client.Do(ctx, to, transport.Ask{Body: sized(100_000)})
			cancel()
		}
		time.Sleep(10 * time.Second)
		synctest.Wait()
		goleak.VerifyNone(t, before)
		if _, wait := server.Load(); wait != 0 {
			t.Errorf("a queue of %v is left", wait)
		}
	})
}

// FuzzDatagram sends a datagram to a peer, and to a caller as part of its own call.
func FuzzDatagram(f *testing.F) {
	for kind := byte(0x21); kind <= 0x29; kind++ {
		f.Add(append([]byte{kind}, make([]byte, 100)...))
		f.Add(append([]byte{kind}, content(1231)...))
	}
	f.Fuzz(func(t *testing.T, packet []byte) {
		synctest.Test(t, func(t *testing.T) {
			n := netsim.New(link(100, netsim.Path{Delay: time.Millisecond}), 1)
			inject := func(c *transport.Conn, to netip.AddrPort) func([]byte) []byte {
				return func(b []byte) []byte {
					forged := bytes.Clone(packet)
					copy(forged[min(1, len(forged)):], b[1:9])
					_, _ = (*c).WriteToUDPAddrPort(forged, to)
					return b
				}
			}
			serverConn, _ := n.Listen(serverAddr, netsim.Peer)
			clientConn, _ := n.Listen(clientAddr, netsim.Peer)
			sc, cc := transport.Conn(serverConn), transport.Conn(clientConn)
			server := transport.New(tapped{sc, inject(&sc, clientAddr)}, transport.Config{Handler: transport.HandlerFunc(
				func(context.Context, transport.Request) transport.Response {
					return transport.Response{Body: content(5000)}
				})})
			defer server.Close()
			client := transport.New(tapped{cc, inject(&cc, serverAddr)}, transport.Config{})
			defer client.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if reply, err := client.Do(ctx, transport.Contact{ID: server.ID(), Addr: serverAddr}, transport.Ask{}); err == nil && !bytes.Equal(reply.Body, content(5000)) {
				t.Error("a forged datagram changed the reply")
			}
		})
	})
}

func BenchmarkLoopback(b *testing.B) {
	for _, size := range []int{100, 150_000, 4 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			body := content(size)
			open := func(cfg transport.Config) (*transport.Endpoint, netip.AddrPort) {
				conn, err := transport.Listen("127.0.0.1:0")
				if err != nil {
					b.Fatal(err)
				}
				e := transport.New(conn, cfg)
				b.Cleanup(func() { e.Close() })
				return e, netip.MustParseAddrPort(conn.LocalAddr().String())
			}
			_, addr := open(transport.Config{Handler: transport.HandlerFunc(
				func(context.Context, transport.Request) transport.Response { return transport.Response{Body: body} })})
			client, _ := open(transport.Config{})
			b.SetBytes(int64(size))
			for b.Loop() {
				if _, err := client.Do(b.Context(), transport.Contact{Addr: addr}, transport.Ask{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestBacklogDoesNotTalkTheLinkDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, client, to := pair(t, link(100, netsim.Path{Delay: 5 * time.Millisecond}), serveContent)
		var wg sync.WaitGroup
		for range 3 {
			wg.Go(func() {
				for range 10 {
					if _, err := client.Do(t.Context(), to, transport.Ask{Body: sized(1 << 20)}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		wg.Wait()
		if speed, _ := server.Load(); speed < 80e6/8 {
			t.Errorf("a 100 Mbit/s link is taken for %d Mbit/s", speed*8/1e6)
		}
	})
}

func TestRealSockets(t *testing.T) {
	open := func(cfg transport.Config) (*transport.Endpoint, transport.Contact) {
		conn, err := transport.Listen("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		e := transport.New(conn, cfg)
		t.Cleanup(func() { e.Close() })
		return e, transport.Contact{ID: e.ID(), Addr: netip.MustParseAddrPort(conn.LocalAddr().String())}
	}
	_, to := open(transport.Config{Handler: transport.HandlerFunc(serveContent)})
	client, _ := open(transport.Config{})
	for _, size := range []int{3000, 2390, 2391, 1 << 20} {
		fetchAndCompare(t, client, to, size)
	}
}

func TestStandingBacklogDoesNotOverflowTheUplink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(10, netsim.Path{Delay: 40 * time.Millisecond, Loss: 0.003}), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveContent)}, nil)
		const callers, calls, size = 12, 8, 300_000
		began := time.Now()
		var wg sync.WaitGroup
		for i := range callers {
			client := start(t, n, netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 3, 0, byte(i)}), 1), transport.Config{}, nil)
			wg.Go(func() {
				for range calls {
					if _, err := client.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size)}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		wg.Wait()
		overhead := float64(server.Stats().Sent) / (callers * calls * size)
		mbit := callers * calls * size * 8 / 1e6 / time.Since(began).Seconds()
		if t.Logf("sent %.3f times the replies, which came at %.1f Mbit/s", overhead, mbit); overhead > 1.12 || mbit < 8 {
			t.Fail()
		}
	})
}

func TestAPatientCallerPullsTwiceWhileItsReplyIsKept(t *testing.T) {
	const pieces = 60
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: 40 * time.Millisecond}), 1)
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			resp := serveContent(ctx, req)
			if resp.NoSpares = true; len(resp.Body) > 1 {
				time.Sleep(1500 * time.Millisecond)
			}
			return resp
		})}, lose(1, isPiece(pieces-1)))
		client := start(t, n, clientAddr, transport.Config{}, lose(1, isPull))
		to := transport.Contact{ID: server.ID(), Addr: serverAddr}
		for size := range 100 {
			fetchAndCompare(t, client, to, 1+size)
		}
		if rtt, _ := client.RTT(to.Addr); rtt+2*client.Lateness() < 1500*time.Millisecond {
			t.Fatalf("late replies left a round trip of only %v, and a lateness of %v", rtt, client.Lateness())
		}
		fetchAndCompare(t, client, to, pieces*1193-100)
	})
}
