package merkle

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func define(tag byte, left, right Hash) Hash {
	return sha256.Sum256(slices.Concat([]byte{tag}, left[:], right[:]))
}

func randomHashes(seed uint64, n int) []Hash {
	source, hashes := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}), make([]Hash, n)
	for i := range hashes {
		_, _ = source.Read(hashes[i][:]) // never fails
	}
	return hashes
}

// This also fails if a release of Go changes the marshalled state of SHA-256.
func TestEveryTagAndLastByte(t *testing.T) {
	h := randomHashes(1, 2)
	for i := range 1 << 16 {
		tag := byte(i >> 8)
		h[1][31] = byte(i)
		want := define(tag, h[0], h[1])
		var portable, inWave Hash
		sumPortably(&node{&portable, [2]*Hash{&h[0], &h[1]}, tag})
		sumWavesPortably([][]node{{{&inWave, [2]*Hash{&h[0], &h[1]}, tag}}})
		if got := Sum(tag, &h[0], &h[1]); got != want || portable != want || inWave != want {
			t.Fatalf("%x %x: got %x and portably %x and %x, want %x", tag, h, got, portable, inWave, want)
		}
		h[0], h[1] = h[1], want
	}
}

func TestShortMessagesOfEverySize(t *testing.T) {
	message := make([]byte, MaxShort)
	_, _ = rand.NewChaCha8([32]byte{}).Read(message) // never fails
	for size := range MaxShort + 1 {
		if got, want := SumShort(message[:size/3], nil, message[size/3:size]), sha256.Sum256(message[:size]); got != want {
			t.Errorf("%d bytes: got %x, want %x", size, got, want)
		}
	}
}

// FuzzBatch builds graphs of every shape, in which a node may have many parents.
func FuzzBatch(f *testing.F) {
	for seed := range uint64(200) {
		program := make([]byte, 5*seed)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(program) // never fails
		f.Add(seed, program)
	}
	f.Fuzz(func(t *testing.T, seed uint64, program []byte) {
		b, want := NewBatch(), randomHashes(seed, 2)
		defer b.Release()
		refs := []Ref{Known(new(want[0])), b.Keep(want[1])}
		recent := func(back byte) int { return len(refs) - 1 - int(back)%min(len(refs), int(1+seed%16)) }
		for ; len(program) >= 3; program = program[3:] {
			tag, left, right := program[0], recent(program[1]), recent(program[2])
			ref, sum := b.Add(tag, refs[left], refs[right]), define(tag, want[left], want[right])
			switch tag % 4 {
			case 0:
				ref, sum = b.Above(ref, 0, tag, refs[left]), define(tag, sum, want[left])
			case 1:
				ref, sum = b.Above(ref, 1, tag, refs[left]), define(tag, want[left], sum)
			}
			refs, want = append(refs, ref), append(want, sum)
		}
		b.Run()
		for i, ref := range refs {
			if *ref.Hash() != want[i] {
				t.Fatalf("node %d is %x, want %x", i, *ref.Hash(), want[i])
			}
		}
	})
}

// BenchmarkPaths climbs paths of 14 levels, and gives the time for a node.
func BenchmarkPaths(b *testing.B) {
	const levels = 14
	siblings := randomHashes(1, levels)
	run := func(name string, paths int, climb func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				climb()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*paths*levels), "ns/node")
		})
	}
	at := randomHashes(2, 5)
	for name, sum := range map[string]func(*node){"portable": sumPortably, "alone": sumOne} {
		n := &node{out: &at[0], children: [2]*Hash{1: &at[0]}}
		run(name, 1, func() {
			for i := range siblings {
				n.children[0] = &siblings[i]
				sum(n)
			}
		})
	}
	for _, paths := range []int{2, 5} {
		run(fmt.Sprint("batch-of-", paths), paths, func() {
			batch := NewBatch()
			for p := range paths {
				ref := batch.Keep(at[p])
				for i := range siblings {
					ref = batch.Above(ref, 1, 0, Known(&siblings[i]))
				}
			}
			batch.Run()
			batch.Release()
		})
	}
}
