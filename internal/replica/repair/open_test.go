//go:build open

package repair_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// One shard's holders are lost for good, and another's are away while its locators are rebuilt.
func TestLocatorsOfBlocksThatWereAwayOutlastTheirRebuilders(t *testing.T) {
	var rebuilders sync.Map
	o := peertest.Options{Seed: 51, Peers: 48, ShardBits: 4, Blocks: 80, Locators: 12}
	o.Configure = func(node *peertest.Node, cfg *peer.Config) {
		cfg.Logger = onRebuild(func() { rebuilders.Store(node, true) })
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		holders := n.Sweep()
		lost := holders[item.BundleKey(30)]
		var away []*peertest.Node
		for block := uint64(1); away == nil; block++ {
			if of := holders[item.BundleKey(block)]; !slices.ContainsFunc(of, func(node *peertest.Node) bool { return slices.Contains(lost, node) }) {
				away = of
			}
		}
		n.Kill(slices.Concat(lost, away)...)
		time.Sleep(10 * time.Minute)
		rebuilders.Range(func(node, _ any) bool {
			n.Kill(node.(*peertest.Node))
			time.Sleep(3 * time.Minute)
			return true
		})
		for _, node := range away {
			n.Start(node)
		}
		time.Sleep(15 * time.Minute)
		checkLocators(t, n)
	})
}

func TestAPartitionOfHalfAMinuteCopiesNothing(t *testing.T) {
	simulate(t, heavy(51), func(t *testing.T, n *peertest.Network) {
		awaitMirrors(t, n)
		before := n.Total(stored)
		n.Partition(n.Some(14))
		time.Sleep(30 * time.Second)
		n.Sim.Heal()
		time.Sleep(2 * time.Minute)
		if after := n.Total(stored); after > before {
			t.Errorf("from %d items to %d", before, after)
		}
	})
}
