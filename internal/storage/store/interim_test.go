package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func takeOutManifest(t *testing.T, mem *disktest.Mem) (putBack func()) {
	before := mem.Clone()
	takeOut(t, mem, manifestPrefix)
	return func() {
		for name := range mustList(t, before) {
			if strings.HasPrefix(name, manifestPrefix) {
				data, err := disk.ReadFile(before, name)
				must(t, errors.Join(err, disk.Replace(mem, name, data)))
			}
		}
	}
}

func TestAJournalThatIsBackIsServedWithoutRoom(t *testing.T) {
	for _, readsOnly := range []bool{false, true} {
		c := newCrash(t)
		putBack := takeOut(t, c.mem, "journal")
		must(t, errors.Join(open(t, c.mem, roomy).Close(), disk.Replace(c.mem, "filler", make([]byte, 9<<20))))
		if putBack(1); readsOnly {
			c.mem.SetFault(readOnly)
		}
		servesAll(t, open(t, c.mem, 8<<20), c.all())
	}
}

func TestAJournalThatWasAwayWithTheManifestIsMissed(t *testing.T) {
	c := newCrash(t)
	takeOut(t, c.mem, "journal")
	putBack := takeOutManifest(t, c.mem)
	s := open(t, c.mem, roomy)
	putBack()
	if must(t, s.Tidy()); s.Stats().Unaccounted != c.folder.journalOf("*") {
		t.Errorf("it misses %q", s.Stats().Unaccounted)
	}
}

// An empty journal stands in for it, as it did in earlier releases.
func TestAnOldJournalOverwritesNothing(t *testing.T) {
	c, more := newCrash(t), newMaker(47).blocks(16, 32, 700, 5)
	putBack := takeOut(t, c.mem, "journal")
	must(t, disk.Replace(c.mem, c.folder.journalFile, nil))
	s := open(t, c.mem, roomy)
	must(t, errors.Join(s.Put(more), s.Close()))
	putBack(1)
	for range 2 {
		servesAll(t, open(t, c.mem, roomy), slices.Concat(c.all(), more))
	}
}

func TestAManifestThatIsBackTakesNoRoomForIndexes(t *testing.T) {
	mem := filled(t, newMaker(48).blocks(0, 32, 500, 2), false)
	putBack := takeOutManifest(t, mem)
	s := open(t, mem, roomy)
	must(t, s.Drop(1))
	files := len(mustList(t, mem))
	putBack()
	if must(t, s.Tidy()); s.Stats().Unaccounted != "" || len(mustList(t, mem)) > files+2 {
		t.Errorf("it had %d files, and has %v", files, mustList(t, mem))
	}
}

func TestAnOldJournalThatCannotBeComparedAtFirstOverwritesNothing(t *testing.T) {
	for _, refused := range []string{"journal", "bundles"} {
		c, more := newCrash(t), newMaker(47).blocks(16, 32, 700, 5)
		putBack := takeOut(t, c.mem, "journal")
		s := open(t, c.mem, roomy)
		must(t, errors.Join(s.Put(more), s.Close()))
		putBack(1)
		c.mem.SetFault(func(op disktest.Op, name string) error {
			if strings.HasPrefix(name, refused) && (op == disktest.Read || refused == "journal" && op.Changes()) {
				return fs.ErrPermission
			}
			return nil
		})
		s = open(t, c.mem, roomy)
		c.mem.SetFault(nil)
		must(t, errors.Join(s.Tidy(), s.Close()))
		servesAll(t, open(t, c.mem, roomy), slices.Concat(c.all(), more))
	}
}

func TestAnOldJournalTakesOnlyTheRoomOfItsWrites(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(49)
	items := []item.Verified{m.bundle(1, 3<<20), m.bundle(1+64, 500), m.bundle(1+128, 600)}
	s := open(t, mem, roomy)
	must(t, errors.Join(s.Put(items[:1]), s.Close(), open(t, mem, roomy).Put(items[1:2])))
	mem = mem.PowerLoss(nil)
	putBack := takeOut(t, mem, "journal")
	s = open(t, mem, roomy)
	must(t, errors.Join(s.Put(items[2:]), s.Close()))
	putBack(1)
	s = open(t, mem, roomy)
	if servesAll(t, s, items); s.Stats().Used > 4<<20 {
		t.Errorf("3 MiB take %d bytes", s.Stats().Used)
	}
}

func TestAJournalThatIsAwayAtAnUpgradeIsMissedUntilItIsBack(t *testing.T) {
	for _, version := range []string{"v2", "v3", "v4"} {
		mem := releasedFolder(t, version)
		whole := open(t, mem.Clone(), roomy).Stats().Locators
		putBack := takeOut(t, mem, "journal")
		for start, away := range []bool{true, true, false, false} {
			if start == 2 {
				putBack(1)
			}
			s := open(t, mem, roomy)
			if s.Retire(); (len(s.SuspectedLosses()) > 0) != away || !away && s.Stats().Locators != whole {
				t.Errorf("%s: it has %+v of %+v, and the doubts %v", version, s.Stats().Locators, whole, s.SuspectedLosses())
			}
			must(t, s.Close())
		}
	}
}
