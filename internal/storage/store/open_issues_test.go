//go:build open

package store

import (
	"testing"

	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// See journal/bugs/large-clusters.md.
func TestItemsFillHalfOfASmallStoreOnLargeClusters(t *testing.T) {
	const capacity = 40_000_000
	config, m := testConfig, newMaker(82)
	config.Sharding = 16
	s, err := tryOpen(clustered{disktest.NewMem()}, capacity, config)
	must(t, err)
	for block := uint64(0); err == nil; block++ {
		err = s.Put(m.blocks(block, block+1, 100_000, 50))
	}
	if stats := s.Stats(); stats.Bundles.Bytes+stats.Locators.Bytes < capacity/2 {
		t.Errorf("it is full with %d bytes of items", stats.Bundles.Bytes+stats.Locators.Bytes)
	}
}
