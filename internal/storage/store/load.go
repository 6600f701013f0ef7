package store

import (
	"errors"
	"math"
	"slices"
)

// loadTable opens a table's index, and scans the data that follows
// it. What is not listed then is left to a review.
func (s *Store) loadTable(id tableID, files []segment) (*table, error) {
	t, err := s.survey(id, files)
	if err != nil || t.dataFile == "" {
		return t, err
	}
	if t.index, t.omitted, err = s.openIndex(t.indexFile(), t.indexSalt()); ignoreCorrupt(err) != nil {
		return nil, err
	}
	if t.index.covered > t.end || t.beliesIndex() {
		t.index, t.omitted, t.stale = noIndex, nil, true
		return t, nil
	}
	t.total, t.blocks = t.index.total, t.index.blocks
	var found []entry
	_, err = t.scanData(t.index.covered, t.end, func(e entry, body []byte) error {
		if body != nil {
			found = append(found, e)
		} else {
			s.damaged.Add(1)
			t.stale = true // so that the next start does not count it again
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(found, byID)

	// Of frames that share an id, a review finds out which are copies.
	return t.with(slices.CompactFunc(found, func(a, b entry) bool { return a.id == b.id }), t.end), nil
}

// beliesIndex reports whether the data file may be another than was indexed, as after a restore over the folder.
// Two such files may be alike in places, so of the entries on the first page it looks for the two that lie furthest apart.
func (t *table) beliesIndex() bool {
	var page []entry
	err := t.eachIndexed(0, math.MaxUint64, func(e entry) bool {
		page = append(page, e)
		return len(page) < pageEntries
	})
	if err != nil || len(page) == 0 {
		return false // Whoever reads a damaged page has it rebuilt.
	}
	isWrong := func(e entry) bool {
		_, err := t.readHead(e)
		d, damaged := errors.AsType[*damage](err)
		return damaged && !d.unreadable
	}
	return isWrong(slices.MaxFunc(page, byOffset)) || isWrong(slices.MinFunc(page, byOffset))
}
