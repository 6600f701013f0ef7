package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/proof/item"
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
	if s.Fault() == nil && !s.journal.doubtful {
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
	short, long, err := s.misfits()
	if err != nil {
		err = cmp.Or(probeErr, err)
	}
	s.mu.Lock()
	if (err == nil) != (s.listErr == nil) {
		s.version.Add(1)
	}
	s.listErr = err
	s.mu.Unlock()
	if err != nil {
		return err
	}
	lostBlobs := false
	var saved map[item.Shard]muster
	if len(short) > 0 {
		saved = maps.Collect(musters(s.roll))
	}
	for _, id := range short {
		had := s.table(id)
		s.damaged.Add(1)
		if err = cmp.Or(err, s.relist(id)); id.kind() == item.Bundle {
			s.awaitLost(had, saved[id.shard()])
		}
		lostBlobs = lostBlobs || id.kind() == blobKind
	}
	if err = cmp.Or(err, s.takeBackAll(long)); lostBlobs {
		err = cmp.Or(err, s.strandBundles())
	}
	return cmp.Or(probeErr, err)
}

// misfits returns, in order, the tables whose files have gone or been cut, and those whose files are longer. The caller is the writer.
func (s *Store) misfits() (short, long []tableID, err error) {
	var whole []tableID
	err = s.fs.Walk(func(name string, size int64) {
		if !strings.HasSuffix(name, ".data") {
			return
		}
		// Only the writer changes the catalog, so it needs no lock.
		if id, ok := tableNamed(name); ok && name == s.file(id, "data") {
			end := s.tables.gist(id).end
			if size >= end {
				whole = append(whole, id)
			}
			if size > end {
				long = append(long, id)
			}
		}
	})
	slices.Sort(whole)
	for g := range s.gists(0, lastTable) {
		if _, ok := slices.BinarySearch(whole, g.id); !ok && g.end > 0 {
			short = append(short, g.id)
		}
	}
	slices.Sort(long)
	return short, long, err
}

// strandBundles sets aside every bundle that lacks a blob.
func (s *Store) strandBundles() error {
	return s.eachBundle(func(t *table, e entry) error {
		_, err := mending(s, func() (struct{}, error) {
			if listed, err := s.table(t.id).lists(e); !listed {
				return struct{}{}, err
			}
			return struct{}{}, s.checkBlobs(t, e)
		})
		return err
	})
}
