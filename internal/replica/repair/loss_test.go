package repair_test

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestALostShardIsReportedAndItsLocatorsRebuilt(t *testing.T) {
	simulate(t, peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: 64, Locators: 12}, func(t *testing.T, n *peertest.Network) {
		lostBlocks := func(s peer.Stats) uint64 { return uint64(s.Repair.LostBlocks) }
		time.Sleep(2 * time.Minute)
		if got := n.Total(lostBlocks); got != 0 {
			t.Fatalf("a whole network reports %d lost blocks", got)
		}

		n.KillHolders(item.BundleKey(30))
		time.Sleep(7 * time.Minute)
		holders, lost := n.Sweep(), uint64(0)
		for block := uint64(1); block < n.Chain.Size(); block++ {
			keys := n.Chain.Keys(block)
			if len(holders[keys[0]]) == 0 {
				lost++
			} else if i := slices.IndexFunc(keys, func(k item.Key) bool { return len(holders[k]) < item.Copies }); i >= 0 {
				t.Errorf("%v, of block %d, has %d copies", keys[i], block, len(holders[keys[i]]))
			}
		}
		// A peer cannot tell the very first or last block from one that was never published.
		if got := n.Total(lostBlocks); lost < 4 || got > lost || got+2 < lost {
			t.Errorf("peers report %d lost blocks, of %d", got, lost)
		}
	})
}

// A logHook calls a function at each line that is logged.
type logHook func(string)

func (h logHook) Write(line []byte) (int, error) {
	h(string(line))
	return len(line), nil
}

func onRebuild(do func()) *slog.Logger {
	return slog.New(slog.NewTextHandler(logHook(func(line string) {
		if strings.Contains(line, "rebuilding a shard") {
			do()
		}
	}), nil))
}

// checkLocators fails unless every block that survives has eight copies of each locator.
func checkLocators(t *testing.T, n *peertest.Network) {
	t.Helper()
	holders := n.Sweep()
	for block := uint64(1); block < n.Chain.Size(); block++ {
		keys := n.Chain.Keys(block)
		if i := slices.IndexFunc(keys, func(k item.Key) bool { return len(holders[k]) < item.Copies }); i > 0 {
			t.Errorf("%v, of block %d, has %d copies", keys[i], block, len(holders[keys[i]]))
		}
	}
}

func TestARebuildOfLocatorsOutlastsFaults(t *testing.T) {
	for name, fault := range map[string]func(*peertest.Network, *peertest.Node){
		"a partition": func(n *peertest.Network, node *peertest.Node) {
			n.Partition([]*peertest.Node{node})
			time.Sleep(15 * time.Second)
			n.Sim.Heal()
		},
		"a restart": func(n *peertest.Network, node *peertest.Node) {
			time.Sleep(time.Second) // in which most blocks are read, so that the shard is no longer thin
			n.Kill(node)
			n.Start(node)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var began chan *peertest.Node
			o := peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: 80, Locators: 12}
			o.Configure = func(node *peertest.Node, cfg *peer.Config) {
				if began == nil {
					began = make(chan *peertest.Node, o.Peers)
				}
				cfg.Logger = onRebuild(func() { began <- node })
			}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				n.KillHolders(item.BundleKey(30))
				select {
				case node := <-began:
					fault(n, node)
				case <-time.After(7 * time.Minute):
					t.Fatal("no rebuild began")
				}
				time.Sleep(3 * time.Minute)
				checkLocators(t, n)
			})
		})
	}
}

// A dawdler takes a minute over the locators of each old block, while slow is set.
type dawdler struct {
	*peertest.Chain
	slow *atomic.Bool
}

func (d dawdler) Locators(head item.Check) []item.Item {
	locators := d.Chain.Locators(head)
	if locators[0].Block <= 16 && d.slow.Load() {
		time.Sleep(time.Minute)
	}
	return locators
}

// The rebuilding peer has read four fifths of the blocks, which would pass for all by their count of locators.
func TestARebuildOfLocatorsOutlastsItsPeer(t *testing.T) {
	var slow atomic.Bool
	var rebuilder atomic.Pointer[peertest.Node]
	o := peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: 80, Locators: 12}
	o.Configure = func(node *peertest.Node, cfg *peer.Config) {
		cfg.Verifier = dawdler{cfg.Verifier.(*peertest.Chain), &slow}
		cfg.Logger = onRebuild(func() { rebuilder.Store(node) })
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		slow.Store(true)
		n.KillHolders(item.BundleKey(30))
		for began := time.Now(); rebuilder.Load() == nil; time.Sleep(time.Second) {
			if time.Since(began) > 7*time.Minute {
				t.Fatal("no rebuild began")
			}
		}
		time.Sleep(50 * time.Second)
		slow.Store(false)
		n.Kill(rebuilder.Load())
		time.Sleep(8 * time.Minute)
		checkLocators(t, n)
	})
}

// A reader tells of each block whose locators are made.
type reader struct {
	*peertest.Chain
	read func(block uint64)
}

func (r reader) Locators(head item.Check) []item.Item {
	locators := r.Chain.Locators(head)
	r.read(locators[0].Block)
	return locators
}

// A long chain takes longer to read than most peers stay, so one that started again would never reach the old blocks.
func TestARebuildOfLocatorsGoesOnWhereADeadPeerLeftOff(t *testing.T) {
	const blocks = 640
	var first atomic.Pointer[peertest.Node]
	var halfway atomic.Bool
	var resumedAt atomic.Uint64
	o := peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: blocks, BundleSize: 400, Locators: 4}
	o.Configure = func(node *peertest.Node, cfg *peer.Config) {
		cfg.Verifier = reader{cfg.Verifier.(*peertest.Chain), func(block uint64) {
			if first.CompareAndSwap(nil, node); node != first.Load() {
				resumedAt.CompareAndSwap(0, block)
			} else if block < blocks/2 { // it hangs, while others copy what it has made
				halfway.Store(true)
				time.Sleep(time.Minute)
			}
		}}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		n.KillHolders(item.BundleKey(30))
		for began := time.Now(); !halfway.Load(); time.Sleep(time.Second) {
			if time.Since(began) > 7*time.Minute {
				t.Fatal("no rebuild began")
			}
		}
		time.Sleep(50 * time.Second)
		n.Kill(first.Load())
		time.Sleep(8 * time.Minute)
		if checkLocators(t, n); resumedAt.Load() > 3*blocks/4 {
			t.Errorf("the next peer began at block %d", resumedAt.Load())
		}
	})
}

// An idler makes no locators.
type idler struct{ item.Verifier }

func TestLocatorsAreRebuiltThoughTheNearestPeersWillNot(t *testing.T) {
	for _, idlers := range []int{1, item.Copies + 1} {
		t.Run(fmt.Sprint(idlers), func(t *testing.T) {
			o := peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: 80, Locators: 12}
			o.Configure = func(node *peertest.Node, cfg *peer.Config) {
				if node.Index >= o.Peers {
					cfg.Verifier = idler{cfg.Verifier}
				}
			}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				key := item.BundleKey(30)
				n.KillHolders(key)
				for range idlers {
					n.JoinNear(n.Sharding.Point(n.Sharding.Of(key)), 10)
				}
				time.Sleep(time.Duration(10+2*min(idlers, item.Copies)) * time.Minute)
				checkLocators(t, n)
			})
		})
	}
}
