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

// See journal/bugs/damage-before-an-upgrade.md.
func TestAShardThatAFolderOfTheFirstReleaseHasWhollyLostIsInDoubt(t *testing.T) {
	mem := releasedFolder(t, "v2")
	if takeOut(t, mem, "bundles-000002"); len(open(t, mem, roomy).Doubts()) == 0 {
		t.Error("it has no doubt")
	}
}

// See journal/bugs/damage-before-an-upgrade.md.
func TestAWholeFolderWaitsForNoBlockBeforeTheNetworksFirst(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(3)
	s := open(t, mem, roomy)
	must(t, s.Put(append(m.blocks(3, 5, 100, 40), m.blocks(50, 52, 100, 40)...)))
	s.manifest.upgrading, s.manifest.dirty = unnamedBundlesBit, true
	if must(t, s.Close()); len(open(t, mem, roomy).Doubts()) > 0 {
		t.Error("it has doubts")
	}
}
