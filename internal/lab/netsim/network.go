// Package netsim imposes delay, loss, line speeds and partitions on datagrams.
//
// One [Network] serves both kinds of socket. [Network.Listen] makes one that
// exists only in memory and works inside a testing/synctest bubble.
// [Network.Wrap] shapes a real UDP socket, and processes that hold equal models
// form one network.
//
// Packets move on whole milliseconds, never early. That costs one timer for a
// batch and not one for a packet, and gives a bubble work for many cores at
// each step of its clock. A Network owns no goroutine while no packet is on its way.
package netsim

import (
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Network carries packets between sockets. It is safe for concurrent use.
type Network struct {
	seed    uint64
	epoch   time.Time
	tick    time.Duration // the step in which packets move
	model   atomic.Pointer[Model]
	blocked atomic.Pointer[func(from, to netip.AddrPort) bool]
	shared  atomic.Pointer[bottleneck]
	wheels  []wheel
	sockets sync.Map // netip.AddrPort to *Conn, for sockets in memory
}

// New returns a network whose random losses follow from seed.
func New(model Model, seed uint64) *Network { return NewCoarse(model, seed, time.Millisecond) }

// NewCoarse returns a network whose packets move on whole ticks, so each is up
// to a tick late. A longer tick makes larger batches, and a faster simulation.
func NewCoarse(model Model, seed uint64, tick time.Duration) *Network {
	const maxWheels = 16
	n := &Network{seed: seed, epoch: time.Now(), tick: tick, wheels: make([]wheel, min(runtime.GOMAXPROCS(0), maxWheels))}
	for i := range n.wheels {
		n.wheels[i].network = n
	}
	n.SetModel(model)
	return n
}

// SetModel changes the conditions for packets that are sent from now on.
func (n *Network) SetModel(model Model) { n.model.Store(&model) }

// Block drops every packet for which blocked is true, in place of any earlier
// block or partition.
func (n *Network) Block(blocked func(from, to netip.AddrPort) bool) { n.blocked.Store(&blocked) }

// Partition lets the sockets for which inside is true reach only each other.
func (n *Network) Partition(inside func(netip.AddrPort) bool) {
	n.Block(func(from, to netip.AddrPort) bool { return inside(from) != inside(to) })
}

// Heal ends a block or partition.
func (n *Network) Heal() { n.blocked.Store(nil) }

// Listen returns a socket in memory. Its address is free again once it is closed.
func (n *Network) Listen(addr netip.AddrPort, role Role) (*Conn, error) {
	c := n.newConn(addr, role, nil)
	if _, taken := n.sockets.LoadOrStore(c.addr, c); taken {
		return nil, fmt.Errorf("listening on %v: %w", addr, syscall.EADDRINUSE)
	}
	return c, nil
}

// Lateness says how far behind the model packets have run so far. It stays
// under a millisecond in a bubble, and grows when a machine is overloaded.
func (n *Network) Lateness() Lateness {
	var sum Lateness
	for i := range n.wheels {
		sum.Add(n.wheels[i].lateness())
	}
	return sum
}

func (n *Network) now() time.Duration { return time.Since(n.epoch) }

func (n *Network) blocks(from, to netip.AddrPort) bool {
	blocked := n.blocked.Load()
	return blocked != nil && (*blocked)(from, to)
}

func (n *Network) wheelOf(addr netip.AddrPort) *wheel {
	return &n.wheels[hashAddr(0, addr)%uint64(len(n.wheels))]
}

// advance moves a packet whose time has come to its next stage.
func (n *Network) advance(p *packet) {
	switch p.stage {
	case onLineDown:
		p.conn.leaveLine(p)
	case afterReceiving:
		p.conn.arrive(p)
	case beforeSending:
		out := newOutgoing(p.conn.socket, p.to)
		out.add(p.data, 0)
		out.close()
		p.free()
	case inMemory:
		if c, ok := n.sockets.Load(p.to); ok {
			c.(*Conn).arrive(p)
		} else {
			p.free()
		}
	}
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
