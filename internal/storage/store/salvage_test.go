package store

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A crash is a disk that has lost power, with some items synced and the rest only in the journal.
type crash struct {
	mem               *disktest.Mem
	folder            *folder
	journal           []byte
	synced, journaled []item.Verified
}

func newCrash(t *testing.T) crash {
	mem, m := disktest.NewMem(), newMaker(44)
	s := open(t, mem, roomy)
	s.minDirect = lifeDirect
	c := crash{folder: &s.folder, synced: m.blocks(8, 12, 500, 3)}
	must(t, errors.Join(s.Put(c.synced), s.Drop()))
	for _, batch := range [][]item.Verified{append(m.blocks(0, 4, 1500, 12), m.bundle(4, lifeDirect)), m.blocks(5, 8, 1500, 12)} {
		must(t, s.Put(batch))
		c.journaled = append(c.journaled, batch...)
	}
	must(t, indexAll(s))
	c.mem = mem.PowerLoss(nil)
	var err error
	c.journal, err = disk.ReadFile(c.mem, s.journalFile)
	must(t, err)
	return c
}

func (c crash) all() []item.Verified { return slices.Concat(c.synced, c.journaled) }

// spared returns the items that have no byte in these sectors of the journal, nor has their code.
func (c crash) spared(t *testing.T, sectors ...int64) []item.Verified {
	spared := c.all()
	for _, off := range sectors {
		spared = untouched(spared, c.folder.salt.framesIn(c.journal, off, off+sectorSize))
	}
	if len(spared) < len(c.synced)+len(c.journaled)/2 {
		t.Fatalf("sectors %v hold most of the journal", sectors)
	}
	return spared
}

func (c crash) garbled(t *testing.T, sectors ...int64) *disktest.Mem {
	mem := c.mem.Clone()
	for _, off := range sectors {
		must(t, errors.Join(mem.WriteAt(c.folder.journalFile, make([]byte, sectorSize), off), mem.Sync(c.folder.journalFile)))
	}
	return mem
}

func servesAll(t *testing.T, s *Store, items []item.Verified) {
	t.Helper()
	if n := len(served(t, s, items)); n != len(items) {
		t.Fatalf("%d of %d items are served", n, len(items))
	}
}

// damaged returns disks on which these sectors of the journal are garbled, and unreadable.
func (c crash) damaged(t *testing.T, sectors ...int64) []disk.FS {
	var unreadable disk.FS = c.mem.Clone()
	for _, off := range sectors {
		unreadable = &badSector{unreadable, c.folder.journalFile, off}
	}
	return []disk.FS{c.garbled(t, sectors...), unreadable}
}

func TestTwoBadSectorsOfTheJournalCostNothing(t *testing.T) {
	c := newCrash(t)
	for a := int64(0); a < int64(len(c.journal)); a += sectorSize {
		for b := int64(0); b < a; b += sectorSize {
			for _, fsys := range c.damaged(t, a, b) {
				holdsExactly(t, open(t, fsys, roomy), c.all())
			}
		}
	}
}

func TestAnyTwoSectorsOfAFrameAreRestored(t *testing.T) {
	m := newMaker(47)
	for range 300 {
		f, off := folder{fs: &patchedFS{FS: disktest.NewMem()}, salt: salt(m.Uint32())}, m.Int64N(2*sectorSize)
		data := m.data(1 + m.IntN(1<<(6+m.IntN(9))))
		frame := f.salt.appendFrame(nil, [32]byte{}, 0, func(b []byte) []byte {
			return appendWrite(b, fileID{}, 0, func(b []byte) []byte { return append(b, data...) })
		})
		sound := append(make([]byte, off), f.salt.appendParity(frame, off, 0)...)
		for a := 0; a < len(sound); a += sectorSize {
			for b := 0; b <= a; b += sectorSize {
				file := slices.Clone(sound)
				copy(file[a:], m.data(sectorSize))
				copy(file[b:], m.data(sectorSize))
				must(t, f.fs.WriteAt("journal", file, 0))
				found := false
				_, err := f.eachWrite("journal", int64(len(file)), func(w write) error {
					found = slices.Equal(w.data, data)
					return nil
				}, nil)
				if !found {
					t.Fatalf("a frame of %d bytes at %d is lost with the sectors at %d and %d: %v", len(frame), off, a, b, err)
				}
			}
		}
	}
}

func TestMoreBadSectorsOfTheJournalCostOnlyTheirItems(t *testing.T) {
	c := newCrash(t)
	for a := int64(0); a < int64(len(c.journal)); a += sectorSize {
		for _, step := range []int64{sectorSize, 2 * sectorSize} {
			sectors := slices.DeleteFunc([]int64{a, a + step, a + 2*step}, func(off int64) bool { return off >= int64(len(c.journal)) })
			for _, fsys := range c.damaged(t, sectors...) {
				s := open(t, fsys, roomy)
				servesAll(t, s, c.spared(t, sectors...))
				must(t, s.Put(c.all()))
				holdsExactly(t, s, c.all())
				holdsExactly(t, open(t, fsys, roomy), c.all())
			}
		}
	}
}

func TestCrashAtEveryWriteOfASalvage(t *testing.T) {
	c := newCrash(t)
	damaged, spared := c.garbled(t, 0, sectorSize, 2*sectorSize), c.spared(t, 0, sectorSize, 2*sectorSize)
	for n, reached := 0, new(true); *reached; n++ {
		mem := damaged.Clone()
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		_, _ = tryOpen(mem, roomy, testConfig)
		s := open(t, mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 5))), roomy)
		if servesAll(t, s, spared); len(s.journal.salvaged) > 0 {
			t.Fatalf("after a crash at write %d, %v is left", n, s.journal.salvaged)
		}
	}
}

func TestAJournalThatCannotBeReplayedAtTheStartIsKept(t *testing.T) {
	c := newCrash(t)
	isJournal := func(name string) bool {
		return strings.HasPrefix(name, "journal") || strings.HasPrefix(name, salvagePrefix)
	}
	for name, fault := range map[string]struct {
		err  error
		hits func(op disktest.Op, name string) bool
	}{
		"read-only":   {syscall.EROFS, func(op disktest.Op, _ string) bool { return op.Changes() }},
		"full":        {disk.ErrFull, func(op disktest.Op, _ string) bool { return op == disktest.Write }},
		"read errors": {syscall.EIO, func(op disktest.Op, name string) bool { return op == disktest.Read && isJournal(name) }},
		"denied": {fs.ErrPermission, func(op disktest.Op, name string) bool {
			return op != disktest.Stat && op != disktest.Rename && isJournal(name)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			mem := c.mem.Clone()
			must(t, mem.WriteAt(c.folder.indexOf(0)+disk.TempSuffix, nil, 0))
			mem.SetFault(func(op disktest.Op, name string) error {
				if fault.hits(op, name) {
					return fault.err
				}
				return nil
			})
			s, all := open(t, mem, roomy), c.all()
			servesAll(t, s, c.synced)
			if suspectedLosses := s.SuspectedLosses(); !slices.ContainsFunc(suspectedLosses, func(d SuspectedLoss) bool { return d.Unknown }) {
				unproved := 0
				for _, d := range suspectedLosses {
					unproved += len(d.Items)
				}
				if unserved := len(all) - len(served(t, s, all)); unproved < unserved {
					t.Errorf("%d items are not served, and %d are in doubt", unserved, unproved)
				}
			}
			_ = s.Tidy()
			if more := newMaker(45).blocks(16, 20, 500, 8); s.Put(more) == nil {
				all = append(all, more...)
			} else if !errors.Is(s.Fault(), fault.err) {
				t.Errorf("Fault = %v", s.Fault())
			}
			holdsExactly(t, open(t, mem.Clone().PowerLoss(nil), roomy), all)
			mem.SetFault(nil)
			must(t, errors.Join(s.Tidy(), s.Tidy(), s.Fault()))
			holdsExactly(t, s, all)
			if suspectedLosses := s.SuspectedLosses(); len(suspectedLosses) > 0 {
				t.Errorf("doubts are left: %v", suspectedLosses)
			}
			holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), all)
		})
	}
}

// A Put that meets damage tries to mend it from the journal.
func TestAPutDoesNotPassOverAFailedFsync(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(46)
	s, items := open(t, mem, roomy), m.blocks(0, 4, 5000, 3)
	must(t, s.Put(items))
	flip(t, mem, s.table(tableOf(item.Bundle, 0)).dataFile, 500)
	mem.SetFault(func(op disktest.Op, name string) error {
		if strings.HasPrefix(name, "journal") || !strings.HasSuffix(name, ".data") {
			return nil
		}
		return failSyncs(op, name)
	})
	_ = s.Put(items[:1])
	mem.SetFault(nil)
	must(t, errors.Join(s.Tidy(), s.Put(items[:1]), s.Close()))
	holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), items)
}
