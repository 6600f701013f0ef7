//go:build open

package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// See journal/bugs/read-only-after-power-loss.md.
func TestAReadOnlyDiskServesWhatOnlyItsJournalHas(t *testing.T) {
	c := newCrash(t)
	c.mem.SetFault(func(op disktest.Op, _ string) error {
		if op.Changes() {
			return syscall.EROFS
		}
		return nil
	})
	servesAll(t, open(t, c.mem, roomy), c.all())
}

// See journal/review-of-deleting.md.
func TestAStoreThatHasLostItsManifestCanFreeRoom(t *testing.T) {
	mem := filled(t, newMaker(85).blocks(0, 32, 5000, 4), true)
	names, err := disk.List(mem)
	must(t, err)
	for name := range names {
		if strings.HasPrefix(name, manifestPrefix) {
			must(t, mem.Remove(name))
		}
	}
	s := open(t, mem, roomy)
	scrubAll(t, s)
	must(t, s.DropProved(listed(t, s, 1)))
}
