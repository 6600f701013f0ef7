package census

import (
	"net/netip"
	"runtime"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

func TestACountTakesLittleMemoryBesideTheClaims(t *testing.T) {
	const sharding = item.Sharding(10)
	members := make([]member, item.Copies)
	for i := range members {
		m := &members[i]
		m.sound, m.remote.Peer.Addr = true, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 1)
		for shard := range item.Shard(sharding.Count()) {
			m.claims = append(m.claims, holdings.Claim{Shard: shard, Contents: holdings.Contents{1: {Count: 3}}})
		}
	}
	var before, after runtime.MemStats
	q := inquiry{Taker: &Taker{root: new(history.Root), sharding: sharding, table: routing.NewTable(0, history.ByAddress)}}
	runtime.ReadMemStats(&before)
	c := q.count(t.Context(), members, 1, nil)
	runtime.ReadMemStats(&after)
	each := (after.TotalAlloc - before.TotalAlloc) / uint64(item.Copies*sharding.Count())
	if c.Copies[item.Copies] != int(sharding.Count()) || each > 400 {
		t.Errorf("it allocates %d bytes for each claim, and counts %v", each, c.Copies)
	}
}

// Eighteen peers own each shard. In the first, only some have more than a third of its locators.
func TestUnfilledSpareCopiesAreNoLossOfLocators(t *testing.T) {
	const sharding, peers = item.Sharding(2), 18
	for name, c := range map[string]struct {
		from, to int // the ranks, by distance, of those that have all
		lost     []item.Shard
		oneHost  bool // has all of those
	}{
		"the nearest eight":       {0, 8, nil, false},
		"five of those":           {3, 8, nil, false},
		"four, who may be liars":  {0, 4, []item.Shard{0}, false},
		"five on one host":        {0, 5, []item.Shard{0}, true},
		"seven of the far ones":   {8, 15, []item.Shard{0}, false},
		"all but the nearest few": {6, peers, nil, false},
	} {
		members := make([]member, peers)
		for i := range members {
			m, rank := &members[i], peers-1-i
			m.sound, m.remote.Peer.Addr = true, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 1)
			if c.oneHost && rank < c.to {
				m.remote.Peer.Addr = netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 1, 1}), uint16(i))
			}
			m.remote.Peer.ID = transport.ID(sharding.Point(0) ^ uint64(rank)<<59)
			for shard := range item.Shard(sharding.Count()) {
				count := 900
				if shard == 0 && (rank < c.from || rank >= c.to) {
					count = 300
				}
				m.claims = append(m.claims, holdings.Claim{Shard: shard, Contents: holdings.Contents{1: {Count: count}}})
			}
		}
		q := inquiry{Taker: &Taker{root: new(history.Root), sharding: sharding, table: routing.NewTable(0, history.ByAddress)}}
		if got := q.count(t.Context(), members, 1, nil).LostLocators; !slices.Equal(got, c.lost) {
			t.Errorf("with %s, shards %v have lost locators, want %v", name, got, c.lost)
		}
	}
}
