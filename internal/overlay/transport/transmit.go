package transport

import (
	"slices"
	"sync"
	"time"
)

const (
	// slack is how far the sender may run ahead of its pace.
	slack = 2 * time.Millisecond
	// A burst is the link's time that one train takes. Waking for a train, at
	// both ends, costs more than its pieces do.
	burst = lineQueue / 5
)

// next takes a train from the transfer whose turn it is, and drops transfers
// whose callers have gone. If nothing may be sent now, it sets the timer.
func (s *server) next(seqs []int) (*call, []int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	out := &s.sender
	out.sending = nil
	var first *call
	now, wait := time.Now(), keepReply
	for i := len(out.calls) - 1; i >= 0; i-- {
		c := out.calls[i]
		t, ready := c.transfer, s.ready(c)
		ahead := out.free.Sub(now)
		if t.class <= Background {
			ahead = max(ahead, out.backgroundFree.Sub(now))
		}
		if out.lane.holds(c.asker.host) {
			ahead = max(ahead, out.lane.free.Sub(now))
		}
		switch {
		case t.hello == helloDue, ready == 0 && t.owesHello(c.ask.flags):
			t.hello = helloSaid
			t.sent++
			return c, append(seqs, noPiece)
		case ready == 0:
			if now.Sub(t.active) >= keepReply {
				s.drop(c)
			}
		case t.filling, t.rest != nil && out.filling == maxFilling:
		case ahead > slack:
			wait = min(wait, ahead-slack/2)
		case first == nil || out.before(t, first.transfer):
			first = c
		}
	}
	if first != nil {
		return first, s.take(first, seqs, now)
	}
	if out.timer.Stop(); len(out.calls) > 0 {
		out.timer.Reset(wait)
	}
	return nil, nil
}

// owesHello is asked of a transfer that can send nothing now.
func (t *transfer) owesHello(flags askFlags) bool {
	return t.hello == helloUnsaid && !t.confirmed && (t.wanted() > 0 || flags&flagIntro != 0)
}

func (s *sender) before(a, b *transfer) bool {
	if a.rank != b.rank {
		return s.shares.before(a.rank, b.rank)
	}
	return !a.due.After(b.due)
}

// take appends a burst of a call's pieces to seqs, and books the link for it.
func (s *server) take(c *call, seqs []int, now time.Time) []int {
	out, t := &s.sender, c.transfer
	linkPace := out.link.pace()
	pace := linkPace
	if t.class <= Background {
		pace = out.scavenger.limit(pace)
	}
	inLane, trainPace := out.lane.holds(c.asker.host), pace
	if inLane {
		trainPace = out.lane.limit(pace)
	}
	perBurst := int(int64(trainPace) * int64(burst) / int64(time.Second) / MaxDatagram)
	fresh := t.fresh
	for range min(s.ready(c), max(perBurst, 1), MaxTrain) {
		seqs = append(seqs, t.pop(now.Sub(out.began)))
	}
	if t.fresh/turnPieces > fresh/turnPieces {
		t.rank = s.linkRank(t.rank, c.asker.host, now)
		out.beginTurn(t, now)
	}
	bytes := len(seqs) * MaxDatagram
	if !t.confirmed {
		s.spend(c, bytes, now)
	}
	if t.class == Client && c.holder.proved {
		s.use(c.asker.host, bytes, now)
	}
	if t.filling = t.rest != nil; t.filling {
		out.filling++
	} else {
		out.sending = c
	}
	out.shares.charge(t.rank, len(seqs))
	out.free = later(out.free, now).Add(timeFor(bytes, linkPace))
	if t.class <= Background {
		out.backgroundFree = later(out.backgroundFree, now).Add(timeFor(bytes, pace))
		out.scavenger.sending(c.asker.host.Addr(), bytes)
	}
	if inLane {
		out.lane.sending(t, seqs, now)
	} else {
		out.link.sending(now, len(seqs))
	}
	m := &t.sample
	if m.pieces == 0 {
		m.start = now
	}
	m.pieces, m.end, m.heldBack = m.pieces+len(seqs), out.free.Add(-slack), m.heldBack || trainPace < linkPace
	if t.fresh <= len(seqs) {
		t.sentBefore = out.sent
	}
	t.sent += len(seqs)
	if out.sent += len(seqs); fresh < speedSample && t.fresh >= speedSample && out.sent-t.sentBefore == t.fresh {
		t.opening = int(float64(t.fresh*dataPayload) / out.free.Sub(out.began.Add(t.sentAt[0])).Seconds())
	}
	t.active, t.served = now, now
	return seqs
}

// pop returns the next of the pieces that are wanted, which is sent at the given time.
func (t *transfer) pop(at time.Duration) (seq int) {
	switch {
	case len(t.repeats) > 0:
		seq, t.repeats, at = t.repeats[0], t.repeats[1:], -at
	case t.fresh < t.limit:
		seq = t.fresh
		t.fresh++
	default:
		seq = firstSpare + t.spared
		t.spared++
	}
	if seq < len(t.sentAt) {
		t.sentAt[seq] = at
	}
	return seq
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

type train [MaxTrain * MaxDatagram]byte

var trains = sync.Pool{New: func() any { return new(train) }}

// transmit seals pieces end to end, and sends them in as few trains as it can.
func (s *server) transmit(c *call, seqs []int, payload func(seq int) []byte) {
	buf := trains.Get().(*train)
	defer trains.Put(buf)
	t, packets := c.transfer, buf[:0]
	for i, seq := range seqs {
		if packets = t.seal.piece(packets, seq, payload(seq)); len(packets)%MaxDatagram != 0 || i == len(seqs)-1 {
			s.e.send(packets, c.id.from, t.class)
			packets = packets[:0]
		}
	}
}

// send is the goroutine that sends all long replies.
func (s *server) send() {
	defer s.sender.timer.Stop()
	buf, spare := make([]int, 0, MaxTrain), make([]byte, dataPayload)
	for s.e.ctx.Err() == nil {
		if c, seqs := s.next(buf); c != nil && c.transfer.rest != nil && seqs[0] != noPiece {
			seqs := slices.Clone(seqs)
			s.e.tasks.Go(func() { s.transmitSource(c, seqs) })
			continue
		} else if c != nil {
			s.transmit(c, seqs, func(seq int) []byte { return payloadOf(c.transfer.body, seq, spare) })
			continue
		}
		select {
		case <-s.sender.wake:
		case <-s.sender.timer.C:
		case <-s.e.ctx.Done():
		}
	}
}
