package serve

import (
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/item"
)

const (
	cacheBytes = 6 << 20
	// briefBytes is the part of it for records that the disk has too, unless one alone is larger.
	briefBytes = 2 << 20
	// recordOverhead is about what an entry and each of its parts cost beside their bytes.
	recordOverhead = 256
	// keepForRead spans the time from a probe to the read that follows it.
	keepForRead = time.Second
	// keepWhileAsked is how long a fetched copy outlives its last use.
	keepWhileAsked = 30 * time.Second
)

// A cache keeps records in memory, each for some time after its last use.
type cache struct {
	mu      sync.Mutex
	entries map[item.Key]*entry
	size    int
	brief   int         // of size, in entries that are kept for keepForRead
	sweeper *time.Timer // runs only while there are entries
}

type entry struct {
	rec     *item.Record
	covers  int // reads that end here or before can be answered: a copy may be only the first parts
	size    int
	keep    time.Duration
	expires time.Time
}

func (e *entry) briefSize() int {
	if e.keep == keepForRead {
		return e.size
	}
	return 0
}

func newCache() *cache { return &cache{entries: map[item.Key]*entry{}} }

// get returns a record with all the parts before end that exist, or nil.
func (c *cache) get(key item.Key, end int) *item.Record {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil || e.covers < end {
		return nil
	}
	e.expires = time.Now().Add(e.keep)
	return e.rec
}

func (c *cache) put(rec *item.Record, covers int, keep time.Duration) {
	e := &entry{rec: rec, covers: covers, size: recordOverhead, keep: keep, expires: time.Now().Add(keep)}
	for _, p := range rec.Parts {
		e.size += recordOverhead + len(p.Data)
		for _, blob := range p.Blobs {
			e.size += len(blob.Packed)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if e.size > cacheBytes {
		return
	}
	if old := c.entries[rec.Key]; old != nil && old.covers >= covers {
		return
	} else if old != nil {
		c.remove(old)
	}
	c.entries[rec.Key] = e
	c.size, c.brief = c.size+e.size, c.brief+e.briefSize()
	for c.size > cacheBytes || c.brief > max(briefBytes, e.briefSize()) {
		first := e
		for _, other := range c.entries {
			if other.expires.Before(first.expires) && (c.size > cacheBytes || other.briefSize() > 0) {
				first = other
			}
		}
		c.remove(first)
	}
	if c.sweeper == nil {
		c.sweeper = time.AfterFunc(2*keepForRead, c.sweep)
	}
}

func (c *cache) remove(e *entry) {
	delete(c.entries, e.rec.Key)
	c.size, c.brief = c.size-e.size, c.brief-e.briefSize()
}

func (c *cache) sweep() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	for _, e := range c.entries {
		if now.After(e.expires) {
			c.remove(e)
		}
	}
	if len(c.entries) == 0 {
		c.sweeper = nil
	} else {
		c.sweeper.Reset(2 * keepForRead)
	}
}

func (c *cache) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.entries)
	if c.sweeper != nil {
		c.sweeper.Stop()
	}
}
