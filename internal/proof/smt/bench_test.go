package smt

import (
	"fmt"
	"runtime"
	"testing"
)

const benchKeys = 1 << 20

func BenchmarkBuild(b *testing.B) {
	for _, n := range []int{benchKeys, 8 * benchKeys} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			var tree Tree
			for b.Loop() {
				tree = filled(n)
			}
			runtime.GC()
			var m runtime.MemStats
			runtime.ReadMemStats(&m)
			b.ReportMetric(float64(m.HeapAlloc)/float64(n), "B/key")
			runtime.KeepAlive(tree)
		})
	}
}

// BenchmarkBlock measures each thing that is done to a block of 310 touches,
// half of them writes.
func BenchmarkBlock(b *testing.B) {
	const blocks = 256
	tree := filled(benchKeys)
	touches, writes := workload(benchKeys, blocks)
	b.Run("update", func(b *testing.B) {
		for i, t := 0, tree; b.Loop(); i++ {
			t = t.Update(writes[i%blocks])
		}
	})
	b.Run("advance", func(b *testing.B) {
		for t := tree; b.Loop(); {
			t = t.Advance(writes)[blocks-1]
		}
		b.ReportMetric(float64(b.N*blocks)/b.Elapsed().Seconds(), "blocks/s")
	})
	b.Run("record", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			tapeOf(tree, touches[i%blocks]...)
		}
	})
	b.Run("read", func(b *testing.B) {
		tape := tapeOf(tree, touches[0]...)
		b.SetBytes(int64(len(tape)))
		for b.Loop() {
			r, err := read(tree.Root(), tape, touches[0]...)
			if err == nil {
				_, err = r.Root(writes[0])
			}
			if err != nil {
				b.Fatal(err)
			}
		}
	})
}
