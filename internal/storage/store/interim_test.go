package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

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
	if must(t, s.Tidy()); s.Stats().Unaccounted != c.folder.journalFile {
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
