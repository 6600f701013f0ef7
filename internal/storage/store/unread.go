package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"
)

const (
	// badForGood is how long a disk that gives other bytes must refuse some, before nothing waits for them.
	badForGood = time.Hour
	// What is unread is tried again after an eighth of the time that it has been so, up to longestWait.
	longestWait = 5 * time.Minute
)

// reviewDue reviews the tables whose unread bytes are due another try.
func (s *Store) reviewDue() (err error) {
	for _, t := range s.troubledTables() {
		if !t.hasUnread() || time.Now().Before(t.reviewAt) {
			continue
		}
		// A failed read may be slow, so a file that still gives nothing is only sampled.
		sampled := *s.table(t.id)
		sampled.omitted = slices.Clone(sampled.omitted)
		if s.ageUnread(&sampled); t.spotty || sampled.spotty || errors.Is(sampled.readErr, errPassed) {
			err = cmp.Or(err, s.review(t.id))
		} else {
			s.publish(&sampled)
		}
	}
	return err
}

// ageUnread works out which of an unpublished table's unread bytes are bad for good, and when to try them again.
func (s *Store) ageUnread(t *table) {
	now, wait := time.Now(), longestWait
	t.readErr = nil
	for i := range t.omitted {
		o := &t.omitted[i]
		if !o.unread() {
			continue
		}
		if t.readErr == nil {
			s.diagnose(t, o.entry)
		}
		if o.since.IsZero() {
			o.since = now
		}
		age := now.Sub(o.since)
		o.lasting = t.spotty && age >= badForGood
		wait = min(wait, age/8)
	}
	t.reviewAt = now.Add(wait)
}

// diagnose finds out, for an unpublished table, why and how widely the disk refuses bytes, of which e is some.
func (s *Store) diagnose(t *table, e entry) {
	t.readErr = t.refusal(e)
	t.spotty = s.readsAround(t, e)
}

var errPassed = errors.New("a read has failed")

// refusal returns the disk's own reason for not giving some bytes.
func (t *table) refusal(e entry) error {
	for off := e.off; off < e.end(); off = sectorEnd(off) {
		if err := t.fs.ReadAt(t.dataFile, make([]byte, 1), off); err != nil {
			return fmt.Errorf("%s: %w", t.dataFile, err)
		}
	}
	return fmt.Errorf("%s: %w", t.dataFile, errPassed)
}

// readsAround reports whether the disk gives other bytes of a file. For a file of one sector, any other file stands in.
func (s *Store) readsAround(t *table, e entry) bool {
	gives := func(t *table, off int64) bool {
		return 0 <= off && off < t.end && t.readAt(t.dataFile, make([]byte, 1), off) == nil
	}
	if t.end > sectorSize {
		return gives(t, 0) || gives(t, t.end-1) || gives(t, e.off-1) || gives(t, e.end())
	}
	other := s.untroubledTable(t.id)
	return other != nil && !errors.Is(t.readErr, fs.ErrPermission) && gives(other, 0)
}

// untroubledTable returns any table but one that lists something and omits nothing, or nil.
func (s *Store) untroubledTable(but tableID) *table {
	for g := range s.gists(0, lastTable) {
		if g.id == but || g.total.Count == 0 {
			continue
		}
		if t := s.lookIn(g.id); t != noTable && len(t.omitted) == 0 {
			return t
		}
	}
	return nil
}
