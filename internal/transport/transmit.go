package transport

import (
	"sync"
	"time"
)

const (
	// slack is how far the sender may run ahead of its pace.
	slack = 2 * time.Millisecond
	// A burst is the link's time that one train takes. Waking for a train, at
	// both ends, costs more than its pieces do.
	burst           = 8 * time.Millisecond
	backgroundBurst = 20 * time.Millisecond
)

// next takes a train from the transfer that is due first, and drops transfers
// whose callers have gone. If nothing may be sent now, it sets the timer.
func (s *sender) next(seqs []int) (*transfer, []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var first *transfer
	now, wait := time.Now(), keepReply
	for id, t := range s.transfers {
		ahead := s.free.Sub(now)
		if t.class == Background {
			ahead = max(ahead, s.backgroundFree.Sub(now))
		}
		switch {
		case len(t.queue) == 0:
			if now.Sub(t.active) >= keepReply {
				delete(s.transfers, id)
			}
		case ahead > slack:
			wait = min(wait, ahead-slack/2)
		case first == nil || t.due.Before(first.due):
			first = t
		}
	}
	if first != nil {
		return first, s.take(first, seqs, now)
	}
	if s.timer.Stop(); len(s.transfers) > 0 {
		s.timer.Reset(wait)
	}
	return nil, nil
}

// take moves a burst of a transfer's queue into seqs, and books the link for it.
func (s *sender) take(t *transfer, seqs []int, now time.Time) []int {
	linkPace := s.link.pace()
	pace, span := linkPace, burst
	if t.class == Background {
		pace, span = s.courtesy.limit(pace), backgroundBurst
	}
	perBurst := int(int64(pace) * int64(span) / int64(time.Second) / MaxDatagram)
	seqs = seqs[:copy(seqs[:min(len(seqs), max(perBurst, 1))], t.queue)]
	t.queue = t.queue[len(seqs):]
	for _, seq := range seqs {
		if seq < len(t.sentAt) {
			if t.sentAt[seq] = 0; seq >= t.fresh {
				t.sentAt[seq] = now.Sub(s.began)
			}
		}
		if seq < t.seal.total {
			t.queued[seq] = false
			t.fresh = max(t.fresh, seq+1)
		}
	}
	bytes := len(seqs) * MaxDatagram
	s.free = later(s.free, now).Add(timeFor(bytes, linkPace))
	if t.class == Background {
		s.backgroundFree = later(s.backgroundFree, now).Add(timeFor(bytes, pace))
		s.courtesy.sent += bytes
	}
	s.link.sending(now, len(seqs))
	m := &t.sample
	if m.pieces == 0 {
		m.start = now
	}
	m.pieces, m.end, m.heldBack = m.pieces+len(seqs), s.free.Add(-slack), m.heldBack || pace < linkPace
	if t.sent == 0 {
		t.sentBefore = s.sent
	}
	t.sent += len(seqs)
	s.sent += len(seqs)
	t.active, t.served = now, now
	return seqs
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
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
	defer s.timer.Stop()
	var seqs [MaxTrain]int
	for s.e.ctx.Err() == nil {
		if t, train := s.next(seqs[:]); t != nil {
			s.transmit(t, train)
			continue
		}
		select {
		case <-s.wake:
		case <-s.timer.C:
		case <-s.e.ctx.Done():
		}
	}
}
