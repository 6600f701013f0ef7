package pointer_test

import (
	"cmp"
	"context"
	"flag"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/pointer"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

// onAnnouncement tells of those that a peer takes from others than liars.
func onAnnouncement(cfg *peer.Config, tell func(pointer.Announcement)) {
	cfg.Wrap = func(h transport.Handler) transport.Handler {
		return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if a, err := pointer.DecodeAnnouncement(req.Body); err == nil && req.Proved && a.Lifetime < pointer.MaxLifetime {
				tell(a)
			}
			return h.Serve(ctx, req)
		})
	}
}

// Even a healthy network has a few far holders, where peers lie so densely by chance that they are taken for a Sybil cluster.
func TestOnlyFarHoldersAnnounce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers, near = 48, 12
		type copyOf struct {
			holder transport.ID
			shard  item.Shard
		}
		var announced sync.Map
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: peers, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			onAnnouncement(cfg, func(a pointer.Announcement) {
				for _, run := range a.Shards {
					for shard := run.First; shard <= run.Last; shard++ {
						announced.Store(copyOf{a.Holder, shard}, true)
					}
				}
			})
		}})
		far := map[copyOf]bool{}
		for block := range uint64(n.Sharding.Count()) { // one in each shard
			key := item.BundleKey(1 + block)
			for _, node := range n.Nearest(key)[near:] {
				far[copyOf{node.Contact.ID, n.Sharding.Of(key)}] = uint64(node.Contact.ID)^n.Sharding.Point(n.Sharding.Of(key)) > routing.Radius(peers, near)
			}
		}
		time.Sleep(time.Minute)
		for c := range announced.Range {
			if !far[c.(copyOf)] {
				t.Errorf("%+v is announced, and near", c)
			}
		}
	})
}

// hidden counts the shards for which neither a search of the region nor the keepers lead a stranger to a holder.
func hidden(t *testing.T, n *peertest.Network, holder transport.Contact) (count int) {
	const region = 16
	endpoint := transport.New(n.Socket(), transport.Config{})
	defer endpoint.Close()
	table := routing.NewTable(0, n.Root.Hosts)
	for _, node := range n.Live() {
		table.Add(node.Contact)
	}
	for shard := range item.Shard(n.Sharding.Count()) {
		var found atomic.Bool
		found.Store(slices.Contains(table.Within(n.Sharding.Point(shard), table.Radius(region)), holder))
		var calls sync.WaitGroup
		for _, keeper := range pointer.Keepers(table, n.Sharding, shard) {
			calls.Go(func() {
				reply, _ := pointer.Lookup{Shard: shard}.Do(t.Context(), endpoint, keeper)
				if reply.More {
					reply, _ = pointer.Lookup{Shard: shard, All: true}.Do(t.Context(), endpoint, keeper)
				}
				found.CompareAndSwap(false, slices.Contains(reply.Holders, holder))
			})
		}
		if calls.Wait(); !found.Load() {
			count++
		}
	}
	return count
}

var growth = flag.Int("growth", 10, "how many times larger the network becomes; 30 takes 90 s of CPU")

// Eight peers hold everything. Within a minute the network grows by peers that take no
// data, a fifth of which lie, and then all but one of the eight leave.
func TestALastHolderIsFoundAfterGrowth(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const first = 8
		grown := first * *growth
		var announced atomic.Int64
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: first, Blocks: 32, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index < first {
				return
			}
			if onAnnouncement(cfg, func(pointer.Announcement) { announced.Add(1) }); node.Index%5 == 0 {
				behaviour := []workload.Behaviour{workload.Misroute, workload.Deny}[node.Index%2]
				dishonest.Infect(cfg, dishonest.Config{
					Behaviour: behaviour, Accomplices: func() []transport.Contact { return nil }, Dead: plan.DeadAddr,
				}).SetLying(true)
			}
		}})
		for range grown - first {
			newcomer := n.Join().Peer
			go func() { _ = newcomer.Retire(t.Context()) }() // to be as good as full
			time.Sleep(time.Minute / time.Duration(grown))
		}
		last := n.Nodes[0]
		n.Kill(n.Nodes[1:first]...)
		time.Sleep(10 * time.Second)
		if count := hidden(t, n, last.Contact); count > 0 {
			t.Errorf("10 s after the growth, %d shards are hidden", count)
		}
		t.Logf("%d announcements from %d holders during the growth", announced.Load(), first)

		// Its pointers name the old port, so only new ones can lead to it.
		n.Kill(last)
		last.Contact.Addr = netip.AddrPortFrom(last.Contact.Addr.Addr(), 9)
		n.Start(last)
		time.Sleep(20 * time.Second)
		if count := hidden(t, n, last.Contact); count > 0 {
			t.Errorf("20 s after a restart, %d shards are hidden", count)
		}

		n.Root.Bootstrap = []string{n.Nodes[first].Contact.Addr.String()}
		endpoint := transport.New(n.Socket(), transport.Config{})
		defer endpoint.Close()
		taker := census.New(n.Root, endpoint, n.Chain)
		defer taker.Close()
		farthest := slices.MaxFunc(n.Keys(), func(a, b item.Key) int {
			distance := func(k item.Key) uint64 { return n.Sharding.Point(n.Sharding.Of(k)) ^ uint64(last.Contact.ID) }
			return cmp.Compare(distance(a), distance(b))
		})
		if holders, _, err := taker.Holders(t.Context(), farthest); err != nil || !slices.Equal(holders, []transport.Contact{last.Contact}) {
			t.Errorf("status finds %v for %v: %v", holders, farthest, err)
		}
	})
}
