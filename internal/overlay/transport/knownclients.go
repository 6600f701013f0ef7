package transport

import (
	"hash/maphash"
	"net/netip"

	"github.com/larchain/tracewell/internal/base/recent"
)

const (
	// maxKnownClients is the clients of the largest region, in the network that Tracewell is made for.
	maxKnownClients = 1 << 14
	// One host can have knownClientsPerHost, so it cannot push the others out.
	knownClientsPerHost = 16
)

// knownClients keeps the latest token that each client has shown. A busy client's
// warrants then need half of the signatures. It is not safe for concurrent use.
type knownClients struct {
	seed  maphash.Seed
	slots *recent.Map[uint64, regular]
}

type regular struct {
	key   uint64 // a hash of the caller's
	token token
}

func newKnownClients() knownClients {
	return knownClients{maphash.MakeSeed(), recent.New[uint64, regular](maxKnownClients)}
}

func (r knownClients) slot(from netip.AddrPort, caller [32]byte) (slot, key uint64) {
	key = maphash.Comparable(r.seed, caller)
	return maphash.Comparable(r.seed, HostOf(from.Addr())) + key%knownClientsPerHost, key
}

func (r knownClients) keep(from netip.AddrPort, ask askPacket) {
	slot, key := r.slot(from, ask.caller)
	r.slots.Put(slot, regular{key, ask.token})
}

// token returns zero if none is kept.
func (r knownClients) token(from netip.AddrPort, caller [32]byte) token {
	slot, key := r.slot(from, caller)
	if kept, _ := r.slots.Get(slot); kept.key == key {
		return kept.token
	}
	return 0
}
