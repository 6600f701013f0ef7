package transport

import (
	"hash/maphash"
	"net/netip"

	"github.com/larchain/tracewell/internal/base/recent"
)

const (
	// maxKeptTokens is the number of clients in the largest region of the
	// network that Tracewell is made for.
	maxKeptTokens = 1 << 14
	// keptTokensPerHost bounds one host's slots, so that it cannot evict the
	// other hosts' tokens.
	keptTokensPerHost = 16
)

// keptTokens remembers the latest token that each client has shown, as proof of
// the client's address when another peer carries its warrant here. A busy
// client's warrants then need no notary, which halves their signatures. It is
// not safe for concurrent use.
type keptTokens struct {
	seed  maphash.Seed
	slots *recent.Map[uint64, keptToken]
}

type keptToken struct {
	key   uint64 // a hash of the caller's
	token token
}

func newKeptTokens() keptTokens {
	return keptTokens{maphash.MakeSeed(), recent.New[uint64, keptToken](maxKeptTokens)}
}

func (r keptTokens) slot(from netip.AddrPort, caller [32]byte) (slot, key uint64) {
	key = maphash.Comparable(r.seed, caller)
	return maphash.Comparable(r.seed, HostOf(from.Addr())) + key%keptTokensPerHost, key
}

func (r keptTokens) keep(from netip.AddrPort, ask askPacket) {
	slot, key := r.slot(from, ask.caller)
	r.slots.Put(slot, keptToken{key, ask.token})
}

// token returns zero if none is kept.
func (r keptTokens) token(from netip.AddrPort, caller [32]byte) token {
	slot, key := r.slot(from, caller)
	if kept, _ := r.slots.Get(slot); kept.key == key {
		return kept.token
	}
	return 0
}
