package routing

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Walk returns the n entries nearest to point that count, nearest first.
func (t *Table) Walk(point uint64, n int) []hint.Entry { return t.WalkInto(nil, point, n) }

// WalkInto is [Table.Walk] in the memory of room, if that is enough.
func (t *Table) WalkInto(room []hint.Entry, point uint64, n int) []hint.Entry {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.walk(room, point, n, t.tally())
}

// Nearest returns the n contacts nearest to point, nearest first, whether or not they count.
func (t *Table) Nearest(point uint64, n int) []transport.Contact {
	return Contacts(t.nearest(point, n))
}

func (t *Table) nearest(point uint64, n int) []hint.Entry {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.walk(nil, point, n, nil)
}

// An identified is a record with its whole ID.
type identified struct {
	id transport.ID
	record
}

// walk leaves out those that do not count in a tally, unless that is nil. It runs with t.mu held.
func (t *Table) walk(found []hint.Entry, point uint64, n int, in *tally) []hint.Entry {
	var room [128]identified
	n = min(n, t.count)
	found = slices.Grow(found[:0], n)
	allCount := in == nil || len(t.unanchored)+len(in.excess) == 0
	for i := 0; len(found) < n && i < len(t.buckets); i++ {
		b, records, sorted := bucketOf(point)^i, room[:0], true
		for r := range t.buckets[b].records() {
			if id := r.id(b); allCount || !t.unanchored[id] && !in.excess[id] {
				records, sorted = append(records, identified{id, r}), sorted && len(r) == recordV4
			}
		}
		if !sorted { // each family is in order by itself
			slices.SortFunc(records, func(a, b identified) int { return cmp.Compare(a.id, b.id) })
		}
		found = appendNearest(found, records, point, n)
	}
	return found
}

// appendNearest takes records in order of ID, and appends their entries, nearest to a point first, until found has n.
// The first bit in which they differ cuts them in two, and all of one part are nearer than all of the other.
func appendNearest(found []hint.Entry, records []identified, point uint64, n int) []hint.Entry {
	for len(records) > 1 && len(found) < n {
		bit, cut := uint64(1)<<(bits.Len64(uint64(records[0].id^records[len(records)-1].id))-1), 1
		for uint64(records[cut].id)&bit == 0 {
			cut++
		}
		near, far := records[:cut], records[cut:]
		if point&bit != 0 {
			near, far = far, near
		}
		found, records = appendNearest(found, near, point, n), far
	}
	if len(records) == 1 && len(found) < n {
		found = append(found, records[0].entry(bucketOf(uint64(records[0].id))))
	}
	return found
}
