package store

import (
	"errors"
	"slices"
)

// statTable returns an unpublished table with no entries, whose end is the
// present size of its data file.
func (f *folder) statTable(id fileID) (t *table, err error) {
	t = f.emptyTable(id)
	t.end, err = f.sizeOf(t.dataFile)
	return t, err
}

// loadTable opens a table at startup: it reads the index, and scans the part of
// the data file that the index does not cover. An index that does not match the
// file is discarded. [Open] later rescans whatever is left unlisted.
func (s *Store) loadTable(id fileID) (*table, error) {
	t, err := s.statTable(id)
	if err != nil || t.end == 0 {
		return t, err
	}
	if t.index, t.unlisted, err = t.openIndex(); ignoreCorrupt(err) != nil {
		return nil, err
	}
	if t.index.covered > t.end || t.contradictsIndex() {
		t.index, t.unlisted, t.indexStale = noIndex, nil, true
		return t, nil
	}
	t.contents = t.index.contents
	var found []entry
	_, err = t.scanData(t.index.covered, t.end, func(e entry, body []byte) error {
		if body != nil {
			found = append(found, e)
		} else {
			s.damaged.Add(1)
			t.indexStale = true // so that the next Open does not count it again
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, id.byKey)

	// List only one frame for each id. A rescan finds out whether the others
	// are duplicates.
	t = t.with(slices.CompactFunc(found, func(a, b entry) bool { return a.id == b.id }), t.end)
	if len(t.unindexed) > maxUnindexedPerTable { // Write the index now: if all indexes were lost, the entries of all tables would not fit in memory.
		if indexed, err := t.reindex(); err == nil {
			return indexed, nil
		}
	}
	return t, nil
}

// contradictsIndex reports whether the data file differs from the one that was
// indexed, as it may after a backup is restored over the folder. It checks the
// heads of two entries from the index's first page. The files may match in
// places, so it picks the two that lie furthest apart.
func (t *table) contradictsIndex() bool {
	var page []entry
	err := t.eachIndexed(allKeys, func(e entry) bool {
		page = append(page, e)
		return len(page) < pageEntries
	})
	if err != nil || len(page) == 0 {
		return false // The first read of a damaged page rebuilds the index.
	}
	isWrong := func(e entry) bool {
		_, err := t.readHead(e)
		d, damaged := errors.AsType[*damage](err)
		return damaged && !d.unreadable
	}
	return isWrong(slices.MaxFunc(page, byOffset)) || isWrong(slices.MinFunc(page, byOffset))
}
