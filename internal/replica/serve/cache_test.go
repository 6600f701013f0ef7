package serve

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/proof/item"
)

func TestAFullCacheKeepsWhatWasLastAskedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCache()
		defer c.close()
		for block := range uint64(100) {
			c.put(&item.Record{Key: item.BundleKey(block), Parts: []item.PackedPart{{Data: make([]byte, 300_000)}}}, item.MaxParts)
			time.Sleep(time.Millisecond)
			c.get(item.BundleKey(0), 1)
		}
		if c.get(item.BundleKey(0), 1) == nil || c.get(item.BundleKey(99), 1) == nil || c.size > cacheBytes {
			t.Errorf("the cache has %d records, of %d bytes", len(c.entries), c.size)
		}
	})
}

func TestFirstPartsAnswerOnlyReadsThatEndWithinThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, key := newCache(), item.BundleKey(1)
		defer c.close()
		short, long := &item.Record{Key: key, Parts: make([]item.PackedPart, 3)}, &item.Record{Key: key, Parts: make([]item.PackedPart, 9)}
		c.put(short, 3)
		if c.get(key, 3) != short || c.get(key, 4) != nil {
			t.Error("three parts should answer a read of three, and no longer one")
		}
		c.put(long, item.MaxParts)
		c.put(short, 3)
		if c.get(key, 3) != long || c.get(key, 20) != long || c.size != 10*recordOverhead {
			t.Errorf("the whole item should have replaced its first parts for good; the cache has %d bytes", c.size)
		}
	})
}
