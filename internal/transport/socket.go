package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
)

// A Conn is a UDP socket. *net.UDPConn is one.
type Conn interface {
	ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort(b []byte, addr netip.AddrPort) (int, error)
	LocalAddr() net.Addr
	Close() error
}

// Listen opens a UDP socket with buffers that hold a burst of replies.
func Listen(addr string) (*net.UDPConn, error) {
	local, err := net.ResolveUDPAddr("udp", addr)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, err
	}
	// The system may grant less. That costs speed, and nothing else.
	_ = conn.SetReadBuffer(4 << 20)
	_ = conn.SetWriteBuffer(1 << 20)
	return conn, nil
}

// A train is datagrams laid end to end, all of one size but perhaps the last.
// Where the system can split and join them itself, a train costs one call.
const (
	maxTrain     = 32
	maxTrainRead = 64 << 10
)

// A TrainWriter is a [Conn] that wraps a socket, and can hand it trains whole.
type TrainWriter interface {
	// WriteTrain sends datagrams of a size, or else reports false and sends nothing.
	WriteTrain(train []byte, size int, to netip.AddrPort) bool
}

// WriteTrain does what a [TrainWriter] does on a real socket, for an endpoint's trains.
func WriteTrain(conn *net.UDPConn, train []byte, size int, to netip.AddrPort) bool {
	if trainOption == nil || size != MaxDatagram {
		return false
	}
	_, _, err := conn.WriteMsgUDPAddrPort(train, trainOption, to)
	return err == nil
}

// A socket moves trains over a Conn.
type socket struct {
	Conn
	offload  *net.UDPConn // nil if the system does not handle trains
	noTrains atomic.Bool  // the network device has refused one
	buf, oob []byte       // the reader's
}

func newSocket(conn Conn) *socket {
	if udp, ok := conn.(*net.UDPConn); ok && enableTrains(udp) {
		return &socket{Conn: conn, offload: udp, buf: make([]byte, maxTrainRead), oob: make([]byte, 64)}
	}
	return &socket{Conn: conn, buf: make([]byte, MaxDatagram+1)}
}

// read returns a train, which is good until the next read, and the size of its datagrams.
func (s *socket) read() (train []byte, size int, from netip.AddrPort, err error) {
	var n, oobn int
	if s.offload == nil {
		n, from, err = s.ReadFromUDPAddrPort(s.buf)
	} else {
		n, oobn, _, from, err = s.offload.ReadMsgUDPAddrPort(s.buf, s.oob)
	}
	if err != nil {
		return nil, 0, from, err
	}
	if size = trainSize(s.oob[:oobn]); size == 0 {
		size = n
	}
	return s.buf[:n], size, from, nil
}

func (s *socket) write(train []byte, to netip.AddrPort) error {
	if w, ok := s.Conn.(TrainWriter); ok && len(train) > MaxDatagram && w.WriteTrain(train, MaxDatagram, to) {
		return nil
	}
	tried := s.offload != nil && len(train) > MaxDatagram && !s.noTrains.Load()
	if tried && WriteTrain(s.offload, train, MaxDatagram, to) {
		return nil
	}
	for packet := range slices.Chunk(train, MaxDatagram) {
		if _, err := s.WriteToUDPAddrPort(packet, to); err != nil {
			return err
		}
	}
	if tried {
		s.noTrains.Store(true)
	}
	return nil
}
