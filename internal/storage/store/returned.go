package store

import (
	"errors"
	"maps"
	"time"
)

// A data file that is longer than its table has bytes that this process has neither written nor read: it has been put
// back while the store was open. Whatever writes to a file, or removes one, first takes those in.

// copyPause is how long such a file must keep its size before it is written to, since a copy may still be under way.
const copyPause = 15 * time.Second

var errArriving = errors.New("another program is putting a data file back")

// takeBack lists a table afresh if its file is longer than it.
func (s *Store) takeBack(t *table) error {
	size, err := s.sizeOf(t.dataFile)
	if err != nil || size <= t.end {
		return err
	}
	// What a refused write has left is no returned data.
	if err := s.settle(); err != nil {
		return err
	}
	if size, err = s.sizeOf(t.dataFile); err != nil || size <= s.table(t.id).end {
		return err
	}
	s.quota.Notice(t.dataFile, size)
	// The other program may have synced nothing. A file that cannot even be opened is listed too, as unread.
	err = errors.Join(s.fs.Sync(t.dataFile), s.fs.SyncDir(), s.relist(t.id))
	s.grewAt[t.id] = time.Now()
	return err
}

// takeBackAll is takeBack for tables that are in order, and so have the blobs first.
func (s *Store) takeBackAll(ids []tableID) (err error) {
	maps.DeleteFunc(s.grewAt, func(_ tableID, at time.Time) bool { return time.Since(at) >= copyPause })
	for i := 0; i < len(ids) && err == nil; i++ {
		err = s.takeBack(s.table(ids[i]))
	}
	return err
}

// mayAppend returns nil if frames can go at the end of a table.
func (s *Store) mayAppend(t *table) error {
	if err := s.takeBack(t); err != nil {
		return err
	}
	if at, grew := s.grewAt[t.id]; grew && time.Since(at) < copyPause {
		return errArriving
	}
	return nil
}
