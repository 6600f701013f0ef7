package transport

import (
	"cmp"
	"crypto/cipher"
	"encoding/binary"
	"time"

	"github.com/larchain/tracewell/internal/beat"
)

// handle takes a packet for the stream. The other methods here run with s.mu held.
func (s *Stream) handle(t packetType, packet []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	switch {
	case s.ended, s.awaited && t != typeIntro:
	case t == typeWorking:
		s.heard = now
	case t == typeBusy:
		s.end(ErrBusy)
	case t == typeReset:
		s.end(ErrReset)
	default:
		if p, err := decodePiece(packet); err == nil {
			s.latest = p.seq
			s.receive(p, now)
			s.latest = noPiece
		}
	}
}

func (s *Stream) receive(p piece, now time.Time) {
	sameReply := s.window != nil && p.salt == s.salt
	if !sameReply && s.window != nil && !s.intro {
		return
	}
	payload, aead, ok := s.authenticate(p, sameReply)
	if !ok {
		return
	}
	s.heard = now
	if !sameReply && !s.startReply(p, aead, now) {
		return
	}
	if p.seq >= len(s.pieces) {
		p.seq, ok = rebuild(payload, p.seq-len(s.pieces), s.pieces, s.window.have)
	}
	if !ok || !s.filled(p.seq, payload) || !s.window.arrived(p.seq, now.Sub(s.pulled) < s.session.rtt*3/4) {
		return
	}
	s.pieces[p.seq] = payload
	s.flow.Received += len(payload)
	s.flow.Last, s.backoff = now, s.patience()
	if p.seq < s.firstWindow && s.window.missing > 0 && s.flow.Received >= speedSample*dataPayload {
		s.speed = s.flow.Speed()
	}
	switch {
	case s.window.missing == 0:
		s.end(nil)
	case s.intro:
	default:
		s.pull(now)
		if p.seq == s.read {
			beat.Signal(s.ready)
		}
	}
}

// filled reports whether a piece is full, as all but the last must be. Otherwise
// a peer could seem to make progress at no cost.
func (s *Stream) filled(seq int, payload []byte) bool {
	return seq == len(s.pieces)-1 || len(payload) == dataPayload || s.intro && len(payload) == introPayload
}

// authenticate opens a piece, and learns the peer's key and token from an intro.
func (s *Stream) authenticate(p piece, sameReply bool) (payload []byte, aead cipher.AEAD, ok bool) {
	known := s.session
	if p.intro && p.key != known.key {
		if known.id != 0 && s.window != nil {
			return nil, nil, false
		}
		known = session{key: p.key, id: p.key.ID()}
		if s.to.ID != 0 && known.id != s.to.ID {
			s.end(ErrWrongPeer)
			return nil, nil, false
		}
		remote, err := p.key.montgomery()
		if err == nil {
			known.secret, err = s.e.exchange.agree(remote, p.key)
		}
		if err != nil {
			return nil, nil, false
		}
	}
	if known.id == 0 {
		return nil, nil, false // without a peer's key, anyone could derive the cipher
	}
	if aead = s.aead; !sameReply {
		aead = known.secret.replyCipher(s.id, p.salt, s.digest)
	}
	payload, err := p.open(aead)
	if err != nil || p.intro && len(payload) < 8 {
		return nil, nil, false
	}
	if p.intro {
		known.token, payload = token(binary.BigEndian.Uint64(payload)), payload[8:]
	}
	s.session = known
	return payload, aead, true
}

// startReply takes the first piece to come of a reply. It reports whether there is one.
func (s *Stream) startReply(p piece, aead cipher.AEAD, now time.Time) bool {
	if !s.began.IsZero() {
		// This counts repeated asks too: they add to a queue, and give no round trip that would show it.
		s.e.late.add(max(now.Sub(s.began)-cmp.Or(s.session.rtt, assumedRTT), 0), s.warm)
		s.began = time.Time{}
	}
	// A wait that only a passing queue explains is no round trip.
	if !s.asked.IsZero() && now.Sub(s.asked) <= s.patienceWith(s.e.Lateness()) {
		// A slow handler only ever adds to a sample, so a low one counts at once.
		sample := max(now.Sub(s.asked), time.Microsecond)
		if s.session.rtt > 0 && sample > s.session.rtt {
			sample = s.session.rtt + (sample-s.session.rtt)/8
		}
		s.session.rtt = sample
	}
	s.asked = time.Time{}
	s.session.heard = now
	s.e.remember(s.to.Addr, s.session)
	s.backoff = s.patience()
	switch {
	case p.total == 0 && s.retries < maxRetries && s.window == nil:
		s.retries++
		s.sendAsk(now)
		s.timer.Reset(s.backoff)
		return false
	case p.total == 0:
		return false
	case (p.total-1)*introPayload >= s.ask.Limit+s.ask.Limit/16:
		s.end(ErrTooLong)
		return false
	}
	s.aead, s.salt, s.intro = aead, p.salt, p.intro
	s.window, s.pieces = newWindow(p.total, s.firstWindow), make([][]byte, p.total)
	s.flow = Progress{Total: p.total * dataPayload, First: now, Last: now}
	s.reported = s.flow
	s.timer.Reset(s.backoff / 2)
	return true
}
