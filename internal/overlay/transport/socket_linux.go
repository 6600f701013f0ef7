package transport

import (
	"cmp"
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/base/recent"
)

// A Socket is a real UDP socket, for a process that is mostly idle.
//
// An ordinary system call wakes Go's monitor thread, in case the call should
// block, and that thread then polls every 20 µs until the process is idle again.
// It costs more than the datagram does. This socket never blocks in the kernel,
// so its calls are made raw. The kernel also cuts and joins its trains.
type Socket struct {
	conn   *net.UDPConn
	raw    syscall.RawConn
	family uint16
	called *calledAddresses // nil if the socket is bound to one address
	in     socketReader
	trains atomic.Bool // the kernel can cut them
}

func newSocket(conn *net.UDPConn) (*Socket, error) {
	s := &Socket{conn: conn, family: unix.AF_INET6}
	local := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
	level, option := unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
	if local.Is4() {
		s.family, level, option = unix.AF_INET, unix.IPPROTO_IP, unix.IP_PKTINFO
	}
	s.in.try = s.in.receive
	var err error
	if s.raw, err = conn.SyscallConn(); err == nil {
		err = s.raw.Control(func(fd uintptr) {
			// A kernel that can join datagrams can also cut them.
			s.trains.Store(unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1) == nil)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS_NEW, 1) // before Linux 5.1, no wait is seen
			if local.IsUnspecified() && unix.SetsockoptInt(int(fd), level, option, 1) == nil {
				s.called = &calledAddresses{by: recent.New[packedAddr, [16]byte](peerSessions)}
			}
		})
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return s, nil
}

// LocalAddr returns a [*net.UDPAddr].
func (s *Socket) LocalAddr() net.Addr { return s.conn.LocalAddr() }

// SetReadBuffer asks the kernel to hold so many bytes for the reader.
func (s *Socket) SetReadBuffer(bytes int) error { return s.conn.SetReadBuffer(bytes) }

// ReadBuffer implements [Buffered].
func (s *Socket) ReadBuffer() int {
	// The kernel charges a datagram for its whole buffer of 2 KiB, and for the record of it.
	const charged = 2048 + 256
	granted := 0
	_ = s.raw.Control(func(fd uintptr) { granted, _ = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUF) }) // it fails only once closed
	return granted / charged * MaxDatagram
}

// Close frees the port, and ends a read with [net.ErrClosed].
func (s *Socket) Close() error { return s.conn.Close() }

// ReadFromUDPAddrPort waits for a datagram, and copies as much of it as fits into b.
func (s *Socket) ReadFromUDPAddrPort(b []byte) (int, netip.AddrPort, error) {
	r := &s.in
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.unread) == 0 {
		if err := s.raw.Read(r.try); err != nil {
			return 0, netip.AddrPort{}, err
		} else if r.errno != 0 {
			return 0, netip.AddrPort{}, os.NewSyscallError("recvmsg", r.errno)
		}
		s.called.note(r.unread, r.address(), r.called)
	}
	datagram := r.unread[:min(r.size, len(r.unread))]
	r.unread = r.unread[len(datagram):]
	return copy(b, datagram), r.address(), nil
}

// Waited implements [Stamped].
func (s *Socket) Waited() time.Duration {
	if s.in.arrived.IsZero() {
		return 0
	}
	return max(time.Since(s.in.arrived), 0)
}

// WriteToUDPAddrPort sends a datagram. It waits only while the kernel's buffer is full.
func (s *Socket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if s.WriteTrain(b, len(b), to) {
		return len(b), nil
	}
	if source := s.called.sourceOf(b, to); source.IsValid() {
		if n, _, err := s.conn.WriteMsgUDPAddrPort(b, appendSource(nil, s.family, source), to); err == nil {
			return n, nil
		} // the machine may have lost that address
	}
	return s.conn.WriteToUDPAddrPort(b, to) // to wait, or to learn what is wrong
}

// WriteTrain implements [TrainWriter]. It never waits.
func (s *Socket) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	w := socketWriters.Get().(*socketWriter)
	defer socketWriters.Put(w)
	if len(train) > size && !s.trains.Load() || !w.setAddress(s.family, to) {
		return false
	}
	w.setBytes(train)
	control := appendSource(w.control[:0], s.family, s.called.sourceOf(train, to))
	if len(train) > size {
		var segment [2]byte
		binary.NativeEndian.PutUint16(segment[:], uint16(size))
		control = appendControl(control, unix.IPPROTO_UDP, unix.UDP_SEGMENT, segment[:])
	}
	w.header.SetControllen(len(control))
	err := s.raw.Control(w.try)
	w.setBytes(nil)
	if len(train) > size && w.errno == unix.EIO {
		s.trains.Store(false) // the network device cannot take them
	}
	return err == nil && w.errno == 0
}

// A message holds the arguments of sendmsg or recvmsg, so that no call allocates.
type message struct {
	header  unix.Msghdr
	bytes   unix.Iovec
	control [96]byte              // aligned, as it follows a struct of words
	name    unix.RawSockaddrInet6 // or an Inet4, which starts alike
	errno   unix.Errno
}

func (m *message) setBytes(b []byte) {
	m.bytes.Base = unsafe.SliceData(b)
	m.bytes.SetLen(len(b))
	m.header.Name, m.header.Namelen = (*byte)(unsafe.Pointer(&m.name)), unix.SizeofSockaddrInet6
	m.header.Iov, m.header.Iovlen = &m.bytes, 1
	m.header.Control = (*byte)(unsafe.Pointer(&m.control))
}

func (m *message) name4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&m.name))
}

func (m *message) port() []byte { return (*[2]byte)(unsafe.Pointer(&m.name.Port))[:] }

func (m *message) address() netip.AddrPort {
	ip := netip.AddrFrom16(m.name.Addr)
	if m.name.Family == unix.AF_INET {
		ip = netip.AddrFrom4(m.name4().Addr)
	} else if m.name.Scope_id != 0 {
		ip = ip.WithZone(strconv.FormatUint(uint64(m.name.Scope_id), 10))
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(m.port()))
}

// setAddress reports false for an address that is better left to package net.
func (m *message) setAddress(family uint16, to netip.AddrPort) bool {
	m.name = unix.RawSockaddrInet6{Family: family}
	binary.BigEndian.PutUint16(m.port(), to.Port())
	switch ip := to.Addr(); {
	case family == unix.AF_INET && ip.Unmap().Is4():
		m.name4().Addr = ip.As4()
	case family == unix.AF_INET6 && ip.IsValid() && ip.Zone() == "":
		m.name.Addr = ip.As16()
	default:
		return false
	}
	return true
}

type socketWriter struct {
	message
	try func(fd uintptr)
}

// Each write borrows a socketWriter. On a full core a goroutine is often preempted in a write, and
// a lock would then have all others wait, the one that reads the socket among them.
var socketWriters = sync.Pool{New: func() any {
	w := new(socketWriter)
	w.try = w.send
	return w
}}

func (w *socketWriter) send(fd uintptr) {
	_, _, w.errno = unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&w.header)), 0)
}

// monitorEvery is the number of bytes after which a read is an ordinary system
// call. So much data brings long work, and only the monitor thread can interrupt
// that for other calls.
const monitorEvery = 256 << 10

type trainBuffer [64 << 10]byte

// trainBuffers are borrowed, so that a socket that waits holds none.
var trainBuffers = sync.Pool{New: func() any { return new(trainBuffer) }}

type socketReader struct {
	mu sync.Mutex
	message
	buf    *trainBuffer
	unread []byte // the rest of a train
	arrival
	unwaking int // bytes read since the last ordinary call
	try      func(fd uintptr) bool
}

// receive reads a train. It reports false if there is none yet.
func (r *socketReader) receive(fd uintptr) bool {
	if r.buf == nil {
		r.buf = trainBuffers.Get().(*trainBuffer)
	}
	r.setBytes(r.buf[:])
	r.header.SetControllen(len(r.control))
	var n uintptr
	if r.unwaking < monitorEvery {
		n, _, r.errno = unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&r.header)), 0)
	} else {
		n, _, r.errno = unix.Syscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&r.header)), 0)
		r.unwaking = 0
	}
	if r.errno != 0 {
		trainBuffers.Put(r.buf)
		r.buf, r.unread, r.bytes.Base = nil, nil, nil
		tightenTimers()
		return r.errno != unix.EAGAIN
	}
	r.unread, r.arrival = r.buf[:n], parseControl(r.control[:r.header.Controllen])
	r.size = cmp.Or(r.size, int(n))
	r.unwaking += int(n)
	return true
}

// tightenTimers is called by the thread that is about to wait for the socket, and so for the process's timers. If the
// process has given its threads more slack, to calm Go's monitor thread, this one takes back what pacing cannot bear.
// With less, a timer would wake it twice, since Go rounds the first wait down.
func tightenTimers() {
	const most = uintptr(slack / 2)
	if now, _, errno := unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_TIMERSLACK, 0, 0); errno == 0 && now > most {
		_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, most, 0) // it cannot fail
	}
}
