package world

import (
	"fmt"
	"math"
	"net/netip"

	"github.com/larchain/tracewell/internal/lab/plan"
)

// Machines puts a plan's addresses on several machines: socket n of a machine
// is at its address, on port FirstPort+n. Packets go to and come from no other place.
type Machines struct {
	Spread    *plan.Spread
	Index     map[netip.Addr]int
	Addrs     []netip.Addr
	FirstPort uint16
}

// NewMachines takes an address for each machine of the spread.
func NewMachines(spread *plan.Spread, addrs []netip.Addr, firstPort uint16) (*Machines, error) {
	if firstPort == 0 || int(firstPort)+spread.Sockets() > math.MaxUint16 {
		return nil, fmt.Errorf("a machine needs %d ports, which cannot begin at %d", spread.Sockets(), firstPort)
	}
	m := &Machines{spread, map[netip.Addr]int{}, addrs, firstPort}
	for i, addr := range addrs {
		if other, twice := m.Index[addr]; twice {
			return nil, fmt.Errorf("machines %d and %d both have the address %v", other, i, addr)
		}
		m.Index[addr] = i
	}
	return m, nil
}

func (m *Machines) outward(addr netip.AddrPort) (netip.AddrPort, bool) {
	machine, socket, ok := m.Spread.Locate(addr)
	if !ok {
		return netip.AddrPort{}, false
	}
	return netip.AddrPortFrom(m.Addrs[machine], m.FirstPort+uint16(socket)), true
}

func (m *Machines) inward(addr netip.AddrPort) (netip.AddrPort, bool) {
	machine, ok := m.Index[addr.Addr().Unmap()]
	if !ok {
		return netip.AddrPort{}, false
	}
	return m.Spread.Address(machine, int(addr.Port())-int(m.FirstPort))
}
