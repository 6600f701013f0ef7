package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

const awayShard item.Shard = 3

var allButAway = []item.Shard{0, 1, 2, 4, 5, 6, 7}

// moveAway removes a shard's bundles and their index, and returns what puts the bundles back.
func moveAway(t *testing.T, s *Store, fsys disk.FS) (putBack func()) {
	t.Helper()
	away := s.table(tableOf(item.Bundle, awayShard))
	data, err := disk.ReadFile(fsys, away.dataFile)
	must(t, err)
	must(t, fsys.Remove(away.dataFile))
	must(t, disk.IgnoreMissing(fsys.Remove(away.indexFile())))
	return func() { must(t, disk.Replace(fsys, away.dataFile, data)) }
}

func TestASweepKeepsTheCodeOfAFileThatIsAway(t *testing.T) {
	items := newMaker(60).blocks(0, 64, 5000, 2)
	for _, leaves := range []string{"stopped", "killed", "running", "stopped, with the roll unreadable"} {
		for _, returns := range []string{"stopped", "running"} {
			if leaves == "killed" && returns == "running" {
				continue // The replay makes a file of that name, and replacing an open file is a fault until a restart.
			}
			t.Run(fmt.Sprint(leaves, "/", returns), func(t *testing.T) {
				mem := disktest.NewMem()
				s := open(t, mem, roomy)
				must(t, s.Put(items[:len(items)/2]))
				must(t, s.change(s.settle))
				must(t, s.Put(items[len(items)/2:]))
				switch leaves {
				case "killed":
					must(t, s.Tidy())
				case "running":
					must(t, s.change(s.settle))
				default:
					must(t, s.Close())
				}
				putBack := moveAway(t, s, mem)
				if leaves == "stopped, with the roll unreadable" {
					failReads(mem, "roll", syscall.EIO)
				}
				if leaves != "running" {
					s = open(t, mem, roomy)
				}
				must(t, s.Drop(allButAway[:4]...))
				mem.SetFault(nil)
				must(t, s.Tidy())
				must(t, s.Close())
				s = open(t, mem, roomy)
				if must(t, s.Drop(allButAway[4:]...)); s.Stats().Awaited == "" {
					t.Error("the file's absence is not reported")
				}
				if putBack(); returns == "stopped" {
					s = open(t, mem, roomy)
				}
				must(t, s.Tidy())
				holdsExactly(t, s, outside(items, allButAway...))
				if name := s.Stats().Awaited; name != "" {
					t.Errorf("%s is still awaited", name)
				}
			})
		}
	}
}

func TestASweepGoesOnOnceAFileIsFetchedAgainOrGivenUp(t *testing.T) {
	items := newMaker(61).blocks(0, 64, 5000, 2)
	for _, end := range []string{"fetched again", "given up"} {
		t.Run(end, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mem := filled(t, items, true)
				s := open(t, mem, roomy)
				moveAway(t, s, mem)
				s = open(t, mem, roomy)
				before := s.Stats().Blobs.Count
				must(t, s.Drop(allButAway[:4]...))
				time.Sleep(awaitedFor - time.Hour)
				must(t, s.Close())
				s = open(t, mem, roomy)
				if must(t, s.Drop(allButAway[4:]...)); s.Stats().Blobs.Count != before {
					t.Fatalf("%d of %d blobs are left", s.Stats().Blobs.Count, before)
				}
				if end == "fetched again" {
					must(t, s.Put(outside(items, allButAway...)))
				} else {
					time.Sleep(2 * time.Hour)
				}
				if must(t, s.Tidy()); s.Stats().Blobs.Count > before/2 || s.Stats().Awaited != "" {
					t.Fatalf("of %d blobs, the store has %+v", before, s.Stats())
				}
			})
		})
	}
}

func TestADroppedShardIsNotAwaited(t *testing.T) {
	mem := filled(t, newMaker(62).blocks(0, 32, 5000, 2), false)
	must(t, open(t, mem, roomy).Drop(awayShard))
	if name := open(t, mem, roomy).Stats().Awaited; name != "" {
		t.Fatalf("%s is awaited", name)
	}
}

func TestAShardThatIsDroppedOnAFullDiskIsNotAwaited(t *testing.T) {
	for _, away := range []bool{false, true} {
		mem := filled(t, newMaker(67).blocks(0, 32, 5000, 2), true)
		want := ""
		if s := open(t, mem, roomy); away {
			want = s.table(tableOf(item.Bundle, awayShard)).dataFile
			moveAway(t, s, mem)
		}
		mem.SetSize(1) // Another program takes whatever is freed.
		s := open(t, mem, roomy)
		if err := s.Drop(0, 1); len(s.Shards()) != 6 {
			t.Fatalf("the drop left %v: %v", s.Shards(), err)
		}
		if got := open(t, mem.PowerLoss(nil), roomy).Awaited(); got != want {
			t.Errorf("%q is awaited, want %q", got, want)
		}
	}
}

func TestABackfillEndsNoWaitForTheBlocksAroundIt(t *testing.T) {
	for _, indexed := range []bool{false, true} {
		m := newMaker(68)
		oldest, newest := m.blocks(0, 16, 500, 0), m.blocks(200, 216, 500, 0)
		mem := filled(t, slices.Concat(newest, oldest), indexed)
		takeOut(t, mem, "bundles")
		for i, items := range [][]item.Verified{m.blocks(16, 100, 500, 0), oldest, newest} {
			s := open(t, mem, roomy)
			must(t, errors.Join(s.Put(items), s.Tidy(), s.Close()))
			if i == 0 { // Nor does damage to the new files.
				for g := range s.bundleGists() {
					flip(t, mem, s.table(g.id).dataFile, 100)
				}
			}
			if name := open(t, mem, roomy).Awaited(); (name == "") != (i == 2) || name != s.Awaited() {
				t.Fatalf("after batch %d, %q is awaited, and %q after a restart", i, s.Awaited(), name)
			}
		}
	}
}

func TestADamagedBundleIsNotAwaited(t *testing.T) {
	for _, blocks := range []uint64{8, 32} {
		sound := filled(t, newMaker(69).blocks(0, blocks, 5000, 0), false)
		file := open(t, sound, roomy).table(tableOf(item.Bundle, awayShard))
		for _, off := range []int64{0, 10, headSize, 100, file.end / 2, file.end - 1} {
			mem := sound.Clone()
			flip(t, mem, file.dataFile, off)
			if st := open(t, mem, roomy).Stats(); st.Awaited != "" || st.Bundles.Count != int(blocks)-1 {
				t.Errorf("with a bad byte at %d, a store of %d blocks has %+v", off, blocks, st)
			}
		}
	}
}

func TestAFileWithZerosInItsMiddleIsAwaited(t *testing.T) { zerosAreAwaited(t, 0) }

// zerosAreAwaited tries a sector's length of zeros at each place that lies skew past a sector's start.
func zerosAreAwaited(t *testing.T, skew int64) {
	sound := filled(t, newMaker(72).blocks(0, 64, 20_000, 0), false)
	file := open(t, sound, roomy).table(tableOf(item.Bundle, awayShard))
	for off := skew; off+sectorSize < file.end; off += sectorSize {
		mem := sound.Clone()
		data, err := disk.ReadFile(mem, file.dataFile)
		must(t, err)
		clear(data[off : off+sectorSize])
		must(t, disk.Replace(mem, file.dataFile, data))
		s := open(t, mem, roomy)
		if st := s.Stats(); st.Bundles.Count < 64 && st.Awaited != file.dataFile {
			t.Errorf("with zeros at %d, %q is awaited", off, st.Awaited)
		}
	}
}

func TestAFileThatIsBackIsNotAwaitedDuringAFault(t *testing.T) {
	mem := filled(t, newMaker(70).blocks(0, 32, 5000, 2), false)
	putBack := moveAway(t, open(t, mem, roomy), mem)
	s := open(t, mem, roomy)
	putBack()
	mem.SetFault(func(op disktest.Op, _ string) error {
		if op == disktest.Write {
			return syscall.EIO
		}
		return nil
	})
	_ = disk.Replace(s.quota, "history.tip", []byte("new"))
	if err := s.Tidy(); err == nil || s.Awaited() != "" {
		t.Errorf("with the fault %v, %q is awaited", err, s.Awaited())
	}
}

func TestRunsAgreeWithBits(t *testing.T) {
	of := func(bits uint64) runs {
		var set []Range
		for i := range uint64(7) {
			if bits>>i&1 == 1 {
				set = append(set, Range{i, i + 1})
			}
		}
		return joined(set)
	}
	for n := range uint64(1 << 14) {
		if a, b := n>>7, n&127; !slices.Equal(of(a).and(of(b)), of(a|b)) || !slices.Equal(of(a).without(of(b)), of(a&^b)) {
			t.Fatalf("%v and %v give %v together, and %v apart", of(a), of(b), of(a).and(of(b)), of(a).without(of(b)))
		}
	}
}

func TestAFileThatReadsHaveMissedStaysOnTheRoll(t *testing.T) {
	items := newMaker(71).blocks(0, 32, 5000, 0)
	mem := filled(t, items, false)
	s := open(t, mem, roomy)
	moveAway(t, s, mem)
	served(t, s, items)
	if must(t, s.Close()); open(t, mem, roomy).Awaited() == "" {
		t.Error("it is not awaited")
	}
}
