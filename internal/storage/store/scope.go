package store

import (
	"cmp"
	"math"
	"math/bits"

	"github.com/larchain/tracewell/internal/proof/item"
)

// The store's own kinds of table: the shared pool of blobs, and the blobs that
// one shard keeps for itself. The values between are the kinds of item.
const (
	blobKind item.Kind = 0
	codeKind item.Kind = 15
)

const blobTables = 16

var (
	kindNames = [...]string{blobKind: "blobs", item.Bundle: "bundles", item.Locator: "locators", item.Page: "pages", item.Tile: "tiles", codeKind: "code"}
	itemKinds = [...]item.Kind{item.Bundle, item.Locator, item.Page, item.Tile}
)

// A table of items covers one shard, or is shared by a group of 4, 16, 64 or
// 256. Its grain is the base-2 logarithm of that number.
const (
	grainStep item.Grain = 2
	maxGrain  item.Grain = 8
	maxGroup             = 1 << maxGrain
)

// A scope says which frames belong in a table. It packs a kind, a first shard
// and a grain into 4, 24 and 4 bits. The pool of blobs is divided by hash into
// blobTables shards of its own.
type scope uint32

// scopeOf returns the scope of one kind in a single shard.
func scopeOf(kind item.Kind, shard item.Shard) scope { return scope(kind)<<28 | scope(shard)<<4 }

// blobScope returns the scope of the pool's table in which a blob belongs, by
// its hash.
func blobScope(h item.BlobHash) scope { return scopeOf(blobKind, item.Shard(h[8]%blobTables)) }

func (c scope) kind() item.Kind   { return item.Kind(c >> 28) }
func (c scope) shard() item.Shard { return item.Shard(c >> 4 & item.MaxShard) }
func (c scope) grain() item.Grain { return item.Grain(c & 15) }
func (c scope) shards() span      { return spanOf(c.grain(), c.grain().Group(c.shard())) }

// at returns the scope of the same kind that covers 2^grain shards, including
// c's first.
func (c scope) at(grain item.Grain) scope {
	return scopeOf(c.kind(), c.shard()>>grain<<grain) | scope(grain)
}

// number encodes the scope for the journal and the manifest, with the grain in
// the top bits.
func (c scope) number() uint32 { return bits.RotateLeft32(uint32(c), -4) }

// scopeNumbered is the inverse of [scope.number].
func scopeNumbered(number uint32) scope { return scope(bits.RotateLeft32(number, 4)) }

// isShared reports whether the scope covers more than one shard.
func (c scope) isShared() bool { return c.grain() > 0 }

// isCode reports whether the scope's tables hold blobs, and not items.
func (c scope) isCode() bool { return c.kind() == blobKind || c.kind() == codeKind }

// needsCode reports whether the scope's items may refer to blobs, without which
// they cannot be served.
func (c scope) needsCode() bool { return c.kind() == item.Bundle || c.kind() == item.Tile }

// valid reports whether a store can have a table of the scope.
func (c scope) valid() bool {
	grain := c.grain()
	return kindNames[c.kind()] != "" && (grain == 0 || !c.isCode() && grain <= maxGrain && grain%grainStep == 0 && c == c.at(grain))
}

// shardOf returns the shard of an entry in a table of this scope.
func (c scope) shardOf(e entry) item.Shard { return c.shard() + item.Shard(e.slot) }

// key returns an entry's sort key: its shard, and then its id. So each shard's
// entries lie together in the index.
func (c scope) key(e entry) uint64 { return uint64(e.slot)<<(64-c.grain()) | e.id>>c.grain() }

// byKey orders entries as an index file does: by [scope.key], and then by
// offset.
func (c scope) byKey(a, b entry) int {
	return cmp.Or(cmp.Compare(c.key(a), c.key(b)), byOffset(a, b))
}

// keys returns the range of sort keys that entries of shards have in a table of
// this scope. shards must overlap the scope.
func (c scope) keys(shards span) keyRange {
	own := c.shards()
	first, last := max(shards.first, own.first)-own.first, min(shards.last, own.last)-own.first
	return keyRange{c.key(entry{slot: uint8(first)}), c.key(entry{slot: uint8(last), id: math.MaxUint64})}
}

// A keyRange is the keys from lo to hi, inclusive.
type keyRange struct{ lo, hi uint64 }

var allKeys = keyRange{0, math.MaxUint64}

func (r keyRange) has(key uint64) bool { return r.lo <= key && key <= r.hi }

// A span is the shards from first to last, inclusive.
type span struct{ first, last item.Shard }

var (
	allShards = span{0, item.MaxShard}
	noShards  = span{item.MaxShard + 1, item.MaxShard + 1}
)

// spanOf returns the shards in a group of 2^grain.
func spanOf(grain item.Grain, group item.Shard) (s span) {
	s.first, s.last = grain.Bounds(group, 0)
	return s
}

func (s span) has(shard item.Shard) bool { return s.first <= shard && shard <= s.last }
func (s span) covers(o span) bool        { return s.first <= o.first && o.last <= s.last }
func (s span) overlaps(o span) bool      { return s.first <= o.last && o.first <= s.last }

// A shardSet is a bitmap of shards within one group of maxGroup, each at the
// bit shard%maxGroup.
type shardSet [maxGroup / 64]uint64

func (s *shardSet) add(shard item.Shard)     { s[shard%maxGroup/64] |= 1 << (shard % 64) }
func (s shardSet) has(shard item.Shard) bool { return s[shard%maxGroup/64]&(1<<(shard%64)) != 0 }

func (s *shardSet) merge(o shardSet) {
	for i, word := range o {
		s[i] |= word
	}
}

func (s shardSet) count() (n int) {
	for _, word := range s {
		n += bits.OnesCount64(word)
	}
	return n
}
