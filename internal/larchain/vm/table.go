package vm

import (
	"math/bits"
	"math/rand/v2"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/slab"
)

// A table holds accounts or slots, each under a salt and a word. Unlike a map, it hashes
// and compares a word as the stack holds it, and is emptied at a stroke.
type table[V any] struct {
	chains []*cell[V] // a power of two of them, and at least as many as there are cells
	cells  slab.Slab[cell[V]]
	count  int
}

type cell[V any] struct {
	next  *cell[V]
	salt  uint64
	word  uint256.Int
	value V
}

// usualChains is room for the slots of most blocks.
const usualChains = 512

// hashSeed is secret, so that no contract can choose words that share a chain.
var hashSeed = [5]uint64{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()}

func fold(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}

func newTable[V any]() table[V] { return table[V]{chains: make([]*cell[V], usualChains)} }

func hashWord(salt uint64, w *uint256.Int) uint64 {
	sum := fold(w[0]^hashSeed[0], w[1]^hashSeed[1]) ^ fold(w[2]^hashSeed[2], w[3]^hashSeed[3])
	return fold(sum, salt^hashSeed[4])
}

func (t *table[V]) chain(salt uint64, w *uint256.Int) **cell[V] {
	return &t.chains[hashWord(salt, w)&uint64(len(t.chains)-1)]
}

// link returns the link to a key's cell, or else the nil link that ends its chain.
func (t *table[V]) link(salt uint64, word *uint256.Int) **cell[V] {
	link := t.chain(salt, word)
	for c := *link; c != nil && (c.salt != salt || !c.word.Eq(word)); c = *link {
		link = &c.next
	}
	return link
}

// find returns the value under a key, or nil.
func (t *table[V]) find(salt uint64, word *uint256.Int) *V {
	if c := *t.link(salt, word); c != nil {
		return &c.value
	}
	return nil
}

// add returns a zero value under a key that is not in the table. It never moves.
func (t *table[V]) add(salt uint64, word *uint256.Int) *V {
	if t.count++; t.count > len(t.chains) {
		old := t.chains
		t.chains = make([]*cell[V], 2*len(old))
		for _, c := range old {
			for c != nil {
				c = t.push(c)
			}
		}
	}
	c := t.cells.New()
	c.salt = salt
	move(&c.word, word)
	t.push(c)
	return &c.value
}

// push puts a cell at the head of its chain, and returns the one that followed it before.
func (t *table[V]) push(c *cell[V]) (next *cell[V]) {
	head := t.chain(c.salt, &c.word)
	next, c.next, *head = c.next, *head, c
	return next
}

// remove drops a key that is in the table.
func (t *table[V]) remove(salt uint64, word *uint256.Int) {
	link := t.link(salt, word)
	*link, t.count = (*link).next, t.count-1
}

// reset empties the table, and takes its values back.
func (t *table[V]) reset() {
	clear(t.chains)
	t.cells.Reset()
	t.count = 0
}
