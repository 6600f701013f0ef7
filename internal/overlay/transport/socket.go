package transport

import (
	"math"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A Conn is a UDP socket. [Socket] is the real one.
type Conn interface {
	ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(b []byte, addr netip.AddrPort) (int, error)
	LocalAddr() net.Addr
	Close() error
}

// MaxTrain is the most datagrams of [MaxDatagram] bytes in a train.
const MaxTrain = 52

// A TrainWriter is a [Conn] that can send a train for the cost of one datagram.
// A train is datagrams laid end to end, all of one size but perhaps the last.
type TrainWriter interface {
	// WriteTrain sends datagrams of a size, or else reports false and sends nothing.
	WriteTrain(train []byte, size int, to netip.AddrPort) bool
}

// A Buffered is a [Conn] that knows how much it can hold for its reader.
type Buffered interface {
	// ReadBuffer returns the bytes of full datagrams that can wait to be read.
	ReadBuffer() int
}

func readBuffer(conn Conn) int {
	if b, ok := conn.(Buffered); ok {
		return b.ReadBuffer()
	}
	return math.MaxInt32
}

// A Stamped is a [Conn] that knows when datagrams arrive. When the processor is
// the limit, most of a request's wait is in the socket, and shows in no other way.
type Stamped interface {
	// Waited returns how long ago the datagram arrived that was read last. Only its reader may ask.
	Waited() time.Duration
}

func waitedAt(conn Conn) func() time.Duration {
	if s, ok := conn.(Stamped); ok {
		return s.Waited
	}
	return func() time.Duration { return 0 }
}

// Listen opens a UDP socket with buffers that hold a burst of replies.
func Listen(addr string) (*Socket, error) {
	local, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return nil, err
	}
	network := "udp"
	if local.IP.To4() != nil {
		network = "udp4" // or 0.0.0.0 would take in IPv6 too
	}
	conn, err := net.ListenUDP(network, local)
	if err != nil {
		return nil, err
	}
	// The system may grant less. Calls then ask for less at a time.
	_ = conn.SetReadBuffer(4 << 20)
	_ = conn.SetWriteBuffer(1 << 20)
	return newSocket(conn)
}

// write sends a datagram, or a train of full ones, in as few calls as conn allows.
func write(conn Conn, train []byte, to netip.AddrPort) error {
	if w, ok := conn.(TrainWriter); ok && len(train) > MaxDatagram && w.WriteTrain(train, MaxDatagram, to) {
		return nil
	}
	for packet := range slices.Chunk(train, MaxDatagram) {
		if _, err := conn.WriteToUDPAddrPort(packet, to); err != nil {
			return err
		}
	}
	return nil
}
