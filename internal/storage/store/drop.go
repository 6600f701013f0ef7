package store

import (
	"bufio"
	"cmp"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// Drop removes shards, and frees their room. Blobs that nothing uses any more
// are freed as soon as there are enough of them to be worth the work.
func (s *Store) Drop(shards ...item.Shard) error {
	return s.change(func() error {
		if err := s.drop(shards); err != nil {
			return err
		}
		// A sweep reads the start of every bundle.
		if s.unswept == 0 || s.unswept < s.Stats().Bundles.Bytes/32 {
			return nil
		}
		return s.sweep()
	})
}

func (s *Store) drop(shards []item.Shard) error {
	// A replay of the journal would bring parts of the files back.
	if err := s.settle(); err != nil {
		return err
	}
	clear(s.stranded)
	var tables []*table
	for _, t := range s.allTables() {
		if t.id.kind() != blobKind && slices.Contains(shards, t.id.shard()) {
			tables = append(tables, t)
			if t.id.kind() == item.Bundle {
				s.unswept += t.end
			}
		}
	}
	return s.remove(tables...)
}

// remove deletes tables, whose files the journal must not mention.
func (s *Store) remove(tables ...*table) error {
	if err := s.removeIndexes(tables...); err != nil {
		return err
	}
	for _, t := range tables {
		if err := disk.IgnoreMissing(s.fs.Remove(t.dataFile)); err != nil {
			return err
		}
		s.mu.Lock()
		delete(s.tables, t.id)
		s.mu.Unlock()
		s.version.Add(1)
	}
	return s.fs.SyncDir()
}

// removeIndexes makes sure that no index outlives the data that it describes.
func (s *Store) removeIndexes(tables ...*table) error {
	for _, t := range tables {
		if err := disk.IgnoreMissing(s.fs.Remove(t.indexFile)); err != nil {
			return err
		}
	}
	return s.fs.SyncDir()
}

// sweep frees the blobs that no bundle names. The journal must be empty.
func (s *Store) sweep() error {
	used, err := mending(s, s.usedBlobs)
	if err != nil {
		return err
	}
	for shard := range item.Shard(blobTables) {
		id := tableOf(blobKind, shard)
		entries, err := mending(s, func() ([]entry, error) { return s.table(id).entries(All) })
		if err != nil {
			return err
		}
		entries = slices.DeleteFunc(entries, func(e entry) bool {
			_, ok := slices.BinarySearch(used, e.id)
			return !ok
		})
		// With no room to rewrite a file, it waits for the next sweep.
		if err := s.compact(s.table(id), entries); err != nil && !errors.Is(err, disk.ErrFull) {
			return err
		}
	}
	s.unswept = 0
	return nil
}

// usedBlobs returns the ids of the blobs that bundles name, in order.
func (s *Store) usedBlobs() ([]uint64, error) {
	var ids []uint64
	tidy := func() {
		slices.Sort(ids)
		ids = slices.Compact(ids)
	}
	err := s.eachBundle(func(t *table, e entry) error {
		blobs, err := t.blobsOf(e)
		if len(ids)+len(blobs) > cap(ids) {
			tidy()
			ids = slices.Grow(ids, len(ids)/2+len(blobs))
		}
		for _, blob := range blobs {
			ids = append(ids, idOf(blob.Hash))
		}
		return err
	})
	tidy()
	return ids, err
}

// compact rewrites a table with only the entries in keep, if that frees a
// sixteenth of it.
func (s *Store) compact(t *table, keep []entry) error {
	var size int64
	for _, e := range keep {
		size += int64(e.size)
	}
	if size >= t.end-t.end/16 {
		return nil
	}
	if size == 0 {
		return s.remove(t)
	}
	if err := s.removeIndexes(t); err != nil {
		return err
	}
	slices.SortFunc(keep, func(a, b entry) int { return cmp.Compare(a.off, b.off) })
	err := disk.ReplaceWith(s.fs, t.dataFile, func(file *disk.Writer) error {
		w := bufio.NewWriterSize(file, 256<<10)
		for _, e := range keep {
			frame, err := s.read(t.dataFile, e.off, e.size)
			if ignoreCorrupt(err) != nil {
				return err
			}
			if _, err := w.Write(frame); err != nil {
				return err
			}
		}
		return w.Flush()
	})
	// Whether or not that worked, the file is whole, and has no index.
	next, scanErr := s.rebuildTable(t.id)
	if scanErr == nil {
		s.publish(next)
	}
	return errors.Join(err, scanErr)
}
