package bridge_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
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
func TestPeersReportALostBlockWhileNewOnesJoinItsShard(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 8, blockScale: 0.01, shardBits: 1, index: true}, func(t *testing.T, n *network) {
		n.runAll([]setup{{To: 8, Index: n.archive}}, 0)
		r := n.bridge(setup{From: 9, Index: n.archive})
		n.watchPeers(t, repair.Lost{})
		r.stop()
		last := n.archive.Final()
		must(0, n.archive.Mine(1)) // which no bridge stores
		n.bridge(setup{From: last + 2, Index: n.archive})
		for range 15 {
			must(0, n.archive.Mine(1))
			time.Sleep(20 * time.Second)
		}
		for range 15 {
			must(0, n.archive.Mine(2))
			if time.Sleep(20 * time.Second); n.lostByPeers().Blocks != 1 {
				t.Fatalf("peers report %+v", n.lostByPeers())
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
				n.runAll(load, 0)
				want = repair.Lost{}
				expect("after the cure")
			})
		})
	}
}
