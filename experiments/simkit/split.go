package simkit

import (
	"bytes"
	"net"
	"net/netip"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

const (
	portPackets = 1024
	maxPacket   = 1500
)

type datagram struct {
	data []byte
	from netip.AddrPort
}

type port struct {
	transport.Conn
	inbox chan datagram
}

func (p port) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	d, ok := <-p.inbox
	if !ok {
		return 0, netip.AddrPort{}, net.ErrClosed
	}
	return copy(b, d.data), d.from, nil
}

// Split makes n sockets of one, which share its address and its line. Each
// packet goes to the one that route names. Closing any closes all.
func Split(conn transport.Conn, n int, route func(packet []byte, from netip.AddrPort) int) []transport.Conn {
	conns := make([]transport.Conn, n)
	for i := range conns {
		conns[i] = port{conn, make(chan datagram, portPackets)}
	}
	go func() {
		for _, c := range conns {
			defer close(c.(port).inbox)
		}
		buf := make([]byte, maxPacket)
		for {
			size, from, err := conn.ReadFromUDPAddrPort(buf)
			if err != nil {
				return
			}
			select {
			case conns[route(buf[:size], from)].(port).inbox <- datagram{bytes.Clone(buf[:size]), from}:
			default:
			}
		}
	}()
	return conns
}
