package membership_test

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A misleader is a chorus whose peer nearest to a point names only invented peers around it.
type misleader struct {
	*chorus
	liar transport.Contact
	// narrowest is the most bits of any slice that has been asked for.
	narrowest atomic.Int64
}

func (m *misleader) Do(ctx context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	if to.Addr.Compare(addr(1<<16)) >= 0 {
		<-ctx.Done()
		return transport.Reply{}, ctx.Err()
	}
	if s, err := wire.DecodeSlice(ask.Body); err == nil && int64(s.Bits) > m.narrowest.Load() {
		m.narrowest.Store(int64(s.Bits))
	}
	if q, err := wire.DecodeNearest(ask.Body); err == nil && to == m.liar {
		invented := make([]transport.Contact, q.Count)
		for i := range invented {
			invented[i] = transport.Contact{ID: transport.ID(q.Point) ^ transport.ID(1+i)<<20, Addr: addr(1<<16 + i)}
		}
		return transport.Reply{From: to, Body: wire.AppendContacts(nil, invented)}, nil
	}
	return m.chorus.Do(ctx, to, ask)
}

// Outside its home slice, a peer believes small copies without a ping.
func TestInventedNeighboursDoNotMakeASmallNetworkSeemLarge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 48
		self := contactOf(size)
		m := &misleader{chorus: &chorus{truth: routing.NewTable(0, history.ByAddress)}, liar: transport.Contact{ID: self.ID ^ 1<<56, Addr: addr(size - 1)}}
		for i := range size - 1 {
			m.peers = append(m.peers, contactOf(i))
		}
		m.truth.Merge(wire.Slice{}, append(m.peers, m.liar))
		table := routing.NewTable(self.ID, history.ByAddress)
		member := membership.New(membership.Config{Config: reach.Config{
			Table: table, Bootstrap: []string{addr(0).String()}, Local: []netip.Addr{self.Addr.Addr()}, Port: self.Addr.Port(), Finding: reach.Finding{Addr: self.Addr},
		}})
		var running sync.WaitGroup
		running.Go(func() { member.Run(t.Context(), m) })
		t.Cleanup(running.Wait)
		time.Sleep(20 * time.Second)
		known := routing.OverlapOf(table.EntriesIn(wire.Slice{}), m.truth.EntriesIn(wire.Slice{})).Contacts
		if m.narrowest.Load() > 1 || known != size {
			t.Errorf("it has copied slices of %d bits, and knows %d peers of %d", m.narrowest.Load(), known, size)
		}
	})
}
