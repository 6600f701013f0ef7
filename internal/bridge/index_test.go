package bridge_test

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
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

func (n *network) wantIndex(what string, at hostsByKey, least int) {
	n.tb.Helper()
	for block := range n.archive.Final() + 1 {
		for key := range index.KeysOf(block) {
			if len(at[key]) < least {
				n.tb.Fatalf("%v of block %d has %s at %d hosts, want %d", key, block, what, len(at[key]), least)
			}
		}
	}
}

func TestAStoredChainGainsTheIndexWithNoBlockOfferedAgain(t *testing.T) {
	simulate(t, layout{peers: 16, blocks: 70, index: true}, func(t *testing.T, n *network) {
		folder, source := disktest.NewMem(), n.watchIndex()
		n.await([]*run{n.bridge(bridge.Config{FS: folder, To: 70})}, time.Minute)
		second := n.bridge(bridge.Config{FS: folder, To: 70, Index: source})
		n.await([]*run{second}, time.Minute)
		n.wantIndex("copies", n.copies(), item.Copies)
		n.wantIndex("saved receipts", n.savedReceipts(folder), item.Copies)
		if want := index.Tiles + int(index.PageCount(71)); len(second.receipts) != want {
			t.Errorf("%d items were offered, and the index has %d", len(second.receipts), want)
		}
		clear(source.reads)
		if n.await([]*run{n.bridge(bridge.Config{FS: folder, To: 70, Index: source})}, time.Minute); len(source.reads) > 0 {
			t.Errorf("a third run read %d items again", len(source.reads))
		}
	})
}

func TestPartnersPlaceEachPageOnce(t *testing.T) {
	const partners, each = 4, 33
	liars := []workload.Behaviour{workload.Forget, workload.Stall, workload.Junk, workload.Deny}
	simulate(t, layout{peers: 32, blocks: partners * each, index: true, behaviours: liars}, func(t *testing.T, n *network) {
		addrs, source := []netip.AddrPort{bridgeAddr(1), bridgeAddr(2), bridgeAddr(3), bridgeAddr(4)}, n.watchIndex()
		var runs []*run
		for i := range uint64(partners) {
			runs = append(runs, n.bridge(bridge.Config{From: i*each + 1, To: (i + 1) * each, Partners: addrs, Self: int(i), Index: source}))
		}
		n.await(runs, 3*time.Minute)
		n.wantIndex("honest copies", n.copies(), item.Copies)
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
		r := n.bridge(bridge.Config{Index: source})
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
		n.wantIndex("copies", n.copies(), item.Copies)
	})
}

func TestABridgeEndsIfItsSourceHasNoIndex(t *testing.T) {
	simulate(t, layout{peers: 9, blocks: 5}, func(t *testing.T, n *network) {
		r := n.bridge(bridge.Config{To: 5, Index: n.archive})
		if n.await([]*run{r}, time.Minute); len(r.Progress().Indexed) > 0 {
			t.Errorf("the progress is %+v", r.Progress())
		}
	})
}
