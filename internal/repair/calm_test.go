package repair_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

// heavy returns options with shards of 4 MB, for which a peer has its full patience.
func heavy(seed uint64) peertest.Options {
	return peertest.Options{Seed: seed, Peers: 40, ShardBits: 3, Blocks: 80, BundleSize: 400_000, Locators: 1}
}

func TestAShortPartitionCopiesLittleAndLeavesTablesWhole(t *testing.T) {
	for _, side := range []int{8, 14, 20} {
		t.Run(fmt.Sprint(side), func(t *testing.T) {
			simulate(t, heavy(51), func(t *testing.T, n *peertest.Network) {
				before := n.Total(stored)
				n.Partition(n.Some(side))
				time.Sleep(30 * time.Second)
				if known, want := n.Total(func(s peer.Stats) uint64 { return uint64(s.Peers) }), uint64(40*39); known < want {
					t.Errorf("tables have %d of %d entries", known, want)
				}
				n.Sim.Heal()
				time.Sleep(2 * time.Minute)
				after := n.Total(stored)
				if t.Logf("from %d items to %d", before, after); after > before+before/8 {
					t.Fail()
				}
			})
		})
	}
}

func TestARestartOfEveryPeerCopiesNothing(t *testing.T) {
	simulate(t, heavy(52), func(t *testing.T, n *peertest.Network) {
		before, nodes := n.Total(stored), n.Some(40)
		n.Kill(nodes...)
		for _, node := range nodes {
			n.Start(node)
			time.Sleep(500 * time.Millisecond)
		}
		time.Sleep(3 * time.Minute)
		after := n.Total(stored)
		if t.Logf("from %d items to %d", before, after); after > before {
			t.Fail()
		}
	})
}

// onBusyMachines runs a test once no processor is idle any more, and a block has lost its eighth copy.
func onBusyMachines(t *testing.T, o peertest.Options, test func(*testing.T, *peertest.Network, item.Key)) {
	t.Helper()
	var busy atomic.Bool
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) {
		started := time.Now()
		cfg.Idle = func() time.Duration {
			if busy.Load() {
				return 0
			}
			return time.Since(started)
		}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		key := item.BundleKey(1)
		busy.Store(true)
		n.Kill(n.Sweep()[key][item.Copies-1:]...)
		test(t, n, key)
	})
}

func TestRepairYieldsToABusyMachine(t *testing.T) {
	for name, shardBits := range map[string]uint8{"4 MB": 3, "8 MB": 2} {
		t.Run(name, func(t *testing.T) {
			o := heavy(53)
			o.ShardBits = shardBits
			onBusyMachines(t, o, func(t *testing.T, n *peertest.Network, _ item.Key) {
				time.Sleep(90 * time.Second)
				if _, fewest := n.Fewest(); fewest >= item.Copies {
					t.Error("busy machines replaced an eighth copy at full speed")
				}
				t.Log(90*time.Second + n.AwaitCopies(item.Copies, 3*time.Minute))
			})
		})
	}
}

func TestALastCopyDoesNotYield(t *testing.T) {
	onBusyMachines(t, heavy(53), func(t *testing.T, n *peertest.Network, key item.Key) {
		time.Sleep(90 * time.Second)
		n.Kill(n.Sweep()[key][1:]...)
		two := n.AwaitCopies(2, 30*time.Second)
		three := two + n.AwaitCopies(3, 45*time.Second-two)
		t.Logf("2 copies after %v, 3 after %v", two, three)
		n.AwaitCopies(item.Copies, 10*time.Minute)
	})
}

// A new holder is in the middle of a pull when all its sources but the slowest die.
func TestARescueDoesNotWaitOnDeadSources(t *testing.T) {
	o := heavy(58)
	o.ShardBits = 2
	onBusyMachines(t, o, func(t *testing.T, n *peertest.Network, key item.Key) {
		time.Sleep(75 * time.Second)
		n.Kill(n.Sweep()[key][1:]...)
		t.Log(n.AwaitCopies(2, 45*time.Second))
	})
}
