package bridge_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// Of 64 shards, the first of seven teams has nine. The ninth has peers of its own, and last copies wait for busy hosts.
func TestAShardAtTheEdgeOfAStretchIsStoredWithTheRest(t *testing.T) {
	const partners = 14
	simulate(t, layout{
		peers: 120, blocks: 6 * partners, behaviours: slices.Repeat([]workload.Behaviour{workload.Forget}, 24), tick: 10 * time.Millisecond,
		configure: func(_ int, cfg *peer.Config) { cfg.NoMirrors = true },
		onOffer:   func(_ context.Context, peer int) (transport.Response, bool) { return admit.Busy(), peer%16 == 5 },
	}, func(_ *testing.T, n *network) {
		n.awaitStored(n.share(partners, partners), 40*time.Second)
	})
}

// An owner has ended without one sound peer. Its deputy always has work, as it has while hundreds of builders return their leftovers.
func TestLeftoversDoNotWaitForAnIdleDeputy(t *testing.T) {
	const blocks = 9
	simulate(t, layout{peers: 10, blocks: blocks + 1}, func(t *testing.T, n *network) {
		r := n.besideTeam(blocks, func(transport.ID) byte { return bridge.Lagging }, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
			return sign(n.contacts()[1:], fetchAll(ctx, parcel))
		})
		if time.Sleep(30 * time.Second); r.Progress().Settled.Len() < blocks {
			t.Errorf("%+v", r.Status())
		}
	})
}
