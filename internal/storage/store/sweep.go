package store

import (
	"bufio"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// errHeldBack says that a sweep would have to guess what unread bytes are.
var errHeldBack = errors.New("unread data holds the sweep back")

// sweepIfDue sweeps if enough may be gained, since a sweep reads the start of every bundle.
// One that unread data has held back is tried again when the amount of that has changed.
func (s *Store) sweepIfDue() error {
	if s.unswept == 0 {
		return nil
	}
	s.stopAwaiting()
	if st := s.Stats(); s.unswept < st.Bundles.Bytes/32 || s.heldBy != nil && *s.heldBy == st.Omissions {
		return nil
	}
	if err := s.settle(); err != nil {
		return err
	}
	err := s.sweep()
	switch s.heldBy = nil; {
	case errors.Is(err, errHeldBack):
		s.heldBy = new(s.omissions())
	case errors.Is(err, errArriving): // The next Tidy tries again.
	case err != nil:
		return err
	default:
		s.unswept = 0
	}
	return nil
}

// sweep frees the blobs that no bundle names. The journal must be empty.
func (s *Store) sweep() error {
	used, err := mending(s, s.usedBlobs)
	if err != nil {
		return err
	}
	// A file may have gone or come since the folder was last checked. Other faults may well be cured by a sweep.
	if _ = s.checkFolder(); s.unlisted() != nil {
		return s.unlisted()
	}
	if s.callRoll() != nil || s.Awaited() != "" {
		return errHeldBack
	}
	if len(s.grewAt) > 0 {
		return errArriving
	}
	var heldBack error
	for shard, ids := range used {
		switch err := s.sweepTable(tableOf(blobKind, item.Shard(shard)), ids); {
		case errors.Is(err, errHeldBack):
			heldBack = err
		case errors.Is(err, disk.ErrFull): // With no room to rewrite a file, it waits for the next sweep.
		case err != nil:
			return err
		}
	}
	return heldBack
}

// errNotListed refuses to rewrite a file of blobs that may have a used one, on the word of its index.
var errNotListed = errors.New("a blob that is used is not listed")

// sweepTable compacts a table of blobs. If that does not list one that is used, it first searches the whole file.
func (s *Store) sweepTable(id tableID, used []uint64) error {
	for searched := false; ; searched = true {
		_, err := mending(s, func() (struct{}, error) { return struct{}{}, s.compact(s.table(id), used, searched) })
		if !errors.Is(err, errNotListed) {
			return err
		}
		if err := s.relist(id); err != nil {
			return err
		}
	}
}

// usedBlobs returns, for each table of blobs, the ids that bundles name, in order. Bundles that are not listed count too.
func (s *Store) usedBlobs() (used [blobTables][]uint64, err error) {
	tidy := func(ids []uint64) []uint64 {
		slices.Sort(ids)
		return slices.Compact(ids)
	}
	note := func(t *table, e entry) error {
		blobs, err := t.blobsOf(e)
		for _, blob := range blobs {
			ids := &used[blobTable(blob.Hash).shard()]
			if len(*ids) == cap(*ids) {
				*ids = tidy(*ids)
				*ids = slices.Grow(*ids, len(*ids)/2)
			}
			*ids = append(*ids, idOf(blob.Hash))
		}
		return err
	}
	if strays := s.strays(); strays.unknown || len(strays.items) > 0 {
		return used, errHeldBack
	}
	for _, t := range s.troubledTables() {
		for _, o := range t.omitted {
			if t.id.kind() == item.Bundle && (o.mayHideItems() || o.cause < replaced && note(t, o.entry) != nil) {
				return used, errHeldBack
			}
		}
	}
	err = s.eachBundle(note)
	for i := range used {
		used[i] = tidy(used[i])
	}
	return used, err
}

// compact rewrites a table of blobs with only those that are used, if that frees a sixteenth of it.
func (s *Store) compact(t *table, used []uint64, searched bool) error {
	listed, err := t.entries(All)
	if err != nil {
		return err
	}
	var (
		keep []entry
		size int64
		kept = make([]bool, len(used))
	)
	for _, e := range listed {
		if i, ok := slices.BinarySearch(used, e.id); ok {
			keep, size, kept[i] = append(keep, e), size+int64(e.size), true
		}
	}
	switch {
	case t.hasUnread() && slices.Contains(kept, false):
		return errHeldBack
	case size >= t.end-t.end/16:
		return nil
	case !searched && slices.Contains(kept, false):
		return errNotListed
	case size == 0:
		return s.remove(t)
	}
	slices.SortFunc(keep, byOffset)
	copied := false
	err = disk.ReplaceWith(s.fs, t.dataFile, func(file *disk.Writer) error {
		if err := t.copyFrames(file, keep); err != nil {
			return err
		}
		copied = true
		return s.removeIndexes(t)
	})
	if !copied {
		return err
	}
	// Whether or not the rest worked, the file is whole. But it may be either, and have no index.
	next := s.emptyTable(t.id)
	if scanErr := s.publishRebuilt(next); scanErr != nil {
		next.end = t.end
		next.omitted, next.readErr = []omission{{entry: entry{size: int(t.end)}, cause: gap}}, scanErr
		s.publish(next)
		return errors.Join(err, scanErr)
	}
	return err
}

// copyFrames writes frames whose checksums have just passed.
func (t *table) copyFrames(file *disk.Writer, entries []entry) error {
	w := bufio.NewWriterSize(file, 256<<10)
	for _, e := range entries {
		frame := make([]byte, e.size)
		if _, _, err := t.readEntry(e, frame); err != nil {
			return t.blame(err, e)
		}
		if _, err := w.Write(frame); err != nil {
			return err
		}
	}
	return w.Flush()
}
