package plan

import (
	"encoding/binary"
	"net/netip"
)

// A plan gives everyone an address in 10.0.0.0/8. Regions and line speeds are
// drawn from these, so they are the same wherever a plan is run.
const (
	serviceBase = 10<<24 | 0<<16 | 1<<8
	hostBase    = 10<<24 | 1<<16
	boughtBase  = 10<<24 | 32<<16
	clientBase  = 10<<24 | 64<<16
	probeBase   = 10<<24 | 128<<16
	deadBase    = 10<<24 | 192<<16
	bridgeBase  = 10<<24 | 200<<16
	checkerBase = 10<<24 | 220<<16
)

func address(base uint32, offset, port int) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], base+uint32(offset))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(port))
}

func peerAddr(host, slot int) netip.AddrPort { return address(hostBase, host, 1+slot) }

// ClientAddr returns the address of one of the workload's clients.
func ClientAddr(client int) netip.AddrPort { return address(clientBase, client, 1) }

// ProbeAddr returns the address of the nth new client that the lab itself makes.
func ProbeAddr(n int) netip.AddrPort { return address(probeBase, n%(deadBase-probeBase), 1) }

// BridgeAddr returns the bridge's address.
func BridgeAddr() netip.AddrPort { return address(serviceBase, 1, 1) }

// RangeBridgeAddr returns the address of one machine's bridge in a [Spread].
func RangeBridgeAddr(machine int) netip.AddrPort { return address(bridgeBase, machine, 1) }

// CheckerAddr returns the address from which a machine's bridge makes its spot checks. A lone bridge is machine 0's.
func CheckerAddr(machine int) netip.AddrPort { return address(checkerBase, machine, 1) }

// BackupAddr returns the address that a machine's second bridge has in place of one of the first's.
func BackupAddr(first netip.AddrPort) netip.AddrPort { return netip.AddrPortFrom(first.Addr(), 2) }

// StrangerAddr returns the address from which the nth forgery comes.
func StrangerAddr(n int) netip.AddrPort { return address(serviceBase+2, n%(hostBase-serviceBase-2), 1) }

// DeadAddr returns one of the addresses at which nobody ever listens.
func DeadAddr(n uint16) netip.AddrPort { return address(deadBase, int(n), 1) }

// IsClient reports whether an address is that of a client or a probe.
func IsClient(addr netip.AddrPort) bool {
	ip := addr.Addr().As16()
	n := binary.BigEndian.Uint32(ip[12:])
	return n >= clientBase && n < deadBase
}
