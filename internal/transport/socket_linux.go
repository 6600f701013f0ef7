package transport

import (
	"encoding/binary"
	"net"

	"golang.org/x/sys/unix"
)

// trainOption is the control message that has Linux cut a write into datagrams.
var trainOption = func() []byte {
	header := unix.Cmsghdr{Level: unix.IPPROTO_UDP, Type: unix.UDP_SEGMENT}
	header.SetLen(unix.CmsgLen(2))
	b := make([]byte, unix.CmsgSpace(2))
	_, _ = binary.Encode(b, binary.NativeEndian, header) // b has room
	binary.NativeEndian.PutUint16(b[unix.CmsgLen(0):], MaxDatagram)
	return b
}()

// enableTrains asks Linux to join datagrams as they arrive. One that can, can also cut them.
func enableTrains(conn *net.UDPConn) (ok bool) {
	raw, err := conn.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		ok = unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_GRO, 1) == nil
	}) == nil && ok
}

// trainSize returns the size of the datagrams that were joined, or zero if none were.
func trainSize(oob []byte) int {
	if len(oob) == 0 {
		return 0
	}
	header, data, _, err := unix.ParseOneSocketControlMessage(oob)
	if err != nil || header.Level != unix.IPPROTO_UDP || header.Type != unix.UDP_GRO || len(data) < 4 {
		return 0
	}
	return int(binary.NativeEndian.Uint32(data))
}
