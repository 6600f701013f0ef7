package transport

import (
	"context"
	"crypto/cipher"
	"errors"
	"io"
	"log"
	"math"
	"net"
	"net/netip"
	"runtime/debug"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/panics"
)

// A Stream is a reply that is read as it arrives. Every byte that it yields is
// authenticated, and it ends with io.EOF only where the peer meant it to end.
// One goroutine reads it; the other methods are safe from any.
type Stream struct {
	e       *Endpoint
	ctx     context.Context
	to      Contact
	ask     Ask
	id      callID
	digest  [32]byte
	opened  time.Time
	ready   chan struct{} // signals the reader
	unread  []byte        // the reader's own
	booking booking
	// acquainted says that a token has come from the address before, though it may have lapsed.
	acquainted bool

	mu      sync.Mutex
	err     error // why the call ended early
	ended   bool
	session session

	// These concern the ask.
	request  askPacket
	size     int  // to which it is padded
	trusted  bool // its token is thought to be good
	unpaid   int  // copies that have yet to go as padding
	bought   int  // pieces that the padding so far has paid for
	retries  int
	admitted time.Time // when a token came that the ask had to wait for
	early    [][]byte  // pieces that have come before the key that opens them

	timer   *time.Timer
	alarm   time.Time     // when that is set for
	excused bool          // it has fired late, and been set once more
	backoff time.Duration // the present wait for an answer
	lag     time.Duration // added to it since pieces were pulled again that were only waiting in a queue
	began   time.Time     // zero once a reply has
	asked   time.Time     // zero once an answer could be to either of two asks
	pulled  time.Time     // the last ask or pull, or the end of a rest
	timed   time.Time     // the last pull that named the piece which had just come
	heard   time.Time     // or the end of a rest
	latest  int           // the piece that is being handled, or noPiece

	// These are set by the first packet of a reply.
	aead   cipher.AEAD
	salt   uint64
	window *window
	pieces [][]byte
	spares []spare
	read   int  // pieces handed to the reader
	freed  int  // of those, the ones whose memory has been given back
	permit int  // pieces that the downlink has granted, and that have not been pulled
	queued bool // at the downlink
	flow   Progress
	// run is the flow since the peer was last told a speed, or since the first flight ended.
	run   Progress
	speed int // of the first flight
	// opening is the flow of the first speedSample pieces, until any pause. It is emptied once the peer has been told its speed.
	opening Progress
}

// Progress says how a reply is coming along.
type Progress struct {
	// Received and Total count bytes. Total is zero until the reply has begun.
	Received, Total int
	// First and Last are when the reply began, and when the latest new piece came.
	First, Last time.Time
	// Admitted is when the request went out, if it had to wait for a token first.
	Admitted time.Time
	// RTT is the round trip to the peer, or zero if no call has measured it.
	RTT time.Duration
	// Flight is the most bytes that come without waiting for a pull's round trip.
	Flight int
	// Lossy is true once the reply has lost enough pieces to slow it.
	Lossy bool
	// Paused is true while the caller itself holds the reply back, for its own
	// downlink or its reader. The peer is then not to blame for a stall.
	Paused bool
}

func (p *Progress) add(bytes int, now time.Time) {
	if p.First.IsZero() {
		p.First = now
	}
	p.Received, p.Last = p.Received+bytes, now
}

// Speed returns the bytes a second at which pieces have arrived.
func (p Progress) Speed() int {
	seconds := max(p.Last.Sub(p.First), time.Millisecond).Seconds()
	return int(min(float64(max(p.Received-dataPayload, 0))/seconds, math.MaxInt32))
}

// Progress returns how the reply is coming along.
func (s *Stream) Progress() Progress {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.flow
	p.Admitted = s.admitted
	p.RTT, p.Flight = s.session.rtt, offset(s.request.window, MaxReply)
	p.Lossy = s.window != nil && s.window.lossy()
	p.Paused = s.window != nil && !s.ended && (s.queued || s.window.idle())
	return p
}

// Unbound lets all of the reply come ahead of its reader, whatever [Ask.Buffer] says.
func (s *Stream) Unbound() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ask.Buffer = MaxReply; s.window != nil {
		s.pull(time.Now(), false)
	}
}

// Peer returns who is answering, once the reply has begun.
func (s *Stream) Peer() (Contact, PublicKey) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Contact{s.session.id, s.to.Addr}, s.session.key
}

func (s *Stream) Read(p []byte) (int, error) {
	for len(s.unread) == 0 {
		var err error
		if s.unread, _, err = s.next(); err != nil {
			return 0, err
		}
	}
	n := copy(p, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// Close ends the call, and tells the peer if it may still be sending.
func (s *Stream) Close() { s.abort(net.ErrClosed) }

// next waits for the next piece in order, which is good until it is called again.
func (s *Stream) next() (piece []byte, last bool, err error) {
	for {
		s.mu.Lock()
		switch {
		case s.window != nil && s.read == len(s.pieces):
			err = io.EOF
		case s.window != nil && s.window.have[s.read] && (!s.short() || s.window.missing == 0):
			piece = s.pieces[s.read]
			s.recycle()
			if s.read++; s.read%pullEvery == 0 {
				s.pull(time.Now(), false)
			}
			last = s.read == len(s.pieces)
			s.mu.Unlock()
			return piece, last, nil
		default:
			err = s.err
		}
		s.mu.Unlock()
		if err != nil {
			return nil, false, err
		}
		select {
		case <-s.ready:
		case <-s.ctx.Done():
			s.abort(s.ctx.Err())
		}
	}
}

func (s *Stream) abort(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end(err)
}

// The methods below run with s.mu held.

// confine is deferred by each method that the endpoint's goroutine or a timer calls. A bug
// that one peer's packets bring out then ends that call, and not the process with all its others.
func (s *Stream) confine() {
	if value := recover(); value != nil {
		bug := &panics.Error{Value: value, Stack: debug.Stack()}
		s.e.bugs.Do(func() { log.Print(bug) })
		s.end(bug)
	}
}

// recycle gives back the full pieces that have been read, once no spare can need them.
func (s *Stream) recycle() {
	end := s.read
	if s.window.missing > 0 {
		end = min(end, firstCovered(len(s.pieces)))
	}
	for s.freed = max(s.freed, 1); s.freed < end; s.freed++ {
		fullPieces.Put((*[dataPayload]byte)(s.pieces[s.freed]))
		s.pieces[s.freed] = nil
	}
}

// short reports whether the reply that has begun is one that the peer does not keep.
func (s *Stream) short() bool { return len(s.pieces) <= shortPieces }

func (s *Stream) accepts(key PublicKey, id ID) bool {
	return (s.to.ID == 0 || s.to.ID == id) && (s.ask.Key == PublicKey{} || s.ask.Key == key)
}

func (s *Stream) end(err error) {
	if s.ended || s.timer == nil {
		return
	}
	s.ended, s.err, s.early = true, err, nil
	s.timer.Stop()
	s.e.forget(s)
	beat.Signal(s.ready)
	// A packet costs the peer a waking, so it is told only if it is likely to have work to drop. One with a request in hand answers its repeats.
	working := s.window == nil && !s.request.hedge && (s.aead != nil || s.trusted && time.Since(s.heard) < 2*staleAsk || s.request.flags&flagLong != 0)
	if (working || !s.short()) && !errors.Is(err, ErrBusy) && !errors.Is(err, ErrReset) {
		done := feedback{s.salt, max(s.speed, s.runSpeed()), s.latest}.encode(typeDone, s.id)
		if s.e.send(done, s.to.Addr, Background); len(s.pieces) > maxFirstWindow {
			s.e.send(done, s.to.Addr, Background) // while the peer keeps so long a reply, it may have no room for the next
		}
		if len(s.pieces) > turnPieces && time.Since(s.heard) > 2*quietWait {
			s.e.repeatDone(done, s.to.Addr)
		}
	}
}

// repeatDone tells a silent peer again that a call has ended. Once its line is back, it would spend that on the rest of the window.
func (e *Endpoint) repeatDone(done []byte, to netip.AddrPort) {
	for wait := 2 * quietWait; wait < 4*MaxSilence; wait *= 2 {
		time.AfterFunc(wait, func() {
			if e.ctx.Err() == nil {
				e.send(done, to, Background)
			}
		})
	}
}

func (s *Stream) runSpeed() int {
	if s.run.Received < speedSample*dataPayload {
		return 0
	}
	return s.run.Speed()
}
