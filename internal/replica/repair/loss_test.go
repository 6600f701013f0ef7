package repair_test

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestALostShardIsReportedAndItsLocatorsRebuilt(t *testing.T) {
	simulate(t, peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: 64, Locators: 12}, func(t *testing.T, n *peertest.Network) {
		lostBlocks := func(s peer.Stats) uint64 { return uint64(s.Repair.Lost.Blocks) }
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

// None of the peers round the lost shards has anything left to show which blocks the network was given.
func TestALossIsReportedThoughHalfTheKeySpaceHasLostItsDisks(t *testing.T) {
	simulate(t, peertest.Options{Seed: 51, Peers: 64, ShardBits: 4, Blocks: 32, Configure: peertest.WithoutSpares}, func(t *testing.T, n *peertest.Network) {
		wiped := slices.DeleteFunc(n.Live(), func(node *peertest.Node) bool { return node.Contact.ID>>63 == 0 })
		n.Kill(wiped...)
		for _, node := range wiped {
			node.Disk = disktest.NewMem()
		}
		n.Start(wiped...)
		time.Sleep(5 * time.Minute)
		if got := n.Total(func(s peer.Stats) uint64 { return uint64(s.Repair.Lost.Blocks) }); got < 14 || got > 16 {
			t.Errorf("peers report %d lost blocks, of 16", got)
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
	t.Parallel()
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

// A skipper makes no locators for the blocks that a function picks.
type skipper struct {
	*peertest.Chain
	skips func(block uint64) bool
}

func (s skipper) Locators(head item.Check) []item.Item {
	if locators := s.Chain.Locators(head); !s.skips(locators[0].Block) {
		return locators
	}
	return nil
}

// The first rebuilding peer hangs before the oldest fifth of the blocks, and dies.
func TestARebuildOfLocatorsOutlastsItsPeer(t *testing.T) {
	var first atomic.Pointer[peertest.Node]
	var killed atomic.Bool
	o := peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: 80, Locators: 12}
	o.Configure = func(node *peertest.Node, cfg *peer.Config) {
		cfg.Logger = onRebuild(func() { first.CompareAndSwap(nil, node) })
		cfg.Verifier = skipper{cfg.Verifier.(*peertest.Chain), func(block uint64) bool {
			if block <= 16 && first.Load() != nil && !killed.Load() {
				time.Sleep(time.Minute)
			}
			return false
		}}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		n.KillHolders(item.BundleKey(30))
		for began := time.Now(); first.Load() == nil; time.Sleep(time.Second) {
			if time.Since(began) > 7*time.Minute {
				t.Fatal("no rebuild began")
			}
		}
		time.Sleep(50 * time.Second)
		killed.Store(true)
		n.Kill(first.Load())
		time.Sleep(8 * time.Minute)
		checkLocators(t, n)
	})
}

// A long chain takes longer to read than most peers stay, so passes that all began at one end would never reach the other.
// Here each makes nothing once it has read three quarters of the blocks.
func TestARebuildOfLocatorsGoesOnWhereADeadPeerLeftOff(t *testing.T) {
	const blocks = 320
	o := peertest.Options{Seed: 51, Peers: 16, ShardBits: 4, Blocks: blocks, BundleSize: 400, Locators: 4}
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) {
		var unread atomic.Int64
		cfg.Logger = onRebuild(func() { unread.Store(blocks) })
		cfg.Verifier = skipper{cfg.Verifier.(*peertest.Chain), func(uint64) bool {
			left := unread.Add(-1)
			return left >= 0 && left < blocks/4
		}}
	}
	simulate(t, o, func(_ *testing.T, n *peertest.Network) {
		n.LoseLocators(5)
		n.AwaitCopies(item.Copies, 40*time.Minute)
	})
}

// One locator of sixty is left out, which no count could tell.
func TestAPartialRebuildDoesNotPassForWhole(t *testing.T) {
	var skipped atomic.Uint64
	o := peertest.Options{Seed: 51, Peers: 16, ShardBits: 4, Blocks: 80, Locators: 12}
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Verifier = skipper{cfg.Verifier.(*peertest.Chain), func(block uint64) bool { return block == skipped.Load() }}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		lost := n.LoseLocators(5)
		for block := uint64(1); skipped.Load() == 0; block++ {
			if slices.Contains(n.Chain.Keys(block), lost[0]) {
				skipped.Store(block)
			}
		}
		time.Sleep(8 * time.Minute)
		if holders := n.Sweep(); len(holders[lost[0]]) > 0 || len(holders[lost[len(lost)-1]]) == 0 {
			t.Fatal("there was no partial rebuild")
		}
		skipped.Store(0)
		n.AwaitCopies(item.Copies, 12*time.Minute)
	})
}

func TestLocatorsAreRebuiltThoughMostShardsAreEmpty(t *testing.T) {
	simulate(t, peertest.Options{Seed: 51, Peers: 10, ShardBits: 11, Blocks: 16, Locators: 8}, func(_ *testing.T, n *peertest.Network) {
		n.LoseLocators(5)
		n.AwaitCopies(item.Copies, 7*time.Minute)
	})
}

// An unreadable verifier cannot open one block.
type unreadable struct {
	*peertest.Chain
	block *atomic.Uint64
}

func (u unreadable) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	if key == item.BundleKey(u.block.Load()) {
		return nil, item.ErrUnsupported
	}
	return u.Chain.Open(key, header, head)
}

func TestADebtOfLocatorsOutlastsRestartsAndDamage(t *testing.T) {
	var hidden atomic.Uint64
	o := peertest.Options{Seed: 51, Peers: 8, ShardBits: 4, Blocks: 80, Locators: 12}
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Verifier = unreadable{cfg.Verifier.(*peertest.Chain), &hidden}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		expect := func(when string, key item.Key, owing bool) {
			t.Helper()
			owes := slices.ContainsFunc(n.Nodes, func(node *peertest.Node) bool { return node.Peer.Stats().Repair.OwesLocators })
			if err := n.AskAsNewClient(key, 8*time.Second); owes != owing || (err != nil) != owing {
				t.Fatalf("%s: a debt is %v, and a client gets %v", when, owes, err)
			}
		}
		restart := func(change func(*peertest.Node)) {
			n.Kill(n.Nodes...)
			for _, node := range n.Nodes {
				change(node)
			}
			n.Start(n.Nodes...)
			time.Sleep(2 * time.Minute)
		}
		owed := n.LoseLocators(5)[0]
		for block := uint64(1); hidden.Load() == 0; block++ {
			if slices.Contains(n.Chain.Keys(block), owed) {
				hidden.Store(block)
			}
		}
		time.Sleep(6 * time.Minute)
		expect("while its block cannot be read", owed, true)
		restart(func(*peertest.Node) {})
		expect("after a restart", owed, true)
		restart(func(node *peertest.Node) {
			if err := disk.Replace(node.Disk, "rebuild", []byte("{")); err != nil {
				t.Fatal(err)
			}
		})
		expect("after damage to the record", owed, true)
		hidden.Store(0)
		time.Sleep(5 * time.Minute)
		expect("once it can be read", owed, false)
	})
}

// No peer sends another a head alone.
func TestARebuildReadsItsOwnDisk(t *testing.T) {
	var closed atomic.Bool
	o := peertest.Options{Seed: 51, Peers: 8, ShardBits: 4, Blocks: 32, Locators: 12}
	o.Configure = refusing(func(_ *peertest.Node, req transport.Request) bool {
		read, err := wire.DecodeRead(req.Body)
		return err == nil && read.Key.Kind == item.Bundle && read.To == 1 && closed.Load()
	})
	simulate(t, o, func(_ *testing.T, n *peertest.Network) {
		closed.Store(true)
		n.LoseLocators(5)
		n.AwaitCopies(item.Copies, 7*time.Minute)
	})
}

func TestASoundNetworkRebuildsNothing(t *testing.T) {
	var heads atomic.Int64
	o := peertest.Options{Seed: 52, Peers: 20, ShardBits: 6, Blocks: 40, Locators: 8}
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Logger = onRebuild(func() { t.Error("a rebuild began") })
		cfg.Verifier = skipper{cfg.Verifier.(*peertest.Chain), func(uint64) bool { return heads.Add(1) < 0 }}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		const minutes = 6
		heads.Store(0)
		for range minutes {
			n.Kill(n.Live()[len(n.Live())/2])
			n.Join()
			time.Sleep(time.Minute)
		}
		if got := heads.Load() / minutes / int64(o.Peers); got > 12 {
			t.Errorf("a peer reads %d heads a minute", got)
		}
		if err := n.AskAsNewClient(item.LocatorKey([32]byte{1}), 8*time.Second); !errors.Is(err, fetch.ErrNotFound) {
			t.Errorf("an unknown hash: %v", err)
		}
	})
}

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

// An idler makes no locators.
type idler struct{ item.Verifier }

func TestLocatorsAreRebuiltThoughTheNearestPeersWillNot(t *testing.T) {
	t.Parallel()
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

func TestABackgroundScanOfLargeHeadsFetchesLittle(t *testing.T) {
	simulate(t, peertest.Options{Seed: 71, Peers: 24, Blocks: 32, BundleSize: 200_000, Locators: 1}, func(t *testing.T, n *peertest.Network) {
		const period, limit = 5 * time.Minute, 15_000 // bytes a second, with audits
		received := func(s peer.Stats) uint64 { return s.Transport.Received }
		time.Sleep(2 * time.Minute)
		before := n.Total(received)
		time.Sleep(period)
		rate := (n.Total(received) - before) / uint64(len(n.Nodes)) / uint64(period/time.Second)
		if t.Logf("an idle peer receives %d bytes a second", rate); rate > limit {
			t.Fail()
		}
	})
}
