package store

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

var (
	largeFolder = flag.String("large.folder", "", "where BenchmarkLargeFolder keeps its store, and finds it again")
	largeBlocks = flag.Uint64("large.blocks", 5000, "blocks in that store; 110000 make 20 GB")
)

// evict takes a folder's files out of the kernel's cache. Their inodes stay.
func evict(b *testing.B, path string) {
	names, err := filepath.Glob(filepath.Join(path, "*"))
	must(b, err)
	for _, name := range names {
		f, err := os.Open(name)
		must(b, err)
		must(b, f.Sync())
		must(b, unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED))
		must(b, f.Close())
	}
}

// fromDevice returns the megabytes that the process has had read from disks.
func fromDevice(b *testing.B) float64 {
	var usage unix.Rusage
	must(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return float64(usage.Inblock) * 512 / 1e6
}

// BenchmarkLargeFolder fills 256 shards in turn, as repair does, and then side by
// side, as a backfill does. It starts, reads and scrubs with a cold cache. Run it with -benchtime 1x.
func BenchmarkLargeFolder(b *testing.B) {
	path := *largeFolder
	if path == "" {
		path = b.TempDir()
	}
	dir, err := disk.Open(path)
	must(b, err)
	defer dir.Close()
	f := newBackfill(b)
	f.disk = &meter{FS: dir}
	reopen := func() {
		f.store, err = tryOpen(f.disk, roomy, Config{Sharding: 8})
		must(b, err)
	}
	// measure reports what do costs for each of n.
	measure := func(name string, n int, do func(*testing.B)) {
		b.Run(name, func(b *testing.B) {
			evict(b, path)
			reads, written, syncs := f.disk.reads.Load(), f.disk.written.Load(), f.disk.syncs.Load()
			device, cpu, start := fromDevice(b), cpuTime(b), time.Now()
			do(b)
			for unit, total := range map[string]float64{
				"ns": float64(time.Since(start)), "cpu-µs": float64((cpuTime(b) - cpu).Microseconds()),
				"device-KB": 1000 * (fromDevice(b) - device), "reads": float64(f.disk.reads.Load() - reads),
				"written-KB": float64(f.disk.written.Load()-written) / 1000, "fsyncs": float64(f.disk.syncs.Load() - syncs),
			} {
				b.ReportMetric(total/float64(n), unit+"/op")
			}
		})
	}
	reopen()
	stored := uint64(f.store.Stats().Bundles.Count)
	block := func(n uint64, shard int) []item.Verified {
		parts := f.bundleOf(n)[0].Item().Parts
		parts[2].Blobs = []item.Blob{item.NewBlob(f.data(3000))} // a contract that no other block uses
		items := []item.Verified{verified(item.BundleKey(n), n%testBlocks, parts...)}
		for range 55 {
			name := [32]byte(f.data(32))
			if shard >= 0 {
				name[0] = byte(shard)
			}
			items = append(items, verified(item.LocatorKey(name), n%testBlocks, item.Part{Data: f.data(220)}))
		}
		return items
	}
	last := min(*largeBlocks/2, 8000)
	if stored == 0 {
		stored = *largeBlocks - last
		for shard := range 256 {
			var items []item.Verified
			for n := uint64(shard); n < stored; n += 256 {
				items = append(items, block(n, shard)...)
			}
			must(b, f.store.Put(items))
		}
	}
	if stored < *largeBlocks {
		f.maker = newMaker(byte(stored / 1000)) // so that a folder can be grown further
		measure("last-blocks", int(*largeBlocks-stored), func(b *testing.B) {
			for ; stored < *largeBlocks; stored += 4 {
				must(b, f.store.Put(slices.Concat(block(stored, -1), block(stored+1, -1), block(stored+2, -1), block(stored+3, -1))))
			}
		})
	}
	must(b, f.store.Close())
	f.store = nil
	before := liveHeap()
	measure("open", 1, func(*testing.B) { reopen() })
	if f.store == nil {
		reopen()
	}
	b.Logf("%v in the folder, and %.1f MB of heap", disk.Bytes(f.store.Stats().Used), liveHeap()-before)
	const reads = 300
	measure("prefix", reads, func(b *testing.B) {
		var waits []time.Duration
		for range reads {
			start := time.Now()
			must(b, f.store.View(item.BundleKey(f.Uint64N(stored)), Want{To: 2 + f.IntN(55)}, func(*item.Record, []int) {}))
			waits = append(waits, time.Since(start))
		}
		slices.Sort(waits)
		b.ReportMetric(float64(waits[reads*99/100].Microseconds()), "p99-µs")
	})
	measure("miss", reads, func(*testing.B) {
		for range reads {
			f.store.Has(item.LocatorKey([32]byte(f.data(32))))
		}
	})
	measure("whole", reads, func(b *testing.B) {
		for range reads {
			_, err := f.store.Get(item.BundleKey(f.Uint64N(stored)))
			must(b, err)
		}
	})
	measure("tidy", 1, func(b *testing.B) { must(b, f.store.Tidy()) })
	for _, kind := range []item.Kind{item.Bundle, item.Locator} {
		measure("scrub-2MB-of-"+kindNames[kind], 20, func(b *testing.B) {
			f.store.scrubbed = scrubCursor{table: tableOf(kind, 0)}
			for range 20 {
				_, err := f.store.Scrub(2 << 20)
				must(b, err)
			}
		})
	}
}
