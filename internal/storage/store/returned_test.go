package store

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

func TestNothingIsWrittenOverAFileThatIsPutBack(t *testing.T) {
	m := newMaker(63)
	old, fresh := m.blocks(0, 32, 5000, 2), m.blocks(32, 64, 5000, 2)
	for _, kind := range kindNames {
		for _, tidied := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				mem := filled(t, old, true)
				putBack := takeOut(t, mem, kind)
				s := open(t, mem, roomy)
				// A slow copy goes on from where it was, over whatever has been added.
				for _, part := range []int{2, 1} {
					if putBack(part); tidied {
						must(t, s.Tidy())
					}
					if s.Put(fresh) == nil {
						t.Errorf("items are confirmed in files of %s that are still being copied", kind)
					}
					time.Sleep(time.Minute)
				}
				must(t, s.Tidy())
				time.Sleep(time.Minute)
				must(t, s.Put(fresh))
				holdsExactly(t, s, slices.Concat(old, fresh))
				holdsExactly(t, open(t, mem.PowerLoss(nil), roomy), slices.Concat(old, fresh))
			})
		}
	}
}

// A folder of the second release has no roll.
func TestFilesThatNoRollNamesAreNeitherDroppedNorSwept(t *testing.T) {
	items := newMaker(64).blocks(0, 32, 5000, 2)
	mem := filled(t, items, true)
	takeOut(t, mem, "roll")
	putBack := takeOut(t, mem, "bundles-000003")
	for _, dropsIt := range []bool{true, false} {
		s := open(t, mem, roomy)
		locators, used := s.lookIn(tableOf(item.Locator, awayShard)).total, s.Stats().Used
		if putBack(1); !dropsIt {
			must(t, s.Drop(allButAway...))
			holdsExactly(t, s, outside(items, allButAway...))
		} else if err := s.DropProved(Proof{Shard: awayShard, Locators: locators}); !errors.Is(err, ErrChanged) || s.Stats().Used < used+20_000 {
			t.Fatalf("a proof without the bundles gives %v, and they take %d bytes", err, s.Stats().Used-used)
		}
		takeOut(t, mem, "bundles-000003")
	}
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

func TestAFileWhoseNameIsTakenComesBackAsSalvage(t *testing.T) {
	m := newMaker(66)
	old, fresh := m.blocks(0, 32, 5000, 2), m.blocks(32, 64, 5000, 2)
	mem := filled(t, old, true)
	s := open(t, mem, roomy)
	data, err := disk.ReadFile(mem, s.table(tableOf(item.Bundle, awayShard)).dataFile)
	must(t, err)
	moveAway(t, s, mem)
	s = open(t, mem, roomy)
	must(t, errors.Join(s.Put(fresh), s.Close(), disk.Replace(mem, s.salvageFile("1"), data)))
	s = open(t, mem, roomy)
	if holdsExactly(t, s, slices.Concat(old, fresh)); s.Awaited() != "" {
		t.Error("the file is still awaited")
	}
}

// restoredInPlace returns a folder that has a backup's data files, and the indexes of the files that it had since.
func restoredInPlace(t *testing.T, items []item.Verified) (mem *disktest.Mem, running *Store) {
	mem = filled(t, items, false)
	s := open(t, mem, roomy)
	must(t, s.Close())
	restore := takeOut(t, mem, "")
	restore(1)
	s = open(t, mem, roomy)
	again := outside(items, allButAway...)
	slices.Reverse(again)
	must(t, errors.Join(s.Drop(0, 1, 2, awayShard), s.Put(again[:len(again)/2]), indexAll(s), s.change(s.settle)))
	restore(1)
	return mem, s
}

func TestAnIndexOfAnotherFileIsNotBelieved(t *testing.T) {
	items := newMaker(67).blocks(0, 256, 5000, 2)
	mem, _ := restoredInPlace(t, items)
	holdsExactly(t, open(t, mem, roomy), items)
}

// No start has had a look at the indexes.
func TestASweepKeepsUsedCodeThatAnIndexLeavesOut(t *testing.T) {
	items := newMaker(68).blocks(0, 256, 5000, 0)
	mem, s := restoredInPlace(t, items)
	must(t, s.change(func() error {
		for shard := range item.Shard(blobTables) {
			believed := *s.table(tableOf(blobKind, shard))
			believed.end, _ = s.sizeOf(believed.dataFile)
			s.publish(&believed)
		}
		return nil
	}))
	for shard := range awayShard + 1 {
		takeOut(t, mem, s.table(tableOf(item.Bundle, shard)).dataFile)
	}
	before := s.Stats().Blobs.Count
	if must(t, s.Drop(awayShard, 4)); s.Stats().Blobs.Count >= before {
		t.Error("nothing was swept")
	}
	holdsExactly(t, open(t, mem, roomy), outside(items, 0, 1, 2, awayShard, 4))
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
		proof.Shown = s.Doubts()[0].Items
		must(t, s.DropProved(proof))
		if _, err := mem.Size(s.salvageFile("1")); len(s.Doubts()) != 1-i || (err == nil) != (i == 0) {
			t.Fatalf("after the drop of shard %d there are %d doubts, and the salvage gives %v", shard, len(s.Doubts()), err)
		}
		if rest := outside(items, 2, shard); len(served(t, open(t, mem.Clone(), roomy), rest)) != len(rest) {
			t.Fatalf("the drop of shard %d has cost other items", shard)
		}
	}
	if must(t, s.Tidy()); len(s.Doubts()) > 0 || s.Awaited() != "" {
		t.Errorf("the doubts are %v, and %q is awaited", s.Doubts(), s.Awaited())
	}
}
