package bridge_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/replica/repair"
)

func (n *network) lostByPeers() (all repair.Lost) {
	for _, p := range n.peers {
		l := p.Stats().Repair.Lost
		all = repair.Lost{Blocks: all.Blocks + l.Blocks, IndexItems: all.IndexItems + l.IndexItems, Epochs: all.Epochs + l.Epochs}
	}
	return all
}

// watchPeers fails unless the peers report just some loss for five minutes, in which the chain grows.
func (n *network) watchPeers(t *testing.T, want repair.Lost) {
	t.Helper()
	for range 15 {
		must(0, n.archive.Mine(1))
		if time.Sleep(20 * time.Second); n.lostByPeers() != want {
			t.Fatalf("peers report %+v, want %+v", n.lostByPeers(), want)
		}
	}
}

// The bridge that follows has none of the lost items' blocks in its range.
func TestPeersAndABridgeReportALostBlockWhileNewOnesJoinItsShard(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 8, blockScale: 0.01, shardBits: 1, index: true}, func(t *testing.T, n *network) {
		n.runAll([]setup{{To: 8, Index: n.archive}}, 0)
		r := n.bridge(setup{From: 9, Index: n.archive})
		n.watchPeers(t, repair.Lost{})
		if s := r.Status(); s.MissingBlocks+s.MissingIndex+s.MissingEpochs > 0 || s.MissingLocators+s.Scarce > 0 || s.Following != 1 {
			t.Errorf("in a sound network: %+v", s)
		}
		r.stop()
		last := n.archive.Final()
		must(0, n.archive.Mine(1)) // which no bridge stores
		r = n.bridge(setup{From: last + 2, Index: n.archive})
		for range 15 {
			must(0, n.archive.Mine(1))
			time.Sleep(20 * time.Second)
		}
		for range 15 {
			must(0, n.archive.Mine(2))
			if time.Sleep(20 * time.Second); n.lostByPeers().Blocks != 1 || r.Status().MissingBlocks != 1 {
				t.Fatalf("peers report %+v, and the bridge %+v", n.lostByPeers(), r.Status())
			}
		}
	})
}

func TestPeersReportLostPagesTilesAndEpochsUntilABridgeHasRun(t *testing.T) {
	short := layout{peers: item.Quorum, blocks: 5, index: true, shardBits: index.TileBits}
	for kind, loss := range map[string]struct {
		layout
		of func(*network) (item.Key, harm)
	}{
		// One file has the pages of all these blocks. Only the first is known to have been placed, since the tiles go with it.
		"page": {short, func(n *network) (item.Key, harm) {
			return n.fileOf("pages", index.PageID{Table: index.Table{Number: 2}}.Key())
		}},
		"tile": {short, func(n *network) (item.Key, harm) { return n.fileOf("tiles", index.Tile(7).Key()) }},
		"epoch": {layout{peers: item.Quorum, blocks: history.EpochSize + 2, blockScale: 0.01, shardBits: 2}, func(n *network) (item.Key, harm) {
			return n.fileOf("epochs", item.EpochKey(0))
		}},
	} {
		t.Run(kind, func(t *testing.T) {
			simulate(t, loss.layout, func(t *testing.T, n *network) {
				want := repair.Lost{}
				expect := func(when string) {
					if time.Sleep(6 * time.Minute); n.lostByPeers() != want {
						t.Fatalf("%s, peers report %+v, want %+v", when, n.lostByPeers(), want)
					}
				}
				load := []setup{{To: uint64(n.blocks), Index: n.archive}}
				n.runAll(load, 0)
				expect("at first")
				key, h := loss.of(n)
				n.harmAll(h)
				if want = (repair.Lost{IndexItems: 1}); key.Kind == item.Epoch {
					want = repair.Lost{Epochs: 1}
				}
				expect("after the loss")
				limits := census.Limits{NoIndex: !loss.index, Final: uint64(n.blocks) + 1}
				if found := n.problems(limits); len(found) == 0 || found[0].Kind != "lost" {
					t.Errorf("the check finds %v", found)
				}
				n.runAll(load, 0)
				want = repair.Lost{}
				expect("after the cure")
				if found := n.problems(limits); len(found) > 0 {
					t.Errorf("after the cure, the check finds %v", found)
				}
			})
		})
	}
}

func TestABridgeReportsScarceShardsAndABackfillExpectsNoBlock(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 4, blockScale: 0.01, shardBits: 1}, func(t *testing.T, n *network) {
		backfill := n.bridge(setup{To: 4})
		if n.await([]*run{backfill}, time.Minute); backfill.Status().Following != 0 {
			t.Errorf("%+v", backfill.Status())
		}
		r := n.bridge(setup{From: 5})
		n.stopPeer(0)
		if time.Sleep(3 * time.Minute); r.Status().Scarce != 2 {
			t.Errorf("%+v", r.Status())
		}
	})
}

// The tile has its last copies at the first look, and none at the second.
func TestACheckFailsOnATileThatIsLostDuringItsGrace(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 5, index: true, shardBits: index.TileBits}, func(t *testing.T, n *network) {
		n.runAll([]setup{{To: 5, Index: n.archive}}, 0)
		_, h := n.fileOf("tiles", index.Tile(7).Key())
		n.harmAll(removal()) // Peers that have restarted are not fresh, so the check looks twice.
		time.Sleep(20 * time.Second)
		harmed := make(chan struct{})
		time.AfterFunc(time.Minute, func() {
			n.harmAll(h)
			close(harmed)
		})
		found := n.problems(census.Limits{Grace: 2 * time.Minute})
		if <-harmed; len(found) != 1 || found[0].Kind != "lost" {
			t.Errorf("the check finds %v", found)
		}
	})
}
