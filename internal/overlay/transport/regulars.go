package transport

import (
	"hash/maphash"
	"net/netip"

	"github.com/larchain/tracewell/internal/base/recent"
)

const (
	// maxRegulars is the clients of the largest region, in the network that Tracewell is made for.
	maxRegulars = 1 << 14
	// One host can have regularsPerHost, so it cannot push the others out.
	regularsPerHost = 16
)

// regulars keeps the latest token that each client has shown. A busy client's
// warrants then need half of the signatures. It is not safe for concurrent use.
type regulars struct {
	seed  maphash.Seed
	slots *recent.Map[uint64, regular]
}

type regular struct {
	key   uint64 // a hash of the caller's
	token token
}

func newRegulars() regulars {
	return regulars{maphash.MakeSeed(), recent.New[uint64, regular](maxRegulars)}
}

func (r regulars) slot(from netip.AddrPort, caller [32]byte) (slot, key uint64) {
	key = maphash.Comparable(r.seed, caller)
	return maphash.Comparable(r.seed, HostOf(from.Addr())) + key%regularsPerHost, key
}

func (r regulars) keep(from netip.AddrPort, ask askPacket) {
	slot, key := r.slot(from, ask.caller)
	r.slots.Put(slot, regular{key, ask.token})
}

// token returns zero if none is kept.
func (r regulars) token(from netip.AddrPort, caller [32]byte) token {
	slot, key := r.slot(from, caller)
	if kept, _ := r.slots.Get(slot); kept.key == key {
		return kept.token
	}
	return 0
}
