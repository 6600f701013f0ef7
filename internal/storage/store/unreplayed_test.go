package store

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func readOnly(op disktest.Op, _ string) error {
	if op.Changes() {
		return syscall.EROFS
	}
	return nil
}

func TestAReadOnlyDiskServesWhatOnlyItsJournalHas(t *testing.T) {
	c := newCrash(t)
	for _, mem := range []*disktest.Mem{c.garbled(t, 0), c.mem} {
		mem.SetFault(readOnly)
		servesAll(t, open(t, mem, roomy), c.all())
	}
}

func TestAReadOnlyDiskServesAllAfterAnyPowerLoss(t *testing.T) {
	for n, reached := 0, new(true); *reached; n++ {
		mem, l := disktest.NewMem(), newLife()
		s := open(t, mem, roomy)
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		l.run(s)
		mem = mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 10)))
		mem.SetFault(readOnly)
		s = open(t, mem, roomy)
		_ = s.Tidy()
		servesAll(t, s, l.confirmed)
		mem.SetFault(nil)
		must(t, errors.Join(s.Tidy(), s.Fault()))
		servesAll(t, s, l.confirmed)
		servesAll(t, open(t, mem.PowerLoss(nil), roomy), l.confirmed)
	}
}

func TestAnUnreadableJournalIsNotGivenUpAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCrash(t)
		c.mem.SetFault(func(op disktest.Op, name string) error {
			if name == c.folder.journalFile && op != disktest.Stat {
				return syscall.EACCES
			}
			return nil
		})
		s := open(t, c.mem, roomy)
		time.Sleep(PassingError - time.Second)
		if err := s.Recount(); !errors.Is(err, ErrUnproved) {
			t.Errorf("Recount = %v", err)
		}
		time.Sleep(time.Second)
		must(t, s.Recount())
	})
}
