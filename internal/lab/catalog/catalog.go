// Package catalog remembers what every published item should be.
//
// The lab judges what clients consume and what disks hold by comparing it with
// this, so no verdict depends on the product's own verifier.
package catalog

import (
	"hash/maphash"
	"sync"

	"github.com/larchain/tracewell/internal/proof/item"
)

// An ID numbers an item within one catalog, from 0.
type ID int32

type entry struct {
	block       uint64
	first, next int // its parts' digests
}

type span struct {
	first, next ID
	print       Print
}

// A Catalog holds a digest of each part of each item. It is safe for
// concurrent use. Its tables hold no pointers, so they cost the collector nothing.
type Catalog struct {
	seed  maphash.Seed
	blobs sync.Map // digest of a packed blob to the item.BlobHash of its contents

	mu      sync.RWMutex
	ids     map[item.Key]ID
	blocks  map[uint64]span
	entries []entry
	digests []uint64
	index   []ID // the pages and tiles
}

// New returns an empty catalog.
func New() *Catalog {
	return &Catalog{seed: maphash.MakeSeed(), ids: map[item.Key]ID{}, blocks: map[uint64]span{}}
}

// Add records a block's items, the bundle first, unless it has them.
func (c *Catalog) Add(block uint64, items []item.Item) {
	var digests []uint64
	for _, it := range items {
		for _, part := range it.Parts {
			digests = append(digests, c.digest(part))
		}
	}
	bundle := PrintOf(items[0].Parts)
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.blocks[block]; known {
		return
	}
	c.blocks[block] = span{ID(len(c.entries)), ID(len(c.entries) + len(items)), bundle}
	first := len(c.digests)
	for _, it := range items {
		c.ids[it.Key] = ID(len(c.entries))
		c.entries = append(c.entries, entry{block, first, first + len(it.Parts)})
		first += len(it.Parts)
	}
	c.digests = append(c.digests, digests...)
}

// AddSingle records a page, a tile or an epoch's hashes, unless it has it. Those have one part, and are none of a block's items.
func (c *Catalog) AddSingle(it item.Item) {
	digest := c.digest(it.Parts[0])
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.ids[it.Key]; !known {
		if c.ids[it.Key] = ID(len(c.entries)); it.Key.Kind != item.Epoch {
			c.index = append(c.index, ID(len(c.entries)))
		}
		c.entries, c.digests = append(c.entries, entry{it.Block, len(c.digests), len(c.digests) + 1}), append(c.digests, digest)
	}
}

// Index returns the pages and tiles.
func (c *Catalog) Index() []ID {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.index
}

// Len returns the number of items.
func (c *Catalog) Len() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.entries)
}

// Blocks returns the number of blocks.
func (c *Catalog) Blocks() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return len(c.blocks)
}

// Find returns the item under a key, and its block.
func (c *Catalog) Find(key item.Key) (id ID, block uint64, ok bool) {
	id, block, digests := c.lookup(key)
	return id, block, digests != nil
}

// Block returns a block's items: its bundle is first, and its locators follow
// up to next. Both are 0 for a block that was never added.
func (c *Catalog) Block(block uint64) (first, next ID) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	s := c.blocks[block]
	return s.first, s.next
}

// Print returns the print of a block's bundle.
func (c *Catalog) Print(block uint64) Print {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.blocks[block].print
}

// lookup returns the block and digests of an item. An unknown one has no digests.
func (c *Catalog) lookup(key item.Key) (ID, uint64, []uint64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	id, ok := c.ids[key]
	if !ok {
		return 0, 0, nil
	}
	e := c.entries[id]
	return id, e.block, c.digests[e.first:e.next]
}

// HasPart reports whether part is the true one at this index of an item.
func (c *Catalog) HasPart(key item.Key, index int, part item.Part) bool {
	_, _, digests := c.lookup(key)
	return index < len(digests) && digests[index] == c.digest(part)
}

// Match returns the item of which a record is a true and whole copy.
func (c *Catalog) Match(r *item.Record) (ID, bool) {
	id, block, digests := c.lookup(r.Key)
	if digests == nil || block != r.Block || len(digests) != len(r.Parts) {
		return 0, false
	}
	for i, part := range r.Parts {
		sum := maphash.Bytes(c.seed, part.Data)
		for _, blob := range part.Blobs {
			sum = c.chain(sum, c.contents(blob.Packed))
		}
		if sum != digests[i] {
			return 0, false
		}
	}
	return id, true
}

func (c *Catalog) digest(part item.Part) uint64 {
	sum := maphash.Bytes(c.seed, part.Data)
	for _, blob := range part.Blobs {
		sum = c.chain(sum, blob.Hash())
	}
	return sum
}

func (c *Catalog) chain(sum uint64, blob item.BlobHash) uint64 {
	return maphash.Comparable(c.seed, struct {
		sum  uint64
		blob item.BlobHash
	}{sum, blob})
}

// contents returns the hash of what a blob unpacks to, or zero if it does not.
func (c *Catalog) contents(packed []byte) item.BlobHash {
	digest := maphash.Bytes(c.seed, packed)
	if hash, ok := c.blobs.Load(digest); ok {
		return hash.(item.BlobHash)
	}
	blob, _ := item.Unpack(packed)
	c.blobs.Store(digest, blob.Hash())
	return blob.Hash()
}
