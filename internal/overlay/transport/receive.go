package transport

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/codec"
)

// secondPull is the number of pieces after which a caller that has paid repeats its
// first pull. The rest of the reply waits for that one packet, and losses come in bursts.
const secondPull = 8

// handle takes a packet for the stream. The other methods here run with s.mu held.
func (s *Stream) handle(t packetType, packet []byte, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.confine()
	switch {
	case s.ended:
	case t == typeWorking:
		s.working(now)
		s.arm(now)
	case t == typeBusy && s.short():
		s.answered(now) // or asks would be repeated into the queue that it has come through
		s.end(ErrBusy)
	case t == typeReset:
		s.end(ErrReset)
	case t == typeRetry:
		if p, err := decodeRetry(codec.NewReader(packet[headerSize:])); err == nil {
			s.retry(p, now)
		}
	case t == typeIntro, t == typeData:
		s.receive(packet, now)
	}
}

func (s *Stream) receive(packet []byte, now time.Time) {
	p, err := decodePiece(packet)
	begun := s.window != nil && p.salt == s.salt && p.length == s.flow.Total
	if err != nil || s.ended || !begun && !s.short() {
		return
	}
	o, ok := s.open(p, begun)
	if !ok {
		s.keepEarly(p, packet, now)
		return
	}
	if s.heard = now; s.e.waited() < burst/4 { // or the peer would take this process's lateness for a queue on its link
		s.latest = p.seq
	}
	if !begun && !s.startReply(p, o, now) {
		return
	} else if o.token != 0 || !begun {
		s.e.remember(s.to.Addr, s.session, o.token, now)
	}
	w := s.window
	losses, missing := w.losses, w.missing
	switch {
	case p.seq >= firstSpare:
		s.addSpare(p.seq-firstSpare, o.payload)
	case w.wants(p.seq) && len(o.payload) == pieceLength(p.seq, p.length):
		s.add(p.seq, o.payload, now)
	case w.needless(p.seq):
		s.lag = min(s.lag+s.timeout(), maxPullGap)
		s.backoff = s.timeout()
	}
	s.rebuild(now)
	if w.losses > losses {
		s.e.line.lost(HostOf(s.to.Addr.Addr()).Addr(), w.losses-losses, now)
		if w.lossy() && s.e.server != nil { // whatever a light client asks for, someone is waiting for it
			s.e.line.lossy(HostOf(s.to.Addr.Addr()), now)
		}
	}
	if w.missing == 0 {
		s.end(nil)
	}
	// The peer waits for one pull, as proof. A caller that counts on its token sends it only after a hello.
	switch {
	case s.latest >= maxFirstWindow && s.latest%timedEvery == 0 && s.latest < firstSpare && now.Sub(s.timed) > tallyTime/2:
		s.pull(now, true) // or the peer would not see a queue grow on its link
	case s.trusted:
		s.pull(now, p.seq == noPiece)
	default:
		s.pull(now, !begun || w.missing < missing && len(w.have)-w.missing == secondPull && w.limit > s.request.window)
	}
	if s.latest = noPiece; !begun {
		early := s.early
		s.early = nil
		for _, packet := range early {
			s.receive(packet, now)
		}
	}
}

// opened is what an authenticated packet has told.
type opened struct {
	payload []byte
	token   token // or zero
	aead    cipher.AEAD
	session session
}

// open authenticates a piece. Only the intro of a new reply can name another key than the one that is known.
func (s *Stream) open(p piece, begun bool) (o opened, ok bool) {
	o.session, o.aead = s.session, s.aead
	var err error
	if p.intro && p.key != o.session.key {
		if s.window != nil {
			return o, false
		}
		if o.session.key, o.session.id = p.key, p.key.ID(); !s.accepts(p.key, o.session.id) {
			s.end(ErrWrongPeer)
			return o, false
		}
		o.session.secret, err = s.e.exchange.agreeWithPeer(p.key)
	}
	if err != nil || o.session.id == 0 {
		return o, false // without a peer's key, anyone could derive the cipher
	}
	if !begun {
		o.aead = o.session.secret.replyCipher(o.session.key, s.digest, s.id, p.salt)
	}
	if o.payload, err = p.open(o.aead); err != nil || p.intro && len(o.payload) < 8 {
		return o, false
	}
	if p.intro {
		o.token, o.payload = token(binary.BigEndian.Uint64(o.payload)), o.payload[8:]
	}
	return o, true
}

// keepEarly keeps a piece that may have passed the intro with its key. Once a few have, the intro is lost.
func (s *Stream) keepEarly(p piece, packet []byte, now time.Time) {
	if s.window != nil || s.ended || p.intro || len(s.early) >= s.request.window+maxSpares {
		return
	}
	if s.early = append(s.early, bytes.Clone(packet)); len(s.early) == minReordering && pieces(p.length) > shortPieces {
		s.answered(now)
		s.e.send(encodePull(s.id, feedback{salt: p.salt, latest: noPiece}, s.request.window, []int{0}), s.to.Addr, Background)
		s.pulled = now
	}
}

// startReply takes the first packet to come of a reply. It reports whether the call goes on.
func (s *Stream) startReply(p piece, o opened, now time.Time) bool {
	s.session, s.aead, s.salt = o.session, o.aead, p.salt
	if s.answered(now); s.pulled.After(now) { // it was resting
		s.pulled = now
	}
	total := pieces(p.length)
	if total > pieces(s.ask.Limit) || p.length > MaxReply {
		s.end(ErrTooLong)
		return false
	}
	if s.retries == 0 {
		s.e.judgeTokens(s.trusted, p.salt&proofTaken != 0, now)
	}
	s.window, s.pieces, s.spares = newWindow(total, s.request.window), make([][]byte, total), nil
	s.flow = Progress{Total: p.length, First: now, Last: now}
	if !s.short() {
		s.e.line.expect(&s.booking, s.window.limit*MaxDatagram)
	}
	s.arm(now)
	return true
}

// add takes a piece that the window wants.
func (s *Stream) add(seq int, payload []byte, now time.Time) {
	if s.window.front <= s.request.window && seq >= s.request.window {
		s.speed, s.run = s.runSpeed(), Progress{} // the peer may have waited for a pull
	}
	came := now.Add(-s.e.waited()) // or a wait for the processor would pass for a slow line
	paused := came.Sub(s.run.Last) > max(s.session.rtt/2, timerSlack)
	if paused { // a wait for lost pieces is not the line's speed
		s.speed = max(s.speed, s.runSpeed())
	}
	if unbroken := s.opening.Received == s.flow.Received && !paused; s.flow.Received == 0 || unbroken && seq < speedSample {
		s.opening.add(len(payload), came)
	}
	s.window.arrived(seq, now.Add(-s.session.rtt/2))
	if s.pieces[seq] = payload; seq < s.bought {
		s.e.payer.arrived(now)
	}
	s.flow.add(len(payload), now)
	s.run.add(len(payload), came)
	s.backoff = s.timeout()
	if seq == s.read {
		beat.Signal(s.ready)
	}
}

func (s *Stream) addSpare(number int, sum []byte) {
	if number < maxSpares && len(sum) == dataPayload && s.window.limit == len(s.pieces) &&
		!slices.ContainsFunc(s.spares, func(other spare) bool { return other.number == number }) {
		s.spares = append(s.spares, spare{number, sum})
		s.window.allSent()
	}
}

// rebuild makes lost pieces from the spares, once there are enough.
func (s *Stream) rebuild(now time.Time) {
	if len(s.spares) == 0 {
		return
	}
	first := firstCovered(len(s.pieces))
	for _, i := range rebuild(s.pieces[first:], s.spares) {
		s.add(first+i, s.pieces[first+i][:pieceLength(first+i, s.flow.Total)], now)
		s.spares = nil
	}
}
