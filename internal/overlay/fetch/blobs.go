package fetch

import (
	"cmp"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	clientBlobCache = 2 << 20
	// Counts of use are halved after this many fetches, so that old favourites give way.
	ageEvery = 256
)

// A BlobCache keeps the blobs that would save the most bytes.
type BlobCache struct {
	limit int

	mu      sync.Mutex
	entries []cachedBlob // best first
	fetches int
}

type cachedBlob struct {
	item.Blob
	uses int
}

// NewBlobCache returns a cache of up to limit bytes.
func NewBlobCache(limit int) *BlobCache { return &BlobCache{limit: limit} }

// Best returns up to n blobs, best first.
func (c *BlobCache) Best(n int) []item.Blob {
	c.mu.Lock()
	defer c.mu.Unlock()
	blobs := make([]item.Blob, min(n, len(c.entries)))
	for i := range blobs {
		blobs[i] = c.entries[i].Blob
	}
	return blobs
}

func (c *BlobCache) find(hash item.BlobHash) (item.Blob, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range c.entries {
		if c.entries[i].Hash() == hash {
			return c.entries[i].Blob, true
		}
	}
	return item.Blob{}, false
}

// Used records the blobs of one fetch.
func (c *BlobCache) Used(blobs []item.Blob) {
	if len(blobs) == 0 || c.limit == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, blob := range blobs {
		c.use(blob)
	}
	c.trim()
}

// usedBy is [BlobCache.Used] for a whole item.
func (c *BlobCache) usedBy(it item.Item) {
	if it.Key.Kind != item.Bundle {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, part := range it.Parts {
		for _, blob := range part.Blobs {
			c.use(blob.Bare())
		}
	}
	c.trim()
}

// trim ends a fetch.
func (c *BlobCache) trim() {
	size := 0
	for i := range c.entries {
		if size += len(c.entries[i].Bytes()); size > c.limit {
			c.entries = slices.Delete(c.entries, i, len(c.entries))
			break
		}
	}
	if c.fetches++; c.fetches%ageEvery == 0 {
		for i := range c.entries {
			c.entries[i].uses /= 2
		}
		slices.SortStableFunc(c.entries, byWorth)
	}
}

// use counts one use of a blob, and moves it ahead of those that are worth no more.
func (c *BlobCache) use(blob item.Blob) {
	from, hash := 0, blob.Hash()
	for from < len(c.entries) && c.entries[from].Hash() != hash {
		from++
	}
	if from == len(c.entries) {
		c.entries = append(c.entries, cachedBlob{Blob: blob})
	}
	used := c.entries[from]
	used.uses++
	to, _ := slices.BinarySearchFunc(c.entries[:from], used, byWorth)
	copy(c.entries[to+1:], c.entries[to:from])
	c.entries[to] = used
}

// byWorth puts the best first. One use says little: most blobs are never seen again.
func byWorth(a, b cachedBlob) int {
	return cmp.Compare(b.uses*b.uses*len(b.Bytes()), a.uses*a.uses*len(a.Bytes()))
}
