package store

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A badSector is a disk on which one sector of one file can neither be read
// nor be written in part, until the file is emptied or replaced.
type badSector struct {
	disk.FS
	name string
	off  int64
}

func (d *badSector) hits(name string, from, to int64) bool {
	return name == d.name && from < d.off+sectorSize && d.off < to
}

func (d *badSector) heal(name string) {
	if name == d.name {
		d.name = ""
	}
}

func (d *badSector) ReadAt(name string, p []byte, off int64) error {
	if d.hits(name, off, off+int64(len(p))) {
		return syscall.EIO
	}
	return d.FS.ReadAt(name, p, off)
}

func (d *badSector) WriteAt(name string, p []byte, off int64) error {
	if end := off + int64(len(p)); off <= d.off && d.off+sectorSize <= end {
		d.heal(name)
	} else if d.hits(name, off, end) {
		return syscall.EIO
	}
	return d.FS.WriteAt(name, p, off)
}

func (d *badSector) Truncate(name string, size int64) error {
	if size <= d.off {
		d.heal(name)
	}
	return d.FS.Truncate(name, size)
}

func (d *badSector) Rename(from, to string) error {
	d.heal(to)
	return d.FS.Rename(from, to)
}

// eachBadSector tries every sector of a store that has indexes and a journal,
// going bad both while the store runs and while it is stopped.
func eachBadSector(t *testing.T, try func(t *testing.T, s *Store, bad *badSector, items []item.Verified)) {
	sound, items := disktest.NewMem(), newMaker(17).blocks(0, 16, 5000, 8)
	s := open(t, sound, roomy)
	must(t, errors.Join(s.Put(items[:90]), indexAll(s), s.Drop(), s.Put(items[90:])))
	sizes, err := disk.List(sound)
	must(t, err)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		t.Run(strings.Split(name, ".")[0], func(t *testing.T) {
			for off := int64(0); off < sizes[name]; off += sectorSize {
				bad := &badSector{sound.Clone(), name, off}
				try(t, open(t, bad, roomy), bad, items)
				if !strings.HasPrefix(name, "journal") { // which opening empties
					bad = &badSector{FS: sound.Clone()}
					s := open(t, bad, roomy)
					bad.name, bad.off = name, off
					try(t, s, bad, items)
				}
			}
		})
	}
}

func TestABadSectorIsNoCopyAndIsRepaired(t *testing.T) {
	eachBadSector(t, func(t *testing.T, s *Store, bad *badSector, items []item.Verified) {
		scrubAll(t, s)
		claimed, walked := s.Stats(), 0
		found := served(t, s, items)
		must(t, Walk(bad, func(*item.Record) error { walked++; return nil }))
		if n := claimed.Bundles.Count + claimed.Locators.Count; n != len(found) || walked != len(found) {
			t.Fatalf("at %d: %d items are served, %d claimed and %d walked", bad.off, len(found), n, walked)
		}
		holdsExactly(t, s, found)
		must(t, s.Put(items))
		damaged := s.Stats().Damaged
		scrubAll(t, s)
		holdsExactly(t, s, items)
		if again := s.Stats().Damaged - damaged; again > 0 {
			t.Errorf("at %d: a scrub after the repair found %d more damaged", bad.off, again)
		}
		holdsExactly(t, open(t, bad, roomy), items)
	})
}

func TestABadSectorBlocksNoBatch(t *testing.T) {
	eachBadSector(t, func(t *testing.T, s *Store, _ *badSector, items []item.Verified) {
		items = slices.Concat(items, newMaker(18).blocks(16, 24, 100, 4))
		must(t, s.Put(items))
		holdsExactly(t, s, items)
		// Only if the sector hides a head that no index has can the store not tell that all is back.
		if suspectedLosses := s.SuspectedLosses(); len(suspectedLosses) > 0 {
			if len(suspectedLosses) > 1 || len(suspectedLosses[0].Items) > 0 || s.Stats().ReadError != "" {
				t.Fatalf("with all stored again, the doubts are %+v, and the stats %+v", suspectedLosses, s.Stats())
			}
			age(s, PassingError-time.Minute)
			must(t, s.Tidy())
			if refusesToDrop(t, s, suspectedLosses[0].Shard); !strings.HasPrefix(suspectedLosses[0].Files[0], "locators") {
				t.Errorf("the manifest does not account for %v", suspectedLosses[0].Files)
			}
			if suspectedLosses[0].Shard == 1 {
				return
			}
		}
		must(t, s.Drop(1))
		holdsExactly(t, s, outside(items, 1))
	})
}

func TestANewBatchGoesPastABadEndOfFile(t *testing.T) {
	bad, m := &badSector{FS: disktest.NewMem()}, newMaker(19)
	s := open(t, bad, roomy)
	must(t, errors.Join(s.Put([]item.Verified{m.bundle(0, 100)}), s.Drop()))
	bad.name = s.table(tableOf(item.Bundle, 0)).dataFile
	more := []item.Verified{m.bundle(8, 100)}
	if err := s.Put(more); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the first Put = %v", err)
	}
	must(t, s.Put(more))
	scrubAll(t, s)
	holdsExactly(t, s, more)
}

func TestASectorThatComesBackLosesNothing(t *testing.T) {
	eachBadSector(t, func(t *testing.T, s *Store, bad *badSector, items []item.Verified) {
		scrubAll(t, s)
		bad.name = ""
		s = open(t, bad, roomy)
		scrubAll(t, s)
		holdsExactly(t, s, items)
	})
}

func TestLackOfDescriptorsForgetsNothing(t *testing.T) {
	mem := disktest.NewMem()
	s, items := open(t, mem, roomy), newMaker(21).blocks(0, 8, 1000, 3)
	must(t, s.Put(items))
	mem.SetFault(func(op disktest.Op, _ string) error {
		if op == disktest.Read {
			return syscall.EMFILE
		}
		return nil
	})
	if _, err := s.Get(item.BundleKey(1)); !errors.Is(err, syscall.EMFILE) {
		t.Errorf("Get = %v", err)
	}
	mem.SetFault(nil)
	holdsExactly(t, s, items)
}

func TestABadSectorOfTheJournalCostsNothing(t *testing.T) {
	crashed, m := disktest.NewMem(), newMaker(26)
	s := open(t, crashed, roomy)
	batches := [][]item.Verified{m.blocks(0, 4, 5000, 8), {m.locator(4)}, m.blocks(5, 6, minDirect, 20), {m.locator(6)}}
	for _, batch := range batches {
		must(t, s.Put(batch))
	}
	crashed = crashed.PowerLoss(nil)
	size, err := crashed.Size(s.journalFile)
	must(t, err)
	for off := int64(0); off < size; off += sectorSize {
		garbled := crashed.Clone()
		must(t, garbled.WriteAt(s.journalFile, m.data(sectorSize), off))
		for _, fsys := range []disk.FS{garbled, &badSector{crashed.Clone(), s.journalFile, off}} {
			holdsExactly(t, open(t, fsys, roomy), slices.Concat(batches...))
		}
	}
}
