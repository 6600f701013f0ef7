package store

import (
	"cmp"
	"iter"
	"slices"
	"sort"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Groups shows a store as if each group of its shards were one shard.
type Groups struct {
	store *Store
	grain item.Grain
}

// At returns the store's groups of a grain.
func (s *Store) At(grain item.Grain) Groups { return Groups{s, grain} }

// Sharding returns that of the store's own shards.
func (s *Store) Sharding() item.Sharding { return s.config.Sharding }

// Has is [Store.Has].
func (g Groups) Has(key item.Key) bool { return g.store.Has(key) }

// View is [Store.View].
func (g Groups) View(key item.Key, want Want, use func(*item.Record, []int)) error {
	return g.store.View(key, want, use)
}

// tableMetas yields those of a group's tables of one kind that may have entries in some blocks, in order.
func (g Groups) tableMetas(group item.Shard, kind item.Kind, blocks Range) iter.Seq[tableMeta] {
	return func(yield func(tableMeta) bool) {
		first, last := g.grain.Bounds(group, 0)
		for t := range g.store.tableMetas(tableOf(kind, first), tableOf(kind, last)) {
			if blocks.Overlaps(t.blocks) && !yield(t) {
				return
			}
		}
	}
}

// Shards returns the groups that hold any item, in order.
func (g Groups) Shards() (groups []item.Shard) {
	if g.store.unlisted() != nil {
		return nil
	}
	g.store.mu.RLock()
	for _, kind := range itemKinds {
		groups = g.store.tables.appendGroups(groups, kind, g.grain)
	}
	g.store.mu.RUnlock()
	slices.Sort(groups)
	return slices.Compact(groups)
}

// SuspectedLosses is [Store.SuspectedLosses], with one for each group.
func (g Groups) SuspectedLosses() (suspectedLosses []SuspectedLoss) {
	for _, d := range g.store.SuspectedLosses() {
		if d.Shard = g.grain.Group(d.Shard); len(suspectedLosses) == 0 || suspectedLosses[len(suspectedLosses)-1].Shard != d.Shard {
			suspectedLosses = append(suspectedLosses, d)
			continue
		}
		last := &suspectedLosses[len(suspectedLosses)-1]
		last.Items, last.Unknown = append(last.Items, d.Items...), last.Unknown || d.Unknown
		last.Files = append(last.Files, d.Files...)
	}
	for i, d := range suspectedLosses {
		slices.Sort(d.Files)
		suspectedLosses[i].Files = slices.Compact(d.Files)
	}
	return suspectedLosses
}

// Summary is [Store.Summary] of a group.
func (g Groups) Summary(group item.Shard, kind item.Kind, blocks Range) (Summary, error) {
	blocks = g.store.listedBlocks(kind, blocks)
	return vouch(g.store, func() (sum Summary, err error) {
		first, last := g.grain.Bounds(group, 0)
		if sum, ok := g.store.sumOfPages(tableOf(kind, first), tableOf(kind, last), blocks); ok {
			return sum, nil
		}
		for t := range g.tableMetas(group, kind, blocks) {
			if !blocks.Covers(t.blocks) {
				if t.total, err = g.store.lookIn(t.id).summary(blocks); err != nil {
					return Summary{}, err
				}
			}
			sum.merge(t.total)
		}
		return sum, nil
	})
}

// Summaries is [Store.Summaries] of a group.
func (g Groups) Summaries(group item.Shard, kind item.Kind, parts []Range) ([]Summary, error) {
	return vouch(g.store, func() ([]Summary, error) {
		sums := make([]Summary, len(parts))
		partOf := func(block uint64) int {
			return sort.Search(len(parts), func(i int) bool { return block < parts[i].To })
		}
		blocks := g.store.listedBlocks(kind, Range{From: parts[0].From, To: parts[len(parts)-1].To})
		for t := range g.tableMetas(group, kind, blocks) {
			if i := partOf(t.blocks.From); blocks.Covers(t.blocks) && parts[i].Covers(t.blocks) {
				sums[i].merge(t.total)
			} else if err := g.store.lookIn(t.id).eachIn(blocks, func(e entry) { sums[partOf(e.block)].add(e) }); err != nil {
				return nil, err
			}
		}
		return sums, nil
	})
}

// Positions returns the numbers of a group's blocks that have bundles here, without the bits that name the group.
func (g Groups) Positions(group item.Shard) (blockset.Set, error) {
	shardBits, groupBits := g.store.config.Sharding, g.store.config.Sharding.At(g.grain)
	return vouch(g.store, func() (blockset.Set, error) {
		var runs []Range
		add := func(block uint64) { runs = append(runs, blockset.One(block>>groupBits)) }
		for t := range g.tableMetas(group, item.Bundle, All) {
			if uint64(t.total.Count) == (t.blocks.Len()-1)>>shardBits+1 { // it has no gap
				for block := t.blocks.From; block < t.blocks.To; block += 1 << shardBits {
					add(block)
				}
			} else if err := g.store.lookIn(t.id).eachIn(All, func(e entry) { add(e.block) }); err != nil {
				return nil, err
			}
		}
		return blockset.Of(runs...), nil
	})
}

// A located entry is one with its table.
type located struct {
	entry
	in *table
}

func (l located) named(h head) Entry { return Entry{keyOf(l.in.id.kind(), h.name), l.block, l.size} }

// eachIn calls visit for a group's entries in a range of blocks, in no particular order.
func (g Groups) eachIn(group item.Shard, kind item.Kind, blocks Range, visit func(located)) error {
	blocks = g.store.listedBlocks(kind, blocks)
	for found := range g.tableMetas(group, kind, blocks) {
		t := g.store.lookIn(found.id)
		if err := t.eachIn(blocks, func(e entry) { visit(located{e, t}) }); err != nil {
			return err
		}
	}
	return nil
}

// List is [Store.List] of a group.
func (g Groups) List(group item.Shard, kind item.Kind, blocks Range, limit int) ([]Entry, error) {
	return vouch(g.store, func() ([]Entry, error) {
		entries, err := g.firstByBlock(group, kind, blocks, limit)
		if err != nil || len(entries) == 0 {
			return nil, err
		}
		list := make([]Entry, len(entries))
		if err := g.store.nameAll(entries, func(i int, e Entry, _ []byte) { list[i] = e }); err != nil {
			return nil, err
		}
		return list, nil
	})
}

// firstByBlock returns the entries of [Groups.List]. However many the range
// has, it holds only about twice as many as it returns.
func (g Groups) firstByBlock(group item.Shard, kind item.Kind, blocks Range, limit int) (entries []located, err error) {
	if limit <= 0 {
		return nil, nil
	}
	kept := limit
	trim := func() {
		slices.SortFunc(entries, func(a, b located) int {
			return cmp.Or(cmp.Compare(a.block, b.block), cmp.Compare(a.in.id, b.in.id), byID(a.entry, b.entry))
		})
		if len(entries) >= limit {
			blocks.To = entries[limit-1].block + 1
			entries = slices.DeleteFunc(entries, func(e located) bool { return e.block >= blocks.To })
			kept = len(entries)
		}
	}
	err = g.eachIn(group, kind, blocks, func(e located) {
		if e.block < blocks.To {
			if entries = append(entries, e); len(entries)/2 > kept {
				trim()
			}
		}
	})
	trim()
	return entries, err
}

// Random is [Store.Random] of a group.
func (g Groups) Random(group item.Shard, kind item.Kind, blocks Range, seed uint64) (Entry, error) {
	rank := func(e located) uint64 { return scramble(scramble(e.id) ^ scramble(seed)) }
	return vouch(g.store, func() (Entry, error) {
		var best located
		err := g.eachIn(group, kind, blocks, func(e located) {
			if best.in == nil || rank(e) < rank(best) {
				best = e
			}
		})
		if err != nil || best.in == nil {
			return Entry{}, cmp.Or(err, ErrNotFound)
		}
		h, err := best.in.readHead(best.entry)
		return best.named(h), err
	})
}
