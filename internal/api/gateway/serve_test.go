package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

// A site is a server on pipes, which buffer nothing: what a caller has written, the server has read.
type site struct {
	dialed  chan net.Conn
	closed  chan struct{}
	callers sync.WaitGroup
	dialing atomic.Int64 // calls that wait to be accepted
	taken   atomic.Int64 // bytes
	open    atomic.Int64 // connections that were accepted, and have had no answer or hang-up
}

func (s *site) Addr() net.Addr { return &net.TCPAddr{} }

func (s *site) Close() error {
	close(s.closed)
	return nil
}

func (s *site) Accept() (net.Conn, error) {
	select {
	case c := <-s.dialed:
		return c, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

// siteMemory has room for four of the longest bodies.
const siteMemory = 280 << 20

// withSite serves three methods: "now", "slow", which takes 3 s, and "long", whose answer is.
func withSite(t *testing.T, test func(*testing.T, *site)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &site{dialed: make(chan net.Conn), closed: make(chan struct{})}
		after := func(d time.Duration) jsonrpc.Method {
			return func(context.Context, jsonrpc.Params) (any, error) {
				time.Sleep(d)
				return true, nil
			}
		}
		h := New(Config{Budget: budget.New(2, siteMemory), Methods: jsonrpc.Methods{
			"now": after(0), "slow": after(3 * time.Second),
			"long": func(context.Context, jsonrpc.Params) (any, error) { return strings.Repeat("x", 10_000), nil },
		}})
		ctx, stop := context.WithCancel(t.Context())
		ended := make(chan error)
		go func() { ended <- Serve(ctx, s, h) }()
		test(t, s)
		stop()
		if err := <-ended; err != nil {
			t.Error(err)
		}
		s.callers.Wait()
		time.Sleep(time.Minute) // for net/http, which lingers over a connection with unread bytes
	})
}

// send writes text on a new connection. The channel gets the answer's status, or zero if none came.
func (s *site) send(text string) <-chan int {
	status := make(chan int, 1)
	s.callers.Go(func() {
		defer close(status)
		near, far := net.Pipe()
		defer near.Close()
		select {
		case s.dialed <- far:
		case <-s.closed:
			return
		}
		s.open.Add(1)
		defer s.open.Add(-1)
		var sending sync.WaitGroup
		defer sending.Wait() // as many clients do, before they look at an answer
		sending.Go(func() {
			for rest := text; rest != ""; {
				n, err := io.WriteString(near, rest[:min(len(rest), 4096)])
				if s.taken.Add(int64(n)); err != nil {
					return
				}
				rest = rest[n:]
			}
		})
		if strings.Contains(text, `"long"`) {
			<-s.closed // it never reads
		} else if response, err := http.ReadResponse(bufio.NewReader(near), nil); err == nil {
			defer response.Body.Close()
			if _, err := io.Copy(io.Discard, response.Body); err == nil {
				status <- response.StatusCode
			}
		}
	})
	return status
}

// posting returns an HTTP request whose body has size bytes.
func posting(method string, size int, chunked bool) string {
	body := `{"jsonrpc":"2.0","id":1,"method":"` + method + `"}`
	body = strings.Repeat(" ", size-len(body)) + body
	const start = "POST / HTTP/1.1\r\nHost: localhost\r\n"
	if chunked {
		return fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", start, size, body)
	}
	return fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", start, size, body)
}

func unfinished(request string) string { return request[:len(request)-10] }

func (s *site) expect(t *testing.T, request string, want int, within time.Duration) {
	t.Helper()
	start := time.Now()
	if got := <-s.send(request); got != want || time.Since(start) > within {
		t.Errorf("a request of %d bytes got status %d after %v, want %d within %v", len(request), got, time.Since(start), want, within)
	}
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestLongBodiesShareBoundedRoom(t *testing.T) {
	longtest.Skip(t)
	for _, chunked := range []bool{false, true} {
		withSite(t, func(t *testing.T, s *site) {
			const senders = 300
			const room = 20<<20 + senders*(40<<10)
			long := posting("now", 5<<20, chunked)
			var stalled []<-chan int
			before := liveHeap()
			for range senders {
				stalled = append(stalled, s.send(unfinished(long)))
			}
			time.Sleep(400 * time.Millisecond) // later, those that have stalled are refused, and read to their end
			if taken := s.taken.Load(); taken > room {
				t.Errorf("the server has read %d bytes", taken)
			}
			time.Sleep(600 * time.Millisecond)
			synctest.Wait()
			if held := liveHeap() - before; held > room+senders*(32<<10) { // with the buffers at both ends
				t.Errorf("the server holds %d bytes", held)
			}
			s.expect(t, posting("now", 32<<10, chunked), http.StatusOK, 0)
			s.expect(t, long, http.StatusOK, DefaultTimeout)
			for _, status := range stalled {
				if got := <-status; got != http.StatusRequestTimeout && got != http.StatusServiceUnavailable {
					t.Fatalf("a stalled sender got status %d", got)
				}
			}
			s.expect(t, posting("now", 5<<20+1, chunked), http.StatusRequestEntityTooLarge, 0)
		})
	}
}

func TestLongBodiesHoldTheirRoomUntilAnswered(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		long := posting("slow", 5<<20, false)
		for range 2 { // the second round finds all of the room given back
			var answers []<-chan int
			for range 14 {
				answers = append(answers, s.send(long))
			}
			count := map[int]int{}
			for _, status := range answers {
				count[<-status]++
			}
			// Four start at each of 0, 3 and 6 s.
			if count[http.StatusOK] != 12 || count[http.StatusServiceUnavailable] != 2 {
				t.Errorf("statuses: %v", count)
			}
		}
	})
}

func TestAShortChunkedBodyHoldsLittleRoom(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		var answers []<-chan int
		start := time.Now()
		for range 40 {
			answers = append(answers, s.send(posting("slow", 40<<10, true)))
		}
		for _, status := range answers {
			if got := <-status; got != http.StatusOK || time.Since(start) > 4*time.Second {
				t.Fatalf("status %d after %v", got, time.Since(start))
			}
		}
	})
}

// Over TCP, a caller whose body is left unread gets a reset in place of the refusal.
func TestRefusedBodiesAreReadToTheirEnd(t *testing.T) {
	for _, chunked := range []bool{false, true} {
		withSite(t, func(t *testing.T, s *site) {
			long, tooLong := posting("slow", 5<<20, chunked), posting("now", 12<<20, chunked)
			s.expect(t, tooLong, http.StatusRequestEntityTooLarge, 0)
			const ahead = 12 // who keep the room for 9 s
			for range ahead {
				s.send(long)
			}
			synctest.Wait()
			s.expect(t, long, http.StatusServiceUnavailable, DefaultTimeout)
			synctest.Wait()
			if unread := int64(len(tooLong)+(ahead+1)*len(long)) - s.taken.Load(); unread != 0 {
				t.Errorf("%d bytes were left unread", unread)
			}
		})
	}
}

func TestSlowCallersGiveUpTheirConnections(t *testing.T) {
	for name, text := range map[string]string{
		"silent": "", "in the header": "POST / HT", "in the body": unfinished(posting("now", 100, false)),
	} {
		t.Run(name, func(t *testing.T) {
			withSite(t, func(t *testing.T, s *site) {
				working := s.send(posting("slow", 100, false))
				time.Sleep(time.Millisecond)
				for range maxConnections + 500 {
					s.send(text)
				}
				time.Sleep(minStay / 2)
				if open := s.open.Load(); open != maxConnections+1 { // one is accepted, and waits for a place
					t.Errorf("%d connections are open", open)
				}
				s.expect(t, posting("now", 100, false), http.StatusOK, minStay)
				if synctest.Wait(); s.open.Load() > maxConnections {
					t.Errorf("%d connections are open", s.open.Load())
				}
				if got := <-working; got != http.StatusOK {
					t.Errorf("the oldest connection, whose request had arrived, got status %d", got)
				}
			})
		})
	}
}

func TestCallersWhoDoNotReadGiveUpTheirConnections(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		for range maxConnections + 100 {
			s.send(posting("long", 100, false))
		}
		synctest.Wait()
		s.expect(t, posting("now", 100, false), http.StatusOK, minStay)
	})
}

func TestBusyCallersGiveUpTheirConnections(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		for range maxConnections {
			near, far := net.Pipe()
			s.dialed <- far
			s.callers.Go(func() { _, _ = io.Copy(io.Discard, near) })
			s.callers.Go(func() {
				for range 6 {
					_, _ = io.WriteString(near, posting("now", 100, false))
					time.Sleep(minStay / 2)
				}
			})
		}
		synctest.Wait()
		s.expect(t, posting("now", 100, false), http.StatusOK, minStay)
	})
}

func TestABurstPastTheConnectionLimitIsAnswered(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		var answers []<-chan int
		for range maxConnections + 200 {
			answers = append(answers, s.send(posting("slow", 100, false)))
		}
		for _, status := range answers {
			if got := <-status; got != http.StatusOK {
				t.Fatalf("status %d", got)
			}
		}
	})
}

func TestAShortBodyWithAHugeLengthIsAnswered(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		const format = "POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n{}"
		s.expect(t, fmt.Sprintf(format, 1<<40), http.StatusRequestEntityTooLarge, 0)
		s.expect(t, fmt.Sprintf(format, 1<<20), http.StatusRequestTimeout, DefaultTimeout)
	})
}

func TestHeadersAreBounded(t *testing.T) {
	withSite(t, func(t *testing.T, s *site) {
		s.expect(t, "POST / HTTP/1.1\r\nCookie: "+strings.Repeat("x", 2*maxHeaderSize), http.StatusRequestHeaderFieldsTooLarge, time.Second)
	})
}

func TestACallerIsNotClosedWhileTheServerHasYetToReadIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newConnLimiter(nil, func() (int, int) { return 0, 0 })
		var last *conn
		for range maxConnections {
			_, far := net.Pipe()
			last = &conn{Conn: far}
			l.admit(t.Context(), last)
		}
		if time.Sleep(2 * minStay); l.makeRoom() {
			t.Error("a connection was closed that nobody had tried to read")
		}
		go func() { _, _ = last.Read(make([]byte, 1)) }()
		if synctest.Wait(); !l.makeRoom() {
			t.Error("a silent connection was kept")
			last.Close()
		}
	})
}

// The server's read, by which it notices a hang-up, goes on while a starved processor has yet to send the answer.
func TestACallerIsNotClosedWhileTheServerHasYetToAnswerIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newConnLimiter(nil, func() (int, int) { return 0, 0 })
		var last *conn
		var ctx context.Context
		for range maxConnections {
			_, far := net.Pipe()
			last = &conn{Conn: far}
			ctx = l.admit(t.Context(), last)
		}
		defer last.Close()
		go func() { _, _ = last.Read(make([]byte, 1)) }()
		l.watch(http.NotFoundHandler()).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil))
		if time.Sleep(2 * minStay); l.makeRoom() {
			t.Error("a connection was closed before its answer was sent")
		}
		l.note(last, http.StateIdle)
		if time.Sleep(2 * minStay); !l.makeRoom() {
			t.Error("an idle connection was kept")
		}
	})
}
