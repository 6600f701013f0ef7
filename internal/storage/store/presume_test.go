package store

import (
	"errors"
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

func TestWhatWasLostBeforeAnUpgradeIsSuspectedLost(t *testing.T) {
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
	if must(t, s.Close()); len(open(t, whole.Clone(), roomy).SuspectedLosses()) > 0 {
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
				if d := upgraded.SuspectedLosses(); len(d) != 1 || len(d[0].Items) != len(lost) || !d[0].ShownBy(lost) {
					t.Fatalf("it has lost %d items, and its doubts are %v", len(lost), d)
				}
				if must(t, upgraded.Put(items)); len(upgraded.SuspectedLosses()) > 0 {
					t.Errorf("once they are stored again, the doubts are %v", upgraded.SuspectedLosses())
				}
			})
		}
	}
}

func TestBundlesThatAFolderOfTheFirstReleaseHasLostAreSuspectedLost(t *testing.T) {
	for _, c := range []struct {
		gone  string
		block uint64
		sure  bool // an index is left, so the folder knows without the network
	}{{"bundles-000001", 4, false}, {"bundles-000002", 2, false}, {"bundles-000002.v2-3e3302c8-0c609e71.data", 2, true}} {
		mem := releasedFolder(t, "v2")
		takeOut(t, mem, c.gone)
		for range 2 {
			s := open(t, mem, roomy)
			if !s.Unlisted() {
				t.Fatalf("without %s, it would not ask the network", c.gone)
			}
			if !c.sure {
				must(t, s.Presume(blockset.Of(blockset.One(c.block))))
			}
			if d := s.SuspectedLosses(); len(d) != 1 || len(d[0].Items) != 1 || d[0].Items[0].Block != c.block {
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
		takeOut(t, mem, "bundles-000002.v2-3e3302c8-0c609e71.data")
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		_, _ = tryOpen(mem, roomy, testConfig)
		if s := open(t, mem.Clone(), roomy); len(s.SuspectedLosses()) != 1 || len(s.SuspectedLosses()[0].Items) != 1 || !s.Unlisted() {
			t.Fatalf("after a kill at change %d, the doubts are %+v, and it is unlisted: %t", n, s.SuspectedLosses(), s.Unlisted())
		}
	}
}

func TestOnlyAFolderThatHadNoManifestIsUnlisted(t *testing.T) {
	mem := disktest.NewMem()
	s := open(t, mem, roomy)
	must(t, errors.Join(s.Put(newMaker(3).blocks(1, 3, 100, 40)), s.Close()))
	if s.Unlisted() || open(t, mem, roomy).Unlisted() || open(t, releasedFolder(t, "v4"), roomy).Unlisted() {
		t.Error("a folder with a manifest is unlisted")
	}
}

func TestAPresumedBundleIsSuspectedLostUntilItIsStored(t *testing.T) {
	s, items := open(t, disktest.NewMem(), roomy), newMaker(3).blocks(1, 40, 100, 4)
	must(t, s.Put(items[:len(items)/2]))
	before := s.Version()
	must(t, s.Presume(blockset.Of(Range{From: 1, To: 40})))
	var lacking, doubted int
	for block := range uint64(39) {
		if !s.Has(item.BundleKey(block + 1)) {
			lacking++
		}
	}
	for _, d := range s.SuspectedLosses() {
		doubted += len(d.Items)
	}
	if lacking == 0 || doubted != lacking || s.Version() == before {
		t.Errorf("it lacks %d bundles, and doubts %d", lacking, doubted)
	}
	if must(t, s.Put(items)); len(s.SuspectedLosses()) > 0 {
		t.Errorf("once they are stored, the doubts are %v", s.SuspectedLosses())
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
	if d := open(t, mem, roomy).SuspectedLosses(); len(d) != 1 || len(d[0].Items) != 1 || d[0].Items[0].Block != 2 {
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
	if must(t, s.Close()); len(open(t, mem, roomy).SuspectedLosses()) > 0 {
		t.Error("it has doubts")
	}
}

func TestAWholeFolderWaitsForNoBlockBeforeTheNetworksFirst(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(3)
	s := open(t, mem, roomy)
	must(t, s.Put(append(m.blocks(3, 5, 100, 40), m.blocks(50, 52, 100, 40)...)))
	s.manifest.upgrading, s.manifest.dirty = unnamedBundlesBit, true
	if must(t, s.Close()); len(open(t, mem, roomy).SuspectedLosses()) > 0 {
		t.Error("it has doubts")
	}
}
