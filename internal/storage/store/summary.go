package store

import (
	"cmp"
	"math"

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

func (s *Summary) merge(o Summary) {
	s.Count, s.Bytes, s.Digest = s.Count+o.Count, s.Bytes+o.Bytes, s.Digest+o.Digest
}
func (s *Summary) add(e entry)    { s.merge(Summary{1, int64(e.size), scramble(e.id)}) }
func (s *Summary) remove(e entry) { s.merge(Summary{-1, -int64(e.size), -scramble(e.id)}) }

// Digest returns the [Summary.Digest] of one item.
func Digest(key item.Key) uint64 { return scramble(idOf(nameOf(key))) }

// scramble returns the first output of SplitMix64 with this seed.
func scramble(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// Summary describes a shard's items of one kind in a range of blocks. It reads
// nothing from disk if the range leaves out only recently stored items.
func (s *Store) Summary(shard item.Shard, kind item.Kind, blocks Range) (Summary, error) {
	return s.At(0).Summary(shard, kind, blocks)
}

// Summaries returns the [Store.Summary] of each part of a range, with one reading of the index. Each part must begin where the one before ends.
func (s *Store) Summaries(shard item.Shard, kind item.Kind, parts []Range) ([]Summary, error) {
	return s.At(0).Summaries(shard, kind, parts)
}

// listedBlocks returns the part of a range in which the store lists items of a kind.
func (s *Store) listedBlocks(kind item.Kind, blocks Range) Range {
	if kind == item.Bundle {
		blocks.From = max(blocks.From, min(s.config.FirstBundle, blocks.To))
	}
	return blocks
}

func (t *table) summary(blocks Range) (sum Summary, err error) {
	if len(t.forgotten) > 0 {
		err = t.eachIn(blocks, sum.add)
		return sum, err
	}
	sum, err = t.index.summary(t.folder, blocks)
	for _, e := range t.recent {
		if blocks.Has(e.block) {
			sum.add(e)
		}
	}
	return sum, t.blame(err, entry{})
}

// A partialSum is that of an index's entries in a range of blocks. It holds for every range
// that covers inner and lies within outer, since there is no entry between those.
type partialSum struct {
	Summary
	inner, outer Range
}

// summary remembers its last answer, since every partner asks about much the same blocks.
func (x *index) summary(f *folder, blocks Range) (Summary, error) {
	if !blocks.Overlaps(x.blocks) {
		return Summary{}, nil
	} else if blocks.Covers(x.blocks) {
		return x.total, nil
	}
	if last := x.lastSum.Load(); last != nil && blocks.Covers(last.inner) && last.outer.Covers(blocks) {
		return last.Summary, nil
	}
	sum := &partialSum{outer: All}
	err := x.each(f, 0, math.MaxUint64, func(e entry) bool {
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
	if err == nil {
		sum.inner = cmp.Or(sum.inner, blocks)
		x.lastSum.Store(sum)
	}
	return sum.Summary, err
}

// An Entry names a stored item.
type Entry struct {
	Key   item.Key
	Block uint64
	// Size is the room that the item takes, without its blobs.
	Size int
}

// List returns a shard's items of one kind in a range of blocks, in order of
// block. It stops at the end of the block that brings it to limit entries, so
// the next page starts at the block after the last.
func (s *Store) List(shard item.Shard, kind item.Kind, blocks Range, limit int) ([]Entry, error) {
	return s.At(0).List(shard, kind, blocks, limit)
}

// Random returns the item that seed picks, each with the same chance, among a
// shard's items of one kind in a range of blocks; or [ErrNotFound].
func (s *Store) Random(shard item.Shard, kind item.Kind, blocks Range, seed uint64) (Entry, error) {
	return s.At(0).Random(shard, kind, blocks, seed)
}
