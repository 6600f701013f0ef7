package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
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

func TestADropKeepsTheCodeOfAFileThatIsAway(t *testing.T) {
	items := newMaker(60).blocks(0, 64, 5000, 2)
	for _, leaves := range []string{"stopped", "killed", "running"} {
		for _, returns := range []string{"stopped", "running"} {
			t.Run(fmt.Sprint(leaves, "/", returns), func(t *testing.T) {
				mem := disktest.NewMem()
				s := open(t, mem, roomy)
				must(t, s.Put(items[:len(items)/2]))
				must(t, s.change(s.settle))
				must(t, s.Put(items[len(items)/2:]))
				switch leaves {
				case "killed":
				case "running":
					must(t, s.change(s.settle))
				default:
					must(t, s.Close())
				}
				putBack := moveAway(t, s, mem)
				if leaves != "running" {
					s = open(t, mem, roomy)
				}
				must(t, s.Drop(allButAway[:4]...))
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
		if got := open(t, mem.PowerLoss(nil), roomy).Stats().Awaited; got != want {
			t.Errorf("%q is awaited, want %q", got, want)
		}
	}
}

func TestABackfillEndsNoWaitForTheBlocksAroundIt(t *testing.T) {
	for _, indexed := range []bool{false, true} {
		m := newMaker(68)
		oldest, between, newest := m.blocks(0, 16, 500, 0), m.blocks(16, 100, 500, 0), m.blocks(200, 216, 500, 0)
		mem := filled(t, slices.Concat(newest, oldest), indexed)
		takeOut(t, mem, "bundles")
		for i, items := range [][]item.Verified{between, oldest, slices.Concat(between, newest)} {
			s := open(t, mem, roomy)
			must(t, errors.Join(s.Put(items), s.Tidy(), s.Close()))
			if i == 0 { // Nor does damage to the new files.
				for g := range s.tableMetasOf(item.Bundle) {
					flip(t, mem, s.table(g.id).dataFile, 100)
				}
			}
			if name := open(t, mem, roomy).Stats().Awaited; (name == "") != (i == 2) || name != s.Stats().Awaited {
				t.Fatalf("after batch %d, %q is awaited, and %q after a restart", i, s.Stats().Awaited, name)
			}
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
	if err := s.Tidy(); err == nil || s.Stats().Awaited != "" {
		t.Errorf("with the fault %v, %q is awaited", err, s.Stats().Awaited)
	}
}

func TestAFileThatReadsHaveMissedStaysInTheManifest(t *testing.T) {
	items := newMaker(71).blocks(0, 32, 5000, 0)
	mem := filled(t, items, false)
	s := open(t, mem, roomy)
	moveAway(t, s, mem)
	served(t, s, items)
	if must(t, s.Close()); open(t, mem, roomy).Stats().Awaited == "" {
		t.Error("it is not awaited")
	}
}

// No bytes tell whether a good copy of a file exists.
func TestABundleThatIsDamagedInAnyWayIsSuspectedLost(t *testing.T) {
	items := newMaker(72).blocks(0, 32, 10_000, 0)
	for _, indexed := range []bool{false, true} {
		sound := filled(t, items, indexed)
		file := open(t, sound, roomy).table(tableOf(item.Bundle, awayShard))
		for _, harm := range [][]byte{make([]byte, sectorSize), []byte("a few bytes")} {
			for off := int64(0); off+sectorSize < file.end; off += 7 * 512 {
				mem := sound.Clone()
				must(t, mem.WriteAt(file.dataFile, harm, off))
				s := open(t, mem, roomy)
				scrubAll(t, s)
				lacks, d := len(items)-len(served(t, s, items)), s.SuspectedLosses()
				if len(d) != 1 || len(d[0].Items) != lacks || !slices.Equal(d[0].Files, []string{file.dataFile}) || s.Stats().Awaited != file.dataFile {
					t.Fatalf("with %d bytes changed at %d, it lacks %d bundles, and doubts %+v", len(harm), off, lacks, d)
				}
				if must(t, s.Put(items)); len(s.SuspectedLosses()) > 0 {
					t.Fatalf("with all stored again, it doubts %+v", s.SuspectedLosses())
				}
			}
		}
	}
}

// Each case harms a file of which the operator has a good copy. The store then does what a full or retiring peer does.
func TestAGoodCopyOfAFileBringsEveryBlockBack(t *testing.T) {
	items := newMaker(90).blocks(0, 64, 20_000, 0)
	mine := outside(items, allButAway...)
	for _, c := range []struct {
		name          string
		off, size     int
		fill          byte
		running, away bool
		manifest      string
		wait          time.Duration
	}{
		{name: "away", away: true},
		{name: "whole sectors of zeros", off: 12 * 4096, size: 8192},
		{name: "zeros in no whole sector", off: 12*4096 + 512, size: 4096},
		{name: "zeros while it runs", off: 12 * 4096, size: 16 * 4096, running: true},
		{name: "other bytes than zeros", off: 12 * 4096, size: 16 * 4096, fill: 0xff},
		{name: "away, and a bad byte in one manifest", away: true, manifest: "one damaged"},
		{name: "away, and a bad byte in both", away: true, manifest: "damaged"},
		{name: "away, and the manifest too", away: true, manifest: "away"},
		{name: "away, and the manifest unreadable for an hour", away: true, manifest: "unreadable", wait: 61 * time.Minute},
		{name: "away for 31 days", away: true, wait: 31 * 24 * time.Hour},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mem := filled(t, items, true)
				s := open(t, mem, roomy)
				name := s.table(tableOf(item.Bundle, awayShard)).dataFile
				good, err := disk.ReadFile(mem, name)
				must(t, errors.Join(err, mem.WriteAt(name, slices.Repeat([]byte{c.fill}, c.size), int64(c.off))))
				if c.away {
					takeOut(t, mem, "bundles-000003")
				}
				switch c.manifest {
				case "damaged":
					flip(t, mem, s.manifest.copies[0].name, 12)
					fallthrough
				case "one damaged":
					flip(t, mem, s.manifest.copies[1].name, 12)
				case "away":
					takeOut(t, mem, "roll")
				case "unreadable":
					failReads(mem, "roll", syscall.EIO)
				}
				if !c.running {
					s = open(t, mem, roomy)
				}
				time.Sleep(c.wait)
				must(t, s.Tidy())
				mem.SetFault(nil)
				scrubAll(t, s)
				must(t, s.Tidy())
				lost := c.manifest == "damaged" || c.manifest == "away"
				if lost {
					// A store that stays may drop shards, but nothing that the file needs.
					other := mem.Clone()
					stays := open(t, other, roomy)
					must(t, errors.Join(stays.DropProved(listed(t, stays, awayShard)), stays.Drop(allButAway...), stays.Tidy(), stays.Close()))
					must(t, disk.Replace(other, name, good))
					holdsExactly(t, open(t, other, roomy), mine)
					s.Retire()
				}
				if err := s.DropProved(listed(t, s, awayShard)); !errors.Is(err, ErrUnproved) || len(s.SuspectedLosses()) == 0 {
					t.Errorf("it lists %d of %d blocks, drops them with %v, and doubts %v", len(served(t, s, mine)), len(mine), err, s.SuspectedLosses())
				}
				if err := s.Drop(allButAway...); lost != errors.Is(err, ErrUnproved) || !lost && err != nil {
					t.Errorf("dropping the other shards gives %v", err)
				}
				must(t, errors.Join(s.Tidy(), s.Close()))
				want := mine
				if lost {
					want = items
				}
				if s = open(t, mem, roomy); len(s.SuspectedLosses()) == 0 && (!lost || len(suspectedLossesOfRetiring(s)) == 0) {
					t.Error("a restart ends the doubt")
				}
				must(t, disk.Replace(mem, name, good))
				holdsExactly(t, open(t, mem, roomy), want)
			})
		})
	}
}

func TestALostManifestStopsARetirementUntilItIsBack(t *testing.T) {
	m := newMaker(73)
	old, fresh := m.blocks(0, 32, 500, 1), m.blocks(32, 40, 500, 1)
	for _, restart := range []bool{false, true} {
		mem := filled(t, old, false)
		name := open(t, mem, roomy).manifest.copies[0].name
		saved, err := disk.ReadFile(mem, name)
		must(t, err)
		takeOut(t, mem, "roll")
		takeOut(t, mem, "bundles-000003")
		must(t, open(t, mem, roomy).Put(fresh))
		mem = mem.PowerLoss(nil)
		s := open(t, mem, roomy)
		s.Retire()
		if err := s.DropProved(listed(t, s, 1)); !errors.Is(err, ErrUnproved) || len(s.SuspectedLosses()) != 8 || s.Stats().Unaccounted != "roll.*" {
			t.Fatalf("the drop gives %v, with the doubts %v", err, s.SuspectedLosses())
		}
		if must(t, disk.Replace(mem, name, saved)); restart {
			s = open(t, mem, roomy)
		}
		must(t, errors.Join(s.Tidy(), s.DropProved(listed(t, s, 1))))
		for _, s := range []*Store{s, open(t, mem.Clone().PowerLoss(nil), roomy)} {
			if d := s.SuspectedLosses(); len(d) != 1 || d[0].Shard != awayShard || len(d[0].Items) != 4 || d[0].Unknown {
				t.Errorf("with the manifest back, the doubts are %+v", d)
			}
		}
	}
}

func TestANewFolderHasAManifest(t *testing.T) {
	for n, reached := 0, new(true); *reached; n++ {
		mem := disktest.NewMem()
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		_, _ = tryOpen(mem, roomy, testConfig)
		mem = mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 6)))
		if d := suspectedLossesOfRetiring(open(t, mem, roomy)); len(d) > 0 {
			t.Fatalf("after a power loss at change %d of its first start, a store doubts %v", n, d)
		}
		if takeOut(t, mem, "roll"); len(suspectedLossesOfRetiring(open(t, mem, roomy))) == 0 {
			t.Fatal("its absence is no fault")
		}
	}
}

// Whenever the power goes, the manifest and the journal name every bundle that was confirmed.
func TestTheManifestDoesNotLagBehindReceipts(t *testing.T) {
	for n, reached := 0, new(true); *reached; n++ {
		mem, l := disktest.NewMem(), newLife()
		s := open(t, mem, roomy)
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		l.run(s)
		mem = mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 7)))
		takeOut(t, mem, "bundles")
		s = open(t, mem, roomy)
		var doubted []Missing
		for _, d := range s.SuspectedLosses() {
			if doubted = append(doubted, d.Items...); d.Unknown {
				t.Fatalf("after change %d, the doubt is %+v", n, d)
			}
		}
		for _, v := range l.confirmed {
			if it := v.Item(); it.Key.Kind == item.Bundle && !s.Has(it.Key) && !slices.Contains(doubted, Missing{item.Bundle, it.Block, Digest(it.Key)}) {
				t.Fatalf("after change %d, %v is gone unnoticed", n, it.Key)
			}
		}
	}
}

// A drop on a full disk writes the manifest in place, and the power goes before either fsync.
func TestATornManifestForgetsNothing(t *testing.T) {
	config := testConfig
	config.Sharding = 11
	start := func(fsys disk.FS) *Store {
		s, err := tryOpen(fsys, roomy, config)
		must(t, err)
		return s
	}
	sound := disktest.NewMem()
	s := start(sound)
	must(t, errors.Join(s.Put(newMaker(91).blocks(0, 2048, 500, 0)), s.Close()))
	name := s.table(tableOf(item.Bundle, 2047)).dataFile
	must(t, errors.Join(sound.Remove(name), sound.SyncDir()))
	for seed := range uint64(8) {
		mem := sound.Clone()
		mem.SetSize(1)
		s, syncs := start(mem), uint64(0)
		mem.SetFault(func(op disktest.Op, file string) error {
			if op == disktest.Sync && strings.HasPrefix(file, "roll") {
				syncs++
			}
			if syncs > seed%2 {
				return disktest.ErrPowerLost
			}
			return nil
		})
		if s.Drop(0) == nil {
			t.Fatal("the power did not go")
		}
		if got := start(mem.PowerLoss(rand.New(rand.NewPCG(seed, 1)))).Stats().Awaited; got != name {
			t.Errorf("seed %d: %q is awaited", seed, got)
		}
	}
}

func TestNoTimeExcusesUnreadBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		items := newMaker(93).blocks(0, 64, 5000, 0)
		mem := filled(t, items, false)
		s := open(t, &badSector{mem, open(t, mem, roomy).table(tableOf(item.Bundle, awayShard)).dataFile, 0}, roomy)
		time.Sleep(66 * time.Minute)
		must(t, s.Tidy())
		refusesToDrop(t, s, awayShard)
		proof := listed(t, s, awayShard)
		proof.Shown = s.SuspectedLosses()[0].Items
		if err := s.DropProved(proof); err != nil || proof.Bundles.Count+len(proof.Shown) != 8 {
			t.Errorf("the proof %+v gives %v", proof, err)
		}
	})
}

func FuzzManifest(f *testing.F) {
	f.Add(append([]byte{0}, codec.AppendBytes(nil, codec.AppendBytes([]byte{3}, holding{[]segment{{7, 90}}, blockset.Set{{From: 2, To: 5}}}.append(nil)))...))
	f.Fuzz(func(t *testing.T, pages []byte) {
		m := &manifest{folder: &folder{}, pages: map[tableID][]byte{}}
		b := append(make([]byte, manifestHeadSize), pages...)
		binary.BigEndian.PutUint32(b[sumSize:], uint32(len(b)))
		m.salt.seal(b)
		m.mergeVersion4(b)
		m.merge(b)
		again := &manifest{folder: m.folder, pages: map[tableID][]byte{}}
		if _, sound := again.merge(m.encode()); !sound || len(m.encode()) > manifestHeadSize+m.size {
			t.Error("a manifest does not read back, or is longer than its bound")
		}
	})
}
