package dishonest

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/recent"
	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

// What a dripConn must know of packets, from docs/protocol/transport.md.
const (
	packetAsk   = 0x11
	packetDone  = 0x13
	packetIntro = 0x14
	packetData  = 0x15
	packetReset = 0x18

	callOffset    = 1
	pieceOffset   = 17
	requestOffset = transport.MaxDatagram - transport.MaxRequest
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

// A dripConn sends the first piece of each reply with data at once, so that it
// wins races, and the rest slowly. Everything else passes freely.
type dripConn struct {
	transport.Conn
	lying *atomic.Bool

	mu    sync.Mutex
	calls *recent.Map[uint64, *drip]
}

// A drip is the reply to one call.
type drip struct {
	next    time.Time         // when the next piece may go
	waiting map[uint16][]byte // packets, by the numbers of their pieces
}

func newDripConn(conn transport.Conn, lying *atomic.Bool) *dripConn {
	return &dripConn{Conn: conn, lying: lying, calls: recent.New[uint64, *drip](dripCalls)}
}

// ReadFromUDPAddrPort notes the calls that ask for data.
func (c *dripConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := c.Conn.ReadFromUDPAddrPort(b)
	if err != nil || n < callOffset+8 || !c.lying.Load() {
		return n, from, err
	}
	id := binary.BigEndian.Uint64(b[callOffset:])
	c.mu.Lock()
	defer c.mu.Unlock()
	d, known := c.calls.Get(id)
	if b[0] == packetDone && known {
		d.waiting = nil
	} else if b[0] == packetAsk && n > requestOffset && !known {
		if t := wire.Type(b[requestOffset]); t == wire.TypeRead || isPull(t) {
			c.calls.Put(id, &drip{})
		}
	}
	return n, from, nil
}

// WriteToUDPAddrPort holds back the pieces of long replies to those calls.
func (c *dripConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if (b[0] == packetIntro || b[0] == packetData) && c.hold(b, to) || b[0] == packetReset && c.dripping(b) {
		return len(b), nil
	}
	return c.Conn.WriteToUDPAddrPort(b, to)
}

// dripping reports whether pieces of a packet's call are waiting. The peer
// inside thinks that it sent them long ago, and resets a call that pulls them again.
func (c *dripConn) dripping(b []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	d, known := c.calls.Get(binary.BigEndian.Uint64(b[callOffset:]))
	return known && len(d.waiting) > 0
}

// hold reports whether it has taken charge of a piece.
func (c *dripConn) hold(b []byte, to netip.AddrPort) bool {
	piece, total := binary.BigEndian.Uint16(b[pieceOffset:]), binary.BigEndian.Uint16(b[pieceOffset+2:])
	c.mu.Lock()
	defer c.mu.Unlock()
	d, known := c.calls.Get(binary.BigEndian.Uint64(b[callOffset:]))
	if !known || total < 2 {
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
		if packet := c.release(d, piece); packet != nil {
			_, _ = c.Conn.WriteToUDPAddrPort(packet, to) // a failed send is a lost packet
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
