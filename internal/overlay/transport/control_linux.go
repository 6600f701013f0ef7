package transport

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/base/recent"
)

// calledAddresses remembers which of the machine's addresses each recent caller used. Left to itself, the
// kernel may answer from another, which the caller's router would drop. A nil one remembers nothing.
//
// Only replies are tied to that address. The machine's own calls leave from wherever its
// routes say at the time, since an address can stay on it and carry nothing any more.
type calledAddresses struct {
	mu sync.Mutex
	by *recent.Map[packedAddr, [16]byte]
}

// note takes in a packet that has arrived at an address.
func (c *calledAddresses) note(packet []byte, sender netip.AddrPort, called netip.Addr) {
	if c == nil || !called.IsValid() || typeOf(packet).ofReply() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.by.Put(pack(sender), called.As16())
}

// sourceOf returns the address from which a packet must leave, or the zero one if the kernel is to choose.
func (c *calledAddresses) sourceOf(packet []byte, to netip.AddrPort) netip.Addr {
	if c == nil || typeOf(packet).ofCaller() {
		return netip.Addr{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if called, ok := c.by.Get(pack(to)); ok {
		return netip.AddrFrom16(called)
	}
	return netip.Addr{}
}

// appendControl appends one control message of sendmsg.
func appendControl(b []byte, level, kind int32, value []byte) []byte {
	header := unix.Cmsghdr{Level: level, Type: kind}
	header.SetLen(unix.CmsgLen(len(value)))
	b = append(b, (*[unix.SizeofCmsghdr]byte)(unsafe.Pointer(&header))[:]...)
	return append(append(b, value...), make([]byte, unix.CmsgSpace(len(value))-unix.CmsgLen(len(value)))...)
}

// appendSource appends the control message that has a datagram sent from source, if that is valid.
func appendSource(b []byte, family uint16, source netip.Addr) []byte {
	var info [unix.SizeofInet6Pktinfo]byte
	switch ip := source.As16(); {
	case !source.IsValid():
		return b
	case family == unix.AF_INET:
		copy(info[4:], ip[12:])
		return appendControl(b, unix.IPPROTO_IP, unix.IP_PKTINFO, info[:unix.SizeofInet4Pktinfo])
	default:
		copy(info[:], ip[:])
		return appendControl(b, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, info[:])
	}
}

// An arrival is what the kernel says of a train. What it leaves out is zero.
type arrival struct {
	size    int        // of its datagrams
	called  netip.Addr // to which it was sent
	arrived time.Time
}

func parseControl(b []byte) (a arrival) {
	for len(b) >= unix.SizeofCmsghdr {
		header, value, rest, err := unix.ParseOneSocketControlMessage(b)
		switch b = rest; {
		case err != nil:
			return a
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_TIMESTAMPNS_NEW && len(value) >= 16:
			a.arrived = time.Unix(int64(binary.NativeEndian.Uint64(value)), int64(binary.NativeEndian.Uint64(value[8:])))
		case header.Level == unix.IPPROTO_UDP && header.Type == unix.UDP_GRO && len(value) >= 4:
			a.size = int(binary.NativeEndian.Uint32(value))
		case header.Level == unix.IPPROTO_IP && header.Type == unix.IP_PKTINFO && len(value) >= 8:
			a.called = netip.AddrFrom4([4]byte(value[4:]))
		case header.Level == unix.IPPROTO_IPV6 && header.Type == unix.IPV6_PKTINFO && len(value) >= 16:
			a.called = netip.AddrFrom16([16]byte(value))
		}
	}
	return a
}

// typeOf returns the type of a train's first packet, or zero if it is empty.
func typeOf(train []byte) packetType {
	if len(train) == 0 {
		return 0
	}
	return packetType(train[0])
}

func (t packetType) ofCaller() bool { return typeAsk <= t && t <= typeDone }
func (t packetType) ofReply() bool  { return typeIntro <= t && t <= typeRetry }
