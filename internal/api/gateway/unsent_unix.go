//go:build linux || darwin

package gateway

import (
	"net"

	"golang.org/x/sys/unix"
)

// limitUnsent has the system keep little of an answer that the caller has no room for, so that a write returns as soon as the
// caller reads. Otherwise it takes megabytes, and no more until a third of them have gone: a steady reader would seem to pause.
func limitUnsent(c net.Conn) {
	const mostUnsent = 64 << 10
	// A system that lacks the option serves all the same.
	onSocket(c, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, mostUnsent) })
}

// onSocket calls f with a connection's descriptor, if it is an open one of TCP.
func onSocket(c net.Conn, f func(fd int)) {
	if tcp, ok := c.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}
