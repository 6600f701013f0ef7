package main

import (
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestAnchorLeavesEnoughHostsAsTheyAre(t *testing.T) {
	plain := history.ByAddress
	lenient := func(positions int) history.HostRule { return plain.WithAnchoring(positions, 16).Lenient() }
	enforced := func(positions int) history.HostRule { return plain.WithAnchoring(positions, 16) }
	ones := func(n int) []int { return slices.Repeat([]int{1}, n) }
	for _, c := range []struct {
		name string
		// peers has each host's number of them, and the first anchored hosts have taken their positions.
		peers     []int
		anchored  int
		flag      uint8
		old, want history.HostRule
		says      string
	}{
		{name: "one peer each", peers: ones(6), old: plain, want: lenient(1), says: "1 to a host. Publish"},
		{name: "three hosts of seven run four", peers: []int{1, 1, 1, 1, 4, 4, 4}, old: plain, want: lenient(4), says: "4 to a host. Publish"},
		{name: "the fifth host runs two", peers: []int{1, 1, 1, 1, 2}, old: plain, want: lenient(2), says: "2 to a host"},
		{name: "a fifth run many", peers: append(ones(8), 4, 9), old: plain, want: lenient(1), says: "which 2 of 10 hosts run, will be given no data"},
		{name: "too few are asked for", peers: []int{1, 1, 1, 1, 4, 4, 4}, flag: 1, old: plain, want: plain, says: "only 4 of 7 hosts would keep"},
		{name: "more are asked for", peers: ones(6), flag: 2, old: plain, want: lenient(2), says: "2 to a host"},
		{name: "four of five have anchored", peers: ones(5), anchored: 4, old: lenient(1), want: lenient(1), says: "at least 5"},
		{name: "five of six have", peers: ones(6), anchored: 5, old: lenient(1), want: enforced(1), says: "5 of 6"},
		{name: "five of seven have", peers: ones(7), anchored: 5, old: lenient(1), want: lenient(1), says: "three quarters"},
		{name: "raised in between", flag: 3, old: lenient(1), want: lenient(3), says: "now allows 3"},
		{name: "raised at the end", flag: 4, old: enforced(1), want: enforced(4), says: "now allows 4"},
		{name: "lowered", flag: 1, old: enforced(4), want: enforced(4), says: "cannot be lowered"},
	} {
		hosts := peersByHost{}
		for i, count := range c.peers {
			addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, byte(i + 1)}), 7847)
			id := enforced(1).Position(addr)
			if i >= c.anchored {
				id = ^id
			}
			hosts[plain.Of(addr.Addr())] = slices.Repeat([]transport.Contact{{ID: transport.ID(id), Addr: addr}}, count)
		}
		cmd := anchorCmd{AnchorBits: 16}
		if c.flag > 0 {
			cmd.PeersPerHost = &c.flag
		}
		got, says, err := cmd.step(c.old, func() (peersByHost, error) { return hosts, nil })
		if err != nil {
			says = err.Error()
		}
		if got != c.want || (err != nil) != (c.want == c.old) || !strings.Contains(says, c.says) {
			t.Errorf("%s: got %#v, %q, %v; want %#v, %q", c.name, got, says, err, c.want, c.says)
		}
	}
}
