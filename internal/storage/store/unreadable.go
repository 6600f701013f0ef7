package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

// Unreadable bytes are tried again after an eighth of the time for which they
// have been unreadable, up to maxRescanWait.
const maxRescanWait = 5 * time.Minute

// retryUnreadable rescans the tables whose unreadable ranges are due another
// try, since read errors can be temporary.
func (s *Store) retryUnreadable() (err error) {
	for _, t := range s.tablesWithProblems() {
		if !t.hasUnreadable() || time.Now().Before(t.rescanAt) {
			continue
		}
		// A failed read may be slow, so a file that is still wholly unreadable
		// is only sampled.
		sampled := *s.table(t.id)
		if s.scheduleRescan(&sampled); t.badSectors || sampled.badSectors || errors.Is(sampled.readErr, errTransientRead) {
			err = cmp.Or(err, s.rescan(t.id))
		} else {
			s.publish(&sampled)
		}
	}
	return err
}

// scheduleRescan diagnoses an unpublished table's first unreadable range, and
// sets when to try it again, with backoff. If nothing is unreadable, it clears
// the read error.
func (s *Store) scheduleRescan(t *table) {
	if i := slices.IndexFunc(t.unlisted, unlistedRange.isUnreadable); i >= 0 {
		s.diagnose(t, t.unlisted[i].entry)
		t.unreadableSince = cmp.Or(t.unreadableSince, time.Now())
		t.rescanAt = time.Now().Add(min(time.Since(t.unreadableSince)/8, maxRescanWait))
	} else {
		t.readErr, t.unreadableSince = nil, time.Time{}
	}
}

// diagnose records in an unpublished table why the range e is unreadable, and
// whether the cause is bad sectors or affects the whole file.
func (s *Store) diagnose(t *table, e entry) {
	t.readErr = t.readError(e)
	t.badSectors = s.otherBytesReadable(t, e)
}

var errTransientRead = errors.New("a read has failed")

// readError probes each sector of e to get the disk's own error, for the
// operator. If every probe succeeds, the result matches errTransientRead.
func (t *table) readError(e entry) error {
	var err error
	for off := e.off; off < e.end() && err == nil; off = sectorEnd(off) {
		err = t.fs.ReadAt(t.dataFile, make([]byte, 1), off)
	}
	return fmt.Errorf("%s: %w", t.dataFile, cmp.Or(err, errTransientRead))
}

// otherBytesReadable reports whether bytes of t's file outside e can be read,
// which tells a bad sector from an unreadable file. For a file of one sector,
// it tries another table's file.
func (s *Store) otherBytesReadable(t *table, e entry) bool {
	gives := func(t *table, off int64) bool { return t.readData(make([]byte, 1), off) == nil }
	if t.end > sectorSize {
		return gives(t, 0) || gives(t, t.end-1) || gives(t, max(e.off-1, 0)) || gives(t, min(e.end(), t.end-1))
	}
	others := s.tablesWhere(func(other *table) bool { return other.id != t.id && other.total.Count > 0 && len(other.unlisted) == 0 })
	return len(others) > 0 && !errors.Is(t.readErr, fs.ErrPermission) && gives(others[0], 0)
}
