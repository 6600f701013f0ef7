package holdings

import (
	"encoding/binary"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/store"
)

const (
	// PullSize is about how many bytes of items one pull asks for.
	PullSize = 512 << 10
	// replySize is the bytes of items after which the reply to a pull stops.
	replySize = 2 * PullSize
	// maxRanges bounds [Pull.Blocks], so that a pull fits one request.
	maxRanges = 16
)

// A Pull asks for the items of one kind in a shard, in some ranges of blocks.
// The reply is a batch that names its blobs, and may stop early after twice [PullSize].
// A peer whose line is booked resets the call: see [Uplink].
type Pull struct {
	Shard  item.Shard
	Grain  item.Grain
	Kind   item.Kind
	Blocks blockset.Set
	// Mirror asks for only the capacity that nothing else needs.
	Mirror bool
	// Skip is how many of the first items to leave out, in the order of the peer's
	// listing. It lets a pull go on inside a block that has more than one reply holds.
	Skip int
	// Bookmarks let it go on inside an item in which an earlier one broke off.
	Bookmarks wire.Bookmarks
}

// Asks reports whether an item is among those that the pull asks for.
func (p Pull) Asks(it item.Item, sharding item.Sharding) bool {
	return it.Key.Kind == p.Kind && p.Grain.Group(sharding.Of(it.Key)) == p.Shard && p.Blocks.Has(it.Block)
}

// overlaps reports whether two pulls have a shard in common.
func (p Pull) overlaps(q Pull) bool {
	first, last := p.Grain.Bounds(p.Shard, q.Grain)
	return first <= q.Shard && q.Shard <= last
}

// repeats reports whether two pulls of a shard ask for any of the same items.
func (p Pull) repeats(q Pull) bool {
	minInReply := 1
	if p.Kind == item.Locator {
		minInReply = 512 // if they fill it
	}
	return p.Kind == q.Kind && p.Blocks.Overlaps(q.Blocks) && max(p.Skip-q.Skip, q.Skip-p.Skip) < minInReply
}

// Append appends the request, with its type.
func (p Pull) Append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, byte(TypePull)), uint64(p.Shard))
	if b = AppendBlocks(append(b, byte(p.Kind), flags(p.Mirror, p.Skip > 0, p.Bookmarks != nil)), p.Blocks); p.Skip > 0 {
		b = binary.AppendUvarint(b, uint64(p.Skip))
	}
	if p.Bookmarks != nil {
		b = p.Bookmarks.Append(b)
	}
	return appendGrain(b, p.Grain)
}

// ParsePull reads what [Pull.Append] wrote.
func ParsePull(body []byte) (Pull, error) {
	r := wire.OpenRequest(body, TypePull)
	p := Pull{Shard: readShard(r), Kind: readKind(r)}
	var skips, resumes bool
	readFlags(r, &p.Mirror, &skips, &resumes)
	if p.Blocks = ReadBlocks(r, maxRanges); skips {
		if p.Skip = r.Int(maxEntries(p.Kind, 0)); p.Skip == 0 || p.Kind == item.Bundle || len(p.Blocks) != 1 {
			r.Fail("a pull skips nothing, or bundles, or in several ranges")
		}
	}
	if resumes {
		p.Bookmarks = wire.ReadBookmarks(r)
	}
	p.Grain = readGrain(r, p.Shard)
	return p, r.Finish()
}

// A Batch is the gaps that one pull fills.
type Batch struct {
	Blocks []store.Range
	// Count and Bytes are of the items that should come.
	Count int
	Bytes int64
	Piece
}

// Batches groups gaps, which are in order, into pulls.
func Batches(gaps []Gap) []Batch {
	var batches []Batch
	for _, gap := range gaps {
		if n := len(batches); n == 0 || !batches[n-1].add(gap) {
			batches = append(batches, Batch{[]store.Range{gap.Blocks}, gap.Count, gap.Bytes, gap.Piece})
		}
	}
	return batches
}

// add takes in a gap, if it fits.
func (b *Batch) add(gap Gap) bool {
	last := &b.Blocks[len(b.Blocks)-1]
	switch {
	case b.Bytes+gap.Bytes > PullSize, b.Keys != nil, gap.Keys != nil:
		return false
	case last.To == gap.Blocks.From:
		last.To = gap.Blocks.To
	case len(b.Blocks) < maxRanges:
		b.Blocks = append(b.Blocks, gap.Blocks)
	default:
		return false
	}
	b.Count, b.Bytes = b.Count+gap.Count, b.Bytes+gap.Bytes
	return true
}
