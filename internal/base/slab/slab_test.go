package slab

import "testing"

func TestValuesAreDistinctAndStartAtZero(t *testing.T) {
	var s Slab[int]
	for _, count := range []int{0, 3 * chunkSize, 1, chunkSize + 1, 4 * chunkSize} {
		values := make([]*int, count)
		for i := range values {
			if values[i] = s.New(); *values[i] != 0 {
				t.Fatalf("value %d of %d starts at %d", i, count, *values[i])
			}
			*values[i] = i + 1
		}
		for i, v := range values {
			if *v != i+1 {
				t.Fatalf("value %d of %d became %d", i, count, *v)
			}
		}
		s.Reset()
	}
}
