package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// Fault returns why the folder cannot be trusted with new items, or nil. It
// covers every writer of the folder, and does not wait for the disk. A fault
// ends once a [Store.Put] or a [Store.Tidy] finds the disk working.
func (s *Store) Fault() error { return cmp.Or(s.unlisted(), s.quota.Fault(), s.journal.fault()) }

// Writable returns nil if the store expects to take size more bytes of items.
// If there is no room, in its capacity or on the device, the error matches
// [disk.ErrFull]. Any other is its [Store.Fault].
func (s *Store) Writable(size int64) error {
	if err := s.Fault(); err != nil {
		return err
	}
	if size > s.Free() {
		return s.errFull()
	}
	return nil
}

func (s *Store) errFull() error {
	return fmt.Errorf("%w: the store has %v free", disk.ErrFull, disk.Bytes(s.Free()))
}

// unlisted returns why the folder as a whole could not be read when it was last
// tried, or nil. The store then forgets nothing, since a cable may only be
// loose, but it vouches for nothing either.
func (s *Store) unlisted() error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.listErr
}

// recover returns nil only if all that the store holds is durable, and the
// disk has taken a write since its last fault.
func (s *Store) recover() error {
	if s.Fault() == nil && !s.journal.mayBeTorn {
		return nil
	}
	if err := s.checkFolder(); err != nil {
		return err
	}
	if err := s.settle(); err != nil {
		return err
	}
	if err := s.journal.trial(); err != nil {
		return err
	}
	s.quota.ClearFault()
	return nil
}

// checkFolder learns how much room the device has, and whether the folder is
// still there with all its data. It forgets what is not, and lists what has come back.
func (s *Store) checkFolder() error {
	_, probeErr := s.quota.Probe()
	if probeErr == nil && s.isAsChecked() {
		return nil
	}
	s.checked = nil
	found, err := s.list()
	if err != nil {
		err = cmp.Or(probeErr, err)
	}
	s.mu.Lock()
	if (err == nil) != (s.listErr == nil) || found.foreign != s.foreign {
		s.version.Add(1)
	}
	s.listErr, s.foreign = err, found.foreign
	s.mu.Unlock()
	if err != nil {
		return err
	}
	if s.manifest.regain(found.manifests) {
		// It names what has been dropped meanwhile, and no drop can free room until it is saved.
		end := s.quota.Waive()
		_ = s.manifest.save() // The quota keeps the fault.
		end()
		for _, id := range slices.Sorted(s.manifest.tables()) {
			if files := found.filesOf(id); len(files) > 1 { // whose order it gives
				err = cmp.Or(err, s.relist(id, files))
			} else {
				err = cmp.Or(err, s.review(id))
			}
		}
		if err == nil {
			s.manifest.lost.Store(false)
			s.manifest.obsolete, s.manifest.dirty = s.manifest.others(found.manifests), true
			s.version.Add(1)
		}
	}
	if len(found.manifests)-len(s.manifest.others(found.manifests)) < len(s.manifest.copies) {
		s.manifest.dirty = true // Memory may have the last record.
		_ = s.manifest.save()   // The quota keeps the fault.
	}
	lostCode := false
	for _, id := range found.tables(s.tableIDs) {
		had := s.lookIn(id).total.Count
		err = cmp.Or(err, s.refresh(id, found.filesOf(id)))
		lostCode = lostCode || id.isCode() && s.lookIn(id).total.Count < had
	}
	if lostCode {
		s.loseCode()
	}
	if err == nil && (!s.manifest.lost.Load() || len(s.manifest.others(found.manifests)) == 0) {
		s.checked = &check{s.Version(), found.digest}
	}
	return cmp.Or(probeErr, err)
}

// A check is the state of the store and of its files when they last agreed.
type check struct{ version, digest uint64 }

// isAsChecked spares a store at rest the comparison of every table with its files.
func (s *Store) isAsChecked() bool {
	if s.checked == nil || s.checked.version != s.Version() {
		return false
	}
	var digest uint64
	err := s.fs.Walk(func(name string, size int64) { digest += digestOfFile(name, size) })
	return err == nil && digest == s.checked.digest
}

func (s *Store) tableIDs(yield func(tableID) bool) {
	for g := range s.tableMetas(0, lastTable) {
		if !yield(g.id) {
			return
		}
	}
}

// refresh lists a table afresh if files, which it has on the disk, are not those that it knows.
func (s *Store) refresh(id tableID, files []segment) error {
	known := s.lookIn(id).files()
	isNew := func(f segment) bool { return !slices.Contains(known, f) }
	if len(files) == len(known) && !slices.ContainsFunc(files, isNew) {
		return nil
	}
	// What a refused write has left is not the store's data.
	if len(s.journal.refused) > 0 {
		if err := s.settle(); err != nil {
			return err
		}
	}
	t, err := s.survey(id, files)
	if err != nil || slices.Equal(t.files(), known) {
		return err
	}
	for _, f := range t.files() {
		if name := s.name(fileID{id, f.gen}); isNew(f) {
			// Whoever put it there may have synced nothing. A file that cannot even be opened is listed too, as unread.
			s.quota.Notice(name, f.size)
			err = errors.Join(err, s.fs.Sync(name), s.fs.SyncDir())
		}
	}
	s.stretch()
	defer s.stretch() // The indexes need room too, once the items are listed.
	had := s.lookIn(id).total.Count
	if err = errors.Join(err, s.relist(id, files)); s.lookIn(id).total.Count < had {
		s.damaged.Add(1)
	}
	return err
}
