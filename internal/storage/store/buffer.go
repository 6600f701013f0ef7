package store

import (
	"math/bits"
	"sync"
)

// A buffer holds bytes that no caller of the store sees, so that writes and
// checks make little garbage. An idle peer keeps none.
type buffer struct{ b []byte }

const maxKept = 3 * batchSize / 2

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// borrow returns a buffer of size bytes, which may hold anything.
func borrow(size int) *buffer {
	buf := buffers.Get().(*buffer)
	if cap(buf.b) < size { // by powers of two, since each batch may be a little longer than the last
		buf.b = make([]byte, max(size, min(1<<bits.Len(uint(size)), maxKept)))
	}
	buf.b = buf.b[:size]
	return buf
}

// release gives a buffer back, unless a rare large item has stretched it.
func (buf *buffer) release() {
	if cap(buf.b) <= maxKept {
		buffers.Put(buf)
	}
}
