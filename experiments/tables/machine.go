package main

import (
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	// tick is the step of the network and of the machines.
	tick       = 10 * time.Millisecond
	perMachine = 20
)

// A machine is one core, on which each datagram that is sent or read takes the same time. Nothing else takes any.
type machine struct {
	mu        sync.Mutex
	busyUntil time.Time
	// stall is how long other work keeps a peer from the core, on average, in nanoseconds.
	stall atomic.Int64
}

// work books one datagram, and returns when it is done.
func (m *machine) work() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := time.Now(); m.busyUntil.Before(now) {
		m.busyUntil = now
	}
	m.busyUntil = m.busyUntil.Add(*packetCost)
	return m.busyUntil
}

// A socket shares its machine's core, and counts what it sends.
type socket struct {
	transport.Conn
	machine *machine
	ranAt   time.Time
	sent    atomic.Int64
}

func (s *socket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	s.sent.Add(1)
	s.machine.work()
	return s.Conn.WriteToUDPAddrPort(b, to)
}

func (s *socket) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	n, from, err := s.Conn.ReadFromUDPAddrPort(b)
	wait := time.Until(s.machine.work())
	if time.Since(s.ranAt) > 0 { // once it has the core, it reads all that waits
		wait += time.Duration(rand.ExpFloat64() * float64(s.machine.stall.Load()))
	}
	time.Sleep(wait.Truncate(tick))
	s.ranAt = time.Now()
	return n, from, err
}
