//go:build open

package census

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

func TestLocatorsOnStandInsAreNotLost(t *testing.T) {
	const sharding, owners = item.Sharding(2), 12
	for standIns, lost := range map[int][]item.Shard{item.Quorum - 1: {0}, item.Quorum: nil} {
		members := make([]member, owners+standIns)
		for i := range members {
			m := &members[i]
			m.sound, m.remote.Peer.Addr = true, netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(i)}), 1)
			m.remote.Peer.ID = transport.ID(sharding.Point(0) ^ uint64(i)<<59)
			m.claims = []holdings.Claim{{Surplus: i >= owners, Contents: holdings.Contents{1: {Count: 300 + 300*(i/owners)}}}}
			for shard := range item.Shard(sharding.Count() - 1) {
				m.claims = append(m.claims, holdings.Claim{Shard: shard + 1, Contents: holdings.Contents{1: {Count: 900}}})
			}
		}
		q := inquiry{Taker: &Taker{root: new(history.Root), sharding: sharding, table: routing.NewTable(0, history.ByAddress)}}
		if got := q.count(t.Context(), members, 1, nil).LostLocators; !slices.Equal(got, lost) {
			t.Errorf("with %d stand-ins, shards %v have lost locators, want %v", standIns, got, lost)
		}
	}
}
