package reach

import (
	"net/netip"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

func host(i byte) transport.Contact {
	return transport.Contact{ID: transport.ID(i) << 60, Addr: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, i}), 1)}
}

// One relay arranges every stranger's dial. Only the second of those strangers is ever heard from.
func TestAnyKnownHostThatWasKeptOutRaisesSuspicion(t *testing.T) {
	relay, unknown, known := host(1), host(2), host(3)
	hosts := func() int { return 3 }
	var v verdict
	v.round([]result{{relay: relay, dialer: unknown, stranger: true}, {relay: relay, dialer: known, stranger: true}}, hosts)
	v.votes = v.votes.with(vote{by: hostOf(known)})
	for range roundsToFail {
		if v.round([]result{{relay: known, dialer: known, arrived: true}}, hosts) == rest {
			return
		}
	}
	t.Errorf("it did not wait for strangers, and its verdict is %v", v.reach)
}

// The only relay that arranges strangers' dials may be a liar, or the first honest one that a hidden peer has met.
func TestMissesThroughOneRelayPutAPassOffButNotForEver(t *testing.T) {
	called, relay := host(1), host(2)
	var v verdict
	rounds := 0
	for ; v.reach != wire.Reachable; rounds++ {
		missed := result{relay: relay, dialer: host(byte(3 + rounds)), stranger: true}
		if v.round([]result{{relay: called, dialer: called, arrived: true}, missed}, func() int { return 2 }); rounds > missesToFail {
			t.Fatal("one liar has kept it from passing")
		}
	}
	if rounds != missesToFail {
		t.Errorf("it passed after %d rounds", rounds)
	}
}
