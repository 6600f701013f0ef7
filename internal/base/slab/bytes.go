package slab

import "sync"

// MaxBytes is the most that [Bytes.Take] gives at once.
const MaxBytes = 32 << 10

// Bytes is a source of byte strings whose memory is used again, so that they leave
// no garbage. The zero Bytes is empty. One that is never released is simply collected.
type Bytes struct {
	chunks []*[MaxBytes]byte
	free   []byte
}

var chunks = sync.Pool{New: func() any { return new([MaxBytes]byte) }}

// Take returns n bytes, which may hold anything.
func (b *Bytes) Take(n int) []byte {
	if n > len(b.free) {
		chunk := chunks.Get().(*[MaxBytes]byte)
		b.chunks, b.free = append(b.chunks, chunk), chunk[:]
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
		chunks.Put(chunk)
	}
	*b = Bytes{}
}
