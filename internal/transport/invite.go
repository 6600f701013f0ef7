package transport

import (
	"encoding/binary"
	"net/netip"
	"time"
)

// An Invitation is what an intro would tell a caller: an endpoint's key, and a
// token. Sent in a request, it saves the call back a round trip.
type Invitation [len(PublicKey{}) + 8]byte

// Invite returns an invitation that must be sent to no other address than to.
// The endpoint must have a handler.
func (e *Endpoint) Invite(to netip.AddrPort) (in Invitation) {
	binary.BigEndian.PutUint64(in[copy(in[:], e.public[:]):], uint64(e.server.token(to, time.Now())))
	return in
}

// Accept takes an invitation that came from a proved address. A false one only
// spoils calls to that address, since replies must still be sealed under its key.
func (e *Endpoint) Accept(from netip.AddrPort, in Invitation) {
	key := PublicKey(in[:])
	remote, err := key.montgomery()
	if err != nil {
		return
	}
	if secret, err := e.exchange.agree(remote, key); err == nil {
		e.remember(from, session{key: key, id: key.ID(), secret: secret, token: token(binary.BigEndian.Uint64(in[len(key):]))})
	}
}
