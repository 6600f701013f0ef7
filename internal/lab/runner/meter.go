package runner

import (
	"net/netip"
	"sync"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/record"
)

// A meter is a client's socket, which counts what passes it.
type meter struct {
	*netsim.Conn

	mu    sync.Mutex
	peers map[netip.AddrPort]struct{}
	last  netsim.Stats
}

func newMeter(conn *netsim.Conn) *meter {
	return &meter{Conn: conn, peers: map[netip.AddrPort]struct{}{}}
}

func (m *meter) note(to netip.AddrPort) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peers[to] = struct{}{}
}

func (m *meter) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	m.note(to)
	return m.Conn.WriteToUDPAddrPort(b, to)
}

func (m *meter) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	m.note(to)
	return m.Conn.WriteTrain(train, size, to)
}

// read returns the cost since it was last called.
func (m *meter) read() record.Cost {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.Stats()
	cost := record.Cost{
		Peers:        len(m.peers),
		SentBytes:    int(now.SentBytes - m.last.SentBytes + netsim.HeaderBytes*(now.SentPackets-m.last.SentPackets)),
		ArrivedBytes: int(now.ArrivedBytes - m.last.ArrivedBytes + netsim.HeaderBytes*(now.ArrivedPackets-m.last.ArrivedPackets)),
	}
	m.last = now
	clear(m.peers)
	return cost
}
