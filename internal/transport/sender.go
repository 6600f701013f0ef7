package transport

import (
	"context"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/codec"
)

const (
	// replyMemory bounds the replies that are kept for sending. The last one taken in may pass it.
	replyMemory = 12 << 20
	// keepReply is how long a reply is kept after its last piece was sent.
	keepReply = 3 * time.Second
	// backgroundDelay is how long background pieces let others pass.
	backgroundDelay = time.Second
	// burst is how far the sender may run ahead of its pace.
	burst = 2 * time.Millisecond
	// backgroundBurst is longer, since a small machine spends more on waking for a train than on its pieces.
	backgroundBurst = 20 * time.Millisecond
)

// A transfer is a long reply on its way out.
type transfer struct {
	id      transferID
	seal    sealer
	body    []byte
	class   Class
	spares  bool      // whether spare pieces go with it
	queue   []int     // pieces to send, in order
	queued  []bool    // by sequence number
	due     time.Time // ranks transfers: when the queue would be sent if it had the link to itself
	active  time.Time // when it last sent or was pulled
	sent    int       // pieces, repeats too
	fresh   int       // the first piece after all that have been sent
	repeats int       // pieces pulled again
	sample  sample
	// sentBefore is what all transfers had sent before its first piece.
	sentBefore int
}

// A sample is what a transfer has sent since its caller last reported a speed.
type sample struct {
	start, end time.Time
	pieces     int
}

// A sender paces all long replies together. It sends the transfer that is due
// first, so a short or old one goes before a long or new one, and none starves.
type sender struct {
	e            *Endpoint
	maxTransfers int
	wake         chan struct{}

	mu        sync.Mutex
	link      uplink
	sent      int // pieces of all transfers
	transfers map[transferID]*transfer
}

func newSender(e *Endpoint, limit, maxTransfers int) *sender {
	return &sender{
		e:            e,
		maxTransfers: maxTransfers,
		wake:         make(chan struct{}, 1),
		link:         newUplink(limit),
		transfers:    map[transferID]*transfer{},
	}
}

// Load returns the speed at which the endpoint expects to send, in bytes a
// second, and how long a new reply to a client would wait for the link.
func (e *Endpoint) Load() (speed int, wait time.Duration) {
	s := e.server.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	waiting := 0
	for _, t := range s.transfers {
		if t.class != Background {
			waiting += len(t.queue)
		}
	}
	speed = min(s.link.speed, max(s.link.pace(), s.link.arriving)) // a passing cut is not the link's speed
	return speed, timeFor(waiting*MaxDatagram, speed)
}

func timeFor(bytes, speed int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(speed)
}

// start takes a reply in, unless there is no room for it.
func (s *sender) start(ctx context.Context, id transferID, seal sealer, resp Response, window int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var held, heldForHost, forHost, waiting int
	for _, t := range s.transfers {
		held += cap(t.body) // a reply that was built piece by piece may take twice its length
		if t.class != Background {
			waiting += len(t.queue)
		}
		if t.id.from.Addr() == id.from.Addr() {
			heldForHost += cap(t.body)
			forHost++
		}
	}
	if resp.Class == Background {
		held *= 2 // half of the memory is kept for the other classes
	}
	if ctx.Err() != nil || held >= replyMemory || heldForHost >= replyMemory/hostShare ||
		len(s.transfers) >= s.maxTransfers || forHost > s.maxTransfers/hostShare {
		return false
	}
	t := &transfer{id: id, seal: seal, body: resp.Body, class: resp.Class, queued: make([]bool, seal.total)}
	t.spares = t.class == Client && waiting == 0 // on a full link they would cost more time than they save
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

// pull queues the runs of pieces in r. It reports whether the reply is still here.
func (s *sender) pull(id transferID, r *codec.Reader) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.asked(id)
	if t == nil {
		return false
	}
	s.report(t, int(r.Uint32()))
	idle := len(t.queue) == 0
	for budget := maxWindow; r.Len() >= 4 && budget > 0; {
		first, count := int(r.Uint16()), min(int(r.Uint16()), budget)
		s.enqueue(t, first, count)
		budget -= count
	}
	s.schedule(t, idle)
	return true
}

func (s *sender) done(id transferID, speed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := s.transfers[id]; t != nil {
		delete(s.transfers, id)
		s.report(t, speed)
	}
}

// report passes on a caller's word, if it has been sent enough to know, and
// had the link to itself: otherwise it saw only its share.
func (s *sender) report(t *transfer, speed int) {
	m := t.sample
	if speed <= 0 || m.pieces < speedSample || t.sent < (s.sent-t.sentBefore)*7/8 {
		return
	}
	t.sample = sample{}
	s.link.report(speed, timeFor(m.pieces*dataPayload, speed)*7/8 < m.end.Sub(m.start))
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
	if wasIdle || due.After(t.due) {
		t.due = due
	}
	beat.Signal(s.wake)
}

// next takes up to len(seqs) pieces from the transfer that is due first, and
// drops transfers whose callers have gone. Without a transfer to send, it says
// whether any is left to watch.
func (s *sender) next(now time.Time, seqs []int) (first *transfer, taken []int, pace int, watch bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, t := range s.transfers {
		switch {
		case len(t.queue) == 0 && now.Sub(t.active) >= keepReply:
			delete(s.transfers, id)
		case len(t.queue) > 0 && (first == nil || t.due.Before(first.due)):
			first = t
		}
	}
	if first == nil {
		return nil, nil, 0, len(s.transfers) > 0
	}
	pace = s.link.pace()
	span := burst
	if first.class == Background {
		span = backgroundBurst
	}
	perBurst := int(int64(pace) * int64(span) / int64(time.Second) / MaxDatagram)
	taken = seqs[:copy(seqs[:min(len(seqs), max(perBurst, 1))], first.queue)]
	for _, seq := range taken {
		if seq < first.seal.total {
			first.queued[seq] = false
			first.fresh = max(first.fresh, seq+1)
		}
	}
	s.link.sending(now, len(taken))
	first.queue = first.queue[len(taken):]
	m := &first.sample
	if m.pieces == 0 {
		m.start = now
	}
	if first.sent == 0 {
		first.sentBefore = s.sent
	}
	first.sent += len(taken)
	s.sent += len(taken)
	m.pieces, m.end = m.pieces+len(taken), now
	first.active = now
	return first, taken, pace, true
}

var trains = sync.Pool{New: func() any { return new([MaxTrain * MaxDatagram]byte) }}

// transmit seals pieces end to end, and sends them in as few trains as it can.
func (s *sender) transmit(t *transfer, seqs []int) {
	buf := trains.Get().(*[MaxTrain * MaxDatagram]byte)
	defer trains.Put(buf)
	var spare [dataPayload]byte
	n := 0
	for i, seq := range seqs {
		n += len(t.seal.data(buf[n:], seq, payload(&spare, t.body, seq, t.seal.total)))
		if n%MaxDatagram != 0 || i == len(seqs)-1 {
			s.e.send(buf[:n], t.id.from, t.class)
			n = 0
		}
	}
}

func (s *sender) run() {
	var (
		seqs [MaxTrain]int
		free time.Time // when the link will have sent all that it was given
	)
	timer := time.NewTimer(keepReply)
	defer timer.Stop()
	for s.e.ctx.Err() == nil {
		now := time.Now()
		if ahead := free.Sub(now); ahead > burst {
			time.Sleep(ahead - burst/2)
			continue
		}
		t, taken, pace, watch := s.next(now, seqs[:])
		if t == nil {
			if timer.Stop(); watch {
				timer.Reset(keepReply)
			}
			select {
			case <-s.wake:
			case <-timer.C:
			case <-s.e.ctx.Done():
			}
			continue
		}
		s.transmit(t, taken)
		if free.Before(now) {
			free = now
		}
		free = free.Add(timeFor(len(taken)*MaxDatagram, pace))
	}
}
