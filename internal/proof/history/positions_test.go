package history_test

import (
	"context"
	"net/netip"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
)

func TestAnIDFitsOnlyItsHostsPositions(t *testing.T) {
	rule, at := history.BySubnet.WithAnchoring(2, 16), netip.MustParseAddr
	first := rule.Position(netip.MustParseAddrPort("192.0.2.0:7846"))
	if want := uint64(0xd07e8bd7fa72a8cf); first != want {
		t.Fatalf("the position is %#x, and the protocol's example has %#x", first, want)
	}
	for _, c := range []struct {
		name, addr string
		id         uint64
		fits       bool
	}{
		{"the first position", "192.0.2.7", first, true},
		{"the second", "192.0.2.7", rule.Position(netip.MustParseAddrPort("192.0.2.0:7847")), true},
		{"a third", "192.0.2.7", rule.WithPeersPerHost(3).Position(netip.MustParseAddrPort("192.0.2.0:2")), false},
		{"another 17th bit", "192.0.2.7", first ^ 1<<47, true},
		{"another 16th bit", "192.0.2.7", first ^ 1<<48, false},
		{"the same subnet", "192.0.2.200", first, true},
		{"the address as an IPv6 socket gives it", "::ffff:192.0.2.7", first, true},
		{"the next subnet", "192.0.3.7", first, false},
		{"the other family", "2001:db8::c000:207", first, false},
	} {
		if rule.Fits(c.id, at(c.addr)) != c.fits || !history.BySubnet.Fits(c.id, at(c.addr)) {
			t.Errorf("%s: want it to fit: %v, and always without the rule", c.name, c.fits)
		}
	}
}

func TestVersion2AnchorsIdentities(t *testing.T) {
	plain := must(history.ParseRoot([]byte(rootText())))
	for fields, want := range map[string]history.HostRule{
		`"version": 1`:                           history.ByAddress,
		`"version": 2`:                           history.ByAddress.WithAnchoring(1, 16),
		`"version": 2, "count_unanchored": true`: history.ByAddress.WithAnchoring(1, 16).Lenient(),
		`"version": 2, "positions_per_host": 4, "anchor_bits": 8`: history.ByAddress.WithAnchoring(4, 8),
		`"version": 2, "positions_per_host": 20`:                  history.ByAddress.WithAnchoring(20, 16),
	} {
		r := must(history.ParseRoot([]byte(strings.Replace(rootText(), `"version": 1`, fields, 1))))
		renewed := must(history.ParseRoot(must(r.Renew(context.Background(), chain(900))).Marshal()))
		if r.Hosts != want || renewed.Hosts != want {
			t.Errorf("%s gives %#v, and with a new pin %#v", fields, r.Hosts, renewed.Hosts)
		}
		if r.Network() != plain.Network() || r.Mark() != plain.Mark() {
			t.Errorf("%s names another network", fields)
		}
	}
}

func TestPeersOfAHostTakeDifferentPositionsByPortOrByAddress(t *testing.T) {
	rule := history.BySubnet.WithAnchoring(4, 16)
	for _, addresses := range [][]string{
		{"192.0.2.7:7847", "192.0.2.7:7848", "192.0.2.7:7849", "192.0.2.7:7850"},
		{"192.0.2.7:7847", "192.0.2.8:7847", "192.0.2.9:7847", "192.0.2.10:7847"},
	} {
		taken := map[uint64]bool{}
		for _, text := range addresses {
			addr := netip.MustParseAddrPort(text)
			if taken[rule.Position(addr)] = true; !rule.Fits(rule.Position(addr), addr.Addr()) {
				t.Errorf("%v is given a position that does not fit it", addr)
			}
		}
		if len(taken) != len(addresses) {
			t.Errorf("%v take only %d positions", addresses, len(taken))
		}
	}
}
