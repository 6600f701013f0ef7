package store

import (
	"cmp"
	"math"

	"github.com/larchain/tracewell/internal/item"
)

// A scrubCursor is the first entry that the present pass has yet to check.
type scrubCursor struct {
	table tableID
	begun bool // on this table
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
		finished, err := s.scrubTable(t.id, &budget)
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

func (s *Store) scrubTable(id tableID, budget *int64) (finished bool, err error) {
	if s.scrubbed.table != id || !s.scrubbed.begun {
		s.scrubbed = scrubCursor{table: id, begun: true}
		if err := s.lookAgain(id); err != nil {
			return false, err
		}
	}
	return view(s, func() (finished bool, err error) {
		t, finished := s.table(id), true
		indexErr := t.each(s.scrubbed.id, math.MaxUint64, func(e entry) bool {
			if s.scrubbed.id, finished = e.id, *budget > 0; finished {
				if err = s.check(t, e); err == nil {
					*budget -= int64(e.size)
				}
			}
			return finished && err == nil
		})
		return finished, cmp.Or(err, indexErr)
	})
}

// lookAgain lists the frames of a table that were unreadable and no longer are.
func (s *Store) lookAgain(id tableID) error {
	if !s.table(id).unread {
		return nil
	}
	return s.change(func() error {
		if !s.table(id).unread { // It has been dropped meanwhile.
			return nil
		}
		return s.rebuild(id)
	})
}

// check reads an entry. For a bundle it also makes sure that the blobs, which
// a pass checks first, are still listed.
func (s *Store) check(t *table, e entry) error {
	if _, err := t.checkBody(e); err != nil || t.id.kind() != item.Bundle {
		return err
	}
	return s.checkBlobs(t, e)
}

func (s *Store) checkBlobs(t *table, e entry) error {
	blobs, err := t.blobsOf(e)
	for _, blob := range blobs {
		if _, err := s.table(blobTable(blob.Hash)).find(blob.Hash); err != nil {
			return t.blameBlob(err, e, blob.Hash)
		}
	}
	return err
}
