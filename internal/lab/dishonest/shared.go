package dishonest

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/lab/packet"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A sharedConn is a peer's socket, on which a guest makes calls of its own.
// The peer sees nothing of them.
type sharedConn struct {
	transport.Conn
	stop    context.CancelFunc
	running sync.WaitGroup
	replies chan datagram // for the guest

	mu    sync.Mutex
	calls *recent.Map[uint64, struct{}] // the guest's
}

type datagram struct {
	data []byte
	from netip.AddrPort
}

// share runs a guest, whose context ends when the socket is closed.
func share(conn transport.Conn, guest func(context.Context, transport.Conn)) *sharedConn {
	const waiting, calls = 1024, 256
	ctx, stop := context.WithCancel(context.Background())
	c := &sharedConn{Conn: conn, stop: stop, replies: make(chan datagram, waiting), calls: recent.New[uint64, struct{}](calls)}
	c.running.Go(func() { guest(ctx, guestConn{c, ctx.Done()}) })
	return c
}

func (c *sharedConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := c.Conn.ReadFromUDPAddrPort(b)
		c.mu.Lock()
		_, guests := c.calls.Get(packet.Call(b[:n]))
		c.mu.Unlock()
		if err != nil || !guests {
			return n, from, err
		}
		select {
		case c.replies <- datagram{slices.Clone(b[:n]), from}:
		default: // lost, as in a full socket buffer
		}
	}
}

func (c *sharedConn) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	return writeTrain(c.Conn, train, size, to)
}

// writeTrain lets a liar's socket send as cheaply as the one that it wraps.
func writeTrain(conn transport.Conn, train []byte, size int, to netip.AddrPort) bool {
	w, ok := conn.(transport.TrainWriter)
	return ok && w.WriteTrain(train, size, to)
}

func (c *sharedConn) Close() error {
	c.stop()
	c.running.Wait()
	return c.Conn.Close()
}

type guestConn struct {
	host   *sharedConn
	closed <-chan struct{}
}

func (g guestConn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	select {
	case d := <-g.host.replies:
		return copy(b, d.data), d.from, nil
	case <-g.closed:
		return 0, netip.AddrPort{}, net.ErrClosed
	}
}

func (g guestConn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	g.host.mu.Lock()
	g.host.calls.Put(packet.Call(b), struct{}{})
	g.host.mu.Unlock()
	return g.host.WriteToUDPAddrPort(b, to)
}

func (g guestConn) LocalAddr() net.Addr { return g.host.LocalAddr() }

// Close leaves the socket to the peer.
func (guestConn) Close() error { return nil }
