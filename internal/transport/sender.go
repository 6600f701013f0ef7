package transport

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/codec"
)

const (
	// keepReply is how long a reply is kept after its last piece was sent.
	keepReply = 3 * time.Second
	// backgroundDelay is how long background pieces let others pass.
	backgroundDelay = time.Second
	// headStart is how much sooner a reply that goes ahead is due.
	headStart = 300 * time.Millisecond
	// quietWait is how long a reply may wait its turn before pulls are told "working".
	quietWait = time.Second
)

// A transfer is a long reply on its way out.
type transfer struct {
	id      transferID
	seal    sealer
	body    []byte
	class   Class
	ahead   bool
	spares  bool      // whether spare pieces go with it
	queue   []int     // pieces to send, in order
	queued  []bool    // by sequence number
	due     time.Time // ranks transfers: when the queue would be sent if it had the link to itself
	active  time.Time // when it last sent or was pulled
	served  time.Time // when it last sent, or else began
	sent    int       // pieces, repeats too
	fresh   int       // the first piece after all that have been sent
	repeats int       // pieces pulled again
	sample  sample
	// sentAt has the time of each piece of a background reply that has been sent just once.
	sentAt []time.Duration // since the sender began; else zero
	// sentBefore is what all transfers had sent before its first piece.
	sentBefore int
}

// A sample is what a transfer has sent since its caller last reported a speed.
type sample struct {
	start, end time.Time
	pieces     int
	heldBack   bool // by courtesy, so that its speed is not the link's
}

// A sender paces all long replies together. It sends the transfer that is due
// first, so a short or old one goes before a long or new one, and none starves.
type sender struct {
	e            *Endpoint
	maxTransfers int
	began        time.Time
	wake         chan struct{}

	mu        sync.Mutex
	timer     *time.Timer // wakes the sender
	link      uplink
	courtesy  courtesy
	sent      int // pieces of all transfers
	transfers map[transferID]*transfer
	claims    map[transferID]claim
	// free is when the link will have sent all that it was given, and
	// backgroundFree is when a background reply may next be given to it.
	free, backgroundFree time.Time
}

func newSender(e *Endpoint, limit, maxTransfers int) *sender {
	return &sender{
		e:            e,
		maxTransfers: maxTransfers,
		began:        time.Now().Add(-time.Nanosecond), // so that no time of sending is zero
		wake:         make(chan struct{}, 1),
		timer:        time.NewTimer(keepReply),
		link:         newUplink(limit),
		courtesy:     newCourtesy(),
		transfers:    map[transferID]*transfer{},
		claims:       map[transferID]claim{},
	}
}

// Load returns the speed at which the endpoint expects to send, in bytes a
// second, and how long a new reply to a client would wait for the link.
func (e *Endpoint) Load() (speed int, wait time.Duration) {
	s := e.server.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	speed = min(s.link.speed, max(s.link.pace(), s.link.arriving)) // a passing cut is not the link's speed
	return speed, timeFor(s.waiting()*MaxDatagram, speed)
}

// waiting returns the pieces that a new reply to a client would queue with.
func (s *sender) waiting() (pieces int) {
	for _, t := range s.transfers {
		if t.class != Background {
			pieces += len(t.queue)
		}
	}
	return pieces
}

func timeFor(bytes, speed int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(speed)
}

// start takes a reply in, unless there is no room for it.
func (s *sender) start(ctx context.Context, id transferID, seal sealer, resp Response, window int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, claimed := s.claims[id]
	if delete(s.claims, id); ctx.Err() != nil || !claimed && !s.hasRoom(id, resp.Class) {
		return false
	}
	t := &transfer{id: id, seal: seal, body: resp.Body, class: resp.Class, ahead: resp.Ahead, queued: make([]bool, seal.total), served: time.Now()}
	if t.class == Background {
		t.sentAt = make([]time.Duration, seal.total)
	}
	t.spares = t.class == Client && !resp.NoSpares && s.waiting() == 0 // on a full link they would cost more time than they save
	s.transfers[id] = t
	s.enqueue(t, 0, min(max(window, 1), maxFirstWindow))
	s.schedule(t, true)
	return true
}

// asked returns the transfer of which more is wanted, or nil. It drops one that
// has been sent three times over: a caller that loses so much has no use for the
// rest, and forged packets must not replay a reply at its caller for ever.
func (s *sender) asked(id transferID) *transfer {
	if t := s.transfers[id]; t != nil && t.sent <= 3*t.seal.total+maxFirstWindow {
		return t
	}
	delete(s.transfers, id)
	return nil
}

// askedAgain reports whether a repeated request already has a reply. If all
// that was wanted has been sent, it was lost, and the first piece goes again.
func (s *sender) askedAgain(id transferID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.asked(id)
	if t != nil && len(t.queue) == 0 {
		s.enqueue(t, 0, 1)
		s.schedule(t, true)
	}
	return t != nil
}

// pull queues the runs of pieces in r. It returns the signal that is due to the caller, if any.
func (s *sender) pull(id transferID, r *codec.Reader) (signal packetType, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.asked(id)
	if t == nil {
		return typeReset, true
	}
	now := time.Now()
	f, waiting, repeats := decodeFeedback(r), len(t.queue), t.repeats
	s.report(t, f, now)
	for budget := maxWindow; r.Len() >= 4 && budget > 0; {
		first, count := int(r.Uint16()), min(int(r.Uint16()), budget)
		s.enqueue(t, first, count)
		budget -= count
	}
	if t.repeats > repeats && f.latest != noPiece { // a pull after silence may be for pieces that are only late
		s.courtesy.lost = now
	}
	if t.active = now; len(t.queue) > waiting {
		s.schedule(t, waiting == 0)
	}
	return typeWorking, waiting > 0 && now.Sub(t.served) > quietWait
}

func (s *sender) done(id transferID, f feedback) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.transfers[id]; t != nil {
		delete(s.transfers, id)
		s.report(t, f, time.Now())
	}
	if len(s.transfers) == 0 {
		s.timer.Stop()
	}
}

// report passes on a caller's word. A speed counts if the caller has been sent
// enough to know, and had the link to itself: otherwise it saw only its share.
func (s *sender) report(t *transfer, f feedback, now time.Time) {
	if f.latest < len(t.sentAt) && t.sentAt[f.latest] != 0 {
		s.courtesy.roundTrip(t.id.from.Addr(), now.Sub(s.began)-t.sentAt[f.latest], now, &s.link)
	}
	m := t.sample
	if f.speed <= 0 || m.pieces < speedSample || t.sent < (s.sent-t.sentBefore)*7/8 {
		return
	}
	t.sample = sample{}
	if !m.heldBack {
		s.link.report(f.speed, timeFor(m.pieces*dataPayload, f.speed)*7/8 < m.end.Sub(m.start))
	}
}

func (s *sender) enqueue(t *transfer, first, count int) {
	for seq := first; seq < min(first+count, t.seal.total) && len(t.queue) < maxWindow; seq++ {
		if !t.queued[seq] {
			if seq < t.fresh {
				t.repeats++
				s.link.repeated(t.id.from.Addr(), t.repeats)
			}
			t.queued[seq] = true
			t.queue = append(t.queue, seq)
			if spare, ok := spareFor(seq, t.seal.total); ok && seq >= t.fresh && t.spares {
				t.queue = append(t.queue, spare)
			}
		}
	}
}

// schedule ranks a transfer whose queue has grown, and wakes the sender.
func (s *sender) schedule(t *transfer, wasIdle bool) {
	t.active = time.Now()
	due := t.active.Add(timeFor(len(t.queue)*MaxDatagram, s.link.speed))
	if t.class == Background {
		due = due.Add(backgroundDelay)
	}
	switch {
	case t.ahead:
		// It keeps its first rank, so that such replies end one by one and not all together.
		t.due = cmp.Or(t.due, due.Add(-headStart))
	case wasIdle || due.After(t.due):
		t.due = due
	}
	beat.Signal(s.wake)
}
