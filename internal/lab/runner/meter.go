package runner

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/record"
)

// A meter is a client's socket, which counts what passes it.
type meter struct {
	*netsim.Conn

	mu    sync.Mutex
	peers map[netip.AddrPort]struct{}
	last  netsim.Stats
	// exchanges are those since began, when the latest request did and lost packets had been.
	exchanges map[netip.AddrPort]*record.Exchange
	began     time.Time
	lost      uint64
}

func newMeter(conn *netsim.Conn) *meter {
	return &meter{Conn: conn, peers: map[netip.AddrPort]struct{}{}, exchanges: map[netip.AddrPort]*record.Exchange{}}
}

// begin marks the start of a request.
func (m *meter) begin() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.began, m.lost = time.Now(), m.Stats().Lost
	clear(m.exchanges)
	m.TakeLateness()
}

// exchange returns that with a peer, and the time. The caller holds m.mu.
func (m *meter) exchange(peer netip.AddrPort) (*record.Exchange, record.MS) {
	now := record.Millis(time.Since(m.began))
	if m.exchanges[peer] == nil {
		m.exchanges[peer] = &record.Exchange{Peer: peer, Began: now}
	}
	return m.exchanges[peer], now
}

func (m *meter) note(to netip.AddrPort, bytes int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.peers[to] = struct{}{}
	x, _ := m.exchange(to)
	x.SentBytes += bytes
}

func (m *meter) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	m.note(to, len(b))
	return m.Conn.WriteToUDPAddrPort(b, to)
}

func (m *meter) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	m.note(to, len(train))
	return m.Conn.WriteTrain(train, size, to)
}

func (m *meter) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := m.Conn.ReadFromUDPAddrPort(b)
	if err == nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		x, now := m.exchange(from)
		x.FirstHeard, x.LastHeard, x.HeardBytes = cmp.Or(x.FirstHeard, now), now, x.HeardBytes+n
	}
	return n, from, err
}

// seen returns the exchanges since the latest request began, in order, and how many packets were lost.
func (m *meter) seen() (exchanges []record.Exchange, lost int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, x := range m.exchanges {
		exchanges = append(exchanges, *x)
	}
	slices.SortFunc(exchanges, func(a, b record.Exchange) int { return cmp.Or(cmp.Compare(a.Began, b.Began), a.Peer.Compare(b.Peer)) })
	return exchanges, int(m.Stats().Lost - m.lost)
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
