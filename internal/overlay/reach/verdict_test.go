package reach

import (
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// One relay arranges every stranger's dial. Only the second of those strangers is ever heard from.
func TestAnyKnownHostThatWasKeptOutRaisesSuspicion(t *testing.T) {
	host := func(i byte) transport.Contact {
		return transport.Contact{ID: transport.ID(i) << 60, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, i}), 1)}
	}
	relay, unknown, known := host(1), host(2), host(3)
	hosts := func() int { return 3 }
	var v verdict
	v.round([]result{{relay: relay, dialer: unknown, stranger: true}, {relay: relay, dialer: known, stranger: true}}, hosts)
	v.votes = v.votes.with(vote{by: hostOf(known)})
	for range roundsToFail {
		if v.round([]result{{relay: known, dialer: known, arrived: true, member: true}}, hosts) == rest {
			return
		}
	}
	t.Errorf("it did not wait for strangers, and its verdict is %v", v.reach)
}
