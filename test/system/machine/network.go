package machine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// The UDP ports of a run. Those of clients are higher, and those of peers that cannot share one are lower.
const (
	PeerPort   = 7847
	BridgePort = 7846
)

func isPeerPort(port uint16) bool { return port <= PeerPort && port != BridgePort }

// A User is the user ID under which one host's processes run, and the number of its routing table. Rules
// match it, so they touch nobody else's packets. Root is the zero User.
type User uint32

// UserOf gives the user of a host.
func UserOf(host int) User { return User(784700 + 2*host) }

// Peer gives the user under which the host's peer runs, so that rules can tell it from the clients.
func (u User) Peer() User { return u + 1 }

// Attributes start a process as the user, but with root's access to files. The process dies with its parent.
func (u User) Attributes() *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if u != 0 {
		attributes.Credential = &syscall.Credential{Uid: uint32(u), Gid: uint32(u)}
		attributes.AmbientCaps = []uintptr{unix.CAP_DAC_OVERRIDE}
	}
	return attributes
}

func ip(format string, args ...any) error {
	return tool(strings.Fields("ip " + fmt.Sprintf(format, args...))...)
}

// PrepareLoopback readies a new network namespace, with a dead end for the packets that are to be lost.
func PrepareLoopback() error {
	return errors.Join(
		ip("link set lo up"),
		ip("rule add priority 1000 table local"), ip("rule delete priority 0"),
		ip("link add name void up arp off type bridge"),
		os.WriteFile("/proc/sys/net/ipv4/conf/void/route_localnet", []byte("1"), 0),
	)
}

// SendFrom gives the user's processes a loopback address of their own, in a prepared namespace.
func (u User) SendFrom(addr netip.Addr) error {
	table := u + 10000
	return errors.Join(
		ip("address add %s dev lo", addr),
		ip("route add local 127.0.0.0/8 dev lo src %s table %d", addr, table),
		ip("rule add priority 500 uidrange %d-%d ipproto udp table %d", u, u.Peer(), table),
	)
}

// Cut loses the user's datagrams to the others, until heal.
func (u User) Cut(others []netip.Addr) (heal func() error, err error) {
	return u.lose(others, u.Peer())
}

// CutClients is like Cut, but lets the user's peer through.
func (u User) CutClients(others []netip.Addr) (heal func() error, err error) {
	return u.lose(others, u)
}

// lose routes datagrams to a device where they vanish. Unlike a blackhole route, that gives the sender no error.
func (u User) lose(others []netip.Addr, last User) (heal func() error, err error) {
	rule := fmt.Sprintf("priority 100 uidrange %d-%d ipproto udp table %[1]d", u, last)
	heal = func() error { return errors.Join(ip("rule delete %s", rule), ip("route flush table %d", u)) }
	for _, other := range others {
		device := "lo"
		if other.IsLoopback() {
			device = "void"
		}
		err = errors.Join(err, ip("route add %s dev %s table %d", other, device, u))
	}
	if err := errors.Join(err, ip("rule add %s", rule)); err != nil {
		return nil, errors.Join(err, heal())
	}
	return heal, nil
}

// Sent is what a client was seen to send.
type Sent struct {
	Pings int // calls that ask only who is there
	Other int // datagrams of all other calls
}

// CountAsks counts the datagrams that go from an address to the given peers while during runs. With port 0 it
// counts those of every client there, and also a peer's calls from a spare port, which go only to other hosts.
func CountAsks(from netip.AddrPort, to []netip.Addr, during func()) (sent Sent, err error) {
	const everyProtocol = unix.ETH_P_ALL << 8 // in network order
	fd, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, everyProtocol)
	if err != nil {
		return sent, err
	}
	defer unix.Close(fd)
	timeout := unix.NsecToTimeval(int64(50 * time.Millisecond))
	// The kernel passes on only the heads of UDP datagrams from that address and a client's port.
	const load, equal, above, leave = unix.BPF_LD | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ, unix.BPF_JMP | unix.BPF_JGT, unix.BPF_RET
	// As docs/protocol/transport.md and routing.md have them, past the IP and UDP headers:
	const typeAt, callAt, requestAt, ask, ping = 28, 29, 28 + 53, 0x21, 0x01
	head := make([]byte, requestAt+1)
	filter := []unix.SockFilter{
		{Code: load | unix.BPF_B, K: 9}, {Code: equal, K: unix.IPPROTO_UDP, Jf: 5},
		{Code: load | unix.BPF_W, K: 12}, {Code: equal, K: binary.BigEndian.Uint32(from.Addr().AsSlice()), Jf: 3},
		{Code: load | unix.BPF_H, K: 20}, {Code: above, K: PeerPort, Jf: 1},
		{Code: leave, K: uint32(len(head))}, {Code: leave},
	}
	if err := errors.Join(
		unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}),
		unix.SetsockoptTimeval(fd, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &timeout),
	); err != nil {
		return sent, err
	}
	for err == nil { // Discard what came before the filter.
		_, _, err = unix.Recvfrom(fd, head, unix.MSG_DONTWAIT)
	}
	done := make(chan struct{})
	go func() {
		during()
		close(done)
	}()
	for pings := map[uint64]bool{}; ; {
		select {
		case <-done:
			sent.Pings = len(pings)
			return sent, nil
		default:
		}
		size, sender, _ := unix.Recvfrom(fd, head, 0)
		if link, ok := sender.(*unix.SockaddrLinklayer); ok && link.Pkttype == unix.PACKET_OUTGOING &&
			(from.Port() == 0 || binary.BigEndian.Uint16(head[20:]) == from.Port()) &&
			isPeerPort(binary.BigEndian.Uint16(head[22:])) && slices.Contains(to, netip.AddrFrom4([4]byte(head[16:]))) {
			call := binary.BigEndian.Uint64(head[callAt:])
			if size > requestAt && head[typeAt] == ask && head[requestAt] == ping {
				pings[call] = true
			} else if !pings[call] {
				sent.Other++
			}
		}
	}
}
