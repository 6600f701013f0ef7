package store

import (
	"fmt"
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
