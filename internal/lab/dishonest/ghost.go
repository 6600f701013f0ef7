package dishonest

import (
	"math"
	"net/netip"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

const deadAddresses = 1 << 16

// ghost invents a contact in a slice, at a dead address. Where identities are anchored, that is one at which the contact counts.
func (a *Actor) ghost(s wire.Slice) transport.Contact {
	id, n := s.Prefix|uint64(a.intN(math.MaxInt))<<1>>s.Bits, uint16(a.intN(deadAddresses))
	if a.hosts.Anchored() {
		if fitting := a.deadByPosition()[id>>(64-a.hosts.AnchorBits())]; len(fitting) > 0 {
			n = fitting[a.intN(len(fitting))]
		}
	}
	return transport.Contact{ID: transport.ID(id), Addr: a.config.Dead(n)}
}

// A graveyard names the dead addresses of one network by the first of them.
type graveyard struct {
	hosts history.HostRule
	first netip.AddrPort
}

// graveyards holds a func() map[uint64][]uint16 for each graveyard, which the thousands of liars in a simulation share.
var graveyards sync.Map

// deadByPosition returns the numbers of the dead addresses, by the anchored bits of their positions.
func (a *Actor) deadByPosition() map[uint64][]uint16 {
	list, _ := graveyards.LoadOrStore(graveyard{a.hosts, a.config.Dead(0)}, sync.OnceValue(func() map[uint64][]uint16 {
		byPosition := map[uint64][]uint16{}
		for n := range deadAddresses {
			prefix := a.hosts.Position(a.config.Dead(uint16(n))) >> (64 - a.hosts.AnchorBits())
			byPosition[prefix] = append(byPosition[prefix], uint16(n))
		}
		return byPosition
	}))
	return list.(func() map[uint64][]uint16)()
}
