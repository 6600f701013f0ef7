package serve

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/item"
)

func TestRecordsFromDiskLeaveRoomForFetchedCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCache()
		defer c.close()
		put := func(block uint64, keep time.Duration) {
			c.put(&item.Record{Key: item.BundleKey(block), Parts: []item.PackedPart{{Data: make([]byte, 300_000)}}}, keep)
			time.Sleep(time.Millisecond)
		}
		put(0, keepWhileAsked)
		for block := uint64(1); block <= 100; block++ {
			put(block, keepForRead)
		}
		if c.get(item.BundleKey(0)) == nil || c.get(item.BundleKey(100)) == nil || c.size > briefBytes+310_000 {
			t.Errorf("the cache has %d records, of %d bytes", len(c.entries), c.size)
		}
	})
}
