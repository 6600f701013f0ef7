package routing

import (
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A scratch is the memory in which a table works on unpacked entries. Those are three times as large as its records, and have pointers.
type scratch struct {
	slice, old, entries []hint.Entry
	packed              bucket
}

var spareScratch = sync.Pool{New: func() any { return new(scratch) }}

// byBucket returns the entries that are wanted, in order of bucket and otherwise as they came.
func (w *scratch) byBucket(entries []hint.Entry, wanted func(transport.ID) bool) []hint.Entry {
	if ascending(entries, 0) && !slices.ContainsFunc(entries, func(e hint.Entry) bool { return !wanted(e.ID) }) {
		return entries
	}
	var next [1<<bucketBits + 1]int
	for i := range entries {
		if id := entries[i].ID; wanted(id) {
			next[bucketOf(uint64(id))+1]++
		}
	}
	for b := range 1 << bucketBits {
		next[b+1] += next[b]
	}
	w.slice = slices.Grow(w.slice[:0], len(entries))[:next[1<<bucketBits]]
	for i := range entries {
		if id := entries[i].ID; wanted(id) {
			w.slice[next[bucketOf(uint64(id))]] = entries[i]
			next[bucketOf(uint64(id))]++
		}
	}
	return w.slice
}
