package way

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Pushes reports whether a peer is near enough to a client, and fast enough, to send it a bundle alone.
func Pushes(peer hint.Entry, client hint.Place) bool {
	return peer.Sound() && peer.Uplink.Bytes() >= hint.FastSpeed && peer.Place.Known() && peer.Place.Apart(client) < hint.Near
}

// Order is a peer's place among a client's pushers, lowest first. The client enlists with them in that
// order, so the first of a block's holders knows it if any does. Each client has another order, which spreads the load.
func Order(peer transport.ID, client transport.PublicKey) uint64 {
	const odd = 0x9e3779b97f4a7c15
	x := (uint64(peer) ^ binary.BigEndian.Uint64(client[:])) * odd
	return (x ^ x>>32) * odd
}

// Pusher returns the likely holder to which a client's warrant is passed.
func Pusher(holders []hint.Entry, client transport.PublicKey, place hint.Place) (first transport.Contact, ok bool) {
	for _, h := range holders {
		if Pushes(h, place) && (!ok || Order(h.ID, client) < Order(first.ID, client)) {
			first, ok = h.Contact, true
		}
	}
	return first, ok
}
