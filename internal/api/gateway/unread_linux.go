package gateway

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// unreadFor returns how long ago the system last received anything on a connection, or zero if that is not known.
func unreadFor(c net.Conn) (age time.Duration) {
	onSocket(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

// lastSent returns when the system last sent data on a connection, or the zero time if that is not known.
func lastSent(c net.Conn) (at time.Time) {
	onSocket(c, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			at = time.Now().Add(-time.Duration(info.Last_data_sent) * time.Millisecond)
		}
	})
	return at
}

// hasUnread reports whether the system is known to hold bytes that the caller has sent.
func hasUnread(c net.Conn) (has bool) {
	onSocket(c, func(fd int) {
		n, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
		has = err == nil && n > 0
	})
	return has
}

// hasEnded reports whether the system is known to have received the end of a connection, even behind bytes that are unread.
func hasEnded(c net.Conn) (has bool) {
	onSocket(c, func(fd int) {
		fds := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
		n, err := unix.Poll(fds, 0)
		has = err == nil && n > 0
	})
	return has
}

// backlogOf returns how many connections wait to be accepted and how many the system keeps, or zeros if that is not known.
func backlogOf(l net.Listener) (waiting, limit int) {
	onSocket(l, func(fd int) {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			waiting, limit = int(info.Unacked), int(info.Sacked) // which is what they mean for a listener
		}
	})
	return waiting, limit
}
