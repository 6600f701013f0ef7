package repair_test

import (
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
)

// Each side of a partition is given other blocks, so every shard is split
// between holders who have never heard of each other's items.
func TestHoldersTakeTheUnionAfterAPartition(t *testing.T) {
	simulate(t, peertest.Options{Seed: 21, Peers: 32, Blocks: 16, Locators: 12}, func(t *testing.T, n *peertest.Network) {
		var sides [2][]*peertest.Node
		for i, node := range n.Nodes {
			sides[i%2] = append(sides[i%2], node)
		}
		n.Chain.Grow(32)
		for i, apart := range sides {
			n.Partition(apart) // the bridge is on the other side
			if err := n.Publish(t.Context(), uint64(17+16*i), uint64(32+16*i)); err != nil {
				t.Fatal(err)
			}
		}
		n.Sim.Heal()
		time.Sleep(2 * time.Minute)
		checkFindable(t, n)
	})
}

var sixtyPeers = peertest.Options{Seed: 22, Peers: 60, ShardBits: 6, Blocks: 64}

func placedOn(nodes []*peertest.Node) (items uint64) {
	for _, node := range nodes {
		items += placed(node.Peer.Stats())
	}
	return items
}

func TestTheSmallSideOfAPartitionCopiesLittle(t *testing.T) {
	simulate(t, sixtyPeers, func(t *testing.T, n *peertest.Network) {
		small := n.Some(10)
		before := placedOn(small)
		n.Partition(small)
		time.Sleep(30 * time.Second)
		if after := placedOn(small); after > 2*before {
			t.Errorf("in a short partition, the small side went from %d items to %d", before, after)
		}
		// The rest may be dead, so it goes on to five copies. Full repair would store six times as much.
		time.Sleep(45 * time.Second)
		after := placedOn(small)
		if t.Logf("the small side went from %d items to %d", before, after); after > 9*before/2 {
			t.Fail()
		}
		n.Sim.Heal()
		time.Sleep(time.Minute)
		checkFindable(t, n)
	})
}

func TestSlowFirstPacketsSetOffNoStorm(t *testing.T) {
	simulate(t, peertest.Options{Seed: 23, Peers: 40}, func(t *testing.T, n *peertest.Network) {
		var mu sync.Mutex
		first := map[[2]netip.AddrPort]time.Time{}
		isNew := func(addr netip.AddrPort) bool { return addr.Port() >= 1040 }
		n.Sim.Block(func(from, to netip.AddrPort) bool {
			pair := [2]netip.AddrPort{from, to}
			slices.SortFunc(pair[:], netip.AddrPort.Compare)
			mu.Lock()
			defer mu.Unlock()
			if first[pair].IsZero() {
				first[pair] = time.Now()
			}
			return (isNew(from) || isNew(to)) && time.Since(first[pair]) < 3*time.Second
		})
		before, copies := n.Total(repaired), 0
		for _, holders := range n.Sweep() {
			copies += len(holders)
		}
		for range 10 {
			n.Join()
		}
		time.Sleep(2 * time.Minute)
		checkFindable(t, n)
		// The newcomers are a fifth of the network, and should take about that share.
		if got, share := n.Total(repaired)-before, uint64(copies/5); got > share*7/5 {
			t.Errorf("%d items were copied, for a share of %d", got, share)
		}
	})
}
