package peerselect

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

func hostNumbered(n int) netip.Addr { return netip.AddrFrom4([4]byte{10, byte(n >> 8), byte(n), 1}) }

// The peers lie at distances 1, 2 and so on, and the region has three hosts.
func TestARegionIsItsRadiusAndTheNearestPeerOfItsNearestHosts(t *testing.T) {
	for name, c := range map[string]struct {
		hosts  []int
		radius uint64
		want   []uint64
	}{
		"a sparse radius is made up":      {[]int{1, 2, 3, 4}, 1, []uint64{1, 2, 3}},
		"nobody is pushed out of it":      {[]int{1, 2, 3, 4, 5, 6}, 5, []uint64{1, 2, 3, 4, 5}},
		"past it a host has one peer":     {[]int{1, 1, 1, 2, 2, 3, 4}, 2, []uint64{1, 2, 4, 6}},
		"a search for hosts has an end":   {append(make([]int, MaxNearest), 1), 0, []uint64{1}},
		"a network may have fewer of all": {[]int{1, 2}, 0, []uint64{1, 2}},
	} {
		region := NewRegion(3, c.radius)
		var got []uint64
		for i, host := range c.hosts {
			if region.Admit(uint64(i+1), netip.PrefixFrom(hostNumbered(host), 32)) {
				got = append(got, uint64(i+1))
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestAShortlistHasOnlyTheSpareCopiesThatAreFilled(t *testing.T) {
	entries := make([]hint.Entry, 2*RegionSize)
	for i := range entries {
		entries[i].Contact = transport.Contact{ID: transport.ID(i+1) << 56, Addr: netip.AddrPortFrom(hostNumbered(i), 1)}
		entries[i].Hint = hint.Hint{Settled: true, Spares: i%2 == 0, Failing: i == 10}
	}
	table := routing.NewTable(0, history.BySubnet)
	table.ReplaceEntries(wire.Slice{}, entries)
	want := append(slices.Clone(entries[:8]), entries[8], entries[12], entries[14])
	if got := Shortlist(table, 0); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
