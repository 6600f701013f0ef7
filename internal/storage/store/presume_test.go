package store

import (
	"errors"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// losses are what may befall a table's files before an upgrade.
var losses = map[string]func(*testing.T, *disktest.Mem, *table){
	"away":     func(t *testing.T, mem *disktest.Mem, of *table) { takeOut(t, mem, of.stem(of.id)) },
	"cut":      func(t *testing.T, mem *disktest.Mem, of *table) { must(t, mem.Truncate(of.dataFile, 20)) },
	"emptied":  func(t *testing.T, mem *disktest.Mem, of *table) { must(t, mem.Truncate(of.dataFile, 0)) },
	"headless": func(t *testing.T, mem *disktest.Mem, of *table) { flip(t, mem, of.dataFile, 5) },
}

func TestWhatWasLostBeforeAnUpgradeIsInDoubt(t *testing.T) {
	const shard, blocks = 3, 200
	m := newMaker(2)
	items := m.blocks(1, blocks, 100, 40)
	for _, kind := range []item.Kind{item.Page, item.Tile} {
		list := expected.List{Kind: kind, Sharding: testConfig.Sharding, Shard: shard}
		for block, key := range list.Items(blockset.Of(list.Of(Range{To: blocks}))) {
			items = append(items, verified(key, block, item.Part{Data: m.data(30)}))
		}
	}
	whole := disktest.NewMem()
	s := open(t, whole, roomy)
	must(t, s.Put(items))
	must(t, s.change(s.settle))
	for _, id := range slices.Collect(s.manifest.tables()) {
		s.manifest.set(id, holding{files: s.manifest.holding(id).files})
	}
	if must(t, s.Close()); len(open(t, whole.Clone(), roomy).Doubts()) > 0 {
		t.Error("a whole folder has doubts")
	}
	for _, kind := range []item.Kind{item.Bundle, item.Page, item.Tile} {
		for name, harm := range losses {
			t.Run(kindNames[kind]+" "+name, func(t *testing.T) {
				mem := whole.Clone()
				harm(t, mem, s.table(tableOf(kind, shard)))
				must(t, open(t, mem, roomy).Close())
				upgraded := open(t, mem, roomy)
				var lost []Missing
				for _, v := range items {
					if it := v.Item(); !upgraded.Has(it.Key) {
						lost = append(lost, Missing{kind, it.Block, Digest(it.Key)})
					}
				}
				if d := upgraded.Doubts(); len(d) != 1 || len(d[0].Items) != len(lost) || !d[0].ShownBy(lost) {
					t.Fatalf("it has lost %d items, and its doubts are %v", len(lost), d)
				}
				if must(t, upgraded.Put(items)); len(upgraded.Doubts()) > 0 {
					t.Errorf("once they are stored again, the doubts are %v", upgraded.Doubts())
				}
			})
		}
	}
}

func TestBundlesThatAFolderOfTheFirstReleaseHasLostAreInDoubt(t *testing.T) {
	for _, c := range []struct {
		gone  string
		block uint64
		sure  bool // an index is left, and not only locators
	}{{"bundles-000001", 4, false}, {"bundles-000002.v2-3e3302c8-0c609e71.data", 2, true}} {
		mem := releasedFolder(t, "v2")
		takeOut(t, mem, c.gone)
		for range 2 {
			s := open(t, mem, roomy)
			if d := s.Doubts(); len(d) != 1 || len(d[0].Items) != 1 || d[0].Items[0].Block != c.block {
				t.Errorf("without %s, the doubts are %+v", c.gone, d)
			}
			if awaited := s.omissions().Awaited; (awaited != "") != c.sure {
				t.Errorf("without %s, it misses %q", c.gone, awaited)
			}
		}
	}
}

func TestAnUpgradeThatIsCutShortForgetsNoLoss(t *testing.T) {
	for n, reached := 0, new(true); *reached; n++ {
		mem := releasedFolder(t, "v2")
		takeOut(t, mem, "bundles-000001")
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		_, _ = tryOpen(mem, roomy, testConfig)
		if d := open(t, mem.Clone(), roomy).Doubts(); len(d) != 1 || len(d[0].Items) != 1 {
			t.Fatalf("after a kill at change %d, the doubts are %+v", n, d)
		}
	}
}

// The peer has the locators of one block in three, and lacks the bundles of one shard.
func TestLostBundlesAreInDoubtWithoutTheirLocators(t *testing.T) {
	const shard = 3
	for seed := range uint64(20) {
		mem, random := disktest.NewMem(), rand.New(rand.NewPCG(seed, 0))
		var kept []item.Verified
		var lost []Missing
		m, located := newMaker(byte(seed)), map[uint64]bool{1: true, 100: true, 201: true, 300: true}
		for block := range uint64(300) {
			located[block] = located[block] || random.IntN(3) == 0
		}
		for _, v := range slices.Concat(m.blocks(1, 101, 100, 4), m.blocks(201, 301, 100, 4)) {
			if it := v.Item(); it.Key.Kind == item.Bundle && testConfig.Sharding.Of(it.Key) == shard {
				lost = append(lost, Missing{item.Bundle, it.Block, Digest(it.Key)})
			} else if it.Key.Kind == item.Bundle || located[it.Block] {
				kept = append(kept, v)
			}
		}
		s := open(t, mem, roomy)
		must(t, s.Put(kept))
		s.manifest.upgrading, s.manifest.dirty = unnamedBundlesBit, true
		must(t, s.Close())
		if d := open(t, mem, roomy).Doubts(); len(d) != 1 || len(d[0].Items) != len(lost) || !d[0].ShownBy(lost) {
			t.Errorf("with seed %d it has lost %d bundles, and its doubts are %v", seed, len(lost), d)
		}
	}
}

func TestAnUpgradeOnAFullDiskForgetsNoLoss(t *testing.T) {
	mem := releasedFolder(t, "v2")
	takeOut(t, mem, "bundles-000002.v2-3e3302c8-0c609e71.data")
	mem.SetFault(func(op disktest.Op, name string) error {
		if op == disktest.Write && strings.HasPrefix(name, manifestPrefix) {
			return syscall.ENOSPC
		}
		return nil
	})
	_, _ = tryOpen(mem, roomy, testConfig)
	mem.SetFault(nil)
	if d := open(t, mem, roomy).Doubts(); len(d) != 1 || len(d[0].Items) != 1 || d[0].Items[0].Block != 2 {
		t.Errorf("the doubts are %+v", d)
	}
	if _, err := mem.Size("bundles-000002.v2-3e3302c8-0c609e71.index"); err == nil {
		t.Error("the index has outlasted its use")
	}
}

func TestTheAdviceFitsAnOlderReleasesJournal(t *testing.T) {
	mem := releasedFolder(t, "v3")
	f, err := findFolder(mem)
	must(t, errors.Join(err, mem.Remove(f.journalFile)))
	if missed := open(t, mem, roomy).omissions().Unaccounted; !slices.ContainsFunc(strings.Split(missed, ", "), func(pattern string) bool {
		fits, _ := path.Match(pattern, f.journalFile)
		return fits
	}) {
		t.Errorf("it misses %q, and not %s", missed, f.journalFile)
	}
}

func TestAWholeFolderWaitsForNoGapInTheChain(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(3)
	s := open(t, mem, roomy)
	must(t, s.Put(slices.Concat(m.blocks(1, 3, 100, 40), m.blocks(50, 52, 100, 40))))
	s.manifest.upgrading, s.manifest.dirty = unnamedBundlesBit, true
	if must(t, s.Close()); len(open(t, mem, roomy).Doubts()) > 0 {
		t.Error("it has doubts")
	}
}
