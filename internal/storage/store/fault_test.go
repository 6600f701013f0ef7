package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// A life is a short history that passes every point at which a store writes.
type life struct {
	batches [][]item.Verified
	// confirmed holds the items that must be served.
	confirmed []item.Verified
}

// lifeDirect stands in for minDirect, so that a life is short.
const lifeDirect = 10_000

func newLife() *life {
	m := newMaker(10)
	direct := func(block uint64) item.Verified {
		return verified(item.BundleKey(block), block, item.Part{Data: m.data(lifeDirect / 2), Blobs: []item.Blob{m.popular}})
	}
	return &life{batches: [][]item.Verified{
		append(m.blocks(0, 6, 3000, 2), direct(16), direct(24)),
		append(m.blocks(6, 10, 3000, 2), direct(17), direct(25), direct(23), direct(31)),
		m.blocks(10, 13, 3000, 2),
	}}
}

func (l *life) all() []item.Verified { return slices.Concat(l.batches...) }

// run carries on after errors, as a peer would.
func (l *life) run(s *Store) {
	l.confirmed, s.minDirect = nil, lifeDirect
	put := func(batch []item.Verified) {
		if s.Put(batch) == nil {
			l.confirmed = append(l.confirmed, batch...)
		}
	}
	put(l.batches[0])
	_ = indexAll(s)
	put(l.batches[1])
	l.confirmed = outside(l.confirmed, 0, 2, 4)
	_ = s.Drop(0, 2, 4)
	put(l.batches[2])
	put(l.batches[0])
}

// recovers checks that a disk serves what was confirmed, vouches for nothing
// that it cannot serve, and confirms nothing that power loss could take.
func (l *life) recovers(t *testing.T, mem *disktest.Mem) {
	t.Helper()
	s := open(t, mem, roomy)
	stats := s.Stats()
	if n := len(served(t, s, l.confirmed)); n != len(l.confirmed) {
		t.Fatalf("%d of %d confirmed items are served", n, len(l.confirmed))
	}
	if n := len(served(t, s, l.all())); n != stats.Bundles.Count+stats.Locators.Count {
		t.Fatalf("%d items are served, but the store claimed %+v", n, stats)
	}
	must(t, s.Put(l.all()))
	holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), l.all())
}

// failAt fails count changes to the disk from the nth on, and reports whether it came to them.
func failAt(mem *disktest.Mem, n, count int, err error) (reached *bool) {
	reached = new(bool)
	mem.SetFault(func(op disktest.Op, _ string) error {
		if !op.Changes() {
			return nil
		}
		if n--; n >= 0 || n < -count {
			return nil
		}
		*reached = true
		return err
	})
	return reached
}

const forever = 1 << 30

func TestCrashAtEveryWrite(t *testing.T) {
	l := newLife()
	for n := 0; ; n++ {
		mem := disktest.NewMem()
		s := open(t, mem, roomy)
		reached := failAt(mem, n, forever, disktest.ErrPowerLost)
		l.run(s)
		_ = s.Close()
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			l.recovers(t, mem.Clone())
			l.recovers(t, mem.Clone().PowerLoss(nil))
			l.recovers(t, mem.Clone().PowerLoss(rand.New(rand.NewPCG(uint64(n), 0))))
		})
		if !*reached {
			return
		}
	}
}

func TestCrashAtEveryWriteOfRecovery(t *testing.T) {
	l, first := newLife(), disktest.NewMem()
	l.run(open(t, first, roomy))
	first = first.PowerLoss(nil)
	for n := 0; ; n++ {
		mem := first.Clone()
		reached := failAt(mem, n, forever, disktest.ErrPowerLost)
		_, _ = tryOpen(mem, roomy, testConfig)
		l.recovers(t, mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 1))))
		if !*reached {
			return
		}
	}
}

func TestDiskFailsForAWhileAtEveryWrite(t *testing.T) {
	l := newLife()
	for n := 0; ; n++ {
		mem := disktest.NewMem()
		s := open(t, mem, roomy)
		reached := failAt(mem, n, 1+n%4, syscall.EIO)
		l.run(s)
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			l.recovers(t, mem.Clone().PowerLoss(nil))
			mem.SetFault(nil)
			must(t, s.Put(l.all()))
			holdsExactly(t, s, l.all())
			holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), l.all())
		})
		if !*reached {
			return
		}
	}
}

func TestAFullDiskStillOpensAndServes(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(11)
	items := m.blocks(0, 8, 1000, 3)
	must(t, open(t, mem, roomy).Put(items))
	mem = mem.Clone()
	failAt(mem, 0, forever, disk.ErrFull)
	s := open(t, mem, roomy)
	if err := s.Put(m.blocks(8, 9, 1000, 0)); !errors.Is(err, disk.ErrFull) || s.Stats().WriteError == "" {
		t.Errorf("Put = %v, with %+v", err, s.Stats())
	}
	holdsExactly(t, s, items)
}

func TestReadErrorsForgetNothing(t *testing.T) {
	mem := disktest.NewMem()
	s, items := open(t, mem, roomy), newMaker(12).blocks(0, 8, 1000, 3)
	must(t, s.Put(items))
	mem.SetFault(func(disktest.Op, string) error { return syscall.EIO })
	if _, err := s.Get(item.BundleKey(1)); !errors.Is(err, syscall.EIO) {
		t.Errorf("Get = %v", err)
	}
	if err := s.Put(items); !errors.Is(err, syscall.EIO) {
		t.Errorf("Put of copies that cannot be read = %v", err)
	}
	mem.SetFault(nil)
	holdsExactly(t, s, items)
}

func flip(t *testing.T, fsys disk.FS, name string, off int64) {
	t.Helper()
	var b [1]byte
	must(t, fsys.ReadAt(name, b[:], off))
	must(t, fsys.WriteAt(name, []byte{^b[0]}, off))
}

func scrubAll(t *testing.T, s *Store) {
	t.Helper()
	for passed := false; !passed; {
		var err error
		passed, err = s.Scrub(2000)
		must(t, err)
	}
}

func TestEveryDamagedByteCostsAtMostOneItem(t *testing.T) {
	sound, m := disktest.NewMem(), newMaker(13)
	var items []item.Verified
	for block := range uint64(3) {
		items = append(items, verified(item.BundleKey(8*block), 8*block, item.Part{Data: m.data(9), Blobs: []item.Blob{item.NewBlob(m.data(9))}}))
	}
	s := open(t, sound, roomy)
	must(t, errors.Join(s.Put(items[:2]), indexAll(s), s.Drop(), s.Put(items[2:])))
	sizes, err := disk.List(sound)
	must(t, err)
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		for off := range sizes[name] {
			mem := sound.Clone()
			s := open(t, mem, roomy)
			if off%2 == 0 && !strings.HasPrefix(name, "journal") {
				flip(t, mem, name, off) // while it runs
			} else {
				mem = sound.Clone()
				flip(t, mem, name, off)
				s = open(t, mem, roomy)
			}
			scrubAll(t, s)
			claimed := s.Stats().Bundles.Count
			found := len(served(t, s, items))
			if harmless := strings.HasSuffix(name, "index"); found != claimed || found < 2 || harmless && found < 3 {
				t.Fatalf("byte %d of %s: %d items are served, and %d claimed", off, name, found, claimed)
			}
			must(t, s.Put(items))
			holdsExactly(t, open(t, mem.Clone(), roomy), items)
		}
	}
}

func TestOneBundleBringsBackAPopularBlobForAll(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(14)
	s, items := open(t, mem, roomy), m.blocks(0, 30, 1000, 0)
	must(t, errors.Join(s.Put(items), s.Drop())) // The journal would mend the blob.
	blobs := s.table(blobTable(m.popular.Hash()))
	e, err := blobs.find(m.popular.Hash())
	must(t, err)
	flip(t, mem, blobs.dataFile, e.off+500)
	version := s.Version()
	if n := len(served(t, s, items)); n != 0 || s.Version() == version {
		t.Fatalf("%d bundles are served without their blob", n)
	}
	holdsExactly(t, s, nil)
	must(t, s.Put(items[:1]))
	holdsExactly(t, s, items)
	holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), items)
}

func TestRandomDamageAndWalk(t *testing.T) {
	items := newMaker(15).blocks(0, 100, 5000, 10)
	sound := disktest.NewMem()
	s := open(t, sound, roomy)
	must(t, errors.Join(s.Put(items[:500]), indexAll(s), s.Drop(), s.Put(items[500:])))
	walk := func(fsys disk.FS) (n int) {
		must(t, Walk(fsys, func(*item.Record) error { n++; return nil }))
		return n
	}
	if running, crashed := walk(sound), walk(sound.Clone().PowerLoss(nil)); running != len(items) || crashed != len(items) {
		t.Errorf("Walk found %d and %d of %d items", running, crashed, len(items))
	}
	must(t, s.Close())
	for seed := range uint64(10) {
		mem := sound.Clone()
		s := open(t, mem, roomy)
		mem.Corrupt(rand.New(rand.NewPCG(seed, 2)), 16)
		found := served(t, s, items)
		holdsExactly(t, s, found)
		if walked := walk(mem); walked != len(found) || walked == len(items) {
			t.Errorf("seed %d: Walk found %d items, and Get %d", seed, walked, len(found))
		}
		must(t, s.Put(items))
		holdsExactly(t, s, items)
	}
}

func TestAFrameInsideAnItemIsNotTakenForOne(t *testing.T) {
	mem := disktest.NewMem()
	s := open(t, mem, roomy)
	forged := verified(item.BundleKey(8), 8, item.Part{Data: []byte("forged")})
	frame := (s.salt + 1).appendFrame(nil, forged.Item().Key.Name, 8, func(b []byte) []byte { return s.salt.appendItem(b, forged.Item(), forged.Stub()) })
	must(t, errors.Join(s.Put([]item.Verified{verified(item.BundleKey(0), 0, item.Part{Data: frame})}), s.Close()))
	flip(t, mem, s.table(tableOf(item.Bundle, 0)).dataFile, 0)
	holdsExactly(t, open(t, mem, roomy), nil)
}

// FuzzFiles gives each sort of file arbitrary bytes, inside sound checksums and outside.
func FuzzFiles(f *testing.F) {
	v := newMaker(16).bundle(0, 10)
	for _, v := range []item.Verified{v, newMaker(16).bundle(0, minSplit)} {
		f.Add(salt(0).appendItem(nil, v.Item(), v.Stub()))
	}
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 7})
	f.Fuzz(func(t *testing.T, data []byte) {
		parseWrites(data)
		if end := listEnd(data); end > 0 && end <= len(data) {
			sealed := slices.Clone(data)
			salt(0).seal(sealed[listStart-sumSize : end])
			_ = new(parsed).parse(0, sealed)
		}
		mem := disktest.NewMem()
		tab := open(t, mem, roomy).table(tableOf(item.Bundle, 0))
		frame := tab.salt.appendFrame(nil, v.Item().Key.Name, 0, func(b []byte) []byte { return append(b, data...) })
		must(t, errors.Join(
			mem.WriteAt(tab.dataFile, slices.Concat(data, frame), 0),
			mem.WriteAt(tab.indexFile(), data, 0),
			mem.WriteAt(tab.journalFile, tab.salt.appendParity(slices.Clone(data), 0, 0), 0)))
		s := open(t, mem, roomy)
		_ = s.eachBundle(func(t *table, e entry) error { // as a sweep does; it must not panic
			_, err := t.blobsOf(e)
			return err
		})
		if err := s.View(v.Item().Key, Want{To: 1}, func(*item.Record, []int) {}); err != nil && !errors.Is(err, ErrNotFound) {
			t.Error(err)
		}
		if _, err := s.Get(v.Item().Key); err != nil && !errors.Is(err, ErrNotFound) {
			t.Error(err)
		}
	})
}

// Each lap is shorter than the last, so the rest of that is still in the file.
func TestCrashOrFailureAtEveryWriteOfTheJournalsLaps(t *testing.T) {
	l := newLife()
	for n, reached := 0, new(true); *reached; n++ {
		for _, count := range []int{1, forever} {
			mem := disktest.NewMem()
			s := open(t, mem, roomy)
			reached, l.confirmed, s.minDirect = failAt(mem, n, count, syscall.EIO), nil, lifeDirect
			for _, batch := range l.batches {
				for half := range slices.Chunk(batch, len(batch)/2+1) {
					if s.Put(half) == nil {
						l.confirmed = append(l.confirmed, half...)
					}
				}
				if !s.journal.mayBeTorn {
					_ = s.journal.rewind()
				}
			}
			l.recovers(t, mem.Clone())
			l.recovers(t, mem.Clone().PowerLoss(nil))
			l.recovers(t, mem.Clone().PowerLoss(rand.New(rand.NewPCG(uint64(n), 3))))
		}
	}
}

func TestALongLoadKeepsToItsJournalAndNoOldLapBringsAShardBack(t *testing.T) {
	mem := disktest.NewMem()
	s, items := open(t, mem, roomy), newMaker(17).blocks(0, 3*minJournal/200_000, 200_000, 3)
	for batch := range slices.Chunk(items, 4) {
		must(t, s.Put(batch))
	}
	if size, _ := mem.Size(s.journalFile); s.journal.lap < 3 || size > minJournal || size <= s.journal.size {
		t.Errorf("the journal has %d bytes, and is at %d in lap %d", size, s.journal.size, s.journal.lap)
	}
	holdsExactly(t, open(t, mem.Clone().PowerLoss(nil), roomy), items)
	quiet := open(t, disktest.NewMem(), roomy)
	must(t, quiet.Put(items[:40]))
	for _, emptied := range []bool{false, true} {
		must(t, quiet.Tidy())
		if size, _ := quiet.sizeOf(quiet.journalFile); size == 0 != emptied {
			t.Errorf("after Tidy the journal has %d bytes", size)
		}
	}
	must(t, errors.Join(s.journal.rewind(), s.Drop(0, 2, 4)))
	holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), outside(items, 0, 2, 4))
}

func TestACrashWhileDamageIsReplacedLeavesOneCopy(t *testing.T) {
	sound, items := disktest.NewMem(), newMaker(28).blocks(0, 1, 1000, 0)
	s := open(t, sound, roomy)
	must(t, errors.Join(s.Put(items), indexAll(s), s.Close()))
	flip(t, sound, s.table(tableOf(item.Bundle, 0)).dataFile, 500)
	for n, reached := 0, new(true); *reached; n++ {
		mem := sound.Clone()
		s := open(t, mem, roomy)
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		_ = s.Put(items)
		if count := open(t, mem.Clone(), roomy).Stats().Bundles.Count; count > 1 {
			t.Fatalf("after a crash at write %d the store claims %d bundles", n, count)
		}
	}
}
