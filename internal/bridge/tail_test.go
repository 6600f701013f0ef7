package bridge_test

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

func noMirrors(_ int, cfg *peer.Config) { cfg.NoMirrors = true }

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

// Of 64 shards, the first of seven teams has nine. The ninth has peers of its own, and last copies wait for busy hosts.
func TestAShardAtTheEdgeOfAStretchIsStoredWithTheRest(t *testing.T) {
	longtest.SkipIfShort(t)
	const partners = 14
	simulate(t, layout{
		peers: 120, blocks: 6 * partners, configure: noMirrors, behaviours: slices.Repeat([]workload.Behaviour{workload.Forget}, 24), tick: 10 * time.Millisecond,
		onOffer: func(_ context.Context, peer int) (transport.Response, bool) { return admit.Busy(), peer%16 == 5 },
	}, func(_ *testing.T, n *network) {
		n.awaitStored(n.share(partners, partners), 40*time.Second)
	})
}

// slowSenders is a network in which some sockets send slowly.
type slowSenders struct {
	netsim.Uniform
	at []netip.AddrPort
}

func (m slowSenders) AccessOf(addr netip.AddrPort, _ netsim.Role) netsim.Access {
	if slices.Contains(m.at, addr) {
		return netsim.Access{Up: netsim.Mbit / 20, Queue: time.Second}
	}
	return netsim.Access{}
}

func TestAnotherTeamTakesOverFromASlowPrimary(t *testing.T) {
	takeOver(t, false, 40*time.Second, bridgeAddr(6))
}

func TestAnotherTeamTakesOverFromAnAbsentPrimary(t *testing.T) {
	takeOver(t, true, 90*time.Second, bridgeAddr(6))
}

// Every peer works, and so do 46 of the 48 partners. See journal/bugs/slow-owners.md.
func TestATeamOfTwoSlowBridgesHoldsUpNoBuilder(t *testing.T) {
	takeOver(t, false, 90*time.Second, bridgeAddr(6), bridgeAddr(30))
}

// takeOver has a builder store its range beside many partners, of which some have thin lines, or have stopped.
func takeOver(t *testing.T, stopped bool, within time.Duration, slow ...netip.AddrPort) {
	const partners, blocks = 48, 800
	simulate(t, layout{peers: 16, blocks: blocks + partners - 1, shardBits: 10, configure: noMirrors, tick: 10 * time.Millisecond}, func(t *testing.T, n *network) {
		n.sim.SetModel(slowSenders{at: slow})
		var addrs []netip.AddrPort
		for i := range partners {
			addrs = append(addrs, bridgeAddr(i+1))
		}
		builder := n.bridge(bridge.Config{To: blocks, Partners: addrs})
		for i := uint64(1); i < partners; i++ {
			if r := n.bridge(bridge.Config{From: blocks + i, To: blocks + i, Partners: addrs, Self: int(i)}); stopped && slices.Contains(slow, r.addr) {
				r.stop()
			}
		}
		n.awaitStored([]*run{builder}, within)
		for began := time.Now(); builder.Progress().Settled.Len() < blocks; time.Sleep(time.Second) {
			if time.Since(began) > time.Minute {
				t.Fatalf("its blocks are not settled: %+v", builder.Status())
			}
		}
	})
}

// Every peer is busy. Two parcels have locators of the same shards, and so share lots.
func TestAPrimaryDropsOnlyWhatIsWithdrawn(t *testing.T) {
	var busy atomic.Bool
	simulate(t, layout{peers: 8, blocks: 41, onOffer: func(context.Context, int) (transport.Response, bool) { return admit.Busy(), busy.Load() }}, func(t *testing.T, n *network) {
		var (
			partners = []netip.AddrPort{bridgeAddr(1), bridgeAddr(9)}
			taken    = make(chan []*item.Record, 100)
			endpoint atomic.Pointer[transport.Endpoint]
		)
		sender := n.primary(partners[1], historydisk.Open(n.root, disktest.NewMem()), impostor{place: func(ctx context.Context, e *transport.Endpoint, c *admit.Consignment) []admit.Receipt {
			endpoint.Store(e)
			taken <- fetchAll(ctx, c)
			return nil
		}, opinion: func(transport.ID) byte { return bridge.Sound }})
		primary := n.bridge(bridge.Config{To: 41, Partners: partners})
		time.Sleep(30 * time.Second)
		busy.Store(true)
		records := <-taken
		var parcels []*admit.Parcel
		for half := range slices.Chunk(records, (len(records)+1)/2) {
			p := sender.Wrap(endpoint.Load(), partners[0], []admit.Lot{{Records: half}})
			_, _, _ = p.HandOver(t.Context())
			parcels = append(parcels, p)
		}
		unstored := func() int {
			time.Sleep(5 * time.Second)
			return must(primary.Unstored(t.Context()))
		}
		before := unstored()
		must(0, parcels[0].Withdraw(t.Context()))
		if after := unstored(); after >= before {
			t.Errorf("it had %d lots to store, and has %d", before, after)
		}
		busy.Store(false)
		time.Sleep(time.Minute)
		receipts, _, _ := parcels[1].HandOver(t.Context())
		hosts := hostsByKey{}
		for _, r := range receipts {
			for _, key := range r.Keys {
				hosts.add(key, r.Holder.Addr)
			}
		}
		for _, rec := range records[(len(records)+1)/2:] {
			if len(hosts[rec.Key]) < item.Quorum {
				t.Errorf("%v has %d receipts", rec.Key, len(hosts[rec.Key]))
			}
		}
	})
}

// A primary has ended without one sound peer. Its deputy always has work, as it has while hundreds of builders return their leftovers.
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
