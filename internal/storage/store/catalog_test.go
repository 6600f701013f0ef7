package store

import (
	"math/rand/v2"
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

func TestManyShardsTakeLittleMemory(t *testing.T) {
	const mostPerShard = 100
	config, mem := Config{Sharding: 16, Network: "test"}, disktest.NewMem()
	s, err := tryOpen(mem, 1<<30, config)
	must(t, err)
	items := newMaker(1).blocks(0, 100, 100, 400)
	must(t, s.Put(items))
	must(t, s.Close())

	before := liveHeap()
	reopened, err := tryOpen(mem, 1<<30, config)
	must(t, err)
	taken, shards := int((liveHeap()-before)*1e6), reopened.Stats().Shards
	if t.Logf("%d shards take %d bytes each", shards, taken/shards); shards < 25_000 || taken > shards*mostPerShard {
		t.Fail()
	}
	if found := served(t, reopened, items); len(found) != len(items) {
		t.Errorf("%d of %d items are served", len(found), len(items))
	}
	runtime.KeepAlive(s)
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

func TestManyShardsTakeFewFilesAndFsyncsAndSurviveAPowerLoss(t *testing.T) {
	for _, sharding := range []item.Sharding{13, 16} {
		if indexes := fillManyShards(t, sharding); indexes == 0 || indexes > 256 {
			t.Errorf("%d indexes were written for %d bits", indexes, sharding)
		}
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
	if syncs := counter.serial.Load(); syncs > 200 || s.excessBacklog() > 0 {
		t.Errorf("%d items took %d fsyncs in a row, and left a backlog of %d", len(items), syncs, s.totals().backlog)
	}
	if files, err := disk.List(mem); err != nil || len(files) > 700 {
		t.Errorf("%d items took %d files: %v", len(items), len(files), err)
	}
	if probes := counter.probes.Load(); probes > 100 {
		t.Errorf("%d items took %d probes of the folder", len(items), probes)
	}
	for _, rng := range []*rand.Rand{nil, rand.New(rand.NewPCG(1, 1))} {
		reopened, err := tryOpen(mem.PowerLoss(rng), 1<<30, config)
		must(t, err)
		if found, stats := served(t, reopened, items), reopened.Stats(); len(found) != len(items) || stats.Unreadable > 0 || stats.Damaged > 0 {
			t.Errorf("%d of %d items are served: %+v", len(found), len(items), stats)
		}
	}
	return counter.renames.Load()
}
