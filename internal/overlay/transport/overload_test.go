package transport_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func crowdAddr(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 4, byte(i >> 8), byte(i)}), 1)
}

// slowPeer gives the peer a line of its own.
type slowPeer struct {
	netsim.Uniform
	up netsim.Rate
}

func (s slowPeer) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	access := s.Access
	if addr == serverAddr {
		access.Up = s.up
	}
	return access
}

// serveClass sends as many zeros as are asked for, in the caller's class.
func serveClass(_ context.Context, req transport.Request) transport.Response {
	return transport.Response{Body: make([]byte, int(req.Body[1])<<16|int(req.Body[2])<<8|int(req.Body[3])), Class: req.Class}
}

// Every caller is a stranger that expects a third of its reply at once, and gives up after two seconds.
func TestGoodputStaysFlatWhenTheUplinkIsTheLimit(t *testing.T) {
	const size, replies = 130_000, 100
	for _, c := range []struct {
		up   netsim.Rate
		load float64
	}{{5, 0.6}, {5, 3}, {5, 10}, {10, 1}, {10, 3}, {10, 10}} {
		run(t, fmt.Sprint(c.up, " Mbit, load ", c.load), func(t *testing.T) {
			up, load := c.up*netsim.Mbit, c.load
			n := netsim.New(slowPeer{link(100, netsim.Path{Delay: 30 * time.Millisecond, Loss: 0.003}), up}, 1)
			var handled atomic.Int64
			server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				handled.Add(1)
				return serveClass(ctx, req)
			})}, nil)
			var mu sync.Mutex
			var waits []time.Duration
			read := func(i int) {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				defer cancel()
				caller, began := start(t, n, crowdAddr(i), transport.Config{}, nil), time.Now()
				if _, err := caller.Do(ctx, transport.Contact{ID: server.ID(), Addr: serverAddr}, transport.Ask{Body: sized(size), Expect: size / 3, Class: transport.Client}); err == nil {
					mu.Lock()
					defer mu.Unlock()
					waits = append(waits, time.Since(began))
				}
			}
			capacity := float64(up) / 8 / size
			random := rand.New(rand.NewPCG(1, 2))
			var tasks sync.WaitGroup
			began, offered := time.Now(), 1
			for ; time.Since(began).Seconds() < replies/capacity; offered++ {
				i := offered
				tasks.Go(func() { read(i) })
				time.Sleep(time.Duration(random.ExpFloat64() / (load * capacity) * float64(time.Second)))
			}
			tasks.Wait()
			speed, _ := server.Load()
			useful := float64(len(waits)) / capacity / time.Since(began).Seconds()
			slices.Sort(waits)
			served := len(waits)
			t.Logf("%v times capacity: %.2f of the uplink useful; %d offered, %d handled, %d served; waits %v and %v; sent %.2f times that, and expects %.1f Mbit/s",
				load, useful, offered, handled.Load(), served, waits[served/2], waits[served*99/100], float64(server.Stats().Sent)/float64(served*size), float64(speed)*8/1e6)
			unread := served / 10
			if c.up < 10 { // a dozen replies are lost while a new peer finds out that its link is slow
				unread = served / 4
			}
			if load > 1 && useful < 0.8 || int(handled.Load()) > served+unread {
				t.Fail()
			}
			time.Sleep(time.Second)
			if read(0); len(waits) == served || waits[served] > 500*time.Millisecond {
				t.Errorf("a second after the load: %v", waits[served:])
			}
		})
	}
}

func TestClassesShareTheUplinkByRank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: 5 * time.Millisecond}), 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveClass), UploadLimit: 2_000_000}, nil)
		ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
		defer stop()
		var callers []*transport.Endpoint
		for class := transport.Mirror; class <= transport.LastCopy; class++ {
			caller := start(t, n, callerAddr(len(callers)), transport.Config{}, nil)
			callers = append(callers, caller)
			go func() {
				for ctx.Err() == nil {
					_, _ = caller.Do(ctx, transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(1 << 20), Class: class})
				}
			}()
		}
		<-ctx.Done()
		var got []uint64
		for _, caller := range callers {
			got = append(got, caller.Stats().Received)
		}
		if t.Log(got); !slices.IsSorted(got) || got[0] < 10_000 || got[5] < 2*got[4] || got[4] < 2*got[3] {
			t.Fail()
		}
	})
}

func TestBegunRepliesEndOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, size, speed = 5, 200_000, 1_000_000
		n := netsim.New(link(100, netsim.Path{Delay: 5 * time.Millisecond}), 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveClass), UploadLimit: speed}, nil)
		var tasks sync.WaitGroup
		began := time.Now()
		for i := range calls {
			caller := start(t, n, callerAddr(i), transport.Config{}, nil)
			tasks.Go(func() {
				_, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size), Expect: size / 4, Class: transport.Urgent})
				if took := time.Since(began); err != nil || took > time.Duration(i+1)*size*time.Second/speed*5/4+50*time.Millisecond {
					t.Errorf("reply %d ended after %v, with error %v", i, took, err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		tasks.Wait()
	})
}

func TestAReplyThatGoesAheadPassesAnOlderOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: 5 * time.Millisecond}), 1)
		start(t, n, serverAddr, transport.Config{UploadLimit: 1_000_000, Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			resp := serveClass(ctx, req)
			resp.Ahead = req.From == callerAddr(1)
			return resp
		})}, nil)
		var tasks sync.WaitGroup
		var ended [2]time.Time
		for i := range ended {
			caller := start(t, n, callerAddr(i), transport.Config{}, nil)
			tasks.Go(func() {
				if _, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(400_000), Class: transport.Urgent}); err != nil {
					t.Error(err)
				}
				ended[i] = time.Now()
			})
			time.Sleep(50 * time.Millisecond)
		}
		if tasks.Wait(); !ended[1].Before(ended[0]) {
			t.Errorf("it ended %v after the older one", ended[1].Sub(ended[0]))
		}
	})
}

func TestForgedAsksDoNotCrowdOutRealOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 500_000
		n := netsim.New(link(100, netsim.Path{Delay: roundTrip / 2}), 1)
		var held atomic.Int64
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if req.Claim(size, transport.Client) == nil {
				return transport.Response{Body: []byte("no room")}
			}
			held.Add(size)
			return serveContent(ctx, req)
		})}, nil)
		to, ask := transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size), Class: transport.Client}
		deaf := netip.MustParsePrefix("127.4.0.0/16")
		n.Block(func(_, to netip.AddrPort) bool { return deaf.Contains(to.Addr()) }) // as if their addresses were forged
		for i := range 300 {
			defer start(t, n, crowdAddr(i), transport.Config{}, nil).Open(t.Context(), to, ask).Close()
		}
		time.Sleep(roundTrip)
		if held.Load() > 6<<20+size {
			t.Errorf("forged asks hold %d bytes", held.Load())
		}
		for i, expect := range []int{0, 100} {
			ask.Expect = expect
			if reply, err := start(t, n, callerAddr(i), transport.Config{}, nil).Do(t.Context(), to, ask); len(reply.Body) != size {
				t.Errorf("a new caller among them got %d bytes, and error %v", len(reply.Body), err)
			}
		}
	})
}

func TestOneClassLeavesMemoryForTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 2 << 20
		n := netsim.New(link(100, netsim.Path{Delay: time.Millisecond}), 1)
		release := make(chan struct{})
		server := start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if req.Claim(size, req.Class) == nil {
				return transport.Response{}
			}
			<-release
			return serveClass(ctx, req)
		})}, nil)
		var streams []*transport.Stream
		for i, class := range []transport.Class{transport.Client, transport.Client, transport.Client, transport.Client, transport.Urgent} {
			caller := start(t, n, callerAddr(i), transport.Config{}, nil)
			caller.Accept(serverAddr, server.Invite(callerAddr(i)))
			streams = append(streams, caller.Open(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size), Class: class}))
			time.Sleep(10 * time.Millisecond)
		}
		close(release)
		for i, want := range []error{nil, nil, nil, transport.ErrReset, nil} {
			if _, err := streams[i].Finish(); !errors.Is(err, want) {
				t.Errorf("call %d: got %v, want %v", i, err, want)
			}
		}
	})
}

func TestWorkEndsWhenItsAskerGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var worked atomic.Int64
		_, client, to := pair(t, link(100, netsim.Path{Delay: time.Millisecond}), func(ctx context.Context, _ transport.Request) transport.Response {
			began := time.Now()
			<-ctx.Done()
			worked.Store(int64(time.Since(began)))
			return transport.Response{}
		})
		s := client.Open(t.Context(), to, transport.Ask{Expect: 50_000})
		time.Sleep(100 * time.Millisecond)
		s.Close()
		time.Sleep(10 * time.Millisecond)
		if got := time.Duration(worked.Load()); got == 0 {
			t.Error("the handler is still at work")
		}
	})
}

func TestARefusedCallIsNotServedForARepeatOfItsAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: time.Millisecond}), 1)
		var handled atomic.Int64
		server := start(t, n, serverAddr, transport.Config{MaxTransfers: 1, Handler: transport.HandlerFunc(func(context.Context, transport.Request) transport.Response {
			handled.Add(1)
			time.Sleep(10 * time.Millisecond)
			return transport.Response{Body: []byte{}}
		})}, nil)
		conn, _ := n.Listen(clientAddr, netsim.Client)
		client := transport.New(tapped{conn, func(b []byte) []byte {
			if len(b) > transport.MaxDatagram-transport.MaxRequest { // only the second call has a body
				time.AfterFunc(20*time.Millisecond, func() { _, _ = conn.WriteToUDPAddrPort(b, serverAddr) })
			}
			return b
		}}, transport.Config{})
		defer client.Close()
		client.Accept(serverAddr, server.Invite(clientAddr))
		defer client.Open(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{}).Close()
		_, err := client.Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(1)})
		if time.Sleep(time.Second); !errors.Is(err, transport.ErrBusy) || handled.Load() != 1 {
			t.Errorf("error %v, and %d calls were handled", err, handled.Load())
		}
	})
}

func TestOneHostGetsAQuarterOfTheMemoryWithoutTokensToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 2 << 20
		n := netsim.New(link(1000, netsim.Path{Delay: time.Millisecond}), 1)
		start(t, n, serverAddr, transport.Config{Handler: transport.HandlerFunc(serveClass)}, nil)
		kept := 0
		for port := range uint16(6) {
			caller := start(t, n, netip.AddrPortFrom(clientAddr.Addr(), 1+port), transport.Config{}, nil)
			s := caller.Open(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(size)})
			defer s.Close()
			if time.Sleep(50 * time.Millisecond); s.Progress().Total > 0 {
				kept++
			}
		}
		if kept != 2 {
			t.Errorf("%d replies of 2 MiB are kept for one host", kept)
		}
	})
}

func TestASmallReplyPassesLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const count = 16
		n := netsim.New(home(50), 1)
		client, large := start(t, n, clientAddr, transport.Config{}, nil), make([]byte, 12<<20)
		var tasks sync.WaitGroup
		defer tasks.Wait()
		for i := range count {
			start(t, n, callerAddr(i), transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if len(req.Body) == 0 {
					return transport.Response{Body: large, Class: transport.Client}
				}
				return serveContent(ctx, req)
			})}, nil)
			s := client.Open(t.Context(), transport.Contact{Addr: callerAddr(i)}, transport.Ask{Class: transport.Client})
			defer s.Close()
			tasks.Go(func() { _, _ = io.Copy(io.Discard, s) })
		}
		time.Sleep(5 * time.Second)
		const reads = 4
		began := time.Now()
		for i := range reads {
			if _, err := client.Do(t.Context(), transport.Contact{Addr: callerAddr(i)}, transport.Ask{Body: sized(130_000), Expect: 130_000, Class: transport.Client}); err != nil {
				t.Error(err)
			}
		}
		if mean := time.Since(began) / reads; mean > 500*time.Millisecond {
			t.Errorf("a read took %v on average", mean)
		}
	})
}

// A stopped process leaves its requests in the socket, where only their times of arrival show the wait.
func TestRequestsThatWaitedInTheSocketAreShed(t *testing.T) {
	for _, c := range []struct {
		stall              time.Duration
		minShort, maxShort int64
		long               bool
	}{{5 * time.Millisecond, 100, 100, true}, {50 * time.Millisecond, 8, 16, true}, {300 * time.Millisecond, 0, 0, false}} {
		run(t, fmt.Sprint(c.stall), func(t *testing.T) {
			defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that the socket is read before any request is served
			n := netsim.New(netsim.LAN(), 1)
			conn, _ := n.Listen(serverAddr, netsim.Peer)
			server := transport.New(conn, transport.Config{Handler: transport.HandlerFunc(serveClass)})
			defer server.Close()
			conn.SetPaused(true)
			time.AfterFunc(c.stall, func() { conn.SetPaused(false) })
			read := func(i, size int) bool {
				ask := transport.Ask{Body: sized(size), Expect: size, Class: transport.Client, Repeat: func() bool { return false }}
				caller := start(t, n, crowdAddr(i), transport.Config{}, nil)
				caller.HoldLapsedToken(serverAddr) // or a long read would first wait for a token
				_, err := caller.Do(t.Context(), transport.Contact{Addr: serverAddr}, ask)
				if err != nil && !errors.Is(err, transport.ErrBusy) {
					t.Error(err)
				}
				return err == nil
			}
			var short atomic.Int64
			var tasks sync.WaitGroup
			for i := range 100 {
				tasks.Go(func() {
					if read(i, 100) {
						short.Add(1)
					}
				})
			}
			time.Sleep(time.Millisecond)
			long := read(100, 10_000)
			if tasks.Wait(); short.Load() < c.minShort || short.Load() > c.maxShort || long != c.long {
				t.Errorf("%d short reads were served, and the long one: %v", short.Load(), long)
			}
		})
	}
}

func TestRepeatsThatPiledUpInTheSocketAreNotServed(t *testing.T) {
	run(t, "stopped for 10 s", func(t *testing.T) {
		var served atomic.Int64
		n := netsim.New(netsim.LAN(), 1)
		conn, _ := n.Listen(serverAddr, netsim.Peer)
		server := transport.New(conn, transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			served.Add(1)
			return serveClass(ctx, req)
		})})
		defer server.Close()
		conn.SetPaused(true)
		time.AfterFunc(10*time.Second, func() { conn.SetPaused(false) })
		client, ask := start(t, n, clientAddr, transport.Config{}, nil), transport.Ask{Body: sized(100), Class: transport.Urgent}
		if _, err := client.Do(t.Context(), transport.Contact{Addr: serverAddr}, ask); !errors.Is(err, transport.ErrTimeout) {
			t.Fatalf("the first call ended with %v", err)
		}
		time.Sleep(time.Second)
		if _, err := client.Do(t.Context(), transport.Contact{Addr: serverAddr}, ask); err != nil {
			t.Errorf("the call that was still open: %v", err)
		}
		if time.Sleep(time.Second); served.Load() > 2 {
			t.Errorf("%d requests were served, for one caller that still waited", served.Load())
		}
	})
}

// zeros is a source that fails past an offset.
type zeros struct {
	size, sound int
	read        atomic.Int64
}

func (z *zeros) Len() int    { return z.size }
func (z *zeros) Memory() int { return 0 }
func (z *zeros) Fill(p []byte, off int) error {
	if z.read.Add(int64(len(p))); off+len(p) > z.sound {
		return io.ErrUnexpectedEOF
	}
	clear(p)
	return nil
}

func TestASourceIsReadAsTheWindowOpens(t *testing.T) {
	const size = 8 << 20
	for sound, want := range map[int]error{size: nil, size / 2: transport.ErrReset} {
		run(t, fmt.Sprint(sound), func(t *testing.T) {
			rest := &zeros{size: size, sound: sound}
			_, client, to := pair(t, link(100, netsim.Path{Delay: 10 * time.Millisecond, Loss: 0.01}), func(context.Context, transport.Request) transport.Response {
				return transport.Response{Body: content(3000), Rest: rest, Class: transport.Client}
			})
			s := client.Open(t.Context(), to, transport.Ask{})
			if time.Sleep(10 * time.Second); rest.read.Load() > size/5 {
				t.Errorf("%d bytes were read for a caller that has taken none", rest.read.Load())
			}
			reply, err := s.Finish()
			if !errors.Is(err, want) || err == nil && !bytes.Equal(reply.Body, append(content(3000), make([]byte, size)...)) {
				t.Errorf("got %d bytes, and error %v", len(reply.Body), err)
			}
		})
	}
}

// After a burst that crowds it, a peer has room for one new trace at a time and no hedge, until it has been calm for a while.
func TestAPressedPeerTurnsAwayHedgesAndKeepsItsQueueShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // so that the socket is read before any request is served
		n := netsim.New(netsim.LAN(), 1)
		conn, _ := n.Listen(serverAddr, netsim.Peer)
		defer transport.New(conn, transport.Config{Handler: transport.HandlerFunc(serveClass)}).Close()
		callers := 0
		served := func(calls int, hedge bool, stall time.Duration) (count int) {
			conn.SetPaused(true)
			var streams []*transport.Stream
			for range calls {
				callers++
				ask := transport.Ask{Body: sized(100), Expect: 100, Class: transport.Client, Hedge: hedge}
				streams = append(streams, start(t, n, crowdAddr(callers), transport.Config{}, nil).Open(t.Context(), transport.Contact{Addr: serverAddr}, ask))
			}
			time.Sleep(stall)
			conn.SetPaused(false)
			for _, s := range streams {
				if _, err := s.Finish(); err == nil {
					count++
				} else if !errors.Is(err, transport.ErrBusy) {
					t.Error(err)
				}
			}
			return count
		}
		const stall = 30 * time.Millisecond
		if got := served(6, true, stall); got != 6 {
			t.Errorf("a calm peer served %d of 6 hedges after a stall", got)
		}
		served(100, false, stall)
		if hedges, first, batch := served(1, true, 0), served(1, false, 0), served(6, false, stall); hedges != 0 || first != 1 || batch == 0 || batch > 3 {
			t.Errorf("a pressed peer served %d hedges, %d of 1 lone ask, and %d of 6 that had waited", hedges, first, batch)
		}
		if time.Sleep(300 * time.Millisecond); served(1, true, 0) != 1 {
			t.Error("a peer that is calm again turned a hedge away")
		}
	})
}

// A peer that lags finds each ask several times in its socket, and would lag the more for answering them all.
func TestRepeatsThatWaitedWithTheirAskAreNotAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := netsim.New(link(100, netsim.Path{Delay: time.Millisecond}), 1)
		conn, _ := n.Listen(serverAddr, netsim.Peer)
		var handled atomic.Int64
		defer transport.New(slowReader{conn}, transport.Config{Handler: transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			handled.Add(1)
			return serveClass(ctx, req)
		})}).Close()
		conn.SetPaused(true)
		time.AfterFunc(3*time.Second, func() { conn.SetPaused(false) })
		_, err := start(t, n, clientAddr, transport.Config{}, nil).Do(t.Context(), transport.Contact{Addr: serverAddr}, transport.Ask{Body: sized(10), Expect: 100})
		if time.Sleep(time.Second); err != nil || handled.Load() != 1 || conn.Stats().ReceivedPackets < 4 {
			t.Errorf("%d of %d packets were handled, and the error is %v", handled.Load(), conn.Stats().ReceivedPackets, err)
		}
	})
}

// A slowReader lets each request be answered before the next is read.
type slowReader struct{ *netsim.Conn }

func (s slowReader) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	time.Sleep(time.Microsecond)
	return s.Conn.ReadFromUDPAddrPort(b)
}

func TestAPeerThatHasStalledTurnsAwayOnlyARush(t *testing.T) {
	for gap, rush := range map[time.Duration]bool{20 * time.Millisecond: false, 2 * time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			n := netsim.New(link(100, netsim.Path{Delay: time.Millisecond}), 1)
			conn, _ := n.Listen(serverAddr, netsim.Peer)
			defer transport.New(conn, transport.Config{Handler: transport.HandlerFunc(serveClass)}).Close()
			client := start(t, n, clientAddr, transport.Config{}, nil)
			conn.SetPaused(true)
			var calls []*transport.Stream
			for range 40 {
				ask := transport.Ask{Class: transport.Client, Body: sized(1), Repeat: func() bool { return false }}
				calls = append(calls, client.Open(t.Context(), transport.Contact{Addr: serverAddr}, ask))
				time.Sleep(gap)
			}
			time.Sleep(2 * transport.MaxClientWait)
			conn.SetPaused(false)
			refused := 0
			for _, s := range calls {
				if _, err := s.Finish(); err != nil {
					refused++
				}
			}
			if rush && refused < len(calls)/2 || !rush && refused > 0 {
				t.Errorf("with a request every %v, %d of %d were turned away", gap, refused, len(calls))
			}
		})
	}
}
