package jsonrpc

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
)

const (
	// socketWindow is how many of a socket's messages may be answered at once. The next waits.
	socketWindow = 16
	// queueSize bounds the messages that are read while they wait, so that their timeouts run and pings are answered. Each counts messageSize besides its text.
	queueSize, messageSize = 64 << 10, 256
	// pingEvery keeps a proxy from taking a quiet socket for a dead one.
	pingEvery = 30 * time.Second
	// pulseEvery is how often a socket notes that its process runs. Nothing else shows how long a message has waited in the system.
	pulseEvery = time.Second
	// refusalHold is how long a refusal in an overload keeps its place, so that a caller who asks again at once cannot fill the processor.
	refusalHold = time.Second
)

// A Socket is a WebSocket. Each of its messages is served as an HTTP request would be, within the same limits and budget.
type Socket struct {
	conn    *websocket.Conn
	request *http.Request
	spare   chan struct{}
	// ctx ends with the socket.
	ctx context.Context
	// Close ends it at once. Any goroutine may call it.
	Close context.CancelFunc
	// heard is the pulse before the last. A message that is read now came after it, or waited behind others.
	heard atomic.Pointer[time.Time]
}

// NewSocket returns the socket that a request asks for. It does not look at the request's origin.
// A socket has one place for a message in progress, as a connection has. Each further one takes a place in spare, which sockets share.
func NewSocket(r *http.Request, spare chan struct{}) *Socket {
	s := &Socket{request: r, spare: spare}
	s.ctx, s.Close = context.WithCancel(r.Context())
	return s
}

// Serve accepts the socket, and answers its messages until it is closed. Prepare gives each message's context.
func (s *Socket) Serve(w http.ResponseWriter, server *Server, prepare func(context.Context) context.Context) {
	defer s.Close()
	var err error
	if s.conn, err = websocket.Accept(w, s.request, &websocket.AcceptOptions{InsecureSkipVerify: true}); err != nil {
		return // it has said why
	}
	s.conn.SetReadLimit(-1) // the server has its own
	var running panics.Group
	defer running.Wait()
	defer s.Close()
	running.Go(func() {
		for beat.Sleep(s.ctx, pingEvery) == nil {
			ctx, cancel := context.WithTimeout(s.ctx, pingEvery)
			_ = s.conn.Ping(ctx) // a busy socket is not read, so a missing pong says nothing
			cancel()
		}
		_ = s.conn.CloseNow()
	})
	s.heard.Store(new(time.Now()))
	running.Go(func() {
		for last := time.Now(); beat.Sleep(s.ctx, pulseEvery) == nil; last = time.Now() {
			s.heard.Store(new(last))
		}
	})
	queue, room := make(chan *message, queueSize/messageSize), semaphore.NewWeighted(queueSize)
	running.Go(func() { s.readInto(queue, room, server.Timeout) })
	for window, own := make(chan struct{}, socketWindow), make(chan struct{}, 1); beat.Send(s.ctx, window, struct{}{}); {
		m, open := <-queue
		if !open {
			return
		}
		room.Release(m.size())
		place := s.takePlace(own)
		if place == nil {
			return
		}
		running.Go(func() {
			defer func() { _, _ = <-place, <-window }()
			if err := panics.Catch(func() error { return m.answer(prepare(s.ctx), server) }); err != nil {
				if bug, ok := errors.AsType[*panics.Error](err); ok && bug.Value != any(http.ErrAbortHandler) {
					log.Print(bug)
				}
				s.Close()
			}
		})
	}
}

// readInto ends the socket, and closes the queue, when no more can be read.
func (s *Socket) readInto(queue chan<- *message, room *semaphore.Weighted, timeout time.Duration) {
	defer close(queue)
	defer s.Close()
	for {
		m, err := s.next(timeout)
		if err != nil || room.Acquire(s.ctx, m.size()) != nil {
			return
		}
		queue <- m
		select {
		case <-m.read:
		case <-s.ctx.Done():
		}
	}
}

func (m *message) size() int64 { return int64(messageSize + len(m.start)) }

// takePlace returns the channel in which it has put a token, or nil if the socket has ended.
func (s *Socket) takePlace(own chan struct{}) chan struct{} {
	select {
	case own <- struct{}{}:
		return own
	default:
	}
	select {
	case own <- struct{}{}:
		return own
	case s.spare <- struct{}{}:
		return s.spare
	case <-s.ctx.Done():
		return nil
	}
}

// Notify sends a message that answers none, while ctx's task waits. A caller that does not read loses the socket, as it would a response.
func (s *Socket) Notify(ctx context.Context, pieces ...[]byte) error {
	out := &message{socket: s}
	err := budget.From(ctx).AwaitCaller(s.Close, func() error {
		for _, p := range pieces {
			if _, err := out.Write(p); err != nil {
				return err
			}
		}
		return out.end()
	})
	if err != nil {
		s.Close()
	}
	return err
}

// GiveUp closes a socket that is being served, with a reason of at most 123 bytes.
func (s *Socket) GiveUp(why string) {
	_ = s.conn.Close(websocket.StatusInternalError, why) // it ends within seconds, whatever the caller does
	s.Close()
}

// within closes the socket unless f returns in time.
func (s *Socket) within(limit time.Duration, f func() error) error {
	defer time.AfterFunc(limit, s.Close).Stop()
	return f()
}

// next waits for a message, and reads it if it is short.
func (s *Socket) next(timeout time.Duration) (*message, error) {
	_, rest, err := s.conn.Reader(s.ctx)
	if err != nil {
		return nil, err
	}
	m := &message{socket: s, earliest: *s.heard.Load(), seen: time.Now(), read: make(chan struct{})}
	err = s.within(timeout, func() (err error) {
		m.start, err = io.ReadAll(io.LimitReader(rest, shortBody+1))
		m.start = bytes.Clone(m.start) // without its spare room
		return err
	})
	if m.rest, m.last = rest, slices.Clip(lastBytes(m.start)); len(m.start) <= shortBody {
		m.endReading()
	}
	return m, err
}

// A message is the body of one request, and the [http.ResponseWriter] of its answer.
type message struct {
	socket *Socket
	// It arrived between earliest and seen.
	earliest, seen time.Time

	start []byte
	rest  io.Reader     // nil once it has been read
	read  chan struct{} // closed then
	// last is the last bytes that have been read.
	last []byte

	mu      sync.Mutex // for the two that follow
	readBy  time.Time
	overdue *time.Timer // closes the socket; nil unless a read is in progress

	header http.Header
	status int
	out    io.WriteCloser // nil until the answer has the socket to itself
}

// answer fails if the socket can be used no more.
func (m *message) answer(ctx context.Context, server *Server) error {
	m.header = http.Header{}
	visit := &Visit{Arrival: m.seen, queued: time.Since(m.seen), Ended: visitOf(m.socket.request).Ended, awaitedUntil: m.earliest.Add(server.Timeout + 2*pulseEvery)}
	r := &http.Request{RemoteAddr: m.socket.request.RemoteAddr, ContentLength: -1, Body: io.NopCloser(io.MultiReader(bytes.NewReader(m.start), m))}
	if len(m.start) <= shortBody {
		r.ContentLength = int64(len(m.start))
	}
	server.ServeHTTP(m, r.WithContext(WithVisit(ctx, visit)))
	if status := m.status; status != 0 {
		var id []byte
		if m.status = 0; status == http.StatusServiceUnavailable {
			id = m.skip(server.Timeout)
		}
		if id == nil {
			return m.refuse(status)
		} else if _, err := m.Write(refusal(id, server.busy())); err != nil {
			return err
		}
	}
	err := m.end()
	if visit.TurnedAway {
		_ = beat.Sleep(ctx, refusalHold)
	}
	return err
}

// skip reads the rest of a message for which there is no memory, and returns its ID, or nil.
func (m *message) skip(timeout time.Duration) json.RawMessage {
	if len(m.start) <= shortBody {
		return idOf(m.start)
	}
	_ = m.SetReadDeadline(time.Now().Add(timeout))
	if _, err := io.CopyN(io.Discard, m, maxBodySize); !errors.Is(err, io.EOF) {
		return nil
	}
	return idAtEnds(m.start, m.last)
}

// refuse closes the socket, since a message has no ID to answer to.
func (m *message) refuse(status int) error {
	code, why := websocket.StatusTryAgainLater, budget.ErrBusy
	if status == http.StatusRequestEntityTooLarge {
		code, why = websocket.StatusMessageTooBig, errTooLong
	}
	return errors.Join(why, m.socket.conn.Close(code, why.Error()))
}

func (m *message) endReading() {
	m.rest = nil
	close(m.read)
}

// Read gives what follows the message's start. While the server refuses the message it gives nothing.
func (m *message) Read(p []byte) (int, error) {
	if m.rest == nil || m.status != 0 {
		return 0, io.EOF
	}
	m.mu.Lock()
	m.overdue = time.AfterFunc(time.Until(m.readBy), m.socket.Close)
	m.mu.Unlock()
	n, err := m.rest.Read(p)
	m.mu.Lock()
	m.overdue.Stop()
	m.overdue = nil
	m.mu.Unlock()
	m.last = lastBytes(append(m.last, lastBytes(p[:n])...))
	if errors.Is(err, io.EOF) {
		if err != io.EOF { // wrapped, it is the end of the connection
			return n, io.ErrUnexpectedEOF
		}
		m.endReading()
	}
	return n, err
}

// lastBytes returns enough of a message's end for an ID and a method's name.
func lastBytes(p []byte) []byte { return p[max(len(p)-256, 0):] }

// SetReadDeadline is for [http.ResponseController]. It counts only while the caller is waited for, and not while memory is.
func (m *message) SetReadDeadline(deadline time.Time) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.readBy = deadline; m.overdue != nil {
		m.overdue.Reset(time.Until(deadline))
	}
	return nil
}

// SetWriteDeadline heeds only a deadline that has passed, which hangs up. A write's own time begins with its turn.
func (m *message) SetWriteDeadline(deadline time.Time) error {
	if !deadline.After(time.Now()) {
		m.socket.Close()
	}
	return nil
}

func (m *message) Header() http.Header { return m.header }

// WriteHeader is called only to refuse a body. What is then written is no JSON, and is dropped.
func (m *message) WriteHeader(status int) { m.status = status }

func (m *message) Write(p []byte) (n int, err error) {
	if err = m.socket.ctx.Err(); err != nil || m.status != 0 || len(p) == 0 {
		return len(p), err
	}
	if m.out == nil {
		if m.out, err = m.socket.conn.Writer(m.socket.ctx, websocket.MessageText); err != nil {
			return 0, err
		}
	}
	for len(p) > n && err == nil {
		err = m.socket.within(writeTimeout, func() error {
			more, err := m.out.Write(p[n:min(n+2*sendSize, len(p))])
			n += more
			return err
		})
	}
	return n, err
}

// end ends the answer, if there is one.
func (m *message) end() error {
	if m.out == nil {
		return nil
	}
	return m.socket.within(writeTimeout, m.out.Close)
}
