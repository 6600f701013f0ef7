package archive

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/larchain/tracewell/internal/larchain/ledger"
)

func BenchmarkOpen(b *testing.B) {
	for name, c := range map[string]Config{
		"small": {Seed: 1, BlockScale: 0.1, StateScale: 0.01, Blocks: 20},
		"1000":  {Seed: 1, Blocks: 1000},
		"10000": {Seed: 1, Blocks: 10_000},
	} {
		b.Run(name, func(b *testing.B) {
			var a *Archive
			for b.Loop() {
				var err error
				a, err = Open(b.Context(), c)
				check(b, err)
			}
			var heap runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&heap)
			b.ReportMetric(float64(heap.HeapAlloc)/1e6, "live-MB")
			check(b, a.Close())
		})
	}
}

// BenchmarkItems reads rising blocks side by side, as a bridge does.
func BenchmarkItems(b *testing.B) {
	const blocks = 2000
	a := open(b, Config{Seed: 1, Blocks: blocks})
	var next atomic.Uint64
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := a.Items(b.Context(), 1+next.Add(1)%blocks); err != nil {
				b.Error(err)
			}
		}
	})
}

// BenchmarkIndex gives the time for each block of a long run.
func BenchmarkIndex(b *testing.B) {
	if _, err := BuildIndex(b.Context(), ledger.Config{Seed: 1}, uint64(b.N), func(uint64) {}); err != nil {
		b.Fatal(err)
	}
}
