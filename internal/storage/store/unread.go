package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"
)

// What is unread is tried again after an eighth of the time that it has been so, up to longestWait.
const longestWait = 5 * time.Minute

// reviewDue reviews the tables whose unread bytes are due another try, and once those that have just seemed damaged:
// a file that is being copied over does, and may have its old size again by the time that the folder is checked.
func (s *Store) reviewDue() (err error) {
	for _, id := range slices.Sorted(maps.Keys(s.suspect)) {
		if t := s.lookIn(id); !t.whole() && !t.hasUnread() {
			err = cmp.Or(err, s.review(id))
		}
		delete(s.suspect, id)
	}
	for _, t := range s.troubledTables() {
		if !t.hasUnread() || time.Now().Before(t.reviewAt) {
			continue
		}
		// A failed read may be slow, so a file that still gives nothing is only sampled.
		sampled := *s.table(t.id)
		if s.ageUnread(&sampled); t.badSectors || sampled.badSectors || errors.Is(sampled.readErr, errPassed) {
			err = cmp.Or(err, s.review(t.id))
		} else {
			s.publish(&sampled)
		}
	}
	return err
}

// ageUnread works out when to try an unpublished table's unread bytes again.
func (s *Store) ageUnread(t *table) {
	if i := slices.IndexFunc(t.omitted, omission.unread); i >= 0 {
		s.diagnose(t, t.omitted[i].entry)
		t.unreadSince = cmp.Or(t.unreadSince, time.Now())
		t.reviewAt = time.Now().Add(min(time.Since(t.unreadSince)/8, longestWait))
	} else {
		t.readErr, t.unreadSince = nil, time.Time{}
	}
}

// diagnose finds out, for an unpublished table, why and how widely the disk refuses bytes, of which e is some.
func (s *Store) diagnose(t *table, e entry) {
	t.readErr = t.refusal(e)
	t.badSectors = s.readsAround(t, e)
}

var errPassed = errors.New("a read has failed")

// refusal returns the disk's own reason for not giving some bytes.
func (t *table) refusal(e entry) error {
	name, at := t.place(e.off)
	for off := at; off < at+int64(e.size); off = sectorEnd(off) {
		if err := t.fs.ReadAt(name, make([]byte, 1), off); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return fmt.Errorf("%s: %w", name, errPassed)
}

// readsAround reports whether the disk gives other bytes of a file. For a file of one sector, any other file stands in.
func (s *Store) readsAround(t *table, e entry) bool {
	gives := func(t *table, off int64) bool { return t.readData(make([]byte, 1), off) == nil }
	for base, f := range t.extents() {
		if end := base + f.size; base <= e.off && e.off < end && f.size > sectorSize {
			return gives(t, base) || gives(t, end-1) || gives(t, max(e.off-1, base)) || gives(t, min(e.end(), end-1))
		}
	}
	other := s.untroubledTable(t.id)
	return other != nil && !errors.Is(t.readErr, fs.ErrPermission) && gives(other, 0)
}

// untroubledTable returns any table but one that lists something and omits nothing, or nil.
func (s *Store) untroubledTable(but tableID) *table {
	for g := range s.tableMetas(0, lastTable) {
		if g.id == but || g.total.Count == 0 {
			continue
		}
		if t := s.lookIn(g.id); t != noTable && len(t.omitted) == 0 {
			return t
		}
	}
	return nil
}
