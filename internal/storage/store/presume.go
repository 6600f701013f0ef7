package store

import (
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	chainindex "github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Earlier releases recorded no positions for pages and tiles, and the first two none for bundles. If such a table has lost
// bytes, nothing says which items they were. So the manifest is given all that the table could have had, and
// the doubt ends like any other: when the file is back, the items are fetched, or others show them.

// unnamed returns the tables whose items the manifest does not name, as an earlier release has left it.
func (m *manifest) unnamed() (ids []tableID) {
	bundles, index := m.upgrading&unnamedBundlesBit != 0, m.upgrading&unnamedIndexBit != 0
	for id := range m.tables() {
		if id.kind() == item.Locator && bundles { // which may be the only trace of a file of bundles
			id = tableOf(item.Bundle, id.shard())
		}
		switch {
		case !id.hasPositions():
		case id.kind() == item.Bundle && (bundles || len(m.holding(id).items) == 0):
			ids = append(ids, id)
		case id.kind() != item.Bundle && (index || len(m.holding(id).items) == 0):
			ids, m.upgrading = append(ids, id), m.upgrading|unnamedIndexBit
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// presume adds to the manifest what some unnamed tables may have lost. All tables must have been reviewed.
func (s *Store) presume(unnamed []tableID) error {
	unnamed = slices.DeleteFunc(unnamed, func(id tableID) bool {
		t := s.lookIn(id)
		return t.total.Count > 0 && t.accountsForItsFiles() && !slices.ContainsFunc(s.manifest.holding(id).files, t.lacksPartOf)
	})
	if len(unnamed) == 0 {
		return nil
	}
	all, stored := s.blockSpan(), sync.OnceValue(func() blockset.Set { return closeChanceGaps(s.locatedBlocks()) })
	for _, id := range unnamed {
		list := expected.List{Kind: id.kind(), Sharding: s.sharding, Shard: id.shard()}
		var positions []Range
		switch id.kind() {
		case item.Bundle:
			if len(s.manifest.holding(id).files) > 0 {
				positions = append(positions, list.Of(all))
			} else { // Nothing is known to be lost, so it must not wait for blocks that no peer was ever given.
				positions = list.OfAll(stored())
			}
		case item.Tile:
			positions = append(positions, list.Of(blockset.One(0)))
		case item.Page:
			for _, key := range list.Items(list.OfAll(blockset.Of(expected.Indexed(all.From, max(all.To, 1)-1)))) {
				page, _ := chainindex.PageOfKey(key)
				positions = append(positions, blockset.One(page.Position(s.sharding)))
			}
		}
		presumed := holding{items: blockset.Of(positions...)}
		if len(presumed.items) == 0 {
			continue
		} else if len(s.manifest.holding(id).files) == 0 {
			presumed.files = []segment{presumedFile}
		}
		s.manifest.add(id, presumed)
		if err := s.review(id); err != nil {
			return err
		}
	}
	return nil
}

// presumedFile stands in a manifest for a file that the folder may never have had, so its absence is no fault.
var presumedFile = segment{}

// blockSpan spans the blocks of the bundles, locators and pages that the store lists or misses.
func (s *Store) blockSpan() (blocks Range) {
	for _, id := range slices.Collect(s.tableIDs) {
		if t := s.lookIn(id); !id.isCode() && id.kind() != item.Tile {
			if t.total.Count > 0 {
				blocks = spanning(blocks, t.blocks)
			}
			for it := range s.itemsAt(id, t.missing) {
				blocks = spanning(blocks, blockset.One(it.Block))
			}
		}
	}
	return blocks
}

// locatedBlocks returns those of which the store can read a locator.
func (s *Store) locatedBlocks() (blocks blockset.Set) {
	found := map[uint64]bool{}
	for _, id := range slices.Collect(s.tableIDs) {
		if id.kind() == item.Locator {
			entries, _ := s.lookIn(id).entries(All)
			for _, e := range entries {
				found[e.block] = true
			}
		}
	}
	for _, block := range slices.Sorted(maps.Keys(found)) {
		blocks.Add(blockset.One(block))
	}
	return blocks
}

// closeChanceGaps returns the blocks that a network must have stored, given those of which a peer has a locator.
// A peer has only some shards, so chance leaves short gaps in those. A longer one may be a backfill's.
func closeChanceGaps(located blockset.Set) (stored blockset.Set) {
	const (
		// A gap is chance unless it is less likely than this.
		unlikely = 1e-4
		// A step of over so many times the median says nothing of what is likely.
		outlier = 16
	)
	var steps []uint64 // from each block to the next
	for i, run := range located {
		if steps = append(steps, slices.Repeat([]uint64{1}, int(run.Len()-1))...); i > 0 {
			steps = append(steps, run.From-located[i-1].To+1)
		}
	}
	if slices.Sort(steps); len(steps) == 0 {
		return located
	}
	var blocks, hits float64
	for _, step := range steps {
		if step <= outlier*steps[(len(steps)-1)/2] {
			blocks, hits = blocks+float64(step), hits+1
		}
	}
	next := uint64(1) // Block 0's bundle is never stored.
	for _, run := range located {
		if gap := (Range{From: next, To: run.From}); math.Pow(1-hits/(blocks+1), float64(gap.Len())) >= unlikely {
			stored.Add(gap)
		}
		stored.Add(run)
		next = run.To
	}
	return stored
}

// accountsForItsFiles reports whether every byte of the table's files is listed or omitted.
func (t *table) accountsForItsFiles() bool {
	rest := -t.total.Bytes
	for _, f := range t.files() {
		rest += f.size
	}
	for _, o := range t.omitted {
		rest -= int64(o.size)
	}
	return rest <= 0
}
