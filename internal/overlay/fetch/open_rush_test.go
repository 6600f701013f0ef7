//go:build open

package fetch_test

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/lab/netsim"
)

// thinPeers gives every peer an uplink of 3 Mbit/s.
type thinPeers struct{ netsim.WAN }

func (m thinPeers) AccessOf(addr netip.AddrPort, role netsim.Role) netsim.Access {
	access := m.WAN.AccessOf(addr, role)
	if role == netsim.Peer {
		access.Up = 3 * netsim.Mbit
	}
	return access
}

// See journal/bugs/busy-then-silent.md.
func TestARushForALastCopyWhereEveryLineIsThin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { rushForALastCopy(t, thinPeers{rushWAN}) })
}
