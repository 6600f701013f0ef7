package store

import (
	"math/bits"
	"sync"
)

// A buffer is pooled scratch memory that no caller of the store sees, so that
// writes and checks make little garbage. An idle peer keeps none.
type buffer struct{ b []byte }

const maxPooledBuffer = 3 * batchSize / 2

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// getBuffer returns a pooled buffer of size bytes, which are not zeroed.
func getBuffer(size int) *buffer {
	buf := buffers.Get().(*buffer)
	if cap(buf.b) < size { // Grow by powers of two, since each batch may be a little longer than the last.
		buf.b = make([]byte, max(size, min(1<<bits.Len(uint(size)), maxPooledBuffer)))
	}
	buf.b = buf.b[:size]
	return buf
}

// release returns the buffer to the pool, unless a rare large item has made it
// too big to keep.
func (buf *buffer) release() {
	if cap(buf.b) <= maxPooledBuffer {
		buffers.Put(buf)
	}
}
