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
	// A cache is ranked again once it has grown, or its fetches have, by one part in rankEvery; and after that many fetches at most.
	rankEvery = 16
)

// A BlobCache keeps the blobs that would save the most bytes.
type BlobCache struct {
	limit int

	mu      sync.Mutex
	entries map[item.BlobHash]*cachedBlob
	best    []item.Blob // as last ranked. It is replaced, and never changed
	size    int
	// uses and fetches count from the start, and rankedAt is fetches at the last ranking.
	uses, fetches, rankedAt int
}

type cachedBlob struct {
	item.Blob
	uses, lastUse int
}

// NewBlobCache returns a cache of about limit bytes.
func NewBlobCache(limit int) *BlobCache {
	return &BlobCache{limit: limit, entries: map[item.BlobHash]*cachedBlob{}}
}

// Best returns up to n blobs, best first. The caller must not change the list.
func (c *BlobCache) Best(n int) []item.Blob {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clip(c.best[:min(n, len(c.best))])
}

func (c *BlobCache) find(hash item.BlobHash) (item.Blob, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[hash]; e != nil {
		return e.Blob, true
	}
	return item.Blob{}, false
}

// Used records the blobs of one fetch.
func (c *BlobCache) Used(parts []item.Part) {
	if !slices.ContainsFunc(parts, func(p item.Part) bool { return len(p.Blobs) > 0 }) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, part := range parts {
		for _, blob := range part.Blobs {
			c.use(blob.Bare(), 1)
		}
	}
	if c.fetches++; c.size > c.limit+c.limit/rankEvery || c.fetches-c.rankedAt >= min(c.fetches/rankEvery, rankEvery) {
		c.rank()
	}
	if c.fetches%ageEvery == 0 {
		for _, e := range c.entries {
			e.uses /= 2
		}
	}
}

func (c *BlobCache) use(blob item.Blob, times int) {
	e := c.entries[blob.Hash()]
	if e == nil {
		e = &cachedBlob{Blob: blob}
		c.entries[blob.Hash()], c.size = e, c.size+len(blob.Bytes())
	}
	c.uses++
	e.uses, e.lastUse = e.uses+times, c.uses
}

// rank lists the best blobs that fit the limit, and forgets the rest.
func (c *BlobCache) rank() {
	type ranked struct {
		worth, lastUse int
		entry          *cachedBlob
	}
	all := make([]ranked, 0, len(c.entries))
	for _, e := range c.entries {
		// One use says little: most blobs are never seen again.
		all = append(all, ranked{e.uses * e.uses * len(e.Bytes()), e.lastUse, e})
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Or(b.worth-a.worth, b.lastUse-a.lastUse) })
	for ; c.size > c.limit; all = all[:len(all)-1] {
		worst := all[len(all)-1].entry
		delete(c.entries, worst.Hash())
		c.size -= len(worst.Bytes())
	}
	c.best, c.rankedAt = make([]item.Blob, len(all)), c.fetches
	for i, r := range all {
		c.best[i] = r.entry.Blob
	}
}
