package membership

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// recall tries the addresses of the book and of the bootstrap list that are not in the table, one of each in
// a round, until ctx ends. Whoever is there may be in a network of its own, having started while a link was down.
//
// It takes only one peer to join two networks. So in a large one, about homeSize peers try in any round.
func (m *Member) recall(ctx context.Context, c routing.Caller) {
	for beat.Sleep(ctx, beat.Align(round/2+rand.N(round))) == nil {
		if m.Reach() != wire.Reachable || rand.N(m.table.Len()+1) >= homeSize {
			continue
		}
		lists, absent := [][]transport.Contact{slices.Clone(m.cfg.Known), routing.Resolved(m.cfg.Bootstrap)}, map[netip.AddrPort]bool{}
		for _, c := range slices.Concat(lists...) {
			absent[c.Addr] = true
		}
		delete(absent, m.Addr())
		for known := range m.table.All() {
			delete(absent, known.Addr)
		}
		var calls sync.WaitGroup
		for _, list := range lists {
			if list = slices.DeleteFunc(list, func(c transport.Contact) bool { return !absent[c.Addr] || m.leavesAlone(c.Addr) }); len(list) > 0 {
				calls.Go(func() { m.meet(ctx, c, list[rand.N(len(list))].Addr) })
			}
		}
		calls.Wait()
	}
}

// meet makes a neighbour of whichever peer is reachable at an address.
func (m *Member) meet(ctx context.Context, c routing.Caller, addr netip.AddrPort) {
	ctx, cancel := context.WithTimeout(ctx, routing.PingTimeout)
	defer cancel()
	key, pong, err := m.askPing(ctx, c, transport.Contact{Addr: addr}, wire.Ping{})
	if err != nil || pong.Reach != wire.Reachable {
		return
	}
	found := transport.Contact{ID: key.ID(), Addr: addr}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.tombstoned(found) { // and the others that were dropped with it are probably there too
		m.healedAt = time.Now()
	}
	m.ping(found)
}
