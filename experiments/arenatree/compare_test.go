package arenatree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/smt"
)

func key(n int) Path { return sha256.Sum256(binary.AppendUvarint(nil, uint64(n))) }

func fill(keys int, set func(Path, []byte)) {
	parallel(64, func(lane int) {
		for i := lane; i < keys; i += 64 {
			path := key(i)
			set(path, path[:1+i%32])
		}
	})
}

// updates returns the same 256 blocks of 155 writes in each tree's type.
func updates(keys int) (ours [][]Write, theirs [][]smt.Write) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 256 {
		var writes []Write
		for range 155 {
			path := key(rng.IntN(keys + keys/8))
			writes = append(writes, Write{path, path[:8]})
		}
		slices.SortFunc(writes, func(a, b Write) int { return bytes.Compare(a.Path[:], b.Path[:]) })
		writes = slices.CompactFunc(writes, func(a, b Write) bool { return a.Path == b.Path })
		var same []smt.Write
		for _, w := range writes {
			same = append(same, smt.Write{Path: smt.Path(w.Path), Value: w.Value})
		}
		ours, theirs = append(ours, writes), append(theirs, same)
	}
	return ours, theirs
}

// trees build a tree of each sort, and return a function that advances it by 256 blocks.
var trees = map[string]func(keys int) func() Hash{
	"arena": func(keys int) func() Hash {
		b := NewBuilder()
		fill(keys, b.Set)
		t := b.Tree()
		writes, _ := updates(keys)
		return func() Hash { return t.Advance(writes)[255] }
	},
	"smt": func(keys int) func() Hash {
		var b smt.Builder
		fill(keys, func(p Path, v []byte) { b.Set(smt.Path(p), v) })
		t := b.Tree()
		_, writes := updates(keys)
		return func() Hash {
			t = t.Advance(writes)[255]
			return t.Root()
		}
	},
}

func TestRootsAgree(t *testing.T) {
	if arena, product := trees["arena"](5000)(), trees["smt"](5000)(); arena != product {
		t.Errorf("the roots are %x and %x", arena, product)
	}
}

func BenchmarkTrees(b *testing.B) {
	const keys = 1 << 20
	for _, name := range []string{"arena", "smt"} {
		var advance func() Hash
		b.Run(name+"/build", func(b *testing.B) {
			for b.Loop() {
				advance = trees[name](keys)
			}
			var m runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&m)
			b.ReportMetric(float64(m.HeapAlloc)/keys, "B/key")
		})
		b.Run(name+"/advance", func(b *testing.B) {
			for b.Loop() {
				advance()
			}
			b.ReportMetric(float64(256*b.N)/b.Elapsed().Seconds(), "blocks/s")
		})
	}
}
