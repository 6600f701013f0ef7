package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestGroupsAreShardsOfACoarserStore(t *testing.T) {
	const grain item.Grain = 8
	items := newMaker(1).blocks(1, 40, 100, 20)
	config := testConfig
	config.Sharding += item.Sharding(grain)
	fine, err := tryOpen(disktest.NewMem(), roomy, config)
	coarse := open(t, disktest.NewMem(), roomy)
	must(t, errors.Join(err, fine.Put(items), coarse.Put(items)))

	groups := fine.At(grain)
	compareIn := func(blocks Range) {
		t.Helper()
		if got, want := groups.Shards(), coarse.Shards(); !slices.Equal(got, want) {
			t.Fatalf("groups %v, want %v", got, want)
		}
		for group := range item.Shard(testConfig.Sharding.Count()) {
			for _, kind := range itemKinds {
				got, err1 := groups.Summary(group, kind, blocks)
				want, err2 := coarse.Summary(group, kind, blocks)
				listed, err3 := groups.List(group, kind, blocks, 10)
				wanted, err4 := coarse.List(group, kind, blocks, 10)
				must(t, errors.Join(err1, err2, err3, err4))
				drawn, _ := groups.Random(group, kind, blocks, 7)
				due, _ := coarse.Random(group, kind, blocks, 7)
				byKey := func(a, b Entry) int { return strings.Compare(string(a.Key.Name[:]), string(b.Key.Name[:])) }
				slices.SortFunc(listed, byKey)
				slices.SortFunc(wanted, byKey)
				if got != want || drawn != due || !slices.Equal(listed, wanted) {
					t.Fatalf("group %d, kind %d: %+v, %d listed and %v drawn, want %+v, %d and %v", group, kind, got, len(listed), drawn, want, len(wanted), due)
				}
			}
		}
	}
	compare := func() {
		t.Helper()
		for _, blocks := range []Range{{From: 5, To: 33}, {From: 1, To: 41}, {From: 2, To: 41}, {From: 1, To: 40}, {From: 41, To: 50}, All} {
			compareIn(blocks)
		}
	}
	compare()

	proof := Proof{Shard: 3, Grain: grain}
	proof.Bundles, _ = groups.Summary(3, item.Bundle, All)
	proof.Locators, _ = groups.Summary(3, item.Locator, Range{To: 30})
	if err := fine.DropProved(proof); !errors.Is(err, ErrChanged) {
		t.Fatalf("with a part of the group proved, the drop gives %v", err)
	}
	proof.Locators, _ = groups.Summary(3, item.Locator, All)
	must(t, errors.Join(fine.DropProved(proof), coarse.Drop(3)))
	compare()
}

// With 16 shard bits, a peer of a small network has a table for nearly every item.
func TestASummaryOfGroupsVisitsNoTable(t *testing.T) {
	config := testConfig
	config.Sharding = 16
	s, err := tryOpen(disktest.NewMem(), roomy, config)
	items := newMaker(1).blocks(1, 40, 100, 20)
	must(t, errors.Join(err, s.Put(items)))

	pages := s.tables.pages
	s.tables.pages = map[tableID]catalogPage{}
	defer func() { s.tables.pages = pages }()
	for id, page := range pages {
		page.records = nil
		s.tables.pages[id] = page
	}
	groups, count := s.At(6), 0
	for _, group := range groups.Shards() {
		for _, kind := range itemKinds {
			sum, err := groups.Summary(group, kind, Range{To: 41})
			must(t, err)
			count += sum.Count
		}
	}
	if count != len(items) {
		t.Errorf("the pages' sums tell of %d items of %d", count, len(items))
	}
}
