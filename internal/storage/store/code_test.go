package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestCodePastThePoolsShareGoesWithItsShard(t *testing.T) {
	const capacity = 16 << 20
	m, mem := newMaker(80), disktest.NewMem()
	s, late := open(t, mem, capacity), item.NewBlob(m.data(30_000))
	var items []item.Verified
	for block := range uint64(96) {
		blobs := []item.Blob{item.NewBlob(m.data(30_000))}
		if block >= 64 {
			blobs = append(blobs, late)
		}
		items = append(items, verified(item.BundleKey(block), block, item.Part{Data: m.data(100), Blobs: blobs}))
	}
	must(t, s.Put(items))
	walked := 0
	if must(t, Walk(mem, func(*item.Record) error { walked++; return nil })); walked != len(items) {
		t.Errorf("a walk finds %d items", walked)
	}
	s = open(t, mem.PowerLoss(nil), capacity)
	for shard := range item.Shard(8) {
		scrubAll(t, s)
		holdsExactly(t, s, items)
		for _, v := range items {
			for _, blob := range v.Item().Parts[0].Blobs {
				got, err := s.Blob(blob.Hash())
				if must(t, err); !slices.Equal(got.Packed, blob.Pack().Packed) {
					t.Fatal("a blob came back changed")
				}
			}
		}
		must(t, s.Drop(shard))
		items = outside(items, shard)
	}
	if left := s.Stats().Blobs.Bytes; left > capacity/poolShare || left < capacity/poolShare*9/10 {
		t.Errorf("%d bytes of code are left", left)
	}
}

func TestABlobThatOtherShardsWaitForGoesInAFullPool(t *testing.T) {
	m := newMaker(81)
	items := m.blocks(0, 64, 100_000, 0)
	s := open(t, filled(t, items, true), 9<<20)
	damageBlob(t, s, m.popular.Hash())
	scrubAll(t, s)
	must(t, s.Put(items[:1]))
	holdsExactly(t, s, items)
}

type clustered struct{ *disktest.Mem }

func (clustered) Unit() int64 { return 128 << 10 }

func TestTheCapacityHoldsOnLargeClusters(t *testing.T) {
	const capacity = 40_000_000
	config := testConfig
	config.Sharding = 16
	s, err := tryOpen(watchSize{clustered{disktest.NewMem()}, t, capacity}, capacity, config)
	must(t, err)
	m := newMaker(82)
	for block := uint64(0); err == nil; block++ {
		err = s.Put(m.blocks(block, block+1, 1000, 5))
	}
	if !errors.Is(err, disk.ErrFull) || s.Fault() != nil || s.Stats().Used < capacity*3/4 {
		t.Errorf("Put = %v, with %+v", err, s.Stats())
	}
	for _, name := range []string{"history.0", "history.tip", "history.roots", "addresses"} {
		must(t, disk.Replace(s.quota, name, []byte("small")))
	}
}

func TestNoBundleIsClaimedForLongOnceItsCodeIsKnownToBeLost(t *testing.T) {
	for _, restart := range []bool{false, true} {
		m := newMaker(83)
		items := m.blocks(0, 64, 5000, 0)
		mem := filled(t, items, true)
		s := open(t, mem, roomy)
		damageBlob(t, s, m.popular.Hash())
		if _, err := s.Blob(m.popular.Hash()); !errors.Is(err, ErrNotFound) {
			t.Fatal(err)
		}
		if restart {
			s = open(t, mem.PowerLoss(nil), roomy)
		}
		if must(t, s.Tidy()); s.Stats().SetAside != len(items) {
			t.Errorf("restart: %v: %d bundles of %d are set aside", restart, s.Stats().SetAside, len(items))
		}
	}
}

func TestADropWithNoManifestKeepsTheCodeOfAFileThatIsAway(t *testing.T) {
	const capacity = 16 << 20
	m, mem := newMaker(84), disktest.NewMem()
	var items []item.Verified
	for block := range uint64(96) {
		items = append(items, verified(item.BundleKey(block), block, item.Part{Data: m.data(100), Blobs: []item.Blob{item.NewBlob(m.data(30_000))}}))
	}
	s := open(t, mem, capacity)
	must(t, errors.Join(s.Put(items), s.Close()))
	putBack := takeOut(t, mem, "bundles-000003")
	takeOut(t, mem, manifestPrefix)
	s = open(t, mem, capacity)
	must(t, errors.Join(s.Drop(awayShard), s.Drop(allButAway...), s.Close()))
	putBack(1)
	servesAll(t, open(t, mem, capacity), outside(items, allButAway...))
}
