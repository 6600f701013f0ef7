package repair_test

import (
	"log/slog"
	"slices"
	"strings"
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

		n.Kill(n.Sweep()[item.BundleKey(30)]...)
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
				cfg.Logger = slog.New(slog.NewTextHandler(logHook(func(line string) {
					if strings.Contains(line, "rebuilding a shard") {
						began <- node
					}
				}), nil))
			}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				n.Kill(n.Sweep()[item.BundleKey(30)]...)
				select {
				case node := <-began:
					fault(n, node)
				case <-time.After(7 * time.Minute):
					t.Fatal("no rebuild began")
				}
				time.Sleep(3 * time.Minute)
				holders := n.Sweep()
				for block := uint64(1); block < n.Chain.Size(); block++ {
					keys := n.Chain.Keys(block)
					if i := slices.IndexFunc(keys, func(k item.Key) bool { return len(holders[k]) < item.Copies }); i > 0 {
						t.Errorf("%v, of block %d, has %d copies", keys[i], block, len(holders[keys[i]]))
					}
				}
			})
		})
	}
}
