package store

import (
	"cmp"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Range is the blocks from From up to, but not including, To.
type Range = blockset.Range

// All is the range of every block.
var All = blockset.All

// A Summary describes a set of items.
type Summary struct {
	Count int
	// Bytes is the room that the items take, without their blobs.
	Bytes int64
	// Digest is the same for equal sets, in whatever order they were stored. It
	// tells honest holders apart, and proves nothing. It is the sum, modulo
	// 2^64, of one output of SplitMix64 for each item, seeded with the XOR of
	// its [nameOf]'s first and last eight bytes, read big-endian.
	Digest uint64
}

// merge adds a disjoint set of items to the summary.
func (s *Summary) merge(o Summary) {
	s.Count, s.Bytes, s.Digest = s.Count+o.Count, s.Bytes+o.Bytes, s.Digest+o.Digest
}
func (s *Summary) add(e entry)    { s.merge(Summary{1, int64(e.size), splitMix64(e.id)}) }
func (s *Summary) remove(e entry) { s.merge(Summary{-1, -int64(e.size), -splitMix64(e.id)}) }

// Digest returns the [Summary.Digest] of one item.
func Digest(key item.Key) uint64 { return splitMix64(idOf(nameOf(key))) }

// splitMix64 returns the first output of SplitMix64 with the seed x.
func splitMix64(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// listedBlocks returns the part of a range in which the store lists items of a kind.
func (s *Store) listedBlocks(kind item.Kind, blocks Range) Range {
	if kind == item.Bundle {
		blocks.From = max(blocks.From, min(s.config.FirstBundle, blocks.To))
	}
	return blocks
}

// summary describes the items of one kind that some shards have in a range of blocks.
func (s *Store) summary(kind item.Kind, shards span, blocks Range) (sum Summary, err error) {
	for _, t := range s.appendTables(make([]*table, 0, 4), kind, shards) {
		part, err := t.summary(shards, s.listedBlocks(kind, blocks))
		if err != nil {
			return Summary{}, err
		}
		sum.merge(part)
	}
	return sum, nil
}

// summary sums up the table's entries for some shards in a range of blocks. It
// uses the table's total or the index's cached sum where it can, to avoid
// reading the index.
func (t *table) summary(shards span, blocks Range) (sum Summary, err error) {
	if shards.covers(t.id.shards()) && blocks.Covers(t.blocks) {
		return t.total, nil
	}
	if len(t.removed) > 0 {
		err = t.eachIn(shards, blocks, sum.add)
		return sum, err
	}
	sum, err = t.index.summary(t.folder, t.id.keys(shards), blocks)
	for _, e := range t.unindexed {
		if blocks.Has(e.block) && shards.has(t.id.shardOf(e)) {
			sum.add(e)
		}
	}
	return sum, t.asDamage(err, entry{})
}

// A partialSum is the cached sum of an index's entries in a range of blocks. It
// is valid for every range that covers inner and lies within outer, since no
// entry lies between those two.
type partialSum struct {
	Summary
	inner, outer Range
}

// maxSums bounds an index's cached sums. It is about how many groups of one
// table repair asks about.
const maxSums = 64

// summary sums up the index's entries within keys and blocks. It caches its
// last answer for each range of keys, since all the peers that share a shard
// ask about nearly the same blocks.
func (x *index) summary(f *folder, keys keyRange, blocks Range) (Summary, error) {
	if !blocks.Overlaps(x.blocks) {
		return Summary{}, nil
	} else if keys == allKeys && blocks.Covers(x.blocks) {
		return x.total, nil
	}
	x.mu.Lock()
	last, ok := x.sums[keys]
	x.mu.Unlock()
	if ok && blocks.Covers(last.inner) && last.outer.Covers(blocks) {
		return last.Summary, nil
	}
	sum := partialSum{outer: All}
	err := x.each(f, keys, func(e entry) bool {
		switch {
		case e.block < blocks.From:
			sum.outer.From = max(sum.outer.From, e.block+1)
		case e.block >= blocks.To:
			sum.outer.To = min(sum.outer.To, e.block)
		default:
			sum.add(e)
			sum.inner = spanning(sum.inner, blockset.One(e.block))
		}
		return true
	})
	if err != nil {
		return Summary{}, err
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.sums == nil || len(x.sums) > maxSums {
		x.sums = map[keyRange]partialSum{}
	}
	sum.inner = cmp.Or(sum.inner, blocks)
	x.sums[keys] = sum
	return sum.Summary, nil
}

// An Entry names a stored item.
type Entry struct {
	Key   item.Key
	Block uint64
	// Size is the room that the item takes, without its blobs.
	Size int
}
