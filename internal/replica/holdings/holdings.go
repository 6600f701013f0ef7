// Package holdings lets peers say what they hold, and find where they differ.
//
// A peer sums up each shard in a [Claim]. Where two claims differ, one side
// narrows the difference down by ranges of blocks, and pulls those ranges.
// Nothing that is said here is trusted: items prove themselves, and claims
// count only after audits. docs/protocol/repair.md has the formats.
package holdings

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

// The first bytes of this package's requests. A new format gets a new type.
const (
	TypeSummary  wire.Type = 0x30
	TypeList     wire.Type = 0x31
	TypePull     wire.Type = 0x32
	TypeNudge    wire.Type = 0x33
	TypeShow     wire.Type = 0x34
	TypeFarewell wire.Type = 0x35
	TypeAppeal   wire.Type = 0x36
)

// Kinds lists the kinds of item, in the order in which they are sent.
var Kinds = [...]item.Kind{item.Bundle, item.Locator, item.Page, item.Tile, item.Epoch}

// A Tally sums up a set of items. Equal sets have equal counts and digests.
type Tally store.Summary

// Same reports whether two tallies are of the same items. Bytes may differ,
// since holders keep stubs of different lengths.
func (t Tally) Same(u Tally) bool { return t.Count == u.Count && t.Digest == u.Digest }

// Contents sums up a shard, with a tally for each of [Kinds].
type Contents [len(Kinds)]Tally

// Same reports whether two shards hold the same items.
func (c Contents) Same(d Contents) bool {
	return c[0].Same(d[0]) && c[1].Same(d[1]) && c[2].Same(d[2]) && c[3].Same(d[3]) && c[4].Same(d[4])
}

// Fewer reports whether c has fewer items than d of any kind.
func (c Contents) Fewer(d Contents) bool {
	for k := range c {
		if c[k].Count < d[k].Count {
			return true
		}
	}
	return false
}

// Plus returns the sum of two sets that have no item in common.
func (c Contents) Plus(d Contents) Contents {
	for k, t := range d {
		c[k] = Tally{c[k].Count + t.Count, c[k].Bytes + t.Bytes, c[k].Digest + t.Digest}
	}
	return c
}

// Total sums up the items of all kinds.
func (c Contents) Total() Tally {
	return Tally{c.Count(), c.Bytes(), c[0].Digest + c[1].Digest + c[2].Digest + c[3].Digest + c[4].Digest}
}

// Count returns the number of items of all kinds.
func (c Contents) Count() int { return c[0].Count + c[1].Count + c[2].Count + c[3].Count + c[4].Count }

// Bytes returns the size of the items of all kinds.
func (c Contents) Bytes() int64 {
	return c[0].Bytes + c[1].Bytes + c[2].Bytes + c[3].Bytes + c[4].Bytes
}

// ContentsOf sums up the items of a shard whose blocks are below a number.
func ContentsOf(s Stock, shard item.Shard, below uint64) (Contents, error) {
	var c Contents
	for i, kind := range Kinds {
		sum, err := s.Summary(shard, kind, store.Range{To: below})
		if err != nil {
			return Contents{}, err
		}
		c[i] = Tally(sum)
	}
	return c, nil
}

// A Section is the items of one kind in a shard, within a range of blocks.
type Section struct {
	Shard  item.Shard
	Kind   item.Kind
	Blocks store.Range
}

func appendSection(b []byte, s Section) []byte {
	return appendRange(append(binary.AppendUvarint(b, uint64(s.Shard)), byte(s.Kind)), s.Blocks, 0)
}

func readSection(r *codec.Reader) Section {
	return Section{Shard: readShard(r), Kind: readKind(r), Blocks: readRange(r, 0)}
}

// Bounds that keep sums of decoded numbers from overflowing.
const (
	maxCount = math.MaxInt32 / 64
	maxBytes = 1 << 48
)

func (t Tally) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(t.Count))
	if t.Count == 0 {
		return b
	}
	return binary.BigEndian.AppendUint64(binary.AppendUvarint(b, uint64(t.Bytes)), t.Digest)
}

const (
	// BlockKinds is how many of [Kinds] come before the index's, which are sent only for a shard that has any.
	BlockKinds = 2
	// EpochKind is the place of the epochs in [Kinds], after the index's. The same goes for them.
	EpochKind = 4
)

// kindsSent returns how many of [Kinds] a claim has tallies of.
func (c Contents) kindsSent() int {
	return kindsSent(c[2].Count+c[3].Count > 0, c[EpochKind].Count > 0)
}

func kindsSent(index, epochs bool) int {
	switch {
	case epochs:
		return len(Kinds)
	case index:
		return EpochKind
	}
	return BlockKinds
}

func (c Contents) append(b []byte) []byte {
	for _, t := range c[:c.kindsSent()] {
		b = t.append(b)
	}
	return b
}

func readContents(r *codec.Reader, index, epochs bool) (c Contents) {
	for k := range kindsSent(index, epochs) {
		c[k] = readTally(r)
	}
	if c.kindsSent() != kindsSent(index, epochs) || index && epochs {
		r.Fail("tallies that the flags do not call for")
	}
	return c
}

func readTally(r *codec.Reader) Tally {
	count := r.Int(maxCount)
	if count == 0 {
		return Tally{}
	}
	return Tally{Count: count, Bytes: readBytes(r), Digest: r.Uint64()}
}

func readBytes(r *codec.Reader) int64 {
	n := r.Uvarint()
	if n > maxBytes {
		r.Fail("size past its limit")
		return 0
	}
	return int64(n)
}

func readShard(r *codec.Reader) item.Shard { return item.Shard(r.Int(item.MaxShard)) }

func readKind(r *codec.Reader) item.Kind {
	kind := item.Kind(r.Byte())
	if !slices.Contains(Kinds[:], kind) {
		r.Fail("unknown kind")
	}
	return kind
}

// readAfter reads a number that was written as its distance from base.
func readAfter(r *codec.Reader, base uint64) uint64 {
	n := base + r.Uvarint()
	if n < base {
		r.Fail("block number overflows")
	}
	return n
}

// appendRange writes a range that starts at base or later.
func appendRange(b []byte, blocks store.Range, base uint64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, blocks.From-base), blocks.To-blocks.From)
}

func readRange(r *codec.Reader, base uint64) store.Range {
	from := readAfter(r, base)
	return store.Range{From: from, To: readAfter(r, from)}
}

// AppendBlocks appends a set of blocks.
func AppendBlocks(to []byte, b blockset.Set) []byte {
	to = binary.AppendUvarint(to, uint64(len(b)))
	var base uint64
	for _, blocks := range b {
		to, base = appendRange(to, blocks, base), blocks.To
	}
	return to
}

// ReadBlocks reads what [AppendBlocks] wrote, if that has at most so many ranges.
func ReadBlocks(r *codec.Reader, limit int) (b blockset.Set) {
	var base uint64
	for range r.Int(limit) {
		blocks := readRange(r, base)
		b, base = append(b, blocks), blocks.To
	}
	return b
}

// flags packs booleans into a byte, the first into the lowest bit.
func flags(bits ...bool) (b byte) {
	for i, set := range bits {
		if set {
			b |= 1 << i
		}
	}
	return b
}

func readFlags(r *codec.Reader, bits ...*bool) {
	b := r.Byte()
	if b>>len(bits) != 0 {
		r.Fail("unknown flag")
	}
	for i, bit := range bits {
		*bit = b>>i&1 == 1
	}
}
