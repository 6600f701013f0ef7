package dishonest

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/lab/packet"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	dripBytesPerSecond = 2000
	// dripBacklog bounds the pieces of one reply that wait. The caller pulls the others again.
	dripBacklog = 128
	dripCalls   = 1024
)

func dripTime(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / dripBytesPerSecond
}

// A dripConn sends the first piece of each reply with data to a victim at once, so that it
// wins races, and the rest slowly. Everything else passes freely.
type dripConn struct {
	transport.Conn
	victim func(netip.AddrPort) bool
	// lead draws the share of a reply that goes at full speed before the drip begins.
	lead func() float64

	mu    sync.Mutex
	calls *recent.Map[uint64, *drip]
}

// A drip is the reply to one call.
type drip struct {
	lead    float64
	next    time.Time         // when the next piece may go
	waiting map[uint16][]byte // packets, by the numbers of their pieces
}

func newDripConn(conn transport.Conn, victim func(netip.AddrPort) bool, lead func() float64) *dripConn {
	return &dripConn{Conn: conn, victim: victim, lead: lead, calls: recent.New[uint64, *drip](dripCalls)}
}

// ReadFromUDPAddrPort notes the calls that ask for data.
func (c *dripConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := c.Conn.ReadFromUDPAddrPort(b)
	if err != nil {
		return n, from, err
	}
	id := packet.Call(b[:n])
	c.mu.Lock()
	defer c.mu.Unlock()
	d, known := c.calls.Get(id)
	if packet.IsDone(b[:n]) && known {
		d.waiting = nil
	} else if t, ok := packet.Request(b[:n]); ok && !known && (t == wire.TypeRead || isPull(t)) {
		c.calls.Put(id, &drip{lead: c.lead()})
		if t == wire.TypeRead && id%4 == 0 && c.victim(from) {
			packet.ClearProof(b) // the reply then says that it was refused, and the reader suspects its others
		}
	}
	return n, from, nil
}

// WriteToUDPAddrPort holds back the pieces of long replies to those calls.
func (c *dripConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if c.victim(to) && c.hold(b, to) || packet.IsReset(b) && c.dripping(b) {
		return len(b), nil
	}
	return c.Conn.WriteToUDPAddrPort(b, to)
}

// WriteTrain passes a train whole, unless its pieces may have to be held back.
func (c *dripConn) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	c.mu.Lock()
	_, known := c.calls.Get(packet.Call(train))
	c.mu.Unlock()
	return (!known || !c.victim(to)) && writeTrain(c.Conn, train, size, to)
}

// dripping reports whether pieces of a packet's call are waiting. The peer
// inside thinks that it sent them long ago, and resets a call that pulls them again.
func (c *dripConn) dripping(b []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, known := c.calls.Get(packet.Call(b))
	return known && len(d.waiting) > 0
}

// hold reports whether it has taken charge of a piece.
func (c *dripConn) hold(b []byte, to netip.AddrPort) bool {
	piece, total := packet.Piece(b)
	c.mu.Lock()
	defer c.mu.Unlock()
	d, known := c.calls.Get(packet.Call(b))
	if !known || total < 2 || piece < uint16(d.lead*float64(total-1)) {
		return false
	}
	if len(d.waiting) >= dripBacklog || d.waiting[piece] != nil {
		return true
	}
	if d.waiting == nil {
		d.waiting = map[uint16][]byte{}
	}
	wait := max(0, time.Until(d.next))
	d.next, d.waiting[piece] = time.Now().Add(wait+dripTime(len(b))), slices.Clone(b)
	time.AfterFunc(wait, func() {
		if held := c.release(d, piece); held != nil {
			_, _ = c.Conn.WriteToUDPAddrPort(held, to) // a failed send is a lost packet
		}
	})
	return true
}

// release returns a piece's packet, or nil if it is no longer wanted.
func (c *dripConn) release(d *drip, piece uint16) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	defer delete(d.waiting, piece)
	return d.waiting[piece]
}
