package vm

import (
	"math/rand/v2"
	"testing"

	"github.com/holiman/uint256"
)

func TestATableIsAMap(t *testing.T) {
	type key struct {
		salt uint64
		word uint256.Int
	}
	random, got := rand.New(rand.NewPCG(1, 2)), newTable[int]()
	for round := range 3 {
		want := map[key]*int{}
		for range 40 * usualChains {
			// Many keys differ only in their salt, or in one limb.
			k := key{random.Uint64N(4), uint256.Int{random.Uint64N(6), random.Uint64N(6), random.Uint64N(6), random.Uint64N(6)}}
			switch found := got.find(k.salt, &k.word); {
			case found != want[k]:
				t.Fatalf("round %d: %v has the value at %p, want %p", round, k, found, want[k])
			case found == nil:
				if want[k] = got.add(k.salt, &k.word); *want[k] != 0 {
					t.Fatalf("round %d: a new value is %d", round, *want[k])
				}
				*want[k] = 1
			case random.IntN(3) == 0:
				got.remove(k.salt, &k.word)
				delete(want, k)
			}
		}
		got.reset()
	}
}

// A contract chooses its slots' keys, and may count up in any limb.
func TestRegularKeysMakeNoLongChain(t *testing.T) {
	for shift := uint(0); shift <= 240; shift += 16 {
		slots := newTable[int]()
		for i := range uint64(1 << 14) {
			slots.add(i%2, new(uint256.Int).Lsh(uint256.NewInt(i/2), shift))
		}
		for _, c := range slots.chains {
			length := 0
			for ; c != nil; c = c.next {
				length++
			}
			if length > 32 {
				t.Fatalf("keys shifted by %d bits make a chain of %d, with the seed %x", shift, length, hashSeed)
			}
		}
	}
}
