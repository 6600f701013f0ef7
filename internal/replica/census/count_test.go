package census

import (
	"net/netip"
	"runtime"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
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
