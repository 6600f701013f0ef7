package store

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// headless returns a disk that lost power while the heads of these bundles were only in the journal.
func headless(t *testing.T) (*disktest.Mem, []item.Verified) {
	t.Helper()
	mem, items := disktest.NewMem(), newMaker(47).blocks(1, 5, minDirect, 0)
	must(t, open(t, mem, roomy).Put(items))
	return mem.PowerLoss(nil), items
}

// unwritable fails writes to the files of bundles, and keeps no byte of them.
type unwritable struct {
	*disktest.Mem
	failing *bool
}

func (u unwritable) WriteAt(name string, p []byte, off int64) error {
	if *u.failing && strings.HasPrefix(name, "bundles") {
		return syscall.EIO
	}
	return u.Mem.WriteAt(name, p, off)
}

func TestHeadsAreKeptWhileTheirBodiesAreUnread(t *testing.T) {
	for name, first := range map[string][]string{"in the journal": {"bundles"}, "in salvage": {"journal", salvagePrefix}} {
		t.Run(name, func(t *testing.T) {
			mem, items := headless(t)
			var s *Store
			failing := true
			for _, prefixes := range [][]string{first, {"bundles"}} {
				mem.SetFault(func(op disktest.Op, name string) error {
					if op == disktest.Read && slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(name, p) }) {
						return syscall.EIO
					}
					return nil
				})
				s = open(t, unwritable{mem, &failing}, roomy)
				for _, v := range items {
					refusesToDrop(t, s, shardOf(v))
				}
			}
			mem.SetFault(nil)
			failing = false
			holdsExactly(t, open(t, mem.Clone().PowerLoss(nil), roomy), items)
			age(s, longestWait)
			must(t, errors.Join(s.Tidy(), s.Tidy()))
			holdsExactly(t, s, items)
			if len(s.SuspectedLosses()) > 0 || len(s.journal.salvaged) > 0 {
				t.Errorf("the doubts %v and the files %v are left", s.SuspectedLosses(), s.journal.salvaged)
			}
		})
	}
}

func TestAnItemWithTwoFramesIsSuspectedLostOnce(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(48)
	s, items := open(t, mem, roomy), m.blocks(1, 2, 500, 0)
	must(t, errors.Join(s.Put(items), s.Drop()))
	bundles := s.table(tableOf(item.Bundle, shardOf(items[0])))
	frame, err := s.read(bundles.dataFile, 0, int(bundles.end))
	must(t, errors.Join(err, s.Close(), mem.WriteAt(bundles.dataFile, frame, bundles.end)))
	s = open(t, mem, roomy)
	damageBlob(t, s, m.popular.Hash())
	scrubAll(t, s)
	must(t, s.Close())
	s = open(t, mem, roomy)
	if d := s.SuspectedLosses(); len(d) != 1 || len(d[0].Items) != 1 || s.Stats().SetAside != 1 {
		t.Errorf("the doubts are %+v, with %+v", d, s.Stats().Omissions)
	}
}
