package store

import (
	"cmp"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Groups is a view of a store in which each group of 2^grain neighbouring
// shards appears as one shard. Repair uses it while a network is too small to
// need every shard kept apart.
type Groups struct {
	store *Store
	grain item.Grain
}

// At returns the view of the store in groups of 2^grain shards.
func (s *Store) At(grain item.Grain) Groups { return Groups{s, grain} }

// Sharding returns how the store maps keys to shards, before any grouping.
func (s *Store) Sharding() item.Sharding { return s.config.Sharding }

// Has is [Store.Has].
func (g Groups) Has(key item.Key) bool { return g.store.Has(key) }

// View is [Store.View].
func (g Groups) View(key item.Key, want Want, use func(*item.Record, []int)) error {
	return g.store.View(key, want, use)
}

// Shards returns the groups that hold any item, in order.
func (g Groups) Shards() []item.Shard {
	if g.store.folderError() != nil {
		return nil
	}
	return g.store.nonEmptyGroups(g.grain)
}

// Summary describes a group's items of one kind in a range of blocks. It reads
// nothing from disk if the last call for the group selected the same indexed
// items, or if the group covers whole tables and the range leaves out only
// items not yet indexed.
func (g Groups) Summary(group item.Shard, kind item.Kind, blocks Range) (Summary, error) {
	return readHoldings(g.store, func() (Summary, error) { return g.store.summary(kind, spanOf(g.grain, group), blocks) })
}

// Positions returns which items of one kind a group has, as positions in the
// group's [expected.List].
func (g Groups) Positions(group item.Shard, kind item.Kind) (blockset.Set, error) {
	return readHoldings(g.store, func() (blockset.Set, error) {
		var entries []entry
		err := g.store.eachIn(kind, spanOf(g.grain, group), All, func(e tableEntry) { entries = append(entries, e.entry) })
		return positionsIn(expected.List{Kind: kind, Sharding: g.store.sharding.At(g.grain), Shard: group}, entries), err
	})
}

// A tableEntry is an entry, with the state of the table that lists it.
type tableEntry struct {
	entry
	in *table
}

func (l tableEntry) shard() item.Shard { return l.in.id.shardOf(l.entry) }

// name reads the frame's head to get the item's key, of which the index has
// only a 64-bit id.
func (l tableEntry) name() (Entry, error) {
	h, err := l.in.readHead(l.entry)
	return Entry{keyOf(l.in.id.kind(), h.name), l.block, l.size}, err
}

// eachIn calls visit for the entries of a kind that some shards have in a range of blocks, in no particular order.
func (s *Store) eachIn(kind item.Kind, shards span, blocks Range, visit func(tableEntry)) error {
	for _, t := range s.tablesFor(kind, shards) {
		if err := t.eachIn(shards, s.listedBlocks(kind, blocks), func(e entry) { visit(tableEntry{e, t}) }); err != nil {
			return err
		}
	}
	return nil
}

// List returns a group's items of one kind in a range of blocks, in order of
// block. It stops at the end of the block that brings it to limit entries, so
// the next page starts at the block after the last.
func (g Groups) List(group item.Shard, kind item.Kind, blocks Range, limit int) ([]Entry, error) {
	return readHoldings(g.store, func() ([]Entry, error) {
		entries, err := g.firstByBlock(group, kind, blocks, limit)
		if err != nil {
			return nil, err
		}
		var list []Entry
		for _, e := range entries {
			named, err := e.name()
			if err != nil {
				return nil, err
			}
			list = append(list, named)
		}
		return list, nil
	})
}

// firstByBlock returns the entries for [Groups.List]: the limit lowest by
// block, and the rest of the last block. It trims as it goes, so it holds only
// about twice as many entries as it returns.
func (g Groups) firstByBlock(group item.Shard, kind item.Kind, blocks Range, limit int) (entries []tableEntry, err error) {
	if limit <= 0 {
		return nil, nil
	}
	kept := limit
	trim := func() {
		slices.SortFunc(entries, func(a, b tableEntry) int {
			return cmp.Or(cmp.Compare(a.block, b.block), cmp.Compare(a.shard(), b.shard()), cmp.Compare(a.id, b.id), byOffset(a.entry, b.entry))
		})
		if len(entries) >= limit {
			blocks.To = entries[limit-1].block + 1
			entries = slices.DeleteFunc(entries, func(e tableEntry) bool { return e.block >= blocks.To })
			kept = len(entries)
		}
	}
	err = g.store.eachIn(kind, spanOf(g.grain, group), blocks, func(e tableEntry) {
		if e.block < blocks.To {
			if entries = append(entries, e); len(entries)/2 > kept {
				trim()
			}
		}
	})
	trim()
	return entries, err
}

// Random picks one of a group's items of one kind in a range of blocks, or
// returns [ErrNotFound]. The seed fixes the choice, and each item is equally
// likely.
func (g Groups) Random(group item.Shard, kind item.Kind, blocks Range, seed uint64) (Entry, error) {
	rank := func(e tableEntry) uint64 { return splitMix64(splitMix64(e.id) ^ splitMix64(seed)) }
	return readHoldings(g.store, func() (Entry, error) {
		var best tableEntry
		err := g.store.eachIn(kind, spanOf(g.grain, group), blocks, func(e tableEntry) {
			if best.in == nil || rank(e) < rank(best) {
				best = e
			}
		})
		if err != nil || best.in == nil {
			return Entry{}, cmp.Or(err, ErrNotFound)
		}
		return best.name()
	})
}
