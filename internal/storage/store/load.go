package store

import (
	"errors"
	"slices"
)

// loadTable opens a table's index, and scans the data that follows it.
func (f *folder) loadTable(id tableID) (*table, error) {
	x, err := f.openIndex(f.file(id, "index"))
	if ignoreCorrupt(err) != nil {
		return nil, err
	}
	t, err := f.scanTable(id, x)
	if _, damaged := errors.AsType[*damage](err); damaged {
		return f.rebuildTable(id)
	}
	return t, err
}

// rebuildTable builds a table from the sound frames of its data alone.
func (f *folder) rebuildTable(id tableID) (*table, error) {
	t, err := f.scanTable(id, index{})
	if err == nil {
		t.stale = true
	}
	return t, err
}

// scanTable builds a table from an index, which may be empty, and the sound
// frames that it does not cover.
func (f *folder) scanTable(id tableID, x index) (*table, error) {
	t := f.emptyTable(id)
	t.index, t.total = x, x.total
	var err error
	if t.end, err = f.sizeOf(t.dataFile); err != nil {
		return nil, err
	}
	if x.covered > t.end {
		return nil, t.blame(errCorrupt, entry{})
	}
	var found []entry
	unread, err := f.scan(t.dataFile, x.covered, t.end, func(off int64, h head, body []byte) error {
		if body != nil {
			found = append(found, entry{idOf(h.name), h.block, off, h.size})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	t.unread = x.unread || unread
	slices.SortFunc(found, byID)

	// Of two frames with one name, the earlier was damaged and fetched again. It
	// is not in the index, since a stale one is written before its file grows.
	latest := found[:0]
	for i, e := range found {
		if !slices.ContainsFunc(sharingID(found[i:]), func(later entry) bool { return t.sameName(e, later) }) {
			latest = append(latest, e)
		}
	}
	return t.with(latest, t.end), nil
}

// sharingID returns the entries that follow the first and have its id.
func sharingID(entries []entry) []entry {
	end := 1
	for end < len(entries) && entries[end].id == entries[0].id {
		end++
	}
	return entries[1:end]
}

// sameName reports whether two frames have one name. If it cannot tell, both
// stay listed until a read finds out which is damaged.
func (t *table) sameName(a, b entry) bool {
	first, errA := t.readHead(a)
	second, errB := t.readHead(b)
	return errA == nil && errB == nil && first.name == second.name
}
