package bridge_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/indexdisk"
)

// A watchedIndex counts the reads of each item, and may spoil them.
type watchedIndex struct {
	bridge.IndexSource
	spoiled atomic.Bool
	mu      sync.Mutex
	reads   map[item.Key]int
}

func (n *network) watchIndex() *watchedIndex {
	return &watchedIndex{IndexSource: n.archive, reads: map[item.Key]int{}}
}

func (w *watchedIndex) IndexItem(ctx context.Context, key item.Key) (item.Item, error) {
	w.mu.Lock()
	w.reads[key]++
	w.mu.Unlock()
	it, err := w.IndexSource.IndexItem(ctx, key)
	if err == nil && w.spoiled.Load() {
		it.Parts[0].Data[len(it.Parts[0].Data)-1] ^= 1
	}
	return it, err
}

func (n *network) wantIndex(what string, at hostsByKey) {
	n.tb.Helper()
	for block := range n.archive.Final() + 1 {
		for key := range index.KeysOf(block) {
			if len(at[key]) < item.Copies {
				n.tb.Fatalf("%v of block %d has %s at %d hosts, want %d", key, block, what, len(at[key]), item.Copies)
			}
		}
	}
}

func TestAStoredChainGainsTheIndexWithNoBlockOfferedAgain(t *testing.T) {
	simulate(t, layout{peers: 16, blocks: 70, index: true}, func(t *testing.T, n *network) {
		folder, source := disktest.NewMem(), n.watchIndex()
		n.await([]*run{n.bridge(setup{FS: folder, To: 70})}, time.Minute)
		second := n.bridge(setup{FS: folder, To: 70, Index: source})
		n.await([]*run{second}, time.Minute)
		n.wantIndex("copies", n.copies())
		n.wantIndex("saved receipts", n.savedReceipts(folder))
		if want := index.Tiles + int(index.PageCount(71)); len(second.receipts) != want {
			t.Errorf("%d items were offered, and the index has %d", len(second.receipts), want)
		}
		endpoint := transport.New(must(n.sim.Listen(bridgeAddr(99), netsim.Client)), transport.Config{})
		defer endpoint.Close()
		taker := census.New(n.root, endpoint, bundle.Verifier{})
		defer taker.Close()
		if c := must(taker.Take(t.Context())); c.Failing > 0 || c.IndexItems != len(second.receipts) {
			t.Errorf("a census finds %d items of the index, and %d failing peers", c.IndexItems, c.Failing)
		}
		clear(source.reads)
		if n.await([]*run{n.bridge(setup{FS: folder, To: 70, Index: source})}, time.Minute); len(source.reads) > 0 {
			t.Errorf("a third run read %d items again", len(source.reads))
		}
	})
}

func TestSlicesPlaceEachPageOnce(t *testing.T) {
	const count, each = 4, 33
	liars := []workload.Behaviour{workload.Forget, workload.Stall, workload.Junk, workload.Deny}
	simulate(t, layout{peers: 32, blocks: count * each, index: true, behaviours: liars}, func(t *testing.T, n *network) {
		source := n.watchIndex()
		runs := n.slices(count, setup{Index: source})
		n.await(runs, 3*time.Minute)
		n.wantIndex("honest copies", n.copies())
		for key, reads := range source.reads {
			if reads != 1 {
				t.Fatalf("%v was read %d times", key, reads)
			}
		}
	})
}

func TestBlocksAreStoredWhileTheSourcesIndexIsWrong(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 60, index: true}, func(t *testing.T, n *network) {
		source := n.watchIndex()
		source.spoiled.Store(true)
		r := n.bridge(setup{Index: source})
		grow := func() uint64 {
			if err := n.archive.Mine(5); err != nil {
				t.Fatal(err)
			}
			r.until(t, n.archive.Final(), 5*time.Second)
			return n.archive.Final()
		}
		time.Sleep(10 * time.Second)
		grow()
		if p := r.Progress(); !p.Stored.Covers(n.all()) || len(p.Indexed) > 0 {
			t.Fatalf("with a wrong index, the progress is %+v", p)
		}
		source.spoiled.Store(false)
		time.Sleep(20 * time.Second)
		last := grow()
		if time.Sleep(2 * time.Second); !slices.Equal(r.Progress().Indexed, blockset.Of(blockset.Through(0, last))) {
			t.Fatalf("with the index mended, the progress is %+v", r.Progress())
		}
		n.wantIndex("copies", n.copies())
	})
}

func TestABridgeEndsIfItsSourceHasNoIndex(t *testing.T) {
	simulate(t, layout{peers: 9, blocks: 5}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 5, Index: n.archive})
		if n.await([]*run{r}, time.Minute); len(r.Progress().Indexed) > 0 {
			t.Errorf("the progress is %+v", r.Progress())
		}
	})
}

func TestLostPagesAndTilesArePlacedAgain(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 70, index: true}, func(t *testing.T, n *network) {
		source := n.watchIndex()
		n.bridge(setup{Index: source})
		time.Sleep(3 * time.Minute)
		for i := range n.peers {
			n.stopPeer(i)
			for name := range must(disk.List(n.disks[i])) {
				if strings.HasPrefix(name, "pages-") || strings.HasPrefix(name, "tiles-") {
					_ = must(0, n.disks[i].Remove(name))
				}
			}
		}
		if tile := index.Tile(0).Key(); len(n.copies()[tile]) > 0 || source.reads[tile] != 1 {
			t.Fatalf("a tile is still held, or was read %d times with none lost", source.reads[tile])
		}
		for i := range n.peers {
			n.startPeer(i)
		}
		time.Sleep(5 * time.Minute)
		n.wantIndex("copies", n.copies())
	})
}

// resigned has the last three of four attesters sign each page, where the archive has the first three do so.
type resigned struct {
	bridge.IndexSource
	files *indexdisk.Builder
}

func (r resigned) IndexItem(ctx context.Context, key item.Key) (item.Item, error) {
	id, ok := index.PageOfKey(key)
	if !ok {
		return r.IndexSource.IndexItem(ctx, key)
	}
	seal := must(r.files.Statement(id.Table)).Sign(larchain.DefaultChainID, historytest.Attesters(4)[1:]...)
	seal.Signers <<= 1
	return r.files.Page(id, seal)
}

func TestPagesWithOtherSignersPassSpotChecks(t *testing.T) {
	simulate(t, layout{peers: 9, blocks: 70, index: true, attesters: historytest.Attesters(4)}, func(_ *testing.T, n *network) {
		folder := disktest.NewMem()
		n.await([]*run{n.bridge(setup{FS: folder, To: 70}), n.bridge(setup{From: 2, To: 70, Index: n.archive})}, time.Minute)
		again := n.bridge(setup{FS: folder, From: 2, To: 70, Index: resigned{n.archive, must(indexdisk.Inspect(n.indexDisk))}})
		n.await([]*run{again}, 10*time.Second)
		if hosts := again.receipts[index.PageID{Table: index.Table{Number: 9}}.Key()]; len(hosts) < item.Copies {
			n.tb.Errorf("a page has receipts from %d hosts", len(hosts))
		}
	})
}

// A failingIndex answers with an error, once it has given some items.
type failingIndex struct {
	bridge.IndexSource
	err   error
	given atomic.Int32
}

const itemsBeforeFailing = 20

func (f *failingIndex) IndexItem(ctx context.Context, key item.Key) (item.Item, error) {
	if f.given.Add(1) > itemsBeforeFailing {
		return item.Item{}, f.err
	}
	return f.IndexSource.IndexItem(ctx, key)
}

func TestABackfillFailsOnceItsBlocksAreSettledIfTheSourceGivesUpItsIndex(t *testing.T) {
	simulate(t, layout{peers: 9, blocks: 10, index: true}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 10, Index: &failingIndex{IndexSource: n.archive, err: index.ErrNone}})
		if err := r.wait(time.Minute); err == nil || !strings.Contains(err.Error(), "no longer keeps an index") || !r.Progress().Settled.Covers(n.all()) {
			t.Errorf("%v, at %+v", err, r.Progress())
		}
	})
}

func TestHealthSaysThatTheSourceFailsThoughOnlyTheIndexIsLeft(t *testing.T) {
	simulate(t, layout{peers: 9, blocks: 10, index: true}, func(t *testing.T, n *network) {
		source := &failingIndex{IndexSource: n.archive, err: errors.New("connection refused")}
		r := n.bridge(setup{To: 10, Index: source})
		if time.Sleep(45 * time.Second); r.Status().State != bridge.NoSource {
			t.Errorf("%+v", r.Status())
		}
		source.given.Store(-2 * index.Tiles)
		n.await([]*run{r}, time.Minute)
	})
}

// unsignedIndex is one of which the attesters sign nothing.
type unsignedIndex struct{ bridge.IndexSource }

func (unsignedIndex) IndexSize(context.Context) (uint64, error) { return 0, nil }

func TestHealthSaysThatTheIndexStandsStill(t *testing.T) {
	simulate(t, layout{peers: 5, blocks: 3}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 3, Index: unsignedIndex{}})
		time.Sleep(29 * time.Minute)
		if line, well := r.Status().Health(); !well {
			t.Error(line)
		}
		time.Sleep(2 * time.Minute)
		if line, _ := r.Status().Health(); !strings.HasPrefix(line, "stale: 3 blocks wait for the index") {
			t.Error(line)
		}
	})
}

// Whichever source a bridge asks first, the one with the index counts.
func TestOfSeveralSourcesTheGreatestIndexCounts(t *testing.T) {
	for name, other := range map[string]bridge.IndexSource{"none": noIndex{}, "unsigned": unsignedIndex{noIndex{}}} {
		for _, to := range []uint64{0, 3} {
			t.Run(fmt.Sprint(name, "/to ", to), func(t *testing.T) {
				simulate(t, layout{peers: item.Quorum, blocks: 3, blockScale: 0.03, index: true}, func(t *testing.T, n *network) {
					var sources []bridge.Node
					for range 8 {
						sources = append(sources, bridge.Node{Source: n.archive, Index: other})
					}
					sources[0] = n.ranges(1)[0]
					late := sources[0].Source.(*ranged)
					sources[0].Index = downIndex{n.archive, late}
					late.down.Store(true)
					r := n.bridge(setup{To: to, Sources: sources})
					time.Sleep(5 * time.Second)
					late.down.Store(false)
					if time.Sleep(30 * time.Second); r.Progress().Indexed.Len() != 4 {
						t.Errorf("the progress is %+v", r.Progress())
					}
				})
			})
		}
	}
}

func TestABackfillFailsOnceItsBlocksAreSettledIfEverySourcesIndexIsWrong(t *testing.T) {
	for count := 1; count <= 2; count++ {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			simulate(t, layout{peers: item.Quorum, blocks: 3, index: true}, func(t *testing.T, n *network) {
				wrong := n.watchIndex()
				wrong.spoiled.Store(true)
				r := n.bridge(setup{To: 3, Sources: slices.Repeat([]bridge.Node{{Source: n.archive, Index: wrong}}, count)})
				if err := r.wait(time.Minute); err == nil || !strings.Contains(err.Error(), "gives a wrong one") || !r.Progress().Settled.Covers(n.all()) {
					t.Errorf("%v, at %+v", err, r.Progress())
				}
			})
		})
	}
}
