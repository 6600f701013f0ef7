package serve

import (
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	cacheBytes = 6 << 20
	// recordOverhead is about what an entry and each of its parts cost beside their bytes.
	recordOverhead = 256
	// keepWhileAsked is how long a fetched copy outlives its last use. A holder that relies on it asks again at half that.
	keepWhileAsked = 30 * time.Second
)

// A cache keeps fetched records in memory, each for some time after its last use.
type cache struct {
	mu      sync.Mutex
	entries map[item.Key]*entry
	size    int
	sweeper *time.Timer // runs only while there are entries
}

type entry struct {
	rec     *item.Record
	covers  int // reads that end here or before can be answered: a copy may be only the first parts
	size    int
	expires time.Time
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
	e.expires = time.Now().Add(keepWhileAsked)
	return e.rec
}

func (c *cache) put(rec *item.Record, covers int) {
	e := &entry{rec: rec, covers: covers, size: recordOverhead, expires: time.Now().Add(keepWhileAsked)}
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
	c.size += e.size
	for c.size > cacheBytes {
		first := e
		for _, other := range c.entries {
			if other.expires.Before(first.expires) {
				first = other
			}
		}
		c.remove(first)
	}
	if c.sweeper == nil {
		c.sweeper = time.AfterFunc(keepWhileAsked, c.sweep)
	}
}

func (c *cache) remove(e *entry) {
	delete(c.entries, e.rec.Key)
	c.size -= e.size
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
		c.sweeper.Reset(keepWhileAsked)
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
