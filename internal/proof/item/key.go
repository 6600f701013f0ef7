// Package item names what the network stores, and says how it is checked.
//
// An item is a list of parts under a key. The overlay moves and stores items
// without knowing the chain that they come from: a [Verifier] is all that it
// knows of their meaning.
package item

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/bits"
	"strconv"
)

// A Kind tells the sorts of item apart.
type Kind uint8

const (
	// Bundle holds everything needed to replay one block.
	Bundle Kind = 1
	// Locator maps the hash of a transaction or block to its position.
	Locator Kind = 2
	// Page is a piece of one table of the index. Its block is the table's last.
	Page Kind = 3
	// Tile is a piece of the state at block 0, which is its block.
	Tile Kind = 4
	// Epoch holds the header hashes of one closed epoch. Its block is the epoch's last.
	Epoch Kind = 5
)

// NameSize returns how many first bytes of a name the kind uses. The rest are zero.
func (k Kind) NameSize() int {
	switch k {
	case Bundle:
		return 8
	case Page:
		return 17
	case Tile, Epoch:
		return 4
	}
	return 32
}

// A Key names one item.
type Key struct {
	Kind Kind
	// Name is a locator's hash, or a bundle's block number in the first
	// eight bytes, big-endian, and then zeros. Package index names pages and tiles.
	Name [32]byte
}

// BundleKey returns the key of a block's bundle.
func BundleKey(block uint64) Key {
	k := Key{Kind: Bundle}
	binary.BigEndian.PutUint64(k.Name[:], block)
	return k
}

// LocatorKey returns the key under which a transaction or block hash is found.
func LocatorKey(hash [32]byte) Key { return Key{Kind: Locator, Name: hash} }

// Block returns the block number in a bundle's key.
func (k Key) Block() uint64 { return binary.BigEndian.Uint64(k.Name[:]) }

func (k Key) String() string { return string(k.AppendTo(nil)) }

// AppendTo appends what String returns.
func (k Key) AppendTo(b []byte) []byte {
	switch k.Kind {
	case Bundle:
		return strconv.AppendUint(append(b, "bundle "...), k.Block(), 10)
	case Page:
		return hex.AppendEncode(append(b, "page 0x"...), k.Name[:k.Kind.NameSize()])
	case Tile:
		return hex.AppendEncode(append(b, "tile 0x"...), k.Name[:k.Kind.NameSize()])
	case Epoch:
		return strconv.AppendUint(append(b, "epoch "...), uint64(bits.Reverse32(binary.BigEndian.Uint32(k.Name[:]))), 10)
	}
	return hex.AppendEncode(append(b, "locator 0x"...), k.Name[:])
}

// Prefixes are the names whose first four bytes, read big-endian, lie from First through Last.
type Prefixes struct{ First, Last uint32 }

// AllNames has every name.
var AllNames = Prefixes{Last: math.MaxUint32}

// Has reports whether a name is among them.
func (p Prefixes) Has(name [32]byte) bool {
	prefix := binary.BigEndian.Uint32(name[:])
	return p.First <= prefix && prefix <= p.Last
}

// A Shard is the unit of placement, comparison and repair.
type Shard uint32

// Sharding is the number of bits in a shard's name, a network parameter from 1 to 24.
type Sharding uint8

// Count returns the number of shards.
func (s Sharding) Count() uint32 { return 1 << s }

// Of returns the shard of a key. A bundle's is the last bits of its block number,
// reversed: every shard gets the same number of blocks, and consecutive blocks
// lie far apart. Any other item's is the first bits of its name.
func (s Sharding) Of(k Key) Shard {
	if k.Kind == Bundle {
		return Shard(bits.Reverse64(k.Block()) >> (64 - s))
	}
	return Shard(binary.BigEndian.Uint32(k.Name[:]) >> (32 - s))
}

// FirstBlock returns the lowest block number in a shard. The others follow at
// steps of Count.
func (s Sharding) FirstBlock(shard Shard) uint64 { return bits.Reverse64(uint64(shard) << (64 - s)) }

// Point returns a shard's place in the space of peer identities: its name,
// then bits scrambled from its name, so that peers which share a prefix take
// turns at being nearest.
func (s Sharding) Point(shard Shard) uint64 {
	const golden = 0x9e3779b97f4a7c15
	return uint64(shard)<<(64-s) | (uint64(shard)+1)*golden>>s
}

// Copies is the number of distinct hosts on which every item belongs.
const Copies = 8

// Quorum is the number of distinct hosts on which an item counts as stored. With fewer copies it is scarce.
const Quorum = 5

// MaxShard is the last shard of the finest sharding.
const MaxShard = 1<<24 - 1
