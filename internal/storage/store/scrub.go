package store

import (
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
)

// A scrubCursor is the first byte that the present pass has yet to check.
type scrubCursor struct {
	table tableID
	begun bool // on this table
	off   int64
}

// A ScrubPlace is how far a pass has come. The zero place is its start.
type ScrubPlace struct {
	Table  uint32
	Offset int64
}

// ScrubPlace returns where the next [Store.Scrub] goes on.
func (s *Store) ScrubPlace() ScrubPlace {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	return ScrubPlace{uint32(s.scrubbed.table), s.scrubbed.off}
}

// ResumeScrub makes the next [Store.Scrub] go on from where an earlier run had come. Any place is safe.
func (s *Store) ResumeScrub(from ScrubPlace) {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	s.scrubbed = scrubCursor{table: min(tableID(from.Table), lastTable), begun: from.Offset > 0, off: from.Offset}
}

// Scrub checks about budget bytes of the store, going on from where the last
// call stopped, and forgets what is damaged. It stops early at the end of a
// pass over everything, and then reports true.
func (s *Store) Scrub(budget int64) (passed bool, err error) {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	for t := range s.tableMetas(s.scrubbed.table, lastTable) {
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
		if !s.table(id).whole() {
			if err := s.change(func() error { return s.review(id) }); err != nil {
				return false, err
			}
		}
	}
	return view(s, func() (finished bool, err error) {
		t, end := s.table(id), s.scrubbed.off+max(*budget, 0)
		// Entries are checked in the order in which they lie, so that a disk need not seek.
		var entries []entry
		err = t.eachIn(All, func(e entry) {
			if s.scrubbed.off <= e.off && e.off < end {
				entries = append(entries, e)
			}
		})
		slices.SortFunc(entries, byOffset)
		for hasBlob := s.blobFinder(id.shard()); err == nil && len(entries) > 0; {
			entries, err = s.scrubSpan(t, entries, hasBlob, budget)
		}
		if err != nil {
			return false, err
		}
		*budget -= max(min(end, t.end)-s.scrubbed.off, 0)
		s.scrubbed.off = max(s.scrubbed.off, end)
		return s.scrubbed.off >= t.end, nil
	})
}

// scrubSpan checks the first entries with one read, and returns the rest. For
// a bundle it also makes sure that the blobs are still listed. Their bytes are checked with their own tables.
func (s *Store) scrubSpan(t *table, entries []entry, hasBlob func(item.BlobHash) (bool, error), budget *int64) ([]entry, error) {
	start, n := entries[0].off, 1
	for n < len(entries) && entries[n].end()-start <= spanSize {
		n++
	}
	span := borrow(int(entries[n-1].end() - start))
	defer span.release()
	name, at := t.place(start)
	readErr := s.fs.ReadAt(name, span.b, at)
	var rec parsed
	isUnlisted := func(blob item.PackedBlob) bool {
		listed, _ := hasBlob(blob.Hash) // checkBlobs meets the error again
		return !listed
	}
	for _, e := range entries[:n] {
		h, body, err := s.salt.parseFrame(span.b[e.off-start:][:e.size])
		isParsed := false
		if readErr != nil || err != nil || idOf(h.name) != e.id {
			_, err = t.checkBody(e) // finds out which entry is at fault, and how
		} else if isParsed = !t.id.isCode() && rec.parse(s.salt, body) == nil; isParsed && s.config.Scrubbed != nil {
			s.config.Scrubbed(e.block, rec.Stub)
		}
		if err == nil && t.id.needsCode() && (!isParsed || slices.ContainsFunc(rec.blobs, isUnlisted)) {
			err = s.checkBlobs(t, e)
		}
		if err != nil {
			return nil, err
		}
		*budget -= e.end() - s.scrubbed.off
		s.scrubbed.off = e.end()
	}
	return entries[n:], nil
}

func (s *Store) checkBlobs(t *table, e entry) error {
	blobs, err := t.blobsOf(e)
	for _, blob := range blobs {
		if _, err := s.blobHead(t.id.shard(), blob.Hash); err != nil {
			return t.blameBlob(err, e, blob.Hash)
		}
	}
	return err
}
