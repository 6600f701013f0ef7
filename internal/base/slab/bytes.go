package slab

import (
	"math/bits"
	"sync"
)

// MaxBytes is the most that [Bytes.Take] gives at once.
const MaxBytes = 1 << maxChunkBits

// Each chunk of a [Bytes] is twice as long as the last, within these bounds. So few bytes hold little memory.
const minChunkBits, maxChunkBits = 9, 15

// Bytes is a source of byte strings whose memory is used again, so that they leave
// no garbage. The zero Bytes is empty. One that is never released is simply collected.
type Bytes struct {
	chunks []*[]byte
	free   []byte
	// lastBits gives the length of the last chunk.
	lastBits int
}

// chunks has a pool for each power of two.
var chunks [maxChunkBits + 1]sync.Pool

// Take returns n bytes, which may hold anything.
func (b *Bytes) Take(n int) []byte {
	if n > len(b.free) {
		b.lastBits = min(max(b.lastBits+1, bits.Len(uint(n-1)), minChunkBits), maxChunkBits)
		chunk, ok := chunks[b.lastBits].Get().(*[]byte)
		if !ok {
			chunk = new(make([]byte, 1<<b.lastBits))
		}
		b.chunks, b.free = append(b.chunks, chunk), *chunk
	}
	taken := b.free[:n:n]
	b.free = b.free[n:]
	return taken
}

// Adopt takes over all that another has given, and leaves that empty.
func (b *Bytes) Adopt(other *Bytes) {
	b.chunks, *other = append(b.chunks, other.chunks...), Bytes{chunks: other.chunks[:0]}
}

// Release ends the use of all that has been taken.
func (b *Bytes) Release() {
	for _, chunk := range b.chunks {
		chunks[bits.TrailingZeros(uint(len(*chunk)))].Put(chunk)
	}
	*b = Bytes{}
}
