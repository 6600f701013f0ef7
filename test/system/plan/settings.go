package plan

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/larchain/tracewell/test/system/machine"
)

// Settings are those of a run's network.
type Settings struct {
	// Public says that they are the program's defaults, as a public network has them: 16 shard and anchor bits, a /24 as
	// a host, and honest peers that listen on every address. Otherwise each address is a host, and a peer is given its own.
	Public bool
}

// ShardBits returns the network's, given those of a run that is not public.
func (s Settings) ShardBits(few int) int {
	if s.Public {
		return 16
	}
	return few
}

// FewAnchorBits lets peers find their keys at once.
const FewAnchorBits = "--anchor-bits 8"

// ArchiveFlags returns the flags that choose them.
func (s Settings) ArchiveFlags(fewBits int) []string {
	if s.Public {
		return nil
	}
	return strings.Fields(fmt.Sprintf("--shard-bits %d --hosts address "+FewAnchorBits, fewBits))
}

// Loopback returns the address of the i-th host of a series.
func (s Settings) Loopback(series byte, i int) netip.Addr {
	if s.Public {
		return netip.AddrFrom4([4]byte{127, series, byte(i + 1), 1})
	}
	return netip.AddrFrom4([4]byte{127, 78, series, byte(i + 1)})
}

// PeerPort returns the i-th peer's. Peers that listen on every address of one machine cannot share one.
func (s Settings) PeerPort(i int) uint16 {
	if s.Public {
		return machine.BridgePort - 1 - uint16(i)
	}
	return machine.PeerPort
}

// Listen returns the value of --listen for a peer. The program's own liars take only a loopback address.
func (s Settings) Listen(addr netip.AddrPort, b Behaviour) string {
	if s.Public && (b == Honest || b == Forge) {
		return fmt.Sprint(":", addr.Port())
	}
	return addr.String()
}
