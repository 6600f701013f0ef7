package store

import (
	"errors"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// takeOut removes the files whose names have a prefix. It returns what puts back the first 1/part of each that has data.
func takeOut(t *testing.T, mem *disktest.Mem, prefix string) (putBack func(part int)) {
	t.Helper()
	names, err := disk.List(mem)
	must(t, err)
	away := map[string][]byte{}
	for name := range names {
		if strings.HasPrefix(name, prefix) {
			away[name], err = disk.ReadFile(mem, name)
			must(t, errors.Join(err, mem.Remove(name)))
		}
	}
	return func(part int) {
		for name, data := range away {
			if strings.HasSuffix(name, ".data") {
				must(t, errors.Join(mem.WriteAt(name, data[:len(data)/part], 0), mem.SyncDir()))
			}
		}
	}
}

func TestASlowCopyOfAFileStopsNoWriteAndLosesNothing(t *testing.T) {
	m := newMaker(63)
	old, fresh := m.blocks(0, 32, 5000, 2), m.blocks(32, 64, 5000, 2)
	for _, kind := range []string{"blobs", "bundles", "locators"} {
		for _, between := range []string{"nothing", "a check", "a restart"} {
			t.Run(kind+"/"+between, func(t *testing.T) {
				mem := filled(t, old, true)
				putBack := takeOut(t, mem, kind)
				s := open(t, mem, roomy)
				// The copy goes on from where it was, over whatever has been added.
				for i, part := range []int{3, 2, 1} {
					if putBack(part); between == "a check" {
						must(t, s.Tidy())
					} else if between == "a restart" {
						s = open(t, mem, roomy)
					}
					must(t, s.Put(fresh[i*32:][:32]))
				}
				must(t, s.Tidy())
				holdsExactly(t, s, slices.Concat(old, fresh))
				holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), slices.Concat(old, fresh))
			})
		}
	}
}

// meddled calls do before each operation that uses a name.
type meddled struct {
	*disktest.Mem
	do func()
}

func (m meddled) ReadAt(n string, p []byte, off int64) error { m.do(); return m.Mem.ReadAt(n, p, off) }
func (m meddled) WriteAt(n string, p []byte, off int64) error {
	m.do()
	return m.Mem.WriteAt(n, p, off)
}
func (m meddled) Truncate(n string, size int64) error  { m.do(); return m.Mem.Truncate(n, size) }
func (m meddled) Sync(n string) error                  { m.do(); return m.Mem.Sync(n) }
func (m meddled) SyncDir() error                       { m.do(); return m.Mem.SyncDir() }
func (m meddled) Rename(from, to string) error         { m.do(); return m.Mem.Rename(from, to) }
func (m meddled) Remove(n string) error                { m.do(); return m.Mem.Remove(n) }
func (m meddled) Size(n string) (int64, error)         { m.do(); return m.Mem.Size(n) }
func (m meddled) Walk(visit func(string, int64)) error { m.do(); return m.Mem.Walk(visit) }

// The operator moves a file back, over any of its name, at each disk operation of a start and a write in turn.
func TestAFileMayArriveAtAnyMoment(t *testing.T) {
	m := newMaker(92)
	mine := func(items []item.Verified) []item.Verified { return outside(items, allButAway...) }
	old, last, fresh := mine(m.blocks(0, 32, 5000, 0)), mine(m.blocks(32, 40, 5000, 0)), mine(m.blocks(64, 96, 5000, 0))
	for _, left := range []string{"after a stop", "after a crash", "without a manifest"} {
		for _, direct := range []int{minDirect, 1} {
			away := filled(t, old, true)
			s := open(t, away, roomy)
			if must(t, s.Put(last)); left != "after a crash" {
				must(t, s.Close())
			}
			name := s.table(tableOf(item.Bundle, awayShard)).dataFile
			good, err := disk.ReadFile(away, name)
			must(t, errors.Join(err, away.Remove(name)))
			if left == "without a manifest" {
				takeOut(t, away, "roll")
			}
			for n := int64(1); ; n++ {
				mem := away.Clone()
				var calls atomic.Int64
				s := open(t, meddled{mem, func() {
					if calls.Add(1) == n {
						must(t, disk.Replace(mem, name, good))
					}
				}}, roomy)
				s.minDirect = direct
				must(t, errors.Join(s.Put(fresh), s.Tidy(), s.Close()))
				if calls.Load() < n {
					break
				}
				holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), slices.Concat(old, last, fresh))
			}
		}
	}
}

func TestAFileThatLeavesDuringAWriteIsNotMadeAgain(t *testing.T) {
	m := newMaker(94)
	old, fresh := outside(m.blocks(0, 32, 5000, 0), allButAway...), outside(m.blocks(32, 64, 5000, 0), allButAway...)
	sound := filled(t, old, false)
	for n := int64(1); ; n++ {
		mem, putBack := sound.Clone(), func(int) {}
		var calls atomic.Int64
		calls.Store(math.MinInt64)
		s := open(t, meddled{mem, func() {
			if calls.Add(1) == n {
				putBack = takeOut(t, mem, "bundles")
			}
		}}, roomy)
		if calls.Store(0); s.Put(fresh) != nil {
			must(t, s.Put(fresh))
		}
		if calls.Swap(math.MinInt64) < n {
			return
		}
		for name := range mustList(t, mem) {
			if _, old := mustList(t, sound)[name]; old && strings.HasPrefix(name, "bundles") {
				t.Fatalf("at call %d, the name %s is used again", n, name)
			}
		}
		putBack(1)
		must(t, s.Tidy())
		holdsExactly(t, s, slices.Concat(old, fresh))
	}
}

func mustList(t *testing.T, fsys disk.FS) map[string]int64 {
	t.Helper()
	sizes, err := disk.List(fsys)
	must(t, err)
	return sizes
}

func TestAGoodCopyMayReplaceADamagedFile(t *testing.T) {
	m := newMaker(95)
	old, fresh := m.blocks(0, 32, 5000, 0), m.blocks(32, 64, 5000, 0)
	for _, indexed := range []bool{false, true} {
		mem := filled(t, old, indexed)
		s := open(t, mem, roomy)
		name := s.table(tableOf(item.Bundle, awayShard)).dataFile
		good, err := disk.ReadFile(mem, name)
		must(t, err)
		flip(t, mem, name, 6000)
		scrubAll(t, s)
		s = open(t, mem, roomy)
		must(t, errors.Join(s.Put(fresh), s.Close(), disk.Replace(mem, name, good)))
		holdsExactly(t, open(t, mem, roomy), slices.Concat(old, fresh))
	}
}

func TestAFileThatNoManifestNamesOutlastsDrops(t *testing.T) {
	items := newMaker(64).blocks(0, 32, 5000, 0)
	mem := filled(t, items, true)
	putBack := takeOut(t, mem, "bundles-000003")
	s := open(t, mem, roomy)
	must(t, s.DropProved(Proof{Shard: awayShard, Shown: s.SuspectedLosses()[0].Items}))
	putBack(1)
	used := s.Stats().Used
	must(t, errors.Join(s.DropProved(Proof{Shard: awayShard}), s.Tidy()))
	if err := s.DropProved(Proof{Shard: awayShard}); !errors.Is(err, ErrChanged) || s.Stats().Used < used+20_000 {
		t.Fatalf("a proof without the bundles gives %v, and they take %d bytes", err, s.Stats().Used-used)
	}
	must(t, s.Drop(allButAway...))
	holdsExactly(t, s, outside(items, allButAway...))
}

func TestOtherBlocksEndNoWaitForAFile(t *testing.T) {
	m := newMaker(65)
	old := m.blocks(100, 132, 5000, 2)
	mem := filled(t, old, true)
	takeOut(t, mem, "bundles")
	for _, from := range []uint64{200, 0} {
		s := open(t, mem, roomy)
		must(t, errors.Join(s.Put(m.blocks(from, from+100, 500, 0)), s.Tidy(), s.Close()))
		if s.Stats().Awaited == "" {
			t.Fatalf("the blocks from %d have ended the wait", from)
		}
	}
	s := open(t, mem, roomy)
	if must(t, errors.Join(s.Put(old), s.Tidy())); s.Stats().Awaited != "" {
		t.Error("its own blocks have not")
	}
}

func TestAFileComesBackBesideItsSuccessor(t *testing.T) {
	m := newMaker(66)
	old, fresh := m.blocks(0, 32, 5000, 2), m.blocks(32, 64, 5000, 2)
	for _, restart := range []bool{false, true} {
		mem := filled(t, old, true)
		putBack := takeOut(t, mem, "bundles")
		s := open(t, mem, roomy)
		must(t, errors.Join(s.Put(slices.Concat(old[:40], fresh)), indexAll(s)))
		if putBack(1); restart {
			s = open(t, mem, roomy)
		}
		must(t, s.Tidy())
		for _, s := range []*Store{s, open(t, mem.Clone().PowerLoss(nil), roomy)} {
			if holdsExactly(t, s, slices.Concat(old, fresh)); len(s.SuspectedLosses()) > 0 {
				t.Errorf("the doubts are %v", s.SuspectedLosses())
			}
		}
		must(t, s.Drop(s.Shards()...))
		for name := range mustList(t, mem) {
			if strings.HasPrefix(name, "bundles") {
				t.Errorf("%s is left", name)
			}
		}
	}
}

// Earlier versions used names again, so a backup may have another file under the name of one that is indexed.
func TestAnIndexOfAnotherFileIsNotBelieved(t *testing.T) {
	items := newMaker(67).blocks(0, 256, 5000, 2)
	mem := filled(t, items, true)
	for _, table := range open(t, mem, roomy).allTables() {
		entries, err := table.entries(All)
		data, err2 := disk.ReadFile(mem, table.dataFile)
		must(t, errors.Join(err, err2))
		slices.SortFunc(entries, byOffset)
		var reversed []byte
		for _, e := range slices.Backward(entries) {
			reversed = append(reversed, data[e.off:e.end()]...)
		}
		must(t, disk.Replace(mem, table.dataFile, reversed))
	}
	holdsExactly(t, open(t, mem, roomy), items)
}

func TestSalvageThatHasNoRoomGoesWithItsShards(t *testing.T) {
	items := newMaker(72).blocks(0, 64, 200_000, 0)
	mem := filled(t, items, true)
	s := open(t, mem, roomy)
	var both []byte
	for _, shard := range []item.Shard{2, 3} {
		name := s.table(tableOf(item.Bundle, shard)).dataFile
		data, err := disk.ReadFile(mem, name)
		must(t, errors.Join(err, mem.Truncate(name, int64(len(data)/2))))
		both = append(both, data...)
	}
	must(t, disk.Replace(mem, s.salvageFile("1"), both))
	s = open(t, mem, 6<<20)
	for i, shard := range []item.Shard{2, 3} {
		proof := listed(t, s, shard)
		if err := s.DropProved(proof); !errors.Is(err, ErrUnproved) {
			t.Fatalf("a drop with no proof of the salvage: %v", err)
		}
		proof.Shown = s.SuspectedLosses()[0].Items
		must(t, s.DropProved(proof))
		if _, err := mem.Size(s.salvageFile("1")); len(s.SuspectedLosses()) != 1-i || (err == nil) != (i == 0) {
			t.Fatalf("after the drop of shard %d there are %d doubts, and the salvage gives %v", shard, len(s.SuspectedLosses()), err)
		}
		if rest := outside(items, 2, shard); len(served(t, open(t, mem.Clone(), roomy), rest)) != len(rest) {
			t.Fatalf("the drop of shard %d has cost other items", shard)
		}
	}
	if must(t, s.Tidy()); len(s.SuspectedLosses()) > 0 || s.Stats().Awaited != "" {
		t.Errorf("the doubts are %v, and %q is awaited", s.SuspectedLosses(), s.Stats().Awaited)
	}
}

// A copy cuts each file to nothing, and then writes it again. Reads come in between.
func TestFilesThatAreCopiedOverARunningStoreAreListedAgain(t *testing.T) {
	items := newMaker(84).blocks(0, 32, 5000, 4)
	for _, kind := range []item.Kind{blobKind, item.Bundle, item.Locator} {
		mem := filled(t, items, true)
		s := open(t, mem, roomy)
		must(t, s.Tidy())
		for _, table := range s.allTables() {
			if table.id.kind() != kind {
				continue
			}
			data, err := disk.ReadFile(mem, table.dataFile)
			must(t, errors.Join(err, mem.Truncate(table.dataFile, 0)))
			served(t, s, items)
			must(t, mem.WriteAt(table.dataFile, data, 0))
		}
		if must(t, s.Tidy()); len(served(t, s, items)) != len(items) {
			t.Errorf("after a copy of the %s, %d items of %d are served", kindNames[kind], len(served(t, s, items)), len(items))
		}
	}
}
