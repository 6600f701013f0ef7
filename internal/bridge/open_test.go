//go:build open

package bridge_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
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

// Nearly half of its runs fail. See journal/bugs/settled-without-slow-peers.md.
func TestNothingIsSettledWithoutAPeerWhoseLineOverflows(t *testing.T) {
	simulate(t, thinLines(eightHosts(), 1, 3*netsim.Mbit/10), func(_ *testing.T, n *network) {
		n.storeAndThenSettle(90*time.Second, func() { n.sim.SetModel(netsim.Uniform{Path: netsim.Path{Delay: 2 * time.Millisecond}}) })
	})
}

// Both of a team leave one item in a hundred to accomplices, and say that the other peers are too slow to have been checked. See journal/referees.md.
func TestNoItemOfACheatingTeamIsStoredOnAccomplicesAlone(t *testing.T) {
	const honest, blocks = 15, 99
	simulate(t, layout{peers: honest + item.Quorum, blocks: blocks + 1}, func(_ *testing.T, n *network) {
		opinion := func(id transport.ID) byte {
			if slices.ContainsFunc(n.contacts()[honest:], func(c transport.Contact) bool { return c.ID == id }) {
				return bridge.Sound
			}
			return bridge.Unchecked
		}
		r := n.besideTeam(blocks, opinion, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
			records := fetchAll(ctx, parcel)
			return append(sign(n.contacts()[honest:], records), sign(n.contacts()[:honest], records[len(records)/100:])...)
		})
		n.awaitHonestHolders(r, honest, blocks)
	})
}
