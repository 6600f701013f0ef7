package store

import (
	"slices"
)

// A scrubCursor is the first byte that the present pass has yet to check.
type scrubCursor struct {
	table fileID
	begun bool // on this table
	off   int64
}

// Scrub verifies about budget bytes of the store, going on from where the last
// call stopped, and unlists what is damaged, so that repair replaces it before
// a client needs it. It stops early at the end of a pass over everything, and
// then reports true.
func (s *Store) Scrub(budget int64) (passed bool, err error) {
	s.scrubbing.Lock()
	defer s.scrubbing.Unlock()
	for _, t := range s.tablesWhere(func(t *table) bool { return byFile(t.id, s.scrubbed.table) >= 0 }) {
		finished, err := s.scrubTable(t.id, &budget)
		if err != nil {
			// An unreadable file must not keep the others from being checked.
			s.scrubbed = scrubCursor{table: fileID{t.id.scope, t.id.gen + 1}}
		}
		if err != nil || !finished {
			return false, err
		}
	}
	s.scrubbed = scrubCursor{}
	// Emptying the journal leaves no byte unchecked, and gives its room back.
	return true, s.withWriteLock(s.flushJournal)
}

// scrubTable verifies one table's frames from the cursor on, checks that their
// blobs exist, and subtracts the bytes covered from budget. It first rescans a
// table that has unlisted bytes. It reports whether it reached the file's end.
func (s *Store) scrubTable(id fileID, budget *int64) (finished bool, err error) {
	if s.scrubbed.table != id || !s.scrubbed.begun {
		s.scrubbed = scrubCursor{table: id, begun: true}
		if !s.table(id).fullyListed() {
			if err := s.withWriteLock(func() error { return s.rescan(id) }); err != nil {
				return false, err
			}
		}
	}
	return readOptimistic(s, func() (finished bool, err error) {
		t, end := s.table(id), s.scrubbed.off+max(*budget, 0)
		var entries []entry
		err = t.eachIn(allShards, All, func(e entry) {
			if s.scrubbed.off <= e.off && e.off < end {
				entries = append(entries, e)
			}
		})
		if err == nil {
			err = t.readFrames(entries, func(e entry, _ head, _ []byte) error {
				if id.needsCode() {
					if err := s.checkBlobs(t, e); err != nil {
						return err
					}
				}
				*budget -= e.end() - s.scrubbed.off
				s.scrubbed.off = e.end()
				return nil
			})
		}
		if err != nil {
			return false, err
		}
		*budget -= max(min(end, t.end)-s.scrubbed.off, 0)
		s.scrubbed.off = max(s.scrubbed.off, end)
		return s.scrubbed.off >= t.end, nil
	})
}

// runSize is how much a bulk read or write takes at once: enough to make the
// cost of each call negligible.
const runSize = 128 << 10

// readFrames reads and checks the frames at entries, and calls visit with each.
// It goes in order of offset, so that a disk need not seek, and reads
// neighbouring frames with one call.
func (t *table) readFrames(entries []entry, visit func(e entry, h head, frame []byte) error) (err error) {
	slices.SortFunc(entries, byOffset)
	for len(entries) > 0 && err == nil {
		start, n := entries[0].off, 1
		for n < len(entries) && entries[n].end()-start <= runSize {
			n++
		}
		run := getBuffer(int(entries[n-1].end() - start))
		readErr := t.fs.ReadAt(t.dataFile, run.b, start)
		for i := 0; i < n && err == nil; i++ {
			var h head
			e := entries[i]
			frame := run.b[e.off-start:][:e.size]
			if h, _, err = t.salt.parseFrame(frame); readErr != nil || err != nil || idOf(h.name) != e.id {
				h, _, err = t.readEntry(e, frame) // Read it alone, to find which frame is bad, and how.
			}
			if err = t.asDamage(err, e); err == nil {
				err = visit(e, h, frame)
			}
		}
		run.release()
		entries = entries[n:]
	}
	return err
}

// checkBlobs returns a [damage] if the item at e needs a blob that the store
// lacks.
func (s *Store) checkBlobs(t *table, e entry) error {
	blobs, err := t.blobsOf(e)
	for _, blob := range blobs {
		if _, err := s.blobHead(t.id.shardOf(e), blob.Hash); err != nil {
			return t.asMissingBlob(err, e, blob.Hash)
		}
	}
	return err
}
