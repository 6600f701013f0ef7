package store

import (
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	chainindex "github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Earlier releases recorded no positions for pages and tiles, and the first two none for bundles. If such a table has lost
// bytes, nothing says which items they were. So the manifest is given all that the table could have had, and
// the suspected loss ends like any other: when the file is back, the items are fetched, or others show them.

// unnamed returns the tables whose items the manifest does not name, as an earlier release has left it.
func (m *manifest) unnamed() (ids []tableID) {
	bundles, index := m.upgrading&unnamedBundlesBit != 0, m.upgrading&unnamedIndexBit != 0
	for id := range m.tables() {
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
	all := s.blockSpan()
	for _, id := range unnamed {
		list := expected.List{Kind: id.kind(), Sharding: s.sharding, Shard: id.shard()}
		var positions []Range
		switch id.kind() {
		case item.Bundle:
			positions = append(positions, list.Of(all))
		case item.Tile:
			positions = append(positions, list.Of(blockset.One(0)))
		case item.Page:
			for _, key := range list.Items(list.OfAll(blockset.Of(expected.Indexed(all.From, max(all.To, 1)-1)))) {
				page, _ := chainindex.PageOfKey(key)
				positions = append(positions, blockset.One(page.Position(s.sharding)))
			}
		}
		if err := s.presumeItems(id, blockset.Of(positions...)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) presumeItems(id tableID, positions blockset.Set) error {
	presumed := holding{items: positions}
	if len(positions) == 0 {
		return nil
	} else if len(s.manifest.holding(id).files) == 0 {
		presumed.files = []segment{presumedFile}
	}
	s.manifest.add(id, presumed)
	return s.review(id)
}

// Unlisted reports whether the folder comes from a release that kept no manifest. It may then have lost whole
// files of bundles without a trace, and only the network can say whether any is missed: see [Store.Presume].
func (s *Store) Unlisted() bool {
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.manifest.upgrading&unlistedBit != 0
}

// Presume takes the store to have been given the bundles of some blocks. Those that it lacks become a [SuspectedLoss].
func (s *Store) Presume(blocks blockset.Set) error {
	positions := map[item.Shard]blockset.Set{}
	for block := range blocks.Values() {
		shard := s.sharding.Of(item.BundleKey(block))
		of := positions[shard]
		of.Add(expected.List{Kind: item.Bundle, Sharding: s.sharding, Shard: shard}.Of(blockset.One(block)))
		positions[shard] = of
	}
	return s.change(func() error {
		defer s.version.Add(1)
		for shard, of := range positions {
			if err := s.presumeItems(tableOf(item.Bundle, shard), of); err != nil {
				return err
			}
		}
		return nil
	})
}

// presumedFile stands in a manifest for a file that the folder may never have had, so its absence is no fault.
var presumedFile = segment{}

// blockSpan spans the blocks of the bundles, locators and pages that the store lists or misses.
func (s *Store) blockSpan() (blocks Range) {
	for _, id := range slices.Collect(s.tableIDs) {
		if t := s.lookIn(id); !id.isCode() && id.kind() != item.Tile && id.kind() != item.Epoch {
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
