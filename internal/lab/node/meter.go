package node

import (
	"context"
	"net/netip"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A meter counts what a peer sends, by whom it serves. The counters are those of a record.Usage.
type meter struct {
	*netsim.Conn
	upkeep, served, relayed, relays atomic.Uint64
}

func (m *meter) count(train []byte, datagrams int, to netip.AddrPort) {
	counter := &m.upkeep
	if plan.IsClient(to) {
		counter = &m.served
	}
	counter.Add(uint64(len(train) + datagrams*netsim.HeaderBytes))
}

func (m *meter) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	m.count(b, 1, to)
	return m.Conn.WriteToUDPAddrPort(b, to)
}

func (m *meter) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	ok := m.Conn.WriteTrain(train, size, to)
	if ok {
		m.count(train, (len(train)+size-1)/size, to)
	}
	return ok
}

// wrap counts the warrants that other peers pass on, and the reads by which they fill their caches for clients.
// The replies are sealed, so at the socket they count as upkeep too.
func (m *meter) wrap(h transport.Handler) transport.Handler {
	return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		resp := h.Serve(ctx, req)
		if len(req.Body) > 0 && (wire.Type(req.Body[0]) == wire.TypePass || wire.Type(req.Body[0]) == wire.TypeStandBy) {
			m.relayed.Add(uint64(len(req.Body) + netsim.HeaderBytes + transport.MaxDatagram - transport.MaxRequest))
		}
		if len(resp.Body) > 0 && wire.Type(req.Body[0]) == wire.TypeRead && !plan.IsClient(req.From) {
			if read, err := wire.DecodeRead(req.Body); err == nil && read.ForCache {
				m.relays.Add(1)
				m.relayed.Add(uint64(resp.Len()))
			}
		}
		return resp
	})
}
