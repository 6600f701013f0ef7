package transport

import (
	"net/netip"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
)

// maxChallenges are kept for one warrant: each of three carriers may name three holders.
const maxChallenges = 9

// challengeSize is the bytes of a challenge.
var challengeSize = len(retryPacket{}.encode(0))

// PaysFor reports whether so many challenges may be sent on a request's account: its caller is proved, or has sent three times their bytes.
func (r Request) PaysFor(challenges int) bool {
	return price(r.Room) >= amplification*challenges*challengeSize
}

// strays is what a caller does with the packets of a call that no stream takes.
type strays struct {
	declines   int // what is left of maxDeclined
	challenges []challenge
}

// A challenge is not sealed, and any carrier could have forged it. So it serves only the calls that [Ask.Beside] ties to its warrant.
type challenge struct {
	from netip.AddrPort
	retryPacket
}

// Challenge sends an address a token under a warrant's call, with which its caller can ask half a round trip sooner than after a knock.
func (e *Endpoint) Challenge(t *Warrant, to netip.AddrPort) {
	e.send(retryPacket{key: e.public, token: e.server.mint(to)}.encode(callID(t.Call)), to, Client)
}

// Challenged reports whether a call to addr that is made beside a warrant would need no knock.
func (e *Endpoint) Challenged(t *Warrant, addr netip.AddrPort) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	_, ok := e.challengeFrom(t, addr)
	return ok
}

// challengeFrom runs with e.mu held. The warrant may be nil.
func (e *Endpoint) challengeFrom(t *Warrant, addr netip.AddrPort) (retryPacket, bool) {
	if t == nil {
		return retryPacket{}, false
	}
	kept, _ := e.strays.Get(callID(t.Call))
	if i := slices.IndexFunc(kept.challenges, func(c challenge) bool { return c.from == addr }); i >= 0 {
		return kept.challenges[i].retryPacket, true
	}
	return retryPacket{}, false
}

// stray takes a packet that is for no stream.
func (e *Endpoint) stray(t packetType, call callID, packet []byte, from netip.AddrPort, now time.Time) {
	switch t {
	case typeIntro:
		e.decline(call, packet, from)
	case typeRetry:
		e.strayRetry(call, packet, from, now)
	}
}

// strayRetry takes a retry that no stream has asked for: the answer to [Endpoint.Meet], or a standby's challenge.
func (e *Endpoint) strayRetry(call callID, packet []byte, from netip.AddrPort, now time.Time) {
	p, err := decodeRetry(codec.NewReader(packet[headerSize:]))
	if err != nil || e.met(call, p, from, now) {
		return
	}
	e.mu.Lock()
	kept, expected := e.strays.Get(call)
	if expected && len(kept.challenges) < maxChallenges && !slices.ContainsFunc(kept.challenges, func(c challenge) bool { return c.from == from }) {
		kept.challenges = append(kept.challenges, challenge{from, p})
		e.strays.Put(call, kept)
	}
	e.mu.Unlock()
	if expected {
		e.admitKnockers(from, now)
	}
}

// admitKnockers hands the calls that wait for a token from an address any that has come by another way.
func (e *Endpoint) admitKnockers(addr netip.AddrPort, now time.Time) {
	e.mu.Lock()
	waiting := slices.Clone(e.knockers[addr])
	e.mu.Unlock()
	for _, s := range waiting {
		s.mu.Lock()
		if !s.ended && s.request.knock {
			s.borrowToken(now)
		}
		s.mu.Unlock()
	}
}

// borrowToken sends a knocking call's request, if another call or a challenge has brought a token. It runs with s.mu held.
func (s *Stream) borrowToken(now time.Time) bool {
	s.e.mu.Lock()
	p, ok := s.e.challengeFrom(s.ask.Beside, s.to.Addr)
	if t, _ := s.e.token(s.to.Addr, now); t != 0 {
		known, _ := s.e.sessions.Get(s.to.Addr)
		p, ok = retryPacket{key: known.key, token: t}, true
	}
	s.e.mu.Unlock()
	if ok = ok && s.accepts(p.key, p.key.ID()); ok {
		s.began, s.asked, p.size = time.Time{}, time.Time{}, 0 // it answers nothing that this call has sent
		s.retry(p, now)
	}
	return ok
}

// stopKnocking runs with e.mu held.
func (e *Endpoint) stopKnocking(s *Stream) {
	if rest := slices.DeleteFunc(e.knockers[s.to.Addr], func(other *Stream) bool { return other == s }); len(rest) > 0 {
		e.knockers[s.to.Addr] = rest
	} else {
		delete(e.knockers, s.to.Addr)
	}
}
