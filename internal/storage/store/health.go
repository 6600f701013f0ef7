package store

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/storage/disk"
)

// Fault returns why the folder cannot be trusted with new items, or nil. It
// covers every writer of the folder, and does not wait for the disk. A fault
// ends once a [Store.Put] or a [Store.Tidy] finds the disk working.
func (s *Store) Fault() error { return cmp.Or(s.folderError(), s.quota.Fault(), s.journal.fault()) }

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

// folderError returns why the folder could not be listed at the last check, or
// nil. During such an error the store unlists nothing, since a cable may only
// be loose, but it reports no items as held either.
func (s *Store) folderError() error { return s.lastCheck.Load().err }

// A folderCheck is the result of listing the folder: an error, or else the name
// of any data file that belongs to another store.
type folderCheck struct {
	err     error
	foreign string
}

// recoverFromFault tries to end a disk fault: it checks the folder, replays and
// empties the journal, and makes a test write. It returns nil only if all that
// the store holds is durable, and the disk has accepted a write since its last
// fault.
func (s *Store) recoverFromFault() error {
	if s.Fault() == nil && !s.journal.needsReplay {
		return nil
	}
	if err := s.checkFolder(); err != nil {
		return err
	}
	if err := s.flushJournal(); err != nil {
		return err
	}
	if err := s.journal.testWrite(); err != nil {
		return err
	}
	s.quota.ClearFault()
	return nil
}

// checkFolder notices changes made behind the store's back. It measures the
// device's free room, and compares the folder with the catalog: it unlists what
// has vanished, lists what has been restored, and saves the manifest again if a
// copy is gone.
func (s *Store) checkFolder() error {
	_, probeErr := s.quota.Probe()
	found, err := s.list()
	if err != nil {
		err = cmp.Or(probeErr, err)
	}
	if last := s.lastCheck.Swap(&folderCheck{err, found.foreign}); (err == nil) != (last.err == nil) || found.foreign != last.foreign {
		s.version.Add(1)
	}
	if err != nil {
		return err
	}
	if s.manifest.recoverLost(found.manifests) {
		for _, id := range s.manifest.tables() {
			err = cmp.Or(err, s.rebuildTable(id))
		}
		if err == nil {
			s.manifest.lost.Store(false)
			s.manifest.obsolete, s.manifest.dirty = s.manifest.others(found.manifests), true
			s.version.Add(1)
		}
	}
	if len(found.manifests)-len(s.manifest.others(found.manifests)) < len(s.manifest.copies) {
		s.manifest.dirty = true // Memory may have the only copy left.
		_ = s.manifest.save()   // The quota records any fault.
	}
	lostCode := false
	for _, id := range found.tables(s.ids) {
		had := s.lookup(id).total.Count
		err = cmp.Or(err, s.rebuildIfResized(id, found.data[id]))
		lostCode = lostCode || id.isCode() && s.lookup(id).total.Count < had
	}
	if lostCode {
		for _, t := range s.tablesWhere(func(t *table) bool { return t.id.needsCode() }) {
			err = cmp.Or(err, s.unlistIfBlobMissing(t.id))
		}
	}
	return cmp.Or(probeErr, err)
}

// rebuildIfResized rebuilds a table if its file, just seen with this size, is
// no longer as long as the table says. That happens when a file is deleted,
// truncated or restored from a backup.
func (s *Store) rebuildIfResized(id fileID, size int64) error {
	if size == s.lookup(id).end {
		return nil
	}
	// Undo any failed write first, since its bytes are not the store's data.
	if len(s.journal.failedWrites) > 0 {
		if err := s.flushJournal(); err != nil {
			return err
		}
	}
	t, err := s.statTable(id)
	if err != nil || t.end == s.lookup(id).end {
		return err
	}
	if t.end > 0 {
		// Whoever restored the file may not have synced it. A file that cannot
		// even be opened still gets a table, which records it as unreadable.
		s.quota.ChargeExternal(t.dataFile, t.end)
		err = errors.Join(s.fs.Sync(t.dataFile), s.fs.SyncDir())
	}
	had := s.lookup(id).total.Count
	if err = errors.Join(err, s.rebuildTable(id)); s.lookup(id).total.Count < had {
		s.damaged.Add(1)
	}
	return err
}

// unlistIfBlobMissing checks every item of a table, and unlists each one that
// needs a blob that is gone. It runs after a file of blobs has been lost, so
// that the peer stops claiming bundles that it cannot serve.
func (s *Store) unlistIfBlobMissing(id fileID) error {
	entries, err := retryOnDamage(s, func() ([]entry, error) { return s.table(id).entries(allShards) })
	for i := 0; i < len(entries) && err == nil; i++ {
		_, err = retryOnDamage(s, func() (listed bool, err error) {
			t := s.table(id)
			if listed, err = t.lists(entries[i]); listed {
				err = s.checkBlobs(t, entries[i])
			}
			return listed, err
		})
	}
	return err
}
