package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"strconv"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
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
	in     socketReader
	out    socketWriter
}

func newSocket(conn *net.UDPConn) (*Socket, error) {
	s := &Socket{conn: conn, family: unix.AF_INET6}
	if conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Is4() {
		s.family = unix.AF_INET
	}
	s.in.try, s.out.try = s.in.receive, s.out.send
	var err error
	if s.raw, err = conn.SyscallConn(); err == nil {
		err = s.raw.Control(func(fd uintptr) {
			// A kernel that can join datagrams can also cut them.
			s.out.trains = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1) == nil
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
	}
	datagram := r.unread[:min(r.size, len(r.unread))]
	r.unread = r.unread[len(datagram):]
	return copy(b, datagram), r.address(), nil
}

// WriteToUDPAddrPort sends a datagram. It waits only while the kernel's buffer is full.
func (s *Socket) WriteToUDPAddrPort(b []byte, to netip.AddrPort) (int, error) {
	if s.WriteTrain(b, len(b), to) {
		return len(b), nil
	}
	return s.conn.WriteToUDPAddrPort(b, to) // to wait, or to learn what is wrong
}

// WriteTrain implements [TrainWriter]. It never waits.
func (s *Socket) WriteTrain(train []byte, size int, to netip.AddrPort) bool {
	w := &s.out
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(train) > size && !w.trains || !w.setAddress(s.family, to) {
		return false
	}
	w.setBytes(train)
	w.setSegment(size, len(train) > size)
	err := s.raw.Control(w.try)
	w.setBytes(nil)
	if len(train) > size && w.errno == unix.EIO {
		w.trains = false // the network device cannot take them
	}
	return err == nil && w.errno == 0
}

// A message holds the arguments of sendmsg or recvmsg, so that no call allocates.
type message struct {
	header  unix.Msghdr
	bytes   unix.Iovec
	name    unix.RawSockaddrInet6 // or an Inet4, which starts alike
	control struct {
		unix.Cmsghdr
		value [4]byte
	}
	errno unix.Errno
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
	mu sync.Mutex
	message
	trains bool
	try    func(fd uintptr)
}

func (w *socketWriter) setSegment(size int, cut bool) {
	if w.header.SetControllen(0); cut {
		w.header.SetControllen(unix.CmsgLen(2))
		w.control.Level, w.control.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
		w.control.SetLen(unix.CmsgLen(2))
		binary.NativeEndian.PutUint16(w.control.value[:], uint16(size))
	}
}

func (w *socketWriter) send(fd uintptr) {
	_, _, w.errno = unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(&w.header)), 0)
}

// monitorEvery is the number of bytes after which a read is an ordinary system
// call. So much data brings long work, and only the monitor thread can interrupt
// that for other calls.
const monitorEvery = 256 << 10

type readBuffer [64 << 10]byte

// readBuffers are borrowed, so that a socket that waits holds none.
var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

type socketReader struct {
	mu sync.Mutex
	message
	buf      *readBuffer
	unread   []byte // the rest of a train
	size     int    // of its datagrams
	unwaking int    // bytes read since the last ordinary call
	try      func(fd uintptr) bool
}

// receive reads a train. It reports false if there is none yet.
func (r *socketReader) receive(fd uintptr) bool {
	if r.buf == nil {
		r.buf = readBuffers.Get().(*readBuffer)
	}
	r.setBytes(r.buf[:])
	r.header.SetControllen(unix.CmsgLen(len(r.control.value)))
	var n uintptr
	if r.unwaking < monitorEvery {
		n, _, r.errno = unix.RawSyscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&r.header)), 0)
	} else {
		n, _, r.errno = unix.Syscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&r.header)), 0)
		r.unwaking = 0
	}
	if r.errno != 0 {
		readBuffers.Put(r.buf)
		r.buf, r.unread, r.bytes.Base = nil, nil, nil
		return r.errno != unix.EAGAIN
	}
	r.unread, r.size = r.buf[:n], int(n)
	r.unwaking += int(n)
	if r.header.Controllen != 0 && r.control.Level == unix.IPPROTO_UDP && r.control.Type == unix.UDP_GRO {
		r.size = max(int(binary.NativeEndian.Uint32(r.control.value[:])), 1)
	}
	return true
}
