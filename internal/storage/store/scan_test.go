package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// The journal holds the bare heads of direct bundles, whose sizes lead past its parity.
func TestADamagedHeadOfTheJournalCostsNothing(t *testing.T) {
	crashed, m := disktest.NewMem(), newMaker(40)
	s := open(t, crashed, roomy)
	s.minDirect = lifeDirect
	var items []item.Verified
	var starts []int64
	for block := range uint64(4) {
		batch := m.blocks(block, block+1, 2*lifeDirect, 8)
		items, starts = append(items, batch...), append(starts, s.journal.size)
		must(t, s.Put(batch))
	}
	crashed = crashed.PowerLoss(nil)
	for _, start := range starts {
		for off := range int64(bodyStart) {
			mem := crashed.Clone()
			flip(t, mem, s.journalFile, start+off)
			holdsExactly(t, open(t, mem, roomy), items)
		}
	}
}

func TestWhatFollowsATornFrameIsKept(t *testing.T) {
	m := newMaker(41)
	plain := func(block uint64, size int) item.Verified {
		return verified(item.BundleKey(block), block, item.Part{Data: m.data(size)})
	}
	torn, later := plain(0, 3000), []item.Verified{plain(8, 500), plain(16, 500), plain(24, 500), plain(32, 3000)}
	sound := disktest.NewMem()
	s := open(t, sound, roomy)
	must(t, errors.Join(s.Put([]item.Verified{torn}), s.Close()))
	tab := s.table(tableOf(item.Bundle, 0))
	// At some of the cuts, the size in the torn head leads just to a later frame.
	for cut := range tab.end {
		mem := sound.Clone()
		must(t, mem.Truncate(tab.dataFile, cut))
		s := open(t, mem, roomy)
		must(t, errors.Join(s.Put(later), s.Close()))
		if n := len(served(t, open(t, mem.Clone(), roomy), later)); n != len(later) {
			t.Fatalf("after a cut at %d, %d of %d later items are served", cut, n, len(later))
		}
		must(t, disk.IgnoreMissing(mem.Remove(tab.indexFile())))
		s = open(t, mem, roomy)
		must(t, s.Put([]item.Verified{torn}))
		holdsExactly(t, s, slices.Concat(later, []item.Verified{torn}))
	}
}

func TestAFrameThatMakesATornOneWholeIsFound(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(42)
	f := open(t, mem, roomy).table(0).folder
	next := f.salt.appendFrame(nil, [32]byte{2}, 2, func(b []byte) []byte { return append(b, m.data(99)...) })
	first := f.salt.appendFrame(nil, [32]byte{1}, 1, func(b []byte) []byte { return append(b, next[:2]...) })
	file := slices.Concat(first[:len(first)-2], next)
	must(t, mem.WriteAt("torn", file, 0))
	var blocks []uint64
	_, err := f.scan("torn", 0, int64(len(file)), func(_ int64, h head, _ []byte) error {
		blocks = append(blocks, h.block)
		return nil
	})
	if !slices.Equal(blocks, []uint64{1, 2}) {
		t.Errorf("scan found %v, %v", blocks, err)
	}
}
