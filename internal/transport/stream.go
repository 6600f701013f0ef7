package transport

import (
	"context"
	"crypto/cipher"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
)

const (
	// assumedRTT stands in for the round trip to a peer that has not been timed.
	assumedRTT = 250 * time.Millisecond
	// timerSlack allows for a peer's disk and scheduler.
	timerSlack = 20 * time.Millisecond
	maxBackoff = time.Second
	// maxPullGap lets a caller pull twice before the peer drops a reply that waits for it.
	maxPullGap = keepReply/2 - 100*time.Millisecond
	// maxSilence is how long a peer may say nothing before the call fails.
	maxSilence = 5 * time.Second
	// speedSample is the fewest pieces whose arrival tells a speed.
	speedSample = 24
	// reportEvery is the number of pieces between reports of speed within one reply.
	reportEvery = 128
	// maxRetries bounds how often a peer may ask for the address to be proved.
	maxRetries = 2
)

// A Stream is a reply that is read as it arrives. Every byte that it yields is
// authenticated, and it ends with io.EOF only where the peer meant it to end.
// One goroutine reads it; the other methods are safe from any.
type Stream struct {
	e      *Endpoint
	ctx    context.Context
	to     Contact
	ask    Ask
	id     callID
	digest [32]byte
	ready  chan struct{} // signals the reader
	unread []byte        // the reader's own
	// awaited is set if another peer sends the request: see [Endpoint.Await].
	awaited bool

	mu          sync.Mutex
	err         error // why the call ended early
	ended       bool
	session     session
	firstWindow int
	warm        bool // the peer had lately answered another call
	retries     int
	timer       *time.Timer
	backoff     time.Duration // the present wait for an answer
	began       time.Time     // zero once a reply has
	asked       time.Time     // zero once an answer could be to either of two asks
	pulled      time.Time     // the last ask or pull
	heard       time.Time
	latest      int // the piece that is being handled, or noPiece

	// These are set by the first piece of a reply.
	aead   cipher.AEAD
	salt   uint64
	intro  bool
	window *window
	pieces [][]byte
	read   int // pieces handed to the reader
	flow   Progress
	speed  int // of the first flight
	// reported is the flow when the peer was last told a speed.
	reported Progress
}

// Progress says how a reply is coming along.
type Progress struct {
	// Received and Total count bytes. Total is rounded up to whole pieces,
	// and is zero until the first has come.
	Received, Total int
	// First and Last are when the first and the latest new piece came.
	First, Last time.Time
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
	return s.flow
}

// Congested reports whether the reply has lost more pieces than noise explains.
func (s *Stream) Congested() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.window != nil && s.window.congested()
}

// Peer returns who is answering, once a read has succeeded.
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
		case s.window != nil && s.window.have[s.read] && (!s.intro || s.window.missing == 0):
			piece = s.pieces[s.read]
			if old := s.read - groupSize; old >= 0 && !s.intro { // no spare can need it now
				fullPieces.Put((*[dataPayload]byte)(s.pieces[old]))
				s.pieces[old] = nil
			}
			s.read++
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

// The methods below run with s.mu held, except expire, which takes it.

func (s *Stream) end(err error) {
	if s.ended || s.timer == nil {
		return
	}
	s.ended, s.err = true, err
	s.timer.Stop()
	s.e.forget(s)
	beat.Signal(s.ready)
	// A peer keeps state only for a slow or long reply, and only to a caller with a token.
	if s.session.token != 0 && !s.awaited && (s.window == nil || !s.intro && len(s.pieces) > 1) {
		speed := 0
		if s.flow.Received >= speedSample*dataPayload {
			speed = max(s.speed, s.flow.Speed())
		}
		s.e.send(feedback{speed, s.latest}.encode(typeDone, s.id), s.to.Addr, Background)
	}
}

// patience is how long an answer to an ask or pull may take.
func (s *Stream) patience() time.Duration {
	queue := s.e.Lateness()
	if s.e.server == nil { // a client makes too few calls for their mean to keep up
		queue = max(queue, min(s.e.Backlog(), maxBackoff))
	}
	return s.patienceWith(queue)
}

func (s *Stream) patienceWith(queue time.Duration) time.Duration {
	slack := timerSlack + 2*queue
	if s.session.rtt == 0 {
		return assumedRTT*3/2 + slack
	}
	return s.session.rtt*5/4 + slack
}

func (s *Stream) begin() {
	now := time.Now()
	if s.e.download != nil {
		s.firstWindow = 1 // the rest must be pulled, and so waits for the cap
	}
	s.warm = now.Sub(s.session.heard) < warmPath
	s.began, s.asked, s.heard, s.backoff = now, now, now, s.patience()
	s.sendAsk(now)
	s.timer = time.AfterFunc(s.backoff, s.expire)
}

func (s *Stream) sendAsk(now time.Time) {
	size := 0
	switch {
	case s.awaited:
		s.began, s.asked, s.pulled, s.backoff = time.Time{}, time.Time{}, now, maxSilence
		return
	case s.ask.Introduce:
		size = MaxDatagram
	case s.session.token == 0:
		size = askSizeFor(s.ask.Expect)
	}
	if s.ask.Slow && s.session.token != 0 {
		s.began, s.asked, s.backoff = time.Time{}, time.Time{}, max(s.backoff, maxBackoff)
	}
	s.pulled = now
	s.e.send(askPacket{s.e.exchange.public, s.session.token, s.firstWindow, s.ask.Body}.encode(s.id, size), s.to.Addr, Background)
}

// pull asks for as many pieces as the window and the download cap allow.
func (s *Stream) pull(now time.Time) {
	n := s.window.room()
	if limit := s.e.download; limit != nil && n > 0 {
		least := 0
		if s.window.inFlight == 0 && now.Sub(s.heard) > keepReply/3 {
			least = 1 // or the peer would drop the reply
		}
		n = limit.allow(now, least, n)
	}
	s.sendPull(s.window.take(n), now)
}

func (s *Stream) sendPull(seqs []int, now time.Time) {
	for len(seqs) > 0 {
		speed := 0
		if bytes := s.flow.Received - s.reported.Received; bytes >= reportEvery*dataPayload {
			speed = Progress{Received: bytes, First: s.reported.Last, Last: now}.Speed()
			s.reported = s.flow
		}
		packet, used := encodePull(s.id, feedback{speed, s.latest}, seqs)
		s.e.send(packet, s.to.Addr, Background)
		s.pulled, seqs = now, seqs[used:]
	}
}

// deadline is when to act on silence. A flight that has begun to arrive comes
// without pause, so a short gap means that its tail is lost.
func (s *Stream) deadline() time.Time {
	if s.window == nil {
		return s.pulled.Add(s.backoff)
	}
	answer := s.pulled.Add(min(s.backoff, maxPullGap))
	if gap := s.flow.Last.Add(min(s.backoff/2, maxPullGap)); gap.After(answer) {
		return gap
	}
	return answer
}

// silence is how long the peer may say nothing.
func (s *Stream) silence() time.Duration {
	if s.ask.Repeat != nil && s.window == nil {
		return 2 * maxSilence
	}
	return maxSilence
}

func (s *Stream) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if s.window == nil {
		s.backoff = max(s.backoff, s.patience()) // other calls may have met a queue since the ask
	}
	switch {
	case s.ended:
		return
	case now.Sub(s.heard) >= s.silence():
		s.end(ErrTimeout)
		return
	case now.Before(s.deadline()):
	case s.window == nil || s.intro:
		// An unproved reply is not kept, so a lost piece of it means asking again.
		s.asked, s.backoff = time.Time{}, min(2*s.backoff, max(maxBackoff, s.patience()))
		if s.pulled = now; s.window != nil || s.ask.Repeat == nil || s.ask.Repeat() {
			s.sendAsk(now)
		}
	default:
		s.backoff = min(2*s.backoff, max(maxBackoff, s.patience()))
		s.sendPull(s.window.silence(), now)
		s.pull(now)
		s.pulled = now
	}
	s.timer.Reset(s.deadline().Sub(now))
}
