package store

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// A backfill is what one peer among 20,000 is sent: it has about 32 shards, and
// each bridge has a bundle and 40 locators for it.
type backfill struct {
	*maker
	store *Store
	disk  *meter
	// contracts are those that bundles share, the most popular first.
	contracts []item.Blob
}

func newBackfill(b *testing.B) *backfill {
	dir, err := disk.Open(b.TempDir())
	must(b, err)
	b.Cleanup(func() { dir.Close() })
	f := &backfill{maker: newMaker(20), disk: &meter{FS: dir}}
	f.store, err = tryOpen(f.disk, roomy, Config{Sharding: 5})
	must(b, err)
	for range 1000 {
		f.contracts = append(f.contracts, item.NewBlob(f.data(3000)))
	}
	return f
}

func (f *backfill) bundleOf(block uint64) []item.Verified {
	parts := make([]item.Part, 56)
	for i := range parts {
		if parts[i].Data = f.data(2700); i%3 == 1 {
			parts[i].Blobs = []item.Blob{f.contracts[f.IntN(1+f.IntN(len(f.contracts)))]}
		}
	}
	return []item.Verified{verified(item.BundleKey(block), block%testBlocks, parts...)}
}

func (f *backfill) locatorsOf(uint64) (items []item.Verified) {
	for range 40 {
		items = append(items, f.locator(f.Uint64N(testBlocks)))
	}
	return items
}

// spreadOf returns a fat batch of a bridge: six bundles in as many shards, and locators for all.
func (f *backfill) spreadOf(n uint64) (items []item.Verified) {
	for i := range uint64(6) {
		items = slices.Concat(items, f.bundleOf(6*n+i), f.locatorsOf(n))
	}
	return items
}

// shardOf returns a batch of repair: six bundles of one shard.
func (f *backfill) shardOf(n uint64) (items []item.Verified) {
	for i := range uint64(6) {
		items = append(items, f.bundleOf(32*(6*n+i))...)
	}
	return items
}

func cpuTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPut reports the process's CPU time too, since most of the rest is a
// wait for the disk. A peer's share of 2 million blocks is -benchtime 1000x.
func BenchmarkPut(b *testing.B) {
	for name, batch := range map[string]func(*backfill, uint64) []item.Verified{
		"bundle": (*backfill).bundleOf, "locators": (*backfill).locatorsOf,
		"spread": (*backfill).spreadOf, "shard": (*backfill).shardOf,
	} {
		b.Run(name, func(b *testing.B) {
			f := newBackfill(b)
			batches := make([][]item.Verified, b.N)
			for i := range batches {
				batches[i] = batch(f, uint64(i))
			}
			b.ReportAllocs()
			b.ResetTimer()
			before := cpuTime(b)
			for _, items := range batches {
				must(b, f.store.Put(items))
			}
			b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(b.N), "cpu-µs/op")
			must(b, f.store.Close())
			b.ReportMetric(float64(f.disk.written.Load())/1000/float64(b.N), "written-KB/op")
			b.ReportMetric(float64(f.disk.syncs.Load())/float64(b.N), "fsyncs/op")
		})
	}
}

func BenchmarkGet(b *testing.B) {
	f, keys := newBackfill(b), map[string][]item.Key{}
	for block := range uint64(1000) {
		bundle, locators := f.bundleOf(block), f.locatorsOf(block)
		must(b, f.store.Put(append(locators, bundle...)))
		keys["bundle"] = append(keys["bundle"], bundle[0].Item().Key)
		keys["locator"] = append(keys["locator"], locators[0].Item().Key)
		keys["miss"] = append(keys["miss"], f.locator(0).Item().Key)
	}
	common := map[item.BlobHash]bool{}
	for _, blob := range f.contracts[:256] {
		common[blob.Hash()] = true
	}
	// A client wants the parts up to its transaction's, and may have the common contracts.
	for name, skip := range map[string]func(item.BlobHash) bool{"prefix": nil, "prefix-with-code": func(h item.BlobHash) bool { return common[h] }} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			read, reads := f.disk.read.Load(), f.disk.reads.Load()
			for i := 0; b.Loop(); i++ {
				must(b, f.store.View(keys["bundle"][i%1000], Want{To: 2 + i%55, Skip: skip}, func(*item.Record, []int) {}))
			}
			b.ReportMetric(float64(f.disk.read.Load()-read)/1000/float64(b.N), "read-KB/op")
			b.ReportMetric(float64(f.disk.reads.Load()-reads)/float64(b.N), "reads/op")
		})
	}
	for _, name := range []string{"bundle", "locator", "miss"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if _, err := f.store.Get(keys[name][i%1000]); err != nil && (name != "miss" || !errors.Is(err, ErrNotFound)) {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkLargeShard shows the memory that upkeep takes in one shard of a 20 GB peer.
func BenchmarkLargeShard(b *testing.B) {
	f := newBackfill(b)
	for range 230 {
		items := make([]item.Verified, 1000)
		for i := range items {
			name := [32]byte(f.data(32))
			name[0] = 0
			items[i] = verified(item.LocatorKey(name), f.Uint64N(testBlocks), item.Part{})
		}
		must(b, f.store.Put(items))
	}
	for name, run := range map[string]func() error{
		"index": func() error { return indexAll(f.store) },
		"list":  func() error { _, err := f.store.List(0, item.Locator, All, 1000); return err },
		"scrub": func() error { _, err := f.store.Scrub(2 << 20); return err },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				must(b, run())
			}
		})
	}
}
