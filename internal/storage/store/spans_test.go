package store

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// countReads counts those of the files whose names begin with a prefix.
func countReads(mem *disktest.Mem, prefix string, do func()) (reads int) {
	mem.SetFault(func(op disktest.Op, name string) error {
		if op == disktest.Read && strings.HasPrefix(name, prefix) {
			reads++
		}
		return nil
	})
	defer mem.SetFault(nil)
	do()
	return reads
}

func indexedStore(t *testing.T, items []item.Verified) (*Store, *disktest.Mem) {
	mem := disktest.NewMem()
	s := open(t, mem, roomy)
	must(t, s.Put(items))
	for _, id := range slices.Collect(s.tableIDs) {
		if !id.isCode() {
			must(t, s.reindex(id))
		}
	}
	must(t, s.settle())
	return s, mem
}

func TestAPullOfLocatorsTakesFewReads(t *testing.T) {
	s, mem := indexedStore(t, newMaker(1).blocks(0, 100, 100, 40))
	viewed := 0
	reads := countReads(mem, "", func() {
		must(t, s.At(0).ViewList(2, item.Locator, All, 1<<20, func(list []Listed) {
			for _, l := range list {
				must(t, l.View(nil, func(*item.Record, []int) { viewed++ }))
			}
		}))
	})
	if viewed < 400 || reads > viewed/50 {
		t.Errorf("%d reads for %d locators", reads, viewed)
	}
}

// The store has more locators than are kept with a list, and in the later rounds some are damaged.
func TestAViewedListHasWhatViewsGive(t *testing.T) {
	items := newMaker(2).blocks(0, 200, 100, 30)
	s, mem := indexedStore(t, items)
	stored := map[item.Key]*item.Record{}
	for _, v := range items {
		stored[v.Item().Key] = v.Item().Pack(v.Stub(), item.Blob.Pack)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 4 {
		for _, kind := range []item.Kind{item.Bundle, item.Locator} {
			var viewed []Entry
			must(t, s.At(3).ViewList(0, kind, All, 1<<20, func(list []Listed) {
				for _, l := range list {
					_ = l.View(nil, func(rec *item.Record, sizes []int) {
						if viewed = append(viewed, l.Entry); !reflect.DeepEqual(rec, stored[l.Key]) || len(sizes) != len(rec.Parts) || sizes[0] != len(rec.Parts[0].Data) {
							t.Fatalf("%v came back changed", l.Key)
						}
					})
				}
			}))
			listed, err := s.At(3).List(0, kind, All, 1<<20)
			if must(t, err); !slices.Equal(viewed, listed) || round == 0 && len(viewed) < 200 {
				t.Fatalf("round %d: %d are viewed, and then %d listed", round, len(viewed), len(listed))
			}
		}
		mem.Corrupt(random, 10)
	}
	if s.Stats().Damaged == 0 {
		t.Error("no damage was met")
	}
}

func TestSummariesReadAnIndexOnce(t *testing.T) {
	m := newMaker(3)
	s, mem := indexedStore(t, m.blocks(0, 100, 100, 40))
	must(t, s.Put(m.blocks(100, 120, 100, 40)))
	for _, parts := range [][]Range{{{To: 200}}, {{From: 3, To: 4}, {From: 4, To: 50}, {From: 50, To: 110}}, {{To: 130}, {From: 130, To: 140}}} {
		for _, kind := range []item.Kind{item.Bundle, item.Locator} {
			var sums []Summary
			var err error
			if reads := countReads(mem, "", func() { sums, err = s.At(1).Summaries(1, kind, parts) }); err != nil || reads > 8 {
				t.Errorf("%d reads: %v", reads, err)
			}
			for i, part := range parts {
				if want, _ := s.At(1).Summary(1, kind, part); sums[i] != want {
					t.Errorf("%v in %v: %v, want %v", kind, part, sums[i], want)
				}
			}
		}
	}
}

func TestAScrubReadsCodeOnce(t *testing.T) {
	s, mem := indexedStore(t, newMaker(4).blocks(0, 200, 100, 0))
	reads := countReads(mem, "blobs", func() {
		passed, err := s.Scrub(roomy)
		if must(t, err); !passed {
			t.Error("the pass has not ended")
		}
	})
	if reads > blobTables {
		t.Errorf("%d reads of code", reads)
	}
}
