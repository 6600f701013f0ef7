package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
)

const (
	maxConnections = 1024
	// minStay is how long a connection has to send a request or to read, however many others wait.
	minStay = time.Second
	// longestUnheard is how long a request may wait for a connection. It may wait as long again for its turn, and must then be answered.
	longestUnheard = DefaultTimeout / 3
)

// A connLimiter bounds a server's connections, and so the memory of their buffers,
// headers and short bodies. When it is full, a newcomer takes the place of the
// connection that has kept the server waiting for longest, to send or to read. So
// idle and slow callers keep nobody out, and one that waits for the server is never closed.
// Nor do busy callers: while a newcomer waits, every other request is its connection's last. If all were,
// each request of an overload would need a new connection, and newcomers would wait for as long as it lasted.
type connLimiter struct {
	backlog   func() (waiting, limit int)
	refusals  throttle
	stop      <-chan struct{}
	crowded   atomic.Bool   // a newcomer waits
	overrunAt atomic.Int64  // when one last had for too long, or the system was about to drop those behind it
	served    atomic.Uint64 // requests, while a newcomer waited

	mu     sync.Mutex
	guests map[net.Conn]*guest
}

func newConnLimiter(stop <-chan struct{}, backlog func() (waiting, limit int)) *connLimiter {
	return &connLimiter{backlog: backlog, stop: stop, guests: map[net.Conn]*guest{}, refusals: throttle{released: make(chan struct{})}}
}

type guest struct {
	conn   *conn
	cancel context.CancelFunc // ends its request
	// answered is when its last request ended. One that was sent earlier has its time counted from then.
	answered time.Time
	owing    time.Time // since when the server has waited for it; zero while the server works
	// upgraded says that it has become a WebSocket, which the server has forgotten.
	upgraded bool
}

type guestKey struct{}

// admit returns once there is a place for c, or the server is stopping. The
// server accepts no other connection meanwhile.
func (l *connLimiter) admit(ctx context.Context, c net.Conn) context.Context {
	defer l.crowded.Store(false)
	for began := time.Now(); !l.makeRoom(); {
		l.crowded.Store(true)
		waiting, limit := l.backlog()
		overrun := max(time.Since(began), unreadFor(c.(*conn).Conn)) > longestUnheard || 2*waiting > limit
		if overrun {
			l.overrunAt.Store(time.Now().UnixNano())
		}
		l.refusals.ease(1+waiting, overrun)
		select {
		case <-time.After(minStay / 100):
		case <-l.stop:
			_ = c.Close()
			return ctx
		}
	}
	if waiting, _ := l.backlog(); waiting == 0 {
		l.refusals.ease(0, false)
	}
	ctx, cancel := context.WithCancel(ctx)
	g := &guest{conn: c.(*conn), cancel: cancel, owing: time.Now()}
	g.conn.sendRefusal = func(reply []byte) error { return l.sendRefusal(g, reply) }
	l.mu.Lock()
	defer l.mu.Unlock()
	l.guests[c] = g
	ctx = budget.WithFlow(budget.WithOverrun(ctx, l.overrun), func() time.Time { return lastSent(g.conn.Conn) })
	return context.WithValue(ctx, guestKey{}, g)
}

func (l *connLimiter) overrun() bool { return time.Since(time.Unix(0, l.overrunAt.Load())) < minStay }

func (l *connLimiter) makeRoom() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.guests) < maxConnections {
		return true
	}
	var slow []*guest
	for _, g := range l.guests {
		if !g.owing.IsZero() && time.Since(g.owing) >= minStay {
			slow = append(slow, g)
		}
	}
	for len(slow) > 0 {
		slowest := slices.MinFunc(slow, func(a, b *guest) int { return a.owing.Compare(b.owing) })
		if slowest.conn.awaitsCaller() {
			l.dismiss(slowest)
			return true
		}
		slow = slices.DeleteFunc(slow, func(g *guest) bool { return g == slowest })
	}
	return false
}

// dismiss needs l.mu.
func (l *connLimiter) dismiss(g *guest) {
	_ = g.conn.Close() // the server may have closed it already
	g.cancel()
	delete(l.guests, g.conn)
}

// note follows a connection's state.
func (l *connLimiter) note(c net.Conn, state http.ConnState) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch g := l.guests[c]; {
	case g == nil:
	case state == http.StateIdle:
		g.owing = time.Now()
		g.conn.heard.Store(false)
	case state == http.StateClosed:
		l.dismiss(g)
	case state == http.StateHijacked:
		g.upgraded, g.owing = true, time.Time{}
	}
}

// dismissSockets closes the WebSockets that match.
func (l *connLimiter) dismissSockets(match func(*guest) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, g := range l.guests {
		if g.upgraded && match(g) {
			l.dismiss(g)
		}
	}
}

func (l *connLimiter) owes(g *guest, since time.Time) (before time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	before, g.owing = g.owing, since
	return before
}

// arrival returns when the request that has just been read reached the machine.
func (g *guest) arrival() time.Time {
	return time.Now().Add(-min(unreadFor(g.conn.Conn), time.Since(g.answered)))
}

// unlessCrowded leaves refusals to net/http while connections must end.
func (l *connLimiter) unlessCrowded(again func([]byte) []byte) func([]byte) []byte {
	if again == nil {
		return nil
	}
	return func(body []byte) []byte {
		if l.crowded.Load() {
			return nil
		}
		return again(body)
	}
}

// sendRefusal does for a [repeater]'s reply what net/http and watch do for any other.
func (l *connLimiter) sendRefusal(g *guest, reply []byte) error {
	if !l.refusals.rests() {
		l.owes(g, time.Time{})
		l.refusals.hold(g.arrival(), l.stop)
	}
	g.answered = time.Now()
	l.owes(g, g.answered)
	_, err := g.conn.Write(reply)
	return errors.Join(err, g.conn.SetReadDeadline(g.answered.Add(idleTimeout)))
}

// watch notes when each request to h has arrived whole, and when its answer is waiting to be read.
func (l *connLimiter) watch(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g := r.Context().Value(guestKey{}).(*guest)
		owes := func(since time.Time) time.Time { return l.owes(g, since) }
		arrived := func() {
			g.conn.heard.Store(true) // first, since a starved processor can keep this goroutine from the lock for seconds
			owes(time.Time{})
		}
		if r.ContentLength == 0 {
			arrived()
		}
		if l.crowded.Load() && l.served.Add(1)%2 == 1 {
			w.Header().Set("Connection", "close")
		}
		visit := &jsonrpc.Visit{Arrival: g.arrival(), Ended: func() bool { return hasEnded(g.conn.Conn) }}
		watched := r.WithContext(jsonrpc.WithVisit(r.Context(), visit))
		watched.Body = watchedBody{r.Body, arrived}
		if asksForSocket(r) {
			defer l.dismissSockets(func(other *guest) bool { return other == g })
		}
		h.ServeHTTP(watchedWriter{w, owes}, watched)
		g.conn.answered(r, w.Header(), l.unlessCrowded(visit.Again))
		if visit.TurnedAway {
			l.refusals.hold(visit.Arrival, l.stop) // a short answer stays in the server's buffer until this handler returns
		}
		g.answered = time.Now()
		owes(time.Now()) // the server has yet to send what it has buffered
	})
}

type watchedWriter struct {
	http.ResponseWriter
	owes func(since time.Time) (before time.Time)
}

func (w watchedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w watchedWriter) Write(p []byte) (int, error) {
	defer w.owes(w.owes(time.Now()))
	return w.ResponseWriter.Write(p)
}

type watchedBody struct {
	io.ReadCloser
	ended func()
}

func (b watchedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if errors.Is(err, io.EOF) {
		b.ended()
	}
	return n, err
}
