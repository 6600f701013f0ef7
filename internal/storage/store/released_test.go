package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func releasedFolder(t *testing.T, name string) *disktest.Mem {
	t.Helper()
	mem := disktest.NewMem()
	files, err := disk.Inspect("testdata/" + name)
	must(t, err)
	defer files.Close()
	for file := range mustList(t, files) {
		data, err := disk.ReadFile(files, file)
		must(t, errors.Join(err, disk.Replace(mem, file, data)))
	}
	return mem
}

func TestWhatAFolderOfVersion4LacksStaysSuspectedLost(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		mem := releasedFolder(t, "v4")
		f, err := findFolder(mem)
		if must(t, err); damaged {
			flip(t, mem, f.manifestOfVersion4(), 6)
		}
		takeOut(t, mem, "bundles-000000")
		for range 2 {
			if d := suspectedLossesOfRetiring(open(t, mem, roomy)); len(d) == 0 || d[0].Unknown != damaged || !damaged && (len(d) > 1 || d[0].Items[0].Block != 0) {
				t.Errorf("with its list damaged (%v), the doubts are %+v", damaged, d)
			}
		}
	}
}

func TestABundleThatWasDamagedBeforeAnUpgradeIsSuspectedLost(t *testing.T) {
	mem := releasedFolder(t, "v2")
	const stem = "bundles-000004.v2-3e3302c8-0c609e71"
	must(t, mem.Remove(stem+".index"))
	flip(t, mem, stem+".data", bodyStart+20)
	for range 2 {
		if d := open(t, mem, roomy).SuspectedLosses(); len(d) != 1 || len(d[0].Items) != 1 || d[0].Items[0].Block != 1 {
			t.Errorf("the doubts are %+v", d)
		}
	}
}

// A folder in testdata was written by a release. It must never be changed. Its
// last items were only in the journal when the power failed.
func TestAReleasedFolderOpensWhole(t *testing.T) {
	small, large := newMaker(2), newMaker(3)
	for name, items := range map[string][]item.Verified{
		"v2":      small.blocks(1, 8, 600, 2),
		"v2-laps": large.blocks(1, 4, 17_000, 1),       // in the journal's second lap
		"v3":      newMaker(5).blocks(0, 4, 17_000, 3), // the same, with direct bundles and parity
		"v4":      newMaker(6).blocks(0, 4, 17_000, 3), // the same, with a list of its bundles
		"v5":      newMaker(7).blocks(0, 4, 17_000, 3), // with a manifest, and a clean stop half-way
	} {
		t.Run(name, func(t *testing.T) {
			released := releasedFolder(t, name)
			more := newMaker(4).blocks(8, 10, minSplit, 1)
			for n, reached := 0, new(true); *reached; n++ {
				mem := released.Clone()
				reached = failAt(mem, n, forever, disktest.ErrPowerLost)
				l := life{batches: [][]item.Verified{items, more}, confirmed: items}
				if s, err := tryOpen(mem, roomy, testConfig); err == nil && s.Put(more) == nil {
					l.confirmed = l.all()
				}
				mem = mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 4)))
				for _, d := range open(t, mem.Clone(), roomy).SuspectedLosses() {
					t.Fatalf("after a power loss at change %d, the store doubts %+v", n, d)
				}
				l.recovers(t, mem)
			}
			s := open(t, released, roomy)
			if _, err := released.Size(s.journalOf(folderVersion)); err != nil {
				t.Errorf("nothing keeps a release from opening the folder again: %v", err)
			}
			for _, v := range items {
				must(t, s.View(v.Item().Key, Want{To: 1}, func(got *item.Record, _ []int) {
					if !bytes.Equal(got.Parts[0].Data, v.Item().Parts[0].Data) {
						t.Errorf("%v came back changed", got.Key)
					}
				}))
			}
		})
	}
}

func TestANewerFolderIsRefused(t *testing.T) {
	mem := disktest.NewMem()
	must(t, mem.WriteAt(open(t, mem, roomy).journalOf("7"), nil, 0))
	if _, err := tryOpen(mem, roomy, testConfig); err == nil || !strings.Contains(err.Error(), "format 7") {
		t.Errorf("Open = %v", err)
	}
}
