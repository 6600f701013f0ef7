package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// heavy returns options with shards of 4 MB.
func heavy(seed uint64) peertest.Options {
	return peertest.Options{Seed: seed, Peers: 40, ShardBits: 3, Blocks: 80, BundleSize: 400_000, Locators: 1}
}

func TestAShortPartitionCopiesLittleAndLeavesTablesWhole(t *testing.T) {
	t.Parallel()
	for _, side := range []int{8, 14, 20} {
		t.Run(fmt.Sprint(side), func(t *testing.T) {
			simulate(t, heavy(51), func(t *testing.T, n *peertest.Network) {
				awaitMirrors(t, n)
				before, durable := n.Total(stored), uint64(0)
				for _, holders := range n.Sweep() {
					durable += uint64(len(holders))
				}
				n.Partition(n.Some(side))
				time.Sleep(30 * time.Second)
				if known, want := n.Total(func(s peer.Stats) uint64 { return uint64(s.Peers) }), uint64(40*39); known < want {
					t.Errorf("tables have %d of %d entries", known, want)
				}
				n.Sim.Heal()
				time.Sleep(2 * time.Minute)
				after := n.Total(stored)
				if t.Logf("from %d items to %d", before, after); after > before+durable/8 {
					t.Fail()
				}
			})
		})
	}
}

// A peer's measured place or uplink may have moved a little, and with it a mirror or two.
func TestARestartOfEveryPeerCopiesNothing(t *testing.T) {
	restartEveryPeer(t, func(mirrors uint64) uint64 { return mirrors / 8 })
}

func restartEveryPeer(t *testing.T, mayMove func(mirrors uint64) uint64) {
	simulate(t, heavy(52), func(t *testing.T, n *peertest.Network) {
		awaitMirrors(t, n)
		before, mirrors, nodes := n.Total(stored), n.Total(mirroredItems), n.Some(40)
		n.Kill(nodes...)
		for _, node := range nodes {
			n.Start(node)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(3 * time.Minute)
		after, moved := n.Total(stored), n.Total(mirroredItems)
		if t.Logf("from %d items to %d, of which %d are new mirrors", before, after, moved); after > before+moved || moved > mayMove(mirrors) {
			t.Fail()
		}
	})
}

// A new holder is in the middle of a pull when all its sources but one die.
func TestALastCopyIsRescuedWhileAnEighthIsBeingReplaced(t *testing.T) {
	t.Parallel()
	eightMB := heavy(58)
	eightMB.ShardBits = 2
	for name, o := range map[string]peertest.Options{"4 MB": heavy(53), "8 MB": eightMB} {
		t.Run(name, func(t *testing.T) {
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				key := item.BundleKey(1)
				awaitMirrors(t, n)
				sources := n.WholeHolders(key)[:item.Copies-1]
				n.KillHolders(key, sources...)
				isPulling := func(node *peertest.Node) bool { return !slices.Contains(sources, node) && node.Peer.Has(key) }
				for began := time.Now(); !slices.ContainsFunc(n.Live(), isPulling); time.Sleep(10 * time.Millisecond) {
					if time.Since(began) > 3*time.Minute {
						t.Fatal("nobody replaces the eighth copy")
					}
				}
				n.Kill(sources[1:]...)
				if _, fewest := n.Fewest(); fewest != 1 {
					t.Fatalf("the deaths have left %d copies", fewest)
				}
				two := n.AwaitCopies(2, 30*time.Second)
				five := two + n.AwaitCopies(5, 45*time.Second-two)
				t.Logf("2 copies after %v, 5 after %v", two, five)
				n.AwaitCopies(item.Copies, 5*time.Minute)
			})
		})
	}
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
