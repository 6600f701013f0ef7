package store

import (
	"math/rand/v2"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// liveHeap is in MB.
func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // empties the pools
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / 1e6
}

// A peer's 60 MB leave its store about 15, and with 16 shard bits it may have 131,072 data files.
func TestManyShardsTakeLittleMemory(t *testing.T) {
	const maxPerFile = 150
	config, mem := Config{Sharding: 16, Network: "test"}, disktest.NewMem()
	s, err := tryOpen(mem, 1<<30, config)
	must(t, err)
	items := newMaker(1).blocks(0, 100, 100, 400)
	must(t, s.Put(items))
	must(t, s.Close())

	before := liveHeap()
	reopened, err := tryOpen(mem, 1<<30, config)
	must(t, err)
	taken, files := int((liveHeap()-before)*1e6), len(reopened.allTables())
	if t.Logf("%d files take %d bytes each", files, taken/files); files < 25_000 || taken > files*maxPerFile {
		t.Fail()
	}
	if found := served(t, reopened, items); len(found) != len(items) {
		t.Errorf("%d of %d items are served", len(found), len(items))
	}
	runtime.KeepAlive(s)
}

func TestPackingChangesNoTable(t *testing.T) {
	config := testConfig
	config.unpacked = maxUnpacked
	s, err := tryOpen(disktest.NewMem(), roomy, config)
	must(t, err)
	m := newMaker(2)
	for _, blocks := range []Range{{From: 20, To: 30}, {From: 5, To: 10}, {From: 40, To: 42}} {
		must(t, s.Put(m.blocks(blocks.From, blocks.To, 100, 300)))
		for _, tab := range s.allTables() {
			want := *tab
			want.recent, want.tags = append([]entry{}, tab.recent...), append([]byte{}, tab.tags...)
			if got := s.unpack(tab.id, tab.pack(nil)); !reflect.DeepEqual(got, &want) {
				t.Fatalf("after blocks %v, %+v with %+v became %+v with %+v", blocks, want, want.index, got, got.index)
			}
			must(t, s.change(func() error { return s.reindex(tab.id) }))
		}
	}
}

// A syncCounter counts the fsyncs that are made one after another: all but those of data files.
type syncCounter struct {
	disk.FS
	serial atomic.Int64
	// A probe looks for every open file, and each index ends with a rename.
	probes, renames atomic.Int64
}

func (c *syncCounter) Probe() (int64, error) {
	c.probes.Add(1)
	return c.FS.Probe()
}

func (c *syncCounter) Rename(from, to string) error {
	c.renames.Add(1)
	return c.FS.Rename(from, to)
}

func (c *syncCounter) Sync(name string) error {
	if !strings.HasSuffix(name, ".data") {
		c.serial.Add(1)
	}
	return c.FS.Sync(name)
}

func (c *syncCounter) SyncDir() error {
	c.serial.Add(1)
	return c.FS.SyncDir()
}

func TestManyShardsAreIndexedWithFewFsyncsAndSurviveAPowerLoss(t *testing.T) {
	if indexes := fillManyShards(t, 13); indexes < 1000 {
		t.Errorf("only %d indexes were put to the test", indexes)
	}
}

func TestShardsOfAnItemOrTwoGetNoIndexes(t *testing.T) {
	if indexes := fillManyShards(t, 16); indexes > blobTables {
		t.Errorf("%d indexes were written", indexes)
	}
}

// fillManyShards stores 45,000 items, checks what that takes and that they last, and returns how many indexes were written.
func fillManyShards(t *testing.T, sharding item.Sharding) int64 {
	config, mem := Config{Sharding: sharding, Network: "test"}, disktest.NewMem()
	counter := &syncCounter{FS: mem}
	s, err := tryOpen(counter, 1<<30, config)
	must(t, err)
	items := newMaker(1).blocks(0, 100, 100, 450)
	for some := range slices.Chunk(items, 2000) {
		must(t, s.Put(some))
	}
	if syncs := counter.serial.Load(); syncs > 200 || s.backlogged() {
		t.Errorf("%d items took %d fsyncs in a row, and left a backlog of %d", len(items), syncs, s.backlog)
	}
	if probes := counter.probes.Load(); probes > 100 {
		t.Errorf("%d items took %d probes of the folder", len(items), probes)
	}
	for _, rng := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, 1))} {
		reopened, err := tryOpen(mem.PowerLoss(rng), 1<<30, config)
		must(t, err)
		if found, stats := served(t, reopened, items), reopened.Stats(); len(found) != len(items) || stats.Unread > 0 || stats.Damaged > 0 {
			t.Errorf("%d of %d items are served: %+v", len(found), len(items), stats)
		}
	}
	return counter.renames.Load()
}
