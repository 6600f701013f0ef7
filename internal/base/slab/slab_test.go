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

// A peer gathers a megabyte of bundles, each of which has taken its own bytes. Those of empty blocks are a few hundred.
func TestAdoptedBytesHoldLittleMoreThanWasTaken(t *testing.T) {
	for _, sizes := range [][]int{{300}, {300, 300}, {200, 2700, 2700}, {MaxBytes, 1}} {
		var gathered, one Bytes
		taken, held := 0, 0
		for range 100 {
			for _, size := range sizes {
				taken += len(one.Take(size))
			}
			gathered.Adopt(&one)
		}
		for _, chunk := range gathered.chunks {
			held += len(*chunk)
		}
		if gathered.Release(); held > 3*taken {
			t.Errorf("sizes %v: %d bytes hold %d", sizes, taken, held)
		}
	}
}
