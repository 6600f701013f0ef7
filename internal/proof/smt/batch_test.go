package smt

import "testing"

// The library takes hashes 16, 8, 4, 2 or 1 at a time, as the processor allows.
func TestBatchesOfEverySizeAgreeWithTheDefinition(t *testing.T) {
	for size := range 70 {
		b := newBatch()
		got, want := make([]subtree, size), make([]Hash, size)
		for i := range size {
			got[i], want[i] = b.keep(key(i)), key(i)
			for level := range 1 + i%5 {
				sibling, side := key(1000*i+level), (i+level)%2
				var sides [2]Hash
				sides[side], sides[1-side] = want[i], sibling
				got[i], want[i] = b.join(side, got[i], b.keep(sibling)), define(2, sides[0][:], sides[1][:])
			}
		}
		b.run()
		for i := range size {
			if *got[i].hash != want[i] {
				t.Fatalf("path %d of %d hashes to %x, want %x", i, size, *got[i].hash, want[i])
			}
		}
		b.release()
	}
}
