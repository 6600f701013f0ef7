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

// Used records the blobs of one fetch.
func (c *BlobCache) Used(blobs []item.Blob) {
	if len(blobs) == 0 || c.limit == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	var fresh []cachedBlob
	for _, blob := range blobs {
		if i := slices.IndexFunc(c.entries, func(e cachedBlob) bool { return e.Hash() == blob.Hash() }); i >= 0 {
			c.entries[i].uses++
		} else {
			fresh = append(fresh, cachedBlob{blob, 1})
		}
	}
	c.entries = append(fresh, c.entries...)
	// One use says little: most blobs are never seen again.
	worth := func(e cachedBlob) int { return e.uses * e.uses * len(e.Bytes()) }
	slices.SortStableFunc(c.entries, func(a, b cachedBlob) int { return cmp.Compare(worth(b), worth(a)) })
	c.fetches++
	size := 0
	c.entries = slices.DeleteFunc(c.entries, func(e cachedBlob) bool {
		size += len(e.Bytes())
		return size > c.limit
	})
	for i := 0; c.fetches%ageEvery == 0 && i < len(c.entries); i++ {
		c.entries[i].uses /= 2
	}
}
