package reach

import (
	"net/netip"
	"slices"
	"testing"
	"time"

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

func TestTheVotesOfHostsThatHaveLeftLapse(t *testing.T) {
	before, after, now := netip.MustParseAddr("20.0.0.1"), netip.MustParseAddr("20.0.0.2"), time.Now()
	var vs votes
	for i := range byte(13) {
		vs = vs.with(vote{by: hostOf(host(i)), seen: before, at: now})
	}
	hasty := slices.Clone(vs)
	for i := range 3 * votesKept {
		hasty = hasty.with(vote{by: hostOf(host(byte(i % 3))), seen: after, at: now})
	}
	if got := hasty.elect(before, nil, addressQuorum); got != before {
		t.Errorf("three hosts that voted often have elected %v", got)
	}
	for i := range votesKept {
		vs = vs.with(vote{by: hostOf(host(byte(i % 6))), seen: after, at: now.Add(2 * voteAge)})
	}
	if got := vs.elect(before, nil, addressQuorum); got != after {
		t.Errorf("the six hosts that are left have elected %v", got)
	}
}

// The one relay that answers is as hidden as this peer, and knows no stranger.
func TestSilentRelaysPutAPassOffButNotForEver(t *testing.T) {
	var v verdict
	rounds := 0
	for ; v.reach != wire.Reachable && rounds <= missesToFail; rounds++ {
		v.unheard++
		v.round([]result{{relay: host(1), dialer: host(1), arrived: true}}, func() int { return 1 })
	}
	if rounds != missesToFail {
		t.Errorf("it passed after %d rounds", rounds)
	}
}

// The first two misses that have no host in common involve all the others, which still take three liars.
func TestMissesThatTakeThreeLiarsNeedNoRest(t *testing.T) {
	missed := func(relay, dialer byte) result {
		return result{relay: host(relay), dialer: host(dialer), stranger: true}
	}
	for want, last := range map[step]result{settle: missed(4, 8), rest: missed(5, 8)} {
		var v verdict
		var got step
		for range roundsToFail {
			got = v.round([]result{{relay: host(7), dialer: host(7), arrived: true}, missed(3, 8), missed(5, 1), missed(3, 2), last}, func() int { return 10 })
		}
		if got != want {
			t.Errorf("with a miss of %v, the next step is %d, want %d", last, got, want)
		}
	}
}

// Among 39 hosts, a proof takes ten misses that have no host in common.
func TestMissesFromCalledHostsAndStrangersAddUp(t *testing.T) {
	for _, c := range []struct {
		called, strangers byte
		want              wire.Reach
	}{{7, 3, wire.Unreachable}, {7, 2, wire.Reachable}, {1, 9, wire.Reachable}} {
		var missed []result
		for i := range byte(missesToFail) {
			relay := host(16 + i%c.called)
			missed = append(missed, result{relay: relay, dialer: relay})
		}
		for i := range c.strangers {
			missed = append(missed, result{relay: host(32 + i), dialer: host(c.called + i), stranger: true})
		}
		v := verdict{reach: wire.Reachable}
		if v.round(missed, func() int { return 39 }); v.reach != c.want {
			t.Errorf("%+v: the verdict is %v", c, v.reach)
		}
	}
}

// A round has one dial, then two, and so on. Hosts below 3 lie, and theirs never arrive.
func TestOneLiarInAnEarlyRoundDoesNotHideAnOpenedPort(t *testing.T) {
	for _, c := range []struct {
		rounds [][]byte
		want   wire.Reach
	}{
		{[][]byte{{3}, {1, 4}, {1, 2, 5, 6}, {3, 4, 5, 7}, {1, 6, 7, 8}}, wire.Reachable},
		{[][]byte{{3}, {1, 2}, {4}, {5}, {6}}, wire.Unreachable},
	} {
		v := verdict{reach: wire.Unreachable, shut: true}
		for _, relays := range c.rounds {
			var results []result
			for _, i := range relays {
				results = append(results, result{relay: host(i), dialer: host(i), arrived: i >= 3})
			}
			v.round(results, func() int { return 11 })
		}
		if v.reach != c.want {
			t.Errorf("after %v it is %v", c.rounds, v.reach)
		}
	}
}

// Host 17 shares a cell with host 1, and host 2 does not.
func TestAPeerWithEnoughMissesAsksOnlyStrangersThatAddToTheProof(t *testing.T) {
	v := verdict{reach: wire.Reachable}
	for range missesToFail {
		if !v.worthAsking(host(17)) {
			t.Fatalf("it does not ask host 17 after %d misses", v.strangers.count)
		}
		v.strangers.add(result{relay: host(3), dialer: host(1), stranger: true})
	}
	if v.worthAsking(host(17)) || !v.worthAsking(host(2)) {
		t.Error("it asks host 17, or does not ask host 2")
	}
}
