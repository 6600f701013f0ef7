package transport

import (
	"net/netip"
	"time"
)

// meetAgain is the age at which a token that a peer keeps is replaced, well before it expires.
const meetAgain = TokenLife * 2 / 3

// Met reports whether the peer at addr has been asked to keep a token, which is not about to expire. One from far ahead of the clock may be.
func (e *Endpoint) Met(addr netip.AddrPort) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	held, _ := e.tokens.Get(pack(addr))
	return held.kept >= e.refused && held.kept.age(time.Now()).Abs() < meetAgain
}

// Acquaintances returns about how many peers have sent a token.
func (e *Endpoint) Acquaintances() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.tokens.Len()
}

// Meet has a peer keep a token of this endpoint's, so that it can redeem a warrant at once. That takes a
// knock, a retry and a knock with the token, of 53 bytes at most and with no key agreement. Nothing is sent again if one is lost.
func (e *Endpoint) Meet(peer Contact) {
	call, now := callID(random64()), time.Now()
	e.mu.Lock()
	t, trusted := e.token(peer.Addr, now)
	if held, _ := e.tokens.Get(pack(peer.Addr)); trusted && held.got.age(now).Abs() < meetAgain/2 {
		held.kept = held.got
		e.tokens.Put(pack(peer.Addr), held)
	} else {
		t = 0
		e.meetings.Put(call, peer)
	}
	e.mu.Unlock()
	e.knock(call, peer.Addr, t)
}

func (e *Endpoint) knock(call callID, to netip.AddrPort, t token) {
	e.send(askPacket{caller: e.exchange.public, class: Client, token: t, knock: true}.encode(call, 0), to, Background)
}

// met reports whether a retry answers [Endpoint.Meet]. Only a receiver at the address knows the call, so the token is kept.
func (e *Endpoint) met(call callID, p retryPacket, from netip.AddrPort, now time.Time) bool {
	e.mu.Lock()
	peer, ok := e.meetings.Get(call)
	if ok = ok && peer.Addr == from && peer.ID == p.key.ID() && p.token != 0; ok {
		held := hold(p.token, now)
		held.kept = held.got
		e.tokens.Put(pack(from), held)
		e.meetings.Delete(call)
	}
	e.mu.Unlock()
	if ok {
		e.knock(call, from, p.token)
	}
	return ok
}
