package world

import (
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A loopback puts a plan's addresses on this machine: 10.a.b.c:p becomes
// 127.a.b.c:base+p. Peers and clients see only the plan's addresses, so
// whatever they are told, their packets stay within the run.
type loopback struct{ Base uint16 }

// Runs take blocks of ports below those that the kernel hands out.
const (
	firstBase, lastBase = 20000, 32000
	portsPerRun         = workload.MaxPeersPerHost + 1
	planNet, realNet    = 10, 127
)

// reserveLoopback finds a block of ports that no other run has, and keeps it
// for as long as the returned socket is open.
func reserveLoopback() (loopback, *net.UDPConn, error) {
	var err error
	for base := firstBase; base < lastBase; base += portsPerRun {
		var lock *net.UDPConn
		if lock, err = net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(realNet, 0, 0, 1), Port: base}); err == nil {
			return loopback{uint16(base)}, lock, nil
		}
	}
	return loopback{}, nil, fmt.Errorf("finding free ports: %w", err)
}

// move takes an address from one network to another, if it lies in the first
// and has one of the run's ports.
func move(addr netip.AddrPort, fromNet, toNet byte, fromBase, toBase uint16) (netip.AddrPort, bool) {
	ip, port := addr.Addr().Unmap(), addr.Port()-fromBase
	if !ip.Is4() || ip.As4()[0] != fromNet || port == 0 || port >= portsPerRun {
		return netip.AddrPort{}, false
	}
	b := ip.As4()
	b[0] = toNet
	return netip.AddrPortFrom(netip.AddrFrom4(b), toBase+port), true
}

func (l loopback) outward(addr netip.AddrPort) (netip.AddrPort, bool) {
	return move(addr, planNet, realNet, 0, l.Base)
}

func (l loopback) inward(addr netip.AddrPort) (netip.AddrPort, bool) {
	return move(addr, realNet, planNet, l.Base, 0)
}

// A layout translates between a plan's addresses and those of real sockets.
type layout interface {
	outward(netip.AddrPort) (netip.AddrPort, bool)
	inward(netip.AddrPort) (netip.AddrPort, bool)
}

// A site is where a world's sockets are: on some machines, or else on the loopback.
type site struct {
	Machines *Machines
	Loopback loopback
}

// listen opens a shaped socket at one of a plan's addresses.
func (s site) listen(n *netsim.Network, addr netip.AddrPort, role netsim.Role) (*netsim.Conn, error) {
	l, needs := layout(s.Loopback), "all of 127.0.0.0/8, as Linux has"
	if s.Machines != nil {
		l, needs = s.Machines, "this machine to have the address that is listed for it"
	}
	local, ok := l.outward(addr)
	if !ok {
		return nil, errors.New(addr.String() + " is not an address of the plan's")
	}
	socket, err := transport.Listen(local.String())
	if err != nil {
		return nil, fmt.Errorf("%w (the lab needs %s, and a file for each client: see ulimit -n)", err, needs)
	}
	return n.Wrap(translated{socket, l, addr}, role), nil
}

// translated is a real socket that goes by a plan's addresses.
type translated struct {
	*transport.Socket
	layout layout
	addr   netip.AddrPort
}

func (t translated) LocalAddr() net.Addr { return net.UDPAddrFromAddrPort(t.addr) }

func (t translated) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if to, ok := t.layout.outward(to); ok {
		return t.Socket.WriteToUDPAddrPort(b, to)
	}
	return len(b), nil
}

func (t translated) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	to, ok := t.layout.outward(to)
	return ok && t.Socket.WriteTrain(train, size, to)
}

func (t translated) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	for {
		n, from, err := t.Socket.ReadFromUDPAddrPort(b)
		if from, ok := t.layout.inward(from); ok || err != nil {
			return n, from, err
		}
	}
}
