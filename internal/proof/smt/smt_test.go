package smt

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"
)

// TestMain fixes the seed of the property tests, unless -rapid.seed gives another.
func TestMain(m *testing.M) {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

// A model is a state, hashed straight from the definition in the package comment.
type model map[Path][]byte

func (m model) write(writes []Write) {
	for _, w := range writes {
		if m[w.Path] = w.Value; len(w.Value) == 0 {
			delete(m, w.Path)
		}
	}
}

func (m model) root() Hash { return m.hash(slices.Collect(maps.Keys(m)), 0) }

func (m model) hash(paths []Path, depth int) Hash {
	switch len(paths) {
	case 0:
		return Hash{}
	case 1:
		return define(1, paths[0][:], m[paths[0]])
	}
	var sides [2][]Path
	for _, p := range paths {
		side := p[depth/8] >> (7 - depth%8) & 1
		sides[side] = append(sides[side], p)
	}
	left, right := m.hash(sides[0], depth+1), m.hash(sides[1], depth+1)
	return define(2, left[:], right[:])
}

func define(kind byte, first, second []byte) Hash {
	h := sha256.Sum256(slices.Concat(first, second))
	h[31] = h[31]>>2<<2 + kind
	return h
}

// key returns the path of the nth of some well spread keys.
func key(n int) Path { return sha256.Sum256(binary.AppendUvarint(nil, uint64(n))) }

// filled returns a tree of keys 0 to n-1.
func filled(n int) Tree {
	var b Builder
	parallel(64, func(lane int) {
		for i := lane; i < n; i += 64 {
			path := key(i)
			b.Set(path, path[:1+i%32])
		}
	})
	return b.Tree()
}

// anyPath draws from few paths, so that they repeat, and from some that differ
// only near their ends, which hashing would never give.
var anyPath = rapid.OneOf(
	rapid.Map(rapid.IntRange(0, 80), key),
	rapid.Map(rapid.ByteMax(20), func(b byte) Path { return Path{31: b} }),
	rapid.Map(rapid.Byte(), func(b byte) Path { return Path{0: 0xff, 1: b} }),
)

var anyWrites = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Write {
	size := rapid.SampledFrom([]int{0, 0, 1, 32, MaxValue}).Draw(t, "size")
	return Write{anyPath.Draw(t, "path"), bytes.Repeat([]byte{rapid.Byte().Draw(t, "fill")}, size)}
}), 0, 150)

func TestEveryWayToATreeAgreesWithTheDefinition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		updates := rapid.SliceOfN(anyWrites, 1, 6).Draw(t, "updates")
		var tree Tree
		var builder Builder
		advanced, want := tree.Advance(updates), model{}
		for i, writes := range updates {
			want.write(writes)
			tree = tree.Update(writes)
			if root := want.root(); tree.Root() != root || advanced[i].Root() != root {
				t.Fatalf("update %d: Update gives %x, Advance %x, want %x", i, tree.Root(), advanced[i].Root(), root)
			}
			for _, w := range writes {
				builder.Set(w.Path, w.Value)
				if got := advanced[i].Get(w.Path); !bytes.Equal(got, want[w.Path]) {
					t.Fatalf("update %d: %x holds %x, want %x", i, w.Path, got, want[w.Path])
				}
			}
		}
		if got := builder.Tree().Root(); got != tree.Root() {
			t.Fatalf("Builder gives %x, want %x", got, tree.Root())
		}
		if got := advanced[0].Advance(updates[1:]); len(got) > 0 && got[len(got)-1].Root() != tree.Root() {
			t.Fatal("advancing from an old version gives another root")
		}
	})
}

func TestOldVersionsStayReadableDuringUpdates(t *testing.T) {
	old := filled(2000)
	touches := [][]Path{{key(1), key(2), key(5000)}}
	want := record(old, touches)[0]
	var wg sync.WaitGroup
	for fork := range 4 {
		wg.Go(func() {
			value := []byte{byte(fork), 1}
			forked := old.Advance([][]Write{{{key(1), value}}, {{key(2), nil}, {key(5000), value}}})[1]
			value[1]++
			if !bytes.Equal(forked.Get(key(5000)), []byte{byte(fork), 1}) || forked.Get(key(2)) != nil {
				t.Errorf("fork %d lost its writes, or kept the caller's memory", fork)
			}
			if !bytes.Equal(record(old, touches)[0], want) {
				t.Errorf("fork %d changed the old version", fork)
			}
		})
	}
	wg.Wait()
}

// workload returns what blocks of the usual size do to a tree of n keys.
func workload(n, blocks int) (touches [][]Path, writes [][]Write) {
	rng := rand.New(rand.NewPCG(1, 2))
	touches, writes = make([][]Path, blocks), make([][]Write, blocks)
	for b := range blocks {
		for i := range 310 {
			path := key(rng.IntN(n + n/8))
			touches[b] = append(touches[b], path)
			if i%2 == 0 {
				writes[b] = append(writes[b], Write{path, path[:8]})
			}
		}
	}
	return touches, writes
}
