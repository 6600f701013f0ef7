package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// failReads fails every read of the files whose names have a prefix.
func failReads(mem *disktest.Mem, prefix string, err error) {
	mem.SetFault(func(op disktest.Op, name string) error {
		if op == disktest.Read && strings.HasPrefix(name, prefix) {
			return err
		}
		return nil
	})
}

// filled returns a closed store's disk, with or without indexes.
func filled(t *testing.T, items []item.Verified, indexed bool) *disktest.Mem {
	t.Helper()
	mem := disktest.NewMem()
	s := open(t, mem, roomy)
	if must(t, s.Put(items)); indexed {
		must(t, indexAll(s))
	}
	must(t, s.Close())
	return mem
}

// listed returns a proof of all that a shard lists.
func listed(t *testing.T, s *Store, shard item.Shard) Proof {
	t.Helper()
	bundles, err := s.Summary(shard, item.Bundle, All)
	locators, err2 := s.Summary(shard, item.Locator, All)
	must(t, errors.Join(err, err2))
	return Proof{Shard: shard, Bundles: bundles, Locators: locators}
}

func refusesToDrop(t *testing.T, s *Store, shard item.Shard) {
	t.Helper()
	for _, err := range []error{s.Drop(shard), s.DropProved(listed(t, s, shard))} {
		if !errors.Is(err, ErrUnproved) {
			t.Fatalf("dropping shard %d = %v, with the doubts %+v", shard, err, s.SuspectedLosses())
		}
	}
}

// damageBlob flips a byte of a blob.
func damageBlob(t *testing.T, s *Store, hash item.BlobHash) {
	t.Helper()
	blobs := s.table(blobTable(hash))
	e, err := blobs.find(hash)
	must(t, err)
	flip(t, s.fs, blobs.dataFile, e.end()-1)
	must(t, s.fs.Sync(blobs.dataFile))
}

func TestUnreadFilesAreReportedAndKeptUntilTheyCanBeRead(t *testing.T) {
	items := newMaker(30).blocks(0, 32, 5000, 8)
	for _, cause := range []error{syscall.EIO, syscall.EACCES} {
		for _, prefix := range []string{"", "bundles", "locators", "blobs"} {
			for _, when := range []string{"running", "a start", "a start without indexes"} {
				t.Run(fmt.Sprint(cause, "/", prefix, "/", when), func(t *testing.T) {
					mem := filled(t, items, when != "a start without indexes")
					s := open(t, mem, roomy)
					if failReads(mem, prefix, cause); when != "running" {
						s = open(t, mem, roomy)
					}
					scrubAll(t, s)
					age(s, 100*time.Hour) // No time makes a whole file a bad sector.
					must(t, s.Tidy())
					if st := s.Stats(); st.Unread == 0 || !strings.Contains(st.ReadError, cause.Error()) || len(s.SuspectedLosses()) != 8 {
						t.Fatalf("%d shards are in doubt, with %+v", len(s.SuspectedLosses()), st)
					}
					refusesToDrop(t, s, 3)
					mem.SetFault(nil)
					holdsExactly(t, open(t, mem.Clone(), roomy), items)

					version := s.Version()
					age(s, longestWait)
					must(t, s.Tidy())
					if st := s.Stats(); st.Omissions != (Omissions{}) || len(s.SuspectedLosses()) > 0 || s.Version() == version {
						t.Errorf("with the disk sound, the doubts are %+v, and the stats %+v", s.SuspectedLosses(), st)
					}
					holdsExactly(t, s, items)
				})
			}
		}
	}
}

func TestALinkToAnotherDiskDoesNotPassForNoFile(t *testing.T) {
	path := t.TempDir()
	dir, err := disk.Open(path)
	must(t, err)
	s := open(t, dir, roomy)
	items := newMaker(41).blocks(0, 8, 100, 0)
	must(t, errors.Join(s.Put(items), indexAll(s), s.Close(), dir.Close()))
	name := s.table(tableOf(item.Bundle, 0)).dataFile
	here, there := filepath.Join(path, name), filepath.Join(t.TempDir(), name)
	must(t, errors.Join(os.Rename(here, there+".unmounted"), os.Symlink(there, here)))
	dir, err = disk.Open(path)
	must(t, err)
	defer dir.Close()
	if _, err := tryOpen(dir, roomy, testConfig); err == nil || !strings.Contains(err.Error(), name) {
		t.Errorf("with the other disk away, Open = %v", err)
	}

	must(t, os.Rename(there+".unmounted", there))
	s = open(t, dir, roomy)
	scrubAll(t, s)
	if st := s.Stats(); st.Unread == 0 || !strings.Contains(st.ReadError, "leads out") || len(s.SuspectedLosses()) != 1 {
		t.Errorf("with the other disk there, the doubts are %+v, and the stats %+v", s.SuspectedLosses(), st)
	}
	refusesToDrop(t, s, 0)
	must(t, errors.Join(s.Close(), dir.Close(), os.Rename(there, here)))
	dir, err = disk.Open(path)
	must(t, err)
	defer dir.Close()
	holdsExactly(t, open(t, dir, roomy), items)
}

func TestAPassingErrorEndsAtTheNextTidy(t *testing.T) {
	items := newMaker(31).blocks(0, 8, 5000, 2)
	mem := filled(t, items, false)
	failReads(mem, "bundles", syscall.EIO)
	s := open(t, mem, roomy)
	proof := listed(t, s, 1)
	mem.SetFault(nil)
	if err := s.DropProved(proof); !errors.Is(err, ErrChanged) {
		t.Errorf("a drop on the proof of its locators = %v", err)
	}
	age(s, 10*time.Second)
	must(t, s.Tidy())
	holdsExactly(t, s, items)
}

func TestADropKeepsTheCodeOfWhatItCannotRead(t *testing.T) {
	items := newMaker(32).blocks(0, 64, 5000, 0)
	kept := outside(items, 0, 1, 2)
	for _, prefix := range []string{"bundles-000005", "blobs-000001", "blobs"} {
		for _, when := range []string{"the drop", "a scrub", "a start"} {
			t.Run(prefix+"/"+when, func(t *testing.T) {
				mem := filled(t, items, when != "a start")
				s := open(t, mem, roomy)
				must(t, s.Drop(0))
				if failReads(mem, prefix, syscall.EIO); when == "a start" {
					s = open(t, mem, roomy)
				}
				if when != "the drop" {
					scrubAll(t, s)
				}
				for _, shard := range []item.Shard{1, 2} {
					proof := listed(t, s, shard)
					for _, v := range items {
						proof.Shown = append(proof.Shown, Missing{item.Bundle, v.Item().Block, Digest(v.Item().Key)})
					}
					must(t, s.DropProved(proof))
				}
				mem.SetFault(nil)
				age(s, longestWait)
				must(t, s.Tidy())
				holdsExactly(t, s, kept)
			})
		}
	}
}

func TestBundlesThatAreSetAsideOutliveRestartsAndDrops(t *testing.T) {
	m := newMaker(33)
	users := m.blocks(0, 4, 5000, 0)
	others := newMaker(34).blocks(4, 8, 5000, 0)
	for name, meanwhile := range map[string]func(*testing.T, *Store, *disktest.Mem) *Store{
		"nothing":      func(_ *testing.T, s *Store, _ *disktest.Mem) *Store { return s },
		"a power loss": func(t *testing.T, _ *Store, mem *disktest.Mem) *Store { return open(t, mem.PowerLoss(nil), roomy) },
		"damaged indexes": func(t *testing.T, s *Store, mem *disktest.Mem) *Store {
			for _, table := range s.troubledTables() {
				size, err := mem.Size(table.indexFile())
				must(t, err)
				flip(t, mem, table.indexFile(), size-1)
			}
			return open(t, mem, roomy)
		},
		"indexes that have no omissions, as in released folders": func(t *testing.T, s *Store, mem *disktest.Mem) *Store {
			for _, table := range s.troubledTables() {
				bare := *table
				bare.omitted = nil
				_, err := bare.reindex()
				must(t, err)
			}
			return open(t, mem, roomy)
		},
	} {
		t.Run(name, func(t *testing.T) {
			mem := filled(t, slices.Concat(users, others), true)
			s := open(t, mem, roomy)
			damageBlob(t, s, m.popular.Hash())
			scrubAll(t, s)
			s = meanwhile(t, s, mem)
			if st := s.Stats(); st.SetAside != len(users) || len(s.SuspectedLosses()) != len(users) {
				t.Fatalf("the doubts are %+v, with %+v", s.SuspectedLosses(), st)
			}
			holdsExactly(t, s, others)
			refusesToDrop(t, s, 0)
			must(t, s.Drop(s.Shards()...))
			later := m.blocks(12, 13, 100, 0)
			must(t, s.Put(later))
			holdsExactly(t, s, slices.Concat(users, later))
			must(t, s.Drop(0))
		})
	}
}

func TestASuspectedLossEndsOnlyWhenOthersShowAllOfIt(t *testing.T) {
	m := newMaker(35)
	s := open(t, filled(t, m.blocks(0, 24, 100, 0), true), roomy)
	damageBlob(t, s, m.popular.Hash())
	scrubAll(t, s)
	proof := listed(t, s, 2)
	for _, block := range []uint64{1, 2, 10, 18} {
		if err := s.DropProved(proof); !errors.Is(err, ErrUnproved) {
			t.Fatalf("with %v shown, the drop = %v", proof.Shown, err)
		}
		proof.Shown = append(proof.Shown, Missing{item.Bundle, block, Digest(item.BundleKey(block))})
	}
	must(t, s.DropProved(proof))
	if got := len(s.SuspectedLosses()); got != 7 {
		t.Errorf("%d shards are in doubt", got)
	}
}

func TestABadSectorWhoseItemsAreBackRaisesNoSuspectedLossAfterARestart(t *testing.T) {
	items := newMaker(36).blocks(0, 16, 5000, 8)
	sound := filled(t, items, true)
	for _, table := range open(t, sound, roomy).allTables() {
		for off := int64(0); off < table.end; off += sectorSize {
			bad := &badSector{sound.Clone(), table.dataFile, off}
			s := open(t, bad, roomy)
			scrubAll(t, s)
			must(t, s.Put(items))
			for _, s := range []*Store{s, open(t, bad, roomy)} {
				if st := s.Stats(); st.Omissions != (Omissions{}) || len(s.SuspectedLosses()) > 0 {
					t.Fatalf("%s at %d: the doubts are %+v, with %+v", table.dataFile, off, s.SuspectedLosses(), st)
				}
			}
		}
	}
}

// Each call of a drop fails in turn, reads too, and so do the next few.
func TestAFailureAtEveryCallOfADropLosesNothing(t *testing.T) {
	items := newMaker(37).blocks(0, 16, 2000, 0)
	for i := range 4 {
		sound, cause := filled(t, items, i < 2), []error{syscall.EIO, syscall.EMFILE}[i%2]
		for n, reached := 0, true; reached; n++ {
			mem := sound.Clone()
			s, calls, count := open(t, mem, roomy), 0, 1+rand.New(rand.NewPCG(uint64(n), 5)).IntN(12)
			mem.SetFault(func(disktest.Op, string) error {
				if calls++; n < calls && calls <= n+count {
					return cause
				}
				return nil
			})
			_ = s.Drop(0, 1, 2, 3)
			mem.SetFault(nil)
			reached = calls > n
			served(t, s, items)
			_ = s.Drop(4)
			age(s, longestWait)
			must(t, errors.Join(s.Tidy(), s.Tidy()))
			kept := outside(items, 0, 1, 2, 3, 4)
			for _, s := range []*Store{s, open(t, mem.Clone(), roomy)} {
				if got := len(served(t, s, kept)); got != len(kept) {
					t.Fatalf("%v at %d calls from call %d: %d of %d bundles are left", cause, count, n, got, len(kept))
				}
			}
		}
	}
}

func TestAStartOverTheCapacityWithReadErrorsDeletesNothing(t *testing.T) {
	items := newMaker(38).blocks(0, 64, 150_000, 1)
	mem := filled(t, items, false)
	failReads(mem, "bundles", syscall.EIO)
	must(t, open(t, mem, 8_000_000).Tidy())
	mem.SetFault(nil)
	holdsExactly(t, open(t, mem, roomy), items)
}

func TestABundleThatDoesNotFitLeavesNoCodeBehind(t *testing.T) {
	const capacity = 10_000_000
	m := newMaker(39)
	withCode := func(block uint64, size int) []item.Verified {
		var blobs []item.Blob
		for range size / 20_000 {
			blobs = append(blobs, item.NewBlob(m.data(20_000)))
		}
		return []item.Verified{verified(item.BundleKey(block), block, item.Part{Data: m.data(100), Blobs: blobs})}
	}
	mem := disktest.NewMem()
	s := open(t, mem, capacity)
	if err := s.Put(withCode(0, 12_000_000)); !errors.Is(err, disk.ErrFull) || s.Stats().Blobs.Count > 0 {
		t.Errorf("Put = %v, and left %d bytes", err, mem.Bytes())
	}
	mem.SetFault(func(op disktest.Op, name string) error {
		if op == disktest.Write && strings.HasPrefix(name, "bundles") {
			return syscall.EIO
		}
		return nil
	})
	if err := s.Put(withCode(1, 4_000_000)); !errors.Is(err, syscall.EIO) {
		t.Errorf("Put on a failing disk = %v", err)
	}
	mem.SetFault(nil)
	must(t, errors.Join(s.Tidy(), s.Tidy(), s.Drop(shardOf(withCode(1, 0)[0]))))
	if s.Stats().Blobs.Bytes > capacity/poolShare {
		t.Errorf("the failure left %+v", s.Stats())
	}
	fits := withCode(2, int(s.Free())*3/4)
	must(t, s.Put(fits))
	holdsExactly(t, s, fits)
}
