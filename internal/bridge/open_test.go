//go:build open

package bridge_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

// See journal/bugs/slow-peers-lower-a-bridges-pace.md.
func TestAFewSlowPeersDoNotStopABackfill(t *testing.T) { backfillPast(t, 3) }

// It is TestABackfillIsNotSentToInventedPeers without the wait for all to join. See journal/bugs/survey-among-misrouters.md.
// One run in several fails.
func TestABackfillFindsEveryPeerTenSecondsAfterAStartAmongMisrouters(t *testing.T) {
	simulate(t, layout{peers: 96, perHost: 2, blocks: 20, behaviours: slices.Repeat([]workload.Behaviour{workload.Misroute}, 16)}, func(_ *testing.T, n *network) {
		n.wantNearest(n.load(10 * time.Second).receipts)
	})
}

// See journal/bugs/settled-without-slow-peers.md.
func TestNothingIsSettledWithoutAPeerWhoseQueueHoldsOnePacket(t *testing.T) {
	settleWith(t, netsim.Mbit/10, 4*time.Minute)
}

// One run in some dozens fails.
func TestNothingIsSettledWithoutAPeerWhoseLineOverflows(t *testing.T) {
	settleWith(t, 3*netsim.Mbit/10, 90*time.Second)
}

// settleWith is storeAndThenSettle for one of eight hosts on a thin line.
func settleWith(t *testing.T, rate netsim.Rate, slowFor time.Duration) {
	simulate(t, thinLines(eightHosts(), 1, rate), func(_ *testing.T, n *network) {
		n.storeAndThenSettle(slowFor, func() { n.sim.SetModel(netsim.Uniform{Path: netsim.Path{Delay: 2 * time.Millisecond}}) })
	})
}

// See journal/bugs/five-liars-forge-the-counts.md.
func TestFiveLiarsThatAloneHoldAShardHideNoLoss(t *testing.T) { keepMostOfAShard(t, item.Quorum) }

// The line falls to 40% of what the chain needs. See journal/bugs/a-slow-line-stores-nothing.md.
func TestALineThatTurnsSlowSoonCarriesWhatItCan(t *testing.T) {
	const before, blocks = 21, 75
	model := thinUplink{netsim.Uniform{Path: netsim.Path{Delay: 5 * time.Millisecond}}, 1, 4 * netsim.Mbit / 10}
	simulate(t, layout{peers: item.Copies, blocks: before, blockScale: 0.5, model: model.Uniform, tick: 2 * time.Millisecond}, func(t *testing.T, n *network) {
		r := n.bridge(setup{})
		time.Sleep(20 * time.Second)
		n.sim.SetModel(model)
		n.mineEvery(r, time.Second, func() bool { return n.archive.Final() >= before+blocks })
		if stored := r.Progress().Stored.Len() - before; stored < blocks*3/10 {
			t.Errorf("%d of %d blocks are stored", stored, blocks)
		}
	})
}
