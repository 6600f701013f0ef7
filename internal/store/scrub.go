package store

import (
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/item"
)

// A scrubCursor is the first entry that the present pass has yet to check.
type scrubCursor struct {
	table tableID
	id    uint64
}

// Scrub checks about budget bytes of the store, going on from where the last
// call stopped, and forgets what is damaged. It stops early at the end of a
// pass over everything, and then reports true.
func (s *Store) Scrub(budget int64) (passed bool, err error) {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	for _, t := range s.allTables() {
		if t.id < s.scrubbed.table {
			continue
		}
		if t.id > s.scrubbed.table {
			s.scrubbed = scrubCursor{table: t.id}
		}
		finished, err := view(s, func() (bool, error) { return s.scrub(s.table(t.id), &budget) })
		if err != nil {
			// An unreadable file must not keep the others from being checked.
			s.scrubbed = scrubCursor{table: t.id + 1}
		}
		if err != nil || !finished {
			return false, err
		}
	}
	s.scrubbed = scrubCursor{}
	// Emptying the journal leaves no byte unchecked, and gives its room back.
	return true, s.change(s.settle)
}

func (s *Store) scrub(t *table, budget *int64) (finished bool, err error) {
	var entries []entry
	if err := t.each(s.scrubbed.id, math.MaxUint64, func(e entry) { entries = append(entries, e) }); err != nil {
		return false, err
	}
	slices.SortFunc(entries, byID)
	for _, e := range entries {
		if s.scrubbed.id = e.id; *budget <= 0 {
			return false, nil
		}
		if err := s.check(t, e); err != nil {
			return false, err
		}
		*budget -= int64(e.size)
	}
	return true, nil
}

// check reads an entry. For a bundle it also makes sure that the blobs, which
// a pass checks first, are still listed.
func (s *Store) check(t *table, e entry) error {
	if _, _, err := t.readBody(e); err != nil || t.id.kind() != item.Bundle {
		return err
	}
	blobs, err := t.blobsOf(e)
	for _, blob := range blobs {
		if _, err := s.table(blobTable(blob.Hash)).find(blob.Hash); err != nil {
			return t.blameBlob(err, e, blob.Hash)
		}
	}
	return err
}
