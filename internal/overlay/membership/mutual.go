package membership

import (
	"bytes"
	"math/bits"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
)

// Waking for pings is most of what a resting peer does, and most neighbours are each other's. So one of the
// two pings, and the other takes that as its sign of life. A ping is not sealed, so it only ever puts off a ping in return.

const (
	// A listener pings after all once a ping is lapseMargin late, which keeps the finding of a death within 15 s.
	lapseMargin = 300 * time.Millisecond
	// ownPingEvery bounds how long forged pings can hide a death, and how old a round trip gets.
	ownPingEvery = time.Minute
)

// listensTo reports whether this peer is the one of the two that listens. Each peer does so for about half of the others.
func (r *roster) listensTo(p *peer) bool {
	self := r.table.Self()
	return self < p.ID == (bits.OnesCount64(uint64(self^p.ID))%2 == 0)
}

// The methods below run with m.mu held.

// noteCall takes a ping from the peer's proved address, which is answered with a status.
func (p *peer) noteCall(status []byte) {
	if p.called, p.told = time.Now(), status; p.lapse != nil && p.lapse.Stop() {
		beat.Sweep()
	}
}

// listens reports whether a neighbour's pings make this round's needless. It is then pinged if the next does not come.
func (m *Member) listens(p *peer) bool {
	_, sure := p.rtt.Get()
	left, timed := round+lapseMargin-time.Since(p.called), sure && p.heard.Sub(p.timedSince) >= queueLife
	if m.strained() { // the other probably is too, and pings half as often. No ping would then tell a round trip.
		left, timed = left+round+m.pingTimeout(p.Contact), true
	}
	if !timed || left <= 0 || !m.listensTo(p) || time.Since(p.heard) > ownPingEvery-round/2 {
		return false
	}
	if p.lapse != nil {
		p.lapse.Stop()
	}
	p.lapse = time.AfterFunc(left, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.ping(p.Contact)
	})
	return true
}

// hasNewsFor reports whether a peer may be listening, and has had another status in its last pong.
func (m *Member) hasNewsFor(p *peer, status []byte) bool {
	return !m.listensTo(p) && time.Since(p.called) < ownPingEvery+round && !bytes.Equal(p.told, status)
}
