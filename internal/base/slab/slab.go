// Package slab hands out many small values from a few allocations, and takes
// them all back at once.
package slab

const chunkSize = 32

// A Slab is a source of values of type T, which never move. The zero Slab is empty.
type Slab[T any] struct {
	chunks []*[chunkSize]T
	used   uint
}

// New returns a zero value.
func (s *Slab[T]) New() *T {
	i := s.used
	if s.used++; i/chunkSize == uint(len(s.chunks)) {
		s.chunks = append(s.chunks, new([chunkSize]T))
	}
	return &s.chunks[i/chunkSize][i%chunkSize]
}

// Reset takes back every value, for New to give out again.
func (s *Slab[T]) Reset() {
	for _, chunk := range s.chunks[:(s.used+chunkSize-1)/chunkSize] {
		clear(chunk[:])
	}
	s.used = 0
}
