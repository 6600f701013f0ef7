package store

import (
	"errors"
	"math"
	"slices"
)

// A table is one state of a data file and its index. It never changes, so
// readers use it without a lock; a change makes a new one.
type table struct {
	*folder
	id    tableID
	end   int64 // of the data file
	total Summary
	index index
	// recent holds the entries that the index lacks, in order of id.
	recent []entry
	// forgotten holds the offsets of entries that the index wrongly has.
	forgotten []int64
	// stale says that a restart would not arrive at this state until the
	// index is written again.
	stale bool
}

func (t *table) dataFile() string  { return t.file(t.id, "data") }
func (t *table) indexFile() string { return t.file(t.id, "index") }

// loadTable opens a table's index, and scans the data that follows it.
func (f *folder) loadTable(id tableID) (*table, error) {
	x, err := f.openIndex(f.file(id, "index"))
	if ignoreCorrupt(err) != nil {
		return nil, err
	}
	return f.scanTable(id, x)
}

// scanTable builds a table from an index, which may be empty, and the frames
// that it does not cover.
func (f *folder) scanTable(id tableID, x index) (*table, error) {
	t := &table{folder: f, id: id, index: x, total: x.total}
	var err error
	if t.end, err = f.sizeOf(t.dataFile()); err != nil {
		return nil, err
	}
	if x.covered > t.end {
		return f.rebuildTable(id)
	}
	// Of two frames with one name, the earlier was damaged and fetched again.
	found := map[[32]byte]entry{}
	err = f.scan(t.dataFile(), x.covered, t.end, func(off int64, h head) error {
		found[h.name] = entry{idOf(h.name), h.block, off, h.size}
		return nil
	})
	if err != nil {
		return nil, err
	}
	entries := make([]entry, 0, len(found))
	for name, e := range found {
		entries = append(entries, e)
		old, err := t.find(name)
		var d *damage
		switch {
		case err == nil:
			t = t.without(old)
		case errors.As(err, &d):
			return f.rebuildTable(id)
		case !errors.Is(err, ErrNotFound):
			return nil, err
		}
	}
	return t.with(entries, t.end), nil
}

// rebuildTable builds a table from its data alone.
func (f *folder) rebuildTable(id tableID) (*table, error) {
	t, err := f.scanTable(id, index{})
	if err == nil {
		t.stale = true
	}
	return t, err
}

// with returns the table with more entries, and its data grown to end.
func (t table) with(entries []entry, end int64) *table {
	for _, e := range entries {
		t.total.add(e)
	}
	t.recent, t.end = slices.Concat(t.recent, entries), end
	slices.SortFunc(t.recent, byID)
	return &t
}

// without returns the table with one of its entries forgotten.
func (t table) without(e entry) *table {
	if i, ok := slices.BinarySearchFunc(t.recent, e, byID); ok {
		t.recent = slices.Concat(t.recent[:i], t.recent[i+1:])
	} else {
		t.forgotten = append(slices.Clip(t.forgotten), e.off)
	}
	t.total.remove(e)
	t.stale = true
	return &t
}

// each calls visit for the entries with ids from lo to hi inclusive.
func (t *table) each(lo, hi uint64, visit func(entry)) error {
	first, _ := slices.BinarySearchFunc(t.recent, entry{id: lo}, byID)
	for _, e := range t.recent[first:] {
		if e.id > hi {
			break
		}
		visit(e)
	}
	if t.index.total.Count == 0 {
		return nil
	}
	err := t.index.each(t.folder, t.indexFile(), lo, hi, func(e entry) {
		if !slices.Contains(t.forgotten, e.off) {
			visit(e)
		}
	})
	return t.blame(err, entry{})
}

// eachIn calls visit for the entries in a range of blocks, in no particular order.
func (t table) eachIn(blocks Range, visit func(entry)) error {
	if !blocks.overlaps(t.index.blocks) {
		t.index = index{}
	}
	return t.each(0, math.MaxUint64, func(e entry) {
		if blocks.contains(e.block) {
			visit(e)
		}
	})
}

func (t *table) entries(blocks Range) (entries []entry, err error) {
	err = t.eachIn(blocks, func(e entry) { entries = append(entries, e) })
	return entries, err
}

// search returns the first entry for which match holds, among those that
// share an id with name.
func (t *table) search(name [32]byte, match func(entry) (bool, error)) (entry, error) {
	var candidates []entry
	if err := t.each(idOf(name), idOf(name), func(e entry) { candidates = append(candidates, e) }); err != nil {
		return entry{}, err
	}
	for _, e := range candidates {
		if ok, err := match(e); ok || err != nil {
			return e, err
		}
	}
	return entry{}, ErrNotFound
}

// find returns the entry for a name, without reading its body.
func (t *table) find(name [32]byte) (entry, error) {
	return t.search(name, func(e entry) (bool, error) {
		h, err := t.readHead(e)
		return h.name == name, err
	})
}

// get returns the entry for a name, and its body.
func (t *table) get(name [32]byte) (e entry, body []byte, err error) {
	e, err = t.search(name, func(e entry) (ok bool, err error) {
		var h head
		h, body, err = t.readBody(e)
		return h.name == name, err
	})
	return e, body, err
}

func (t *table) readHead(e entry) (head, error) {
	b, err := t.read(t.dataFile(), e.off, headSize)
	if err != nil {
		return head{}, t.blame(err, e)
	}
	h, ok := t.salt.parseHead(b)
	if !ok || idOf(h.name) != e.id {
		return head{}, t.blame(errCorrupt, e)
	}
	return h, nil
}

func (t *table) readBody(e entry) (head, []byte, error) {
	h, body, err := t.readFrame(t.dataFile(), e.off, e.size)
	if err == nil && idOf(h.name) != e.id {
		err = errCorrupt
	}
	return h, body, t.blame(err, e)
}

// reindex writes the table's index afresh.
func (t *table) reindex() (*table, error) {
	entries, err := t.entries(All)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(entries, byID)
	x, err := t.writeIndex(t.indexFile(), t.end, entries)
	return &table{folder: t.folder, id: t.id, end: t.end, total: x.total, index: x}, err
}
