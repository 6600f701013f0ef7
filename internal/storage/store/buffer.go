package store

import (
	"slices"
	"sync"
)

// A buffer holds bytes that no caller of the store sees, so that writes and
// checks make little garbage. An idle peer keeps none.
type buffer struct{ b []byte }

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// borrow returns a buffer of size bytes, which may hold anything.
func borrow(size int) *buffer {
	buf := buffers.Get().(*buffer)
	buf.b = slices.Grow(buf.b[:0], size)[:size]
	return buf
}

// release gives a buffer back, unless a rare large item has stretched it.
func (buf *buffer) release() {
	if cap(buf.b) <= 3*batchSize/2 {
		buffers.Put(buf)
	}
}
