package transport

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
)

// None of these errors shows that a peer has lied.
var (
	// ErrTimeout means that the peer has fallen silent.
	ErrTimeout = errors.New("no answer")
	// ErrBusy means that the peer has no room for the request now.
	ErrBusy = errors.New("peer is busy")
	// ErrReset means that the peer broke the call off.
	ErrReset = errors.New("call was reset")
	// ErrWrongPeer means that another peer than the one named lives at the address.
	ErrWrongPeer = errors.New("another peer has that address")
	// ErrTooLong means that the reply is longer than the caller allowed.
	ErrTooLong = errors.New("reply is too long")
)

// An Ask is a request, and what the caller knows of its reply.
type Ask struct {
	Body []byte
	// Expect is the length of reply that should come in one round trip from a
	// peer that has not been called lately. The request is padded to a third
	// of it, which works up to about 3,400 bytes.
	Expect int
	// Limit is the longest reply that the caller will take, to the next whole
	// piece. Zero means MaxReply.
	Limit int
	// Slow says that the peer has work to do first. The ask is then repeated
	// seldom, and the wait is not taken for a round trip or a queue.
	Slow bool
	// Introduce pads the request to a full datagram, which pays for an [Introduction].
	Introduce bool
	// Repeat, if not nil, is asked before an unanswered request is sent again, so
	// that calls can share a budget. It is called from any goroutine, and must not block.
	// Such a call costs little to keep open, so it waits twice as long for a late reply.
	Repeat func() bool
}

// A Reply is a whole answer, and who gave it.
type Reply struct {
	From Contact
	Key  PublicKey
	Body []byte
}

// Do sends a request and waits for the whole reply. A peer can keep a call
// waiting for as long as ctx lasts.
func (e *Endpoint) Do(ctx context.Context, to Contact, ask Ask) (Reply, error) {
	return e.Open(ctx, to, ask).Finish()
}

// trustedLength is the most memory that is set aside on a peer's word.
const trustedLength = maxFirstWindow * dataPayload

// Finish waits for the whole reply of a stream that has not been read, and closes it.
func (s *Stream) Finish() (Reply, error) {
	defer s.Close()
	body, last, err := s.next()
	if err == nil && !last {
		body = append(make([]byte, 0, min(s.Progress().Total, trustedLength)), body...)
	}
	for err == nil && !last {
		var piece []byte
		piece, last, err = s.next()
		body = append(body, piece...)
	}
	if err != nil {
		return Reply{}, err
	}
	from, key := s.Peer()
	return Reply{from, key, body}, nil
}

// Open sends a request and returns at once. The caller must close the stream.
func (e *Endpoint) Open(ctx context.Context, to Contact, ask Ask) *Stream {
	return e.start(e.newStream(ctx, to, callID(random64()), ask))
}

func (e *Endpoint) newStream(ctx context.Context, to Contact, id callID, ask Ask) *Stream {
	ask.Limit = cmp.Or(ask.Limit, MaxReply)
	return &Stream{
		e: e, ctx: ctx, to: to, ask: ask, id: id,
		digest: sha256.Sum256(ask.Body),
		latest: noPiece,
		ready:  make(chan struct{}, 1),
	}
}

func (e *Endpoint) start(s *Stream) *Stream {
	s.mu.Lock()
	defer s.mu.Unlock()
	e.mu.Lock()
	switch {
	case len(s.ask.Body) > MaxRequest:
		s.err = fmt.Errorf("a request of %d bytes does not fit a datagram", len(s.ask.Body))
	case e.streams == nil:
		s.err = net.ErrClosed
	case s.ctx.Err() != nil:
		s.err = s.ctx.Err()
	case e.streams[s.id] != nil:
		s.err = ErrBusy
	default:
		e.streams[s.id] = s
		s.firstWindow = e.firstWindow
		if known, _ := e.sessions.Get(s.to.Addr); s.to.ID == 0 || s.to.ID == known.id {
			s.session = known
		}
	}
	e.mu.Unlock()
	if s.err == nil {
		s.begin()
	}
	return s
}

// FirstFlight returns the bytes of a long reply that come without waiting for a pull.
func (e *Endpoint) FirstFlight() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.firstWindow * dataPayload
}

// Strain says how congested the endpoint's own link has been lately: 1 if it
// has not, and more as long replies keep losing pieces.
func (e *Endpoint) Strain() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return max(1, maxFirstWindow/2/e.firstWindow)
}

// forget ends the endpoint's part in a call. A long reply shows whether the
// first window suits the endpoint's link.
func (e *Endpoint) forget(s *Stream) {
	e.mu.Lock()
	defer e.mu.Unlock()
	delete(e.streams, s.id)
	switch w := s.window; {
	case w == nil:
	case w.congested():
		e.firstWindow = min(e.firstWindow, max(s.firstWindow/2, minFirstWindow))
	case w.missing == 0 && len(w.have) >= speedSample:
		e.firstWindow = min(e.firstWindow+e.firstWindow/8, maxFirstWindow)
	}
}
