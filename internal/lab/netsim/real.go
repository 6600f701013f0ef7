package netsim

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// Each real datagram starts with the microseconds for which its receiver must still hold it.
	holdBytes = 4
	// maxRealPayload bounds a datagram read from a real socket; longer ones are cut.
	maxRealPayload = 2048
	// maxTrain and maxTrainBytes are what any kernel that cuts trains takes in one call.
	maxTrain, maxTrainBytes = 64, 65_000
	// kernelBuffer is asked of the kernel, so that drops come from the model alone.
	kernelBuffer = 4 << 20
)

// A Socket is a real UDP socket, such as a [*net.UDPConn].
type Socket interface {
	ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(b []byte, addr netip.AddrPort) (int, error)
	SetReadBuffer(bytes int) error
	LocalAddr() net.Addr
	Close() error
}

// A trainWriter is a [Socket] that may send datagrams of one size in one call.
type trainWriter interface {
	WriteTrain(train []byte, size int, to netip.AddrPort) bool
}

// Wrap shapes a real socket, which must be bound to the address that others
// know it by, and can talk only to other wrapped ones. Closing the result closes it.
//
// Waking an idle process costs more than all that a peer does for a request.
// So a peer sends at once and says how long each packet has still to travel,
// and a client, whose process is busy anyway, holds packets in both directions.
// A peer that serves clients then wakes as often as it would on a real network.
// One sender's packets keep their order, so [Path.Jitter] only delays them here.
func (n *Network) Wrap(socket Socket, role Role) *Conn {
	c := n.newConn(socket.LocalAddr().(*net.UDPAddr).AddrPort(), role, socket)
	c.draining.Go(c.drain)
	return c
}

// outgoing gathers real datagrams for one address into trains.
type outgoing struct {
	socket Socket
	to     netip.AddrPort
	train  []byte
	size   int // of all its datagrams but the last
}

var outgoings = sync.Pool{New: func() any { return new(outgoing) }}

func newOutgoing(socket Socket, to netip.AddrPort) *outgoing {
	o := outgoings.Get().(*outgoing)
	o.socket, o.to = socket, to
	return o
}

func (o *outgoing) add(datagram []byte, hold time.Duration) {
	size := holdBytes + len(datagram)
	if len(o.train) == 0 || size > o.size || len(o.train)%o.size != 0 ||
		len(o.train) == maxTrain*o.size || len(o.train)+size > maxTrainBytes {
		o.flush()
		o.size = size
	} else if cap(o.train) < maxTrainBytes { // to grow by steps would allocate five times as much
		o.train = append(make([]byte, 0, maxTrainBytes), o.train...)
	}
	o.train = binary.BigEndian.AppendUint32(o.train, uint32((hold + time.Microsecond - 1).Microseconds()))
	o.train = append(o.train, datagram...)
}

func (o *outgoing) flush() {
	w, ok := o.socket.(trainWriter)
	if len(o.train) > 0 && (!ok || len(o.train) <= o.size || !w.WriteTrain(o.train, o.size, o.to)) {
		for datagram := range slices.Chunk(o.train, o.size) {
			_, _ = o.socket.WriteToUDPAddrPort(datagram, o.to) // a failed send is a lost packet
		}
	}
	o.train = o.train[:0]
}

func (o *outgoing) close() {
	o.flush()
	o.socket = nil
	outgoings.Put(o)
}

// An order keeps each recent sender's packets in sequence. A hold counts from
// when its packet came, so one that came late would else be passed by the next.
type order [8]struct {
	from netip.AddrPort
	due  time.Duration
}

func (o *order) keep(from netip.AddrPort, due time.Duration) time.Duration {
	oldest := &o[0]
	for i := range o {
		if o[i].from == from {
			o[i].due = max(o[i].due, due)
			return o[i].due
		} else if o[i].due < oldest.due {
			oldest = &o[i]
		}
	}
	oldest.from, oldest.due = from, due
	return due
}

// drain reads the real socket as fast as it fills, so that a packet's time of
// arrival does not depend on the reader.
func (c *Conn) drain() {
	_ = c.socket.SetReadBuffer(kernelBuffer) // a smaller buffer works too
	buf := make([]byte, holdBytes+maxRealPayload)
	var senders order
	stamped, _ := c.socket.(interface{ Waited() time.Duration })
	for {
		size, from, err := c.socket.ReadFromUDPAddrPort(buf)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if from = unmap(from); err != nil || size < holdBytes || c.network.blocks(from, c.addr) {
			continue
		}
		now, hold := c.network.now(), time.Duration(binary.BigEndian.Uint32(buf))*time.Microsecond
		var waited time.Duration
		if stamped != nil {
			waited = stamped.Waited()
		}
		// The hold runs from when the kernel took the packet. On a real path, it would not have been there to read.
		p := newPacket(buf[holdBytes:size], from, c.addr, senders.keep(from, now+max(hold-waited, 0)))
		p.waited = max(waited-hold, 0)
		c.noteLateness(p.waited)
		if p.due <= now {
			c.arrive(p)
		} else {
			p.stage, p.conn = afterReceiving, c
			c.wheel.add(p, now)
		}
	}
}
