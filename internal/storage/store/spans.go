package store

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// spanSize is long enough that a read's cost is that of its bytes.
const spanSize = 128 << 10

// eachSpanned reads small frames that lie close together with one call for many, and gives visit the place in entries of
// each that is sound. It passes over all others, which the caller reads alone, and so learns what is wrong with them.
func (s *Store) eachSpanned(entries []located, visit func(i int, h head, body []byte)) {
	var order []int
	for i, e := range entries {
		if e.size <= sectorSize {
			order = append(order, i)
		}
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(cmp.Compare(entries[a].in.id, entries[b].in.id), byOffset(entries[a].entry, entries[b].entry))
	})
	for len(order) > 0 {
		first, last, n := entries[order[0]], entries[order[0]], 1
		for ; n < len(order); n++ {
			// A gap of less than a sector makes the disk read no other.
			next := entries[order[n]]
			if next.in != first.in || next.off-last.end() >= sectorSize || next.end()-first.off > spanSize || next.off < last.end() {
				break
			}
			last = next
		}
		run := order[:n]
		if order = order[n:]; n == 1 {
			continue
		}
		span := borrow(int(last.end() - first.off))
		if name, at := first.in.place(first.off); s.fs.ReadAt(name, span.b, at) == nil {
			for _, i := range run {
				e := entries[i]
				if h, body, err := s.salt.parseFrame(span.b[e.off-first.off:][:e.size]); err == nil && idOf(h.name) == e.id {
					visit(i, h, body)
				}
			}
		}
		span.release()
	}
}

// A Listed is an entry of [Groups.ViewList].
type Listed struct {
	Entry
	store *Store
	// body is nil unless it was read and checked with the list.
	body []byte
}

// ViewList is [Groups.List] for a reader that goes on to the items themselves, and only until use returns. Up to a
// batch of those that need no code are read with the list, which saves a pull two calls to the disk for each locator.
func (g Groups) ViewList(group item.Shard, kind item.Kind, blocks Range, limit int, use func([]Listed)) error {
	var bodies *buffer
	list, err := vouch(g.store, func() ([]Listed, error) {
		entries, err := g.firstByBlock(group, kind, blocks, limit)
		if err != nil {
			return nil, err
		}
		kept, size := 0, 0
		for ; kept < len(entries) && !entries[kept].in.id.needsCode() && size+entries[kept].size <= batchSize; kept++ {
			size += entries[kept].size
		}
		bodies = borrow(size)
		list, free := make([]Listed, len(entries)), bodies.b
		return list, g.store.nameAll(entries, func(i int, e Entry, body []byte) {
			if list[i] = (Listed{Entry: e, store: g.store}); i < kept && body != nil {
				n := copy(free, body)
				list[i].body, free = free[:n:n], free[n:]
			}
		})
	})
	if err != nil {
		return err
	}
	defer bodies.release()
	use(list)
	return nil
}

// View is [Store.View] of the whole item, with the sizes of all its parts. skip is [Want.Skip].
func (l Listed) View(skip func(item.BlobHash) bool, use func(rec *item.Record, sizes []int)) error {
	if l.body != nil {
		r := readings.Get().(*reading)
		defer readings.Put(r)
		if r.parse(l.store.salt, l.body) == nil && len(r.blobs) == 0 {
			r.Key, r.Block, r.sizes = l.Key, l.Block, r.sizes[:0]
			for i := range r.Parts {
				r.sizes = append(r.sizes, r.dataSize(i))
			}
			use(&r.Record, r.sizes)
			return nil
		}
	}
	return l.store.View(l.Key, Want{To: item.MaxParts, Sized: item.MaxParts, Skip: skip}, use)
}

// nameAll gives visit the name of each entry, in no particular order, and for the length of the call its body if that came with it.
func (s *Store) nameAll(entries []located, visit func(i int, e Entry, body []byte)) error {
	named := make([]bool, len(entries))
	s.eachSpanned(entries, func(i int, h head, body []byte) {
		named[i] = true
		visit(i, entries[i].named(h), body)
	})
	for i, e := range entries {
		if named[i] {
			continue
		}
		h, err := e.in.readHead(e.entry)
		if err != nil {
			return err
		}
		visit(i, e.named(h), nil)
	}
	return nil
}
