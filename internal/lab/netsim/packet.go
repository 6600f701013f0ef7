package netsim

import (
	"net/netip"
	"sync"
	"time"
)

// A packet is in one queue at a time, and belongs to it.
type packet struct {
	next     *packet
	data     []byte
	from, to netip.AddrPort
	due      time.Duration // since the network's epoch
	waited   time.Duration // in the kernel, beyond its time of travel
	stage    stage
	conn     *Conn // the socket that the stage names
}

// A stage says what a packet on a wheel is waiting for.
type stage uint8

const (
	inMemory       stage = iota // to reach whichever socket in memory then has its address
	beforeSending               // to be written to its sender's real socket
	afterReceiving              // to reach the line of the real socket that has read it
	onLineDown                  // to get through its receiver's line
)

var packets = sync.Pool{New: func() any { return new(packet) }}

func newPacket(data []byte, from, to netip.AddrPort, due time.Duration) *packet {
	p := packets.Get().(*packet)
	p.data, p.from, p.to, p.due = append(p.data, data...), from, to, due
	return p
}

func (p *packet) free() {
	*p = packet{data: p.data[:0]}
	packets.Put(p)
}

// A queue is a list of packets, first in, first out.
type queue struct {
	head, tail *packet
	len        int
}

func (q *queue) push(p *packet) {
	if q.len == 0 {
		q.head = p
	} else {
		q.tail.next = p
	}
	q.tail = p
	q.len++
}

func (q *queue) pop() *packet {
	p := q.head
	q.head, p.next = p.next, nil
	q.len--
	return p
}
