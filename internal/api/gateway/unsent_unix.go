//go:build linux || darwin

package gateway

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsent has the system keep little of an answer that the caller has no room for, so that a write returns as soon as the
// caller reads. Otherwise it takes megabytes, and no more until a third of them have gone: a steady reader would seem to pause.
func limitUnsent(c net.Conn) {
	const maxUnsent = 64 << 10
	// A system that lacks the option serves all the same.
	onSocket(c, func(fd int) { _ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsent) })
}

// onSocket calls f with the descriptor of a connection or a listener, if it is an open socket.
func onSocket(c any, f func(fd int)) {
	if socket, ok := c.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { f(int(fd)) })
		}
	}
}
