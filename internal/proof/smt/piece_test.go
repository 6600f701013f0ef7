package smt

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

// crowdedPath returns one of 256 paths, many of which share long prefixes.
func crowdedPath(random *rand.Rand) Path {
	n := byte(random.IntN(256))
	return Path{0: n & 0xe0, 1: n & 0x10, 9: n & 0x0c, 31: n & 0x03}
}

func (m model) under(p Prefix) Hash {
	return m.hash(slices.DeleteFunc(slices.Collect(maps.Keys(m)), func(path Path) bool { return !p.Contains(path) }), p.Depth)
}

func randomState(random *rand.Rand) (Tree, model) {
	var writes []Write
	for range random.IntN(1 << random.IntN(8)) {
		writes = append(writes, Write{crowdedPath(random), []byte{byte(random.Uint32())}})
	}
	m := model{}
	m.write(writes)
	return Tree{}.Update(writes), m
}

func recode(t *testing.T, p Piece, from Prefix) Piece {
	t.Helper()
	r := codec.NewReader(p.Append(nil, from))
	got := ReadPiece(r, from)
	if err := r.Finish(); err != nil || got.Origin != p.Origin {
		t.Fatalf("a piece does not decode as it was: %v", err)
	}
	return got
}

func TestAPieceIsTheSubtreeAfterTheWrites(t *testing.T) {
	longtest.Skip(t)
	lifted := 0
	for seed := range uint64(400) {
		random := rand.New(rand.NewPCG(seed, 0))
		tree, m := randomState(random)
		recorder, before := tree.NewRecorder(), maps.Clone(m)
		var touched []Path
		var writes []Write
		for range 1 + random.IntN(12) {
			path := crowdedPath(random)
			if present := slices.SortedFunc(maps.Keys(m), func(a, b Path) int { return bytes.Compare(a[:], b[:]) }); len(present) > 0 && random.IntN(2) == 0 {
				path = present[random.IntN(len(present))]
			}
			recorder.Get(path)
			if touched = append(touched, path); random.IntN(4) > 0 {
				writes = append(writes, Write{path, []byte{7}[:random.IntN(2)]})
			}
		}
		reader := NewReader(tree.Root())
		reader.Load(recorder.Cut())
		for _, path := range touched {
			_, _ = reader.Get(path) // Finish has any error
		}
		if err := reader.Finish(); err != nil {
			t.Fatal(err)
		}
		after := reader.After(writes)
		m.write(writes)
		for range 40 {
			from := Prefix{crowdedPath(random), []int{0, 1, 2, 3, 4, 11, 12, 13, 77, 78, 254, 255, 256}[random.IntN(13)]}
			piece, ok := after.Piece(from)
			if !ok {
				if slices.ContainsFunc(touched, from.Contains) {
					t.Fatalf("seed %d: no piece, though a key in the subtree was touched", seed)
				}
				continue
			}
			var known Partial
			top := known.Add(from, recode(t, piece, from))
			if top != m.under(from) {
				t.Fatalf("seed %d: the piece from depth %d has another hash than the subtree", seed, from.Depth)
			}
			if piece.Leaf == nil && kindOf(&piece.End) == kindLeaf {
				if before.under(piece.Origin) != piece.End || slices.ContainsFunc(touched, piece.Origin.Contains) {
					t.Fatalf("seed %d: the unopened leaf did not lie untouched at its origin", seed)
				}
				if !piece.Origin.Contains(from.Path) {
					lifted++
				}
			}
			if value, gap := known.Get(top, from.Path); from.Depth == 0 && (gap == nil && !bytes.Equal(value, m[from.Path]) || gap != nil && slices.Contains(touched, from.Path) && !gap.IsLeaf()) {
				t.Fatalf("seed %d: a whole piece gives %x and %v, not %x", seed, value, gap, m[from.Path])
			}
			if below := (Prefix{from.Path, random.IntN(20)}); from.Depth == 0 {
				if hash, proved := known.Hash(top, below); proved && hash != m.under(below) {
					t.Fatalf("seed %d: another hash is proved for a subtree", seed)
				}
			}
		}
	}
	if lifted < 20 {
		t.Errorf("only %d leaves were lifted from off the path", lifted)
	}
}

func TestASubtreeProvesAllItsKeys(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 1))
		tree, m := randomState(random)
		of := Prefix{crowdedPath(random), []int{1, 3, 10}[seed%3]}
		data := tree.Subtree(of).Append(nil)
		r := codec.NewReader(data)
		s := ReadSubtree(r, of)
		want := slices.DeleteFunc(slices.Collect(maps.Keys(m)), func(p Path) bool { return !of.Contains(p) })
		if err := r.Finish(); err != nil || s.Root() != tree.Root() || len(s.Leaves()) != len(want) {
			t.Fatalf("seed %d: %d of %d keys, %v", seed, len(s.Leaves()), len(want), err)
		}
		for _, depth := range []int{0, 2, 10, 12, 78, 256} {
			from := Prefix{of.Path, depth}
			piece, ok := s.Piece(from)
			if piece = recode(t, piece, from); !ok || piece.Top(from) != m.under(from) || piece.Leaf == nil && piece.End != (Hash{}) {
				t.Fatalf("seed %d: the piece from depth %d is not the subtree's, to its end", seed, depth)
			}
		}
		for i := range min(len(data), 300) {
			changed := slices.Clone(data)
			changed[i] ^= 1 << random.IntN(8)
			if r := codec.NewReader(changed); ReadSubtree(r, of).Root() == tree.Root() && r.Finish() == nil {
				t.Fatalf("seed %d: byte %d can change", seed, i)
			}
		}
	}
}

// A lone leaf hashes the same at any depth, so a proof that leaves it unopened could hide it.
func TestASubtreeCannotHideItsOnlyKey(t *testing.T) {
	tree, of := Tree{}.Update([]Write{{Path{0}, []byte{1}}, {Path{0x80}, []byte{2}}}), Prefix{Depth: 10}
	s := tree.Subtree(of)
	s.top.Leaf = nil
	r := codec.NewReader(s.Append(nil))
	if ReadSubtree(r, of); s.Root() != tree.Root() || r.Finish() == nil {
		t.Error("a subtree with an unopened leaf was accepted")
	}
}

func FuzzPiece(f *testing.F) {
	of := Prefix{key(1), 4}
	s := filled(100).Subtree(of)
	piece, _ := s.Piece(of)
	f.Add(piece.Append(nil, of), uint8(4))
	f.Add(s.Append(nil), uint8(4))
	f.Fuzz(func(t *testing.T, data []byte, depth uint8) {
		from, r := Prefix{of.Path, int(depth)}, codec.NewReader(data)
		if p := ReadPiece(r, from); r.Finish() == nil {
			var known Partial
			known.Get(known.Add(Prefix{from.Path, from.Depth}, p), from.Path)
			if !bytes.Equal(p.Append(nil, from), data) {
				t.Error("a piece has two encodings")
			}
		}
		r = codec.NewReader(data)
		if s := ReadSubtree(r, from); r.Finish() == nil {
			s.Root()
			if s.Piece(from); !bytes.Equal(s.Append(nil), data) {
				t.Error("a subtree has two encodings")
			}
		}
	})
}
