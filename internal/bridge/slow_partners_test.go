package bridge_test

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// awaitStored fails unless some bridges store their ranges in time.
func (n *network) awaitStored(runs []*run, within time.Duration) {
	n.tb.Helper()
	began := time.Now()
	for _, r := range runs {
		for s := r.Status(); s.Waiting > 0 || s.Final == 0; s = r.Status() {
			if time.Sleep(time.Second); time.Since(began) > within {
				n.tb.Fatalf("after %v: %+v", within, s)
			}
		}
	}
	n.tb.Logf("stored in %v", time.Since(began))
}

// Of three partners, each builder is its own deputy. Of four, half are not.
func TestOneSlowPeerDoesNotSetThePaceOfPartners(t *testing.T) {
	for _, partners := range []int{3, 4} {
		t.Run(fmt.Sprint(partners), func(t *testing.T) {
			simulate(t, thinLines(layout{peers: 12, blocks: 300, blockScale: 0.3, shardBits: 5}, 1, netsim.Mbit), func(_ *testing.T, n *network) {
				n.awaitStored(n.share(partners, partners), 45*time.Second)
			})
		})
	}
}

// A team keeps everything from two fast peers, and calls them slow. All other places sign, and those might be accomplices.
func TestATeamCannotExcuseFastPeersInTheCoreAsSlow(t *testing.T) {
	const blocks, referees = 8, 60
	for name, up := range map[string]netsim.Rate{"fast referee": 0, "slow referee": netsim.Mbit} {
		t.Run(name, func(t *testing.T) {
			model := thinUplink{netsim.Uniform{Path: netsim.Path{Delay: 2 * time.Millisecond}}, 2, up}
			simulate(t, layout{peers: 10, blocks: blocks + referees, blockScale: 0.3, model: model}, func(_ *testing.T, n *network) {
				peers := n.contacts()
				slices.SortStableFunc(peers, func(a, b transport.Contact) int { return cmp.Compare((a.ID+3)%4, (b.ID+3)%4) }) // the second bridge's to referee come first
				r := n.besideTeam(blocks, func(transport.ID) byte { return bridge.Lagging }, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
					records := fetchAll(ctx, parcel)
					parcel.Report(sign(peers[2:], records))
					_ = beat.Sleep(ctx, 2*time.Minute)
					return sign(peers[:2], records)
				})
				n.awaitStored([]*run{r}, 5*time.Minute)
				r.stop()
				n.wantWithin(r.receipts, routing.Radius(len(n.peers), item.Quorum))
			})
		})
	}
}
