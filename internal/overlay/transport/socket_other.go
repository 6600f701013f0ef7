//go:build !linux

package transport

import (
	"net"
	"net/netip"
)

// A Socket is a real UDP socket.
type Socket struct{ *net.UDPConn }

func newSocket(conn *net.UDPConn) (*Socket, error) { return &Socket{conn}, nil }

// WriteTrain reports false, as only Linux cuts trains into datagrams.
func (*Socket) WriteTrain([]byte, int, netip.AddrPort) bool { return false }
