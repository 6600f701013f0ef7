package netsim

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

// HeaderBytes is what IPv4 and UDP add to each payload. Lines carry it too.
const HeaderBytes = 28

// inboxPackets bounds what waits for a slow reader, as a kernel's buffer does.
const inboxPackets = 4096

// Stats counts one socket's traffic, in payload bytes.
type Stats struct {
	SentBytes, SentPackets         uint64 // written, whatever became of them
	ReceivedBytes, ReceivedPackets uint64 // made ready for reading
	// ArrivedBytes and ArrivedPackets count all that came as far as its router and its line.
	ArrivedBytes, ArrivedPackets uint64
	// Overflowed counts packets dropped by a full queue of this socket's.
	Overflowed uint64
	// Lost counts those that a line or a path lost on the way from it and, in memory, on the way to it.
	Lost uint64
}

// A Conn is a datagram socket on a [Network]. It is safe for concurrent use.
type Conn struct {
	network  *Network
	addr     netip.AddrPort
	role     Role
	socket   Socket // nil in memory
	wheel    *wheel
	draining sync.WaitGroup
	lost     atomic.Uint64
	latest   atomic.Int64 // see TakeLateness

	mu       sync.Mutex
	readable sync.Cond
	random   *rand.Rand
	up, down line
	router   *router
	inLine   int // packets that wait on the wheel for the line down
	inbox    queue
	arrived  time.Duration // of the packet that was read last
	stats    Stats
	paused   bool
	closed   bool
}

func (n *Network) newConn(addr netip.AddrPort, role Role, socket Socket) *Conn {
	addr = unmap(addr)
	c := &Conn{network: n, addr: addr, role: role, socket: socket, wheel: n.wheelOf(addr)}
	c.random = rand.New(rand.NewPCG(n.seed, hashAddr(n.seed, addr)))
	c.up.seed, c.down.seed = hashAddr(n.seed+1, addr), hashAddr(n.seed+2, addr)
	c.readable.L = &c.mu
	return c
}

// LocalAddr returns a [*net.UDPAddr].
func (c *Conn) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(c.addr) }

// Stats returns the socket's counters, also after it is closed.
func (c *Conn) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	stats := c.stats
	stats.Lost = c.lost.Load()
	return stats
}

// SetPaused makes the socket look from outside as a stopped process does:
// nothing is sent, and what arrives waits unread.
func (c *Conn) SetPaused(paused bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.paused = paused
	c.readable.Broadcast()
}

// WriteToUDPAddrPort sends a copy of b. It never blocks.
func (c *Conn) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if err := c.write(b, max(len(b), 1), to); err != nil {
		return 0, err
	}
	return len(b), nil
}

// WriteTrain sends datagrams of a size, which lie end to end. The last may be shorter.
func (c *Conn) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	return c.write(train, size, to) == nil
}

func (c *Conn) write(train []byte, size int, to netip.AddrPort) error {
	to = unmap(to)
	n, now := c.network, c.network.now()
	model := *n.model.Load()
	access := model.AccessOf(c.addr, c.role)
	path := model.Between(c.addr, to)
	if n.blocks(c.addr, to) {
		path.Loss = 1
	}
	var out *outgoing
	if c.socket != nil {
		out = newOutgoing(c.socket, to)
		defer out.close()
	}
	for more := true; more; more = len(train) > 0 {
		datagram := train[:min(size, len(train))]
		train = train[len(datagram):]
		var room [2]time.Duration
		arrivals, err := c.depart(room[:0], len(datagram), to, now, access, path)
		if err != nil {
			return err
		}
		for _, due := range arrivals {
			switch {
			case out == nil:
				n.wheelOf(to).add(newPacket(datagram, c.addr, to, due), now)
			case c.role == Client && due > now:
				p := newPacket(datagram, c.addr, to, due)
				p.stage, p.conn = beforeSending, c
				c.wheel.add(p, now)
			default:
				out.add(datagram, due-now)
			}
		}
	}
	return nil
}

// depart puts a packet on the line up, and appends the times at which its
// copies, if any, reach the far end's line.
func (c *Conn) depart(arrivals []time.Duration, size int, to netip.AddrPort, now time.Duration, access Access, path Path) ([]time.Duration, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, net.ErrClosed
	}
	if c.paused {
		return nil, nil
	}
	c.stats.SentBytes += uint64(size)
	c.stats.SentPackets++
	c.router.sent(to.Addr(), now)
	sent, ok := c.up.carry(size, now, access.Up, access.Queue)
	if !ok {
		c.stats.Overflowed++
	} else if shared := c.network.shared.Load(); shared != nil {
		sent, ok = shared.carry(size, now, sent)
	}
	if !ok || c.up.fades(sent, access.Fading) || path.MTU > 0 && size > path.MTU || c.random.Float64() < path.Loss {
		c.lost.Add(1)
		if far, ok := c.network.sockets.Load(to); ok {
			far.(*Conn).lost.Add(1)
		}
		return nil, nil
	}
	arrival := func() time.Duration {
		return sent + path.Delay + time.Duration(c.random.Float64()*float64(path.Jitter))
	}
	arrivals = append(arrivals, arrival())
	if c.random.Float64() < path.Duplicate {
		arrivals = append(arrivals, arrival())
	}
	return arrivals, nil
}

// arrive puts a packet, which reached this socket's line at p.due, on that line.
func (c *Conn) arrive(p *packet) {
	now := c.network.now()
	access := (*c.network.model.Load()).AccessOf(c.addr, c.role)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stats.ArrivedBytes += uint64(len(p.data))
	c.stats.ArrivedPackets++
	if !c.router.admits(p.from.Addr(), p.due) {
		p.free()
		return
	}
	done, ok := c.down.carry(len(p.data), p.due, access.Down, access.Queue)
	switch {
	case !ok:
		c.stats.Overflowed++
		fallthrough
	case c.down.fades(done, access.Fading):
		c.lost.Add(1)
		p.free()
	case c.inLine == 0 && (done <= now || c.socket != nil && done <= now+c.network.tick):
		// A real packet has been held to a whole tick already.
		c.deliver(p)
	default:
		c.inLine++
		p.stage, p.conn, p.due = onLineDown, c, done
		c.wheel.add(p, now)
	}
}

func (c *Conn) leaveLine(p *packet) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.inLine--
	c.deliver(p)
}

// deliver hands a packet to the reader. The caller holds c.mu.
func (c *Conn) deliver(p *packet) {
	if c.closed || c.inbox.len >= inboxPackets {
		c.stats.Overflowed++
		p.free()
		return
	}
	c.stats.ReceivedBytes += uint64(len(p.data))
	c.stats.ReceivedPackets++
	c.inbox.push(p)
	c.readable.Signal()
}

// ReadFromUDPAddrPort waits for a packet, and copies as much of it as fits into b.
// Once the socket is closed it returns [net.ErrClosed].
func (c *Conn) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for !c.closed && (c.paused || c.inbox.len == 0) {
		c.readable.Wait()
	}
	if c.closed {
		return 0, netip.AddrPort{}, net.ErrClosed
	}
	p := c.inbox.pop()
	defer p.free()
	c.arrived = p.due - p.waited
	return copy(b, p.data), p.from, nil
}

// Waited returns how long ago the packet arrived that was read last. Only its reader may ask.
func (c *Conn) Waited() time.Duration { return max(c.network.now()-c.arrived, 0) }

// Close frees the address and wakes every reader.
func (c *Conn) Close() error {
	c.mu.Lock()
	was := c.closed
	c.closed, c.inbox = true, queue{}
	c.readable.Broadcast()
	c.mu.Unlock()
	if was {
		return net.ErrClosed
	}
	if c.socket == nil {
		c.network.sockets.Delete(c.addr)
		return nil
	}
	defer c.draining.Wait()
	return c.socket.Close()
}

// A line carries one packet at a time, in one direction.
type line struct {
	seed      uint64
	busyUntil time.Duration
}

// fades reports whether a packet that is through at a time is lost to [Access.Fading].
func (l *line) fades(at time.Duration, share float64) bool {
	const spell = 4 * time.Millisecond
	return share > 0 && unit(mix(l.seed+uint64(at/spell))) < share
}

// carry returns when the last bit of a packet is through, or false if more
// than limit of traffic is waiting.
func (l *line) carry(size int, now time.Duration, rate Rate, limit time.Duration) (time.Duration, bool) {
	if rate == 0 {
		return now, true
	}
	start := max(l.busyUntil, now)
	if start-now > limit {
		return 0, false
	}
	l.busyUntil = start + time.Duration(8*(size+HeaderBytes))*time.Second/time.Duration(rate)
	return l.busyUntil, true
}
