package store

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestItemsComeBackFromARealFolder(t *testing.T) {
	path := t.TempDir()
	dir, err := disk.Open(path)
	must(t, err)
	m := newMaker(1)
	items := append(m.blocks(0, 40, 100_000, 20), verified(item.LocatorKey([32]byte{1}), 3, item.Part{Data: []byte{}}))
	s := open(t, dir, roomy)
	must(t, s.Put(items))
	holdsExactly(t, s, items)
	must(t, s.Close())
	if err := s.Put(items); !errors.Is(err, ErrClosed) {
		t.Errorf("Put after Close = %v", err)
	}
	must(t, dir.Close())

	dir, err = disk.Open(path)
	must(t, err)
	defer dir.Close()
	s = open(t, dir, roomy)
	holdsExactly(t, s, items)
	for _, key := range []item.Key{item.BundleKey(40), item.LocatorKey([32]byte{2}), {Name: m.popular.Hash()}} {
		if _, err := s.Get(key); !errors.Is(err, ErrNotFound) || s.Has(key) {
			t.Errorf("Get(%v) = %v", key, err)
		}
	}
	if got, err := s.Blob(m.popular.Hash()); err != nil || !slices.Equal(got.Packed, m.popular.Pack().Packed) {
		t.Errorf("Blob = %x, %v", got.Packed, err)
	}
	if got := s.Stats(); got.Blobs.Count != 41 || got.Bundles.Count != 40 || got.Locators.Count != 801 || got.Shards != 8 {
		t.Errorf("Stats = %+v", got)
	}
}

func TestABatchTakesOneFsyncAndARepeatNone(t *testing.T) {
	mem := disktest.NewMem()
	s, m := open(t, mem, roomy), newMaker(2)
	must(t, s.Put(m.blocks(0, 1, 100, 0)))
	syncs := 0
	mem.SetFault(func(op disktest.Op, _ string) error {
		if op == disktest.Sync || op == disktest.SyncDir {
			syncs++
		}
		return nil
	})
	items := m.blocks(1, 20, 10_000, 10)
	before := s.Version()
	must(t, s.Put(slices.Concat(items, items)))
	version, used := s.Version(), s.Stats().Used
	must(t, s.Put(items))
	if syncs != 1 || version == before || s.Version() != version || s.Stats().Used != used {
		t.Errorf("%d fsyncs; versions %d, %d, %d; used %d, %d", syncs, before, version, s.Version(), used, s.Stats().Used)
	}
}

func TestRangesAcrossIndexAndRecentEntries(t *testing.T) {
	mem := disktest.NewMem()
	s, m := open(t, mem, roomy), newMaker(3)
	items := m.blocks(0, 400, 10, 50)
	for batch := range slices.Chunk(items, 1500) {
		must(t, s.Put(batch))
	}
	if tab := s.table(tableOf(item.Locator, 0)); len(tab.index.firsts) < 2 || len(tab.recent) == 0 {
		t.Fatalf("the test needs both an index and recent entries")
	}
	for _, s := range []*Store{s, open(t, mem.Clone().PowerLoss(nil), roomy)} {
		holdsExactly(t, s, items)
		for _, blocks := range []Range{{From: 0, To: 399}, {From: 0, To: 100}, {From: 150, To: 151}, {From: 395, To: 500}, {From: 7, To: 7}, {From: 9, To: 2}} {
			checkRange(t, s, items, blocks)
		}
	}
}

func TestListPagesByWholeBlocks(t *testing.T) {
	s := open(t, disktest.NewMem(), roomy)
	must(t, s.Put(newMaker(4).blocks(0, 30, 10, 40)))
	all, err := s.List(5, item.Locator, All, 10_000)
	must(t, err)
	var paged []Entry
	for blocks := All; ; {
		page, err := s.List(5, item.Locator, blocks, 7)
		must(t, err)
		if len(page) == 0 {
			break
		}
		paged, blocks.From = append(paged, page...), page[len(page)-1].Block+1
	}
	if len(all) < 100 || !slices.Equal(all, paged) {
		t.Errorf("pages hold %d entries, and the whole list %d", len(paged), len(all))
	}
}

func TestRandomIsEven(t *testing.T) {
	s := open(t, disktest.NewMem(), roomy)
	must(t, s.Put(newMaker(5).blocks(0, 160, 10, 0)))
	picks := map[uint64]int{}
	for seed := range uint64(5000) {
		e, err := s.Random(0, item.Bundle, Range{From: 0, To: 80}, seed)
		must(t, err)
		picks[e.Block]++
	}
	for block := uint64(0); block < 80; block += 8 {
		if picks[block] < 400 || picks[block] > 600 {
			t.Errorf("picks = %v, want about 500 of each of 10 blocks", picks)
		}
	}
	if _, err := s.Random(0, item.Locator, All, 1); !errors.Is(err, ErrNotFound) {
		t.Errorf("Random of nothing = %v", err)
	}
}

func TestNamesThatShareAnID(t *testing.T) {
	mem := disktest.NewMem()
	s := open(t, mem, roomy)
	var items []item.Verified
	for i := range 2*pageEntries + 1 {
		items = append(items, verified(item.LocatorKey([32]byte{10: byte(i), 11: byte(i >> 8)}), 1, item.Part{Data: []byte{byte(i)}}))
	}
	must(t, s.Put(items))
	must(t, indexAll(s))
	holdsExactly(t, open(t, mem.Clone(), roomy), items)
}

func TestDropGivesTheRoomBack(t *testing.T) {
	mem := disktest.NewMem()
	s := open(t, mem, roomy)
	items := newMaker(6).blocks(0, 200, 50_000, 5)
	must(t, s.Put(items))
	full := s.Stats()
	must(t, s.Drop(0, 1, 2, 3))
	kept := outside(items, 0, 1, 2, 3)
	holdsExactly(t, s, kept)
	if got := s.Stats(); got.Blobs != full.Blobs || got.Free-full.Free < 100*50_000 || !slices.Equal(s.Shards(), []item.Shard{4, 5, 6, 7}) {
		t.Errorf("after dropping half of %+v: %+v", full, got)
	}
	mem = mem.PowerLoss(nil)
	s = open(t, mem, roomy)
	holdsExactly(t, s, kept)
	must(t, s.Drop(s.Shards()...))
	names, err := disk.List(mem)
	must(t, err)
	for name := range names {
		if !strings.HasPrefix(name, "blobs") && !s.isNamed(name, manifestPrefix) && name != s.journalFile {
			t.Errorf("%s is left", name)
		}
	}
}

// watchSize fails the test if a folder ever takes more than capacity.
type watchSize struct {
	disk.FS
	t        *testing.T
	capacity int64
}

func (w watchSize) WriteAt(name string, p []byte, off int64) error {
	err := w.FS.WriteAt(name, p, off)
	sizes, _ := disk.List(w)
	var total int64
	for _, size := range sizes {
		total += (size+w.Unit()-1)/w.Unit()*w.Unit() + 128
	}
	if total > w.capacity {
		w.t.Errorf("writing %s took the folder to %d bytes", name, total)
	}
	return err
}

func TestCapacityIsKeptAndUsed(t *testing.T) {
	const capacity = 40_000_000
	mem := disktest.NewMem()
	s, m := open(t, watchSize{mem, t, capacity}, capacity), newMaker(7)
	var items []item.Verified
	fill := func(block uint64) uint64 {
		for ; ; block++ {
			batch, free := m.blocks(block, block+1, 150_000, 20), s.Free()
			err := s.Put(batch)
			if errors.Is(err, disk.ErrFull) && free < 300_000 {
				return block
			}
			must(t, err)
			items = append(items, batch...)
		}
	}
	next := fill(0)
	if st := s.Stats(); st.Bundles.Bytes+st.Locators.Bytes+st.Blobs.Bytes < capacity*94/100 || st.WriteError != "" {
		t.Errorf("a full store has %+v", st)
	}
	must(t, disk.Replace(s.quota, "other", make([]byte, testConfig.Reserve-5000)))
	must(t, s.Drop(1, 2))
	items = outside(items, 1, 2)
	if more := fill(next) - next; more < (next-next/poolShare)/4-2 { // The pool stays.
		t.Errorf("dropping a quarter of %d blocks made room for %d", next, more)
	}
	holdsExactly(t, s, items)
}

// shrinks checks that a store which opens over its capacity has all its items, takes no
// more, leaves its folder's other files their room, and gets within the capacity by drops.
func shrinks(t *testing.T, mem *disktest.Mem, capacity int64, items []item.Verified) {
	t.Helper()
	s := open(t, mem, capacity)
	holdsExactly(t, s, items)
	if st := s.Stats(); st.Over <= 0 || st.Over != st.Used-capacity || st.Free != 0 {
		t.Errorf("at %d bytes the store has %+v", capacity, st)
	}
	if err := s.Put(newMaker(99).blocks(2000, 2001, 10, 0)); !errors.Is(err, disk.ErrFull) || s.Fault() != nil {
		t.Errorf("Put = %v, with the fault %v", err, s.Fault())
	}
	must(t, disk.Replace(s.quota, "history", make([]byte, testConfig.Reserve-5000)))
	for shard := item.Shard(0); s.Free() == 0; shard++ {
		must(t, s.Drop(shard))
		items = outside(items, shard)
	}
	holdsExactly(t, s, items)
	if st := s.Stats(); st.Over != 0 || st.Used > capacity || len(items) == 0 {
		t.Errorf("at %d bytes the store ends with %+v", capacity, st)
	}
	if err := s.quota.WriteAt("other", []byte{0}, capacity-s.quota.Used()); !errors.Is(err, disk.ErrFull) {
		t.Errorf("a write past %d bytes: %v", capacity, err)
	}
}

func TestAStartOverTheCapacityDeletesNothing(t *testing.T) {
	mem, items := disktest.NewMem(), newMaker(9).blocks(0, 64, 150_000, 3)
	s := open(t, mem, roomy)
	must(t, s.Put(items))
	t.Run("a smaller capacity after a crash", func(t *testing.T) {
		shrinks(t, mem.Clone().PowerLoss(nil), 8_000_000, items) // about 11 MB are left, in the journal alone
		holdsExactly(t, open(t, mem.Clone().PowerLoss(nil), 16_000_000), items)
	})
	must(t, s.Close())
	t.Run("a smaller capacity", func(t *testing.T) { shrinks(t, mem.Clone(), 8_000_000, items) })
	t.Run("a foreign file", func(t *testing.T) {
		mem := mem.Clone()
		must(t, disk.Replace(mem, "backup.tar", make([]byte, 8_000_000)))
		shrinks(t, mem.Clone(), 16_000_000, items)
		holdsExactly(t, open(t, mem, 7_000_000), items)
	})
}

func TestAFolderWithoutAJournalIsGivenItsVersion(t *testing.T) {
	mem := filled(t, newMaker(49).blocks(0, 2, 100, 1), false)
	f, err := findFolder(mem)
	must(t, errors.Join(err, mem.Remove(f.journalFile), mem.SyncDir()))
	open(t, mem, roomy)
	_, err = mem.PowerLoss(nil).Size(f.journalOf(folderVersion))
	must(t, err)
}

func TestOpenRefusesWithoutHarm(t *testing.T) {
	mem := disktest.NewMem()
	items := newMaker(8).blocks(0, 8, 1000, 1)
	must(t, open(t, mem, roomy).Put(items))
	for _, config := range []Config{{Sharding: 4, Network: "test"}, {Sharding: 3, Network: "other"}} {
		if _, err := tryOpen(mem, roomy, config); !errors.Is(err, ErrOtherNetwork) {
			t.Errorf("Open with %+v = %v", config, err)
		}
	}
	if _, err := tryOpen(mem, 5, testConfig); err == nil {
		t.Error("Open took a capacity of 5 bytes")
	}
	holdsExactly(t, open(t, mem, roomy), items)
}

func TestReadersAreNotDisturbedByWriters(t *testing.T) {
	s, m := open(t, disktest.NewMem(), roomy), newMaker(9)
	items := m.blocks(0, 64, 5000, 10)
	must(t, s.Put(items))
	stable := outside(items, 0, 1, 2)
	done := make(chan struct{})
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
				}
				if _, err := s.Get(stable[rand.IntN(len(stable))].Item().Key); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 30 {
		if err := errors.Join(s.Drop(0, 1, 2), s.Put(items), indexAll(s)); err != nil {
			t.Error(err)
		}
	}
	close(done)
	readers.Wait()
	if damaged := s.Stats().Damaged; damaged > 0 {
		t.Errorf("rewritten files were taken for damage %d times", damaged)
	}
}

func TestFingerprintVector(t *testing.T) {
	// The first output of SplitMix64 seeded with 0.
	if got := fingerprint(item.BundleKey(0)); got != 0xe220a8397b1dcdaf {
		t.Errorf("fingerprint = %#x", got)
	}
}

// A meter counts what a store asks of its disk.
type meter struct {
	disk.FS
	written, syncs, read, reads atomic.Int64
}

func (m *meter) WriteAt(name string, p []byte, off int64) error {
	m.written.Add(int64(len(p)))
	return m.FS.WriteAt(name, p, off)
}

func (m *meter) ReadAt(name string, p []byte, off int64) error {
	m.read.Add(int64(len(p)))
	m.reads.Add(1)
	return m.FS.ReadAt(name, p, off)
}

func (m *meter) Sync(name string) error {
	m.syncs.Add(1)
	return m.FS.Sync(name)
}

func TestABundleIsWrittenOnce(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(27)
	counted := &meter{FS: mem}
	s := open(t, counted, roomy)
	var items []item.Verified
	for block := range uint64(6) {
		items = append(items, verified(item.BundleKey(8*block), 8*block, item.Part{Data: m.data(150_000)}))
	}
	counted.syncs.Store(0)
	must(t, s.Put(items))
	if written, syncs := counted.written.Load(), counted.syncs.Load(); written > 920_000 || syncs != 2 {
		t.Errorf("900,000 bytes for one shard took %d, and %d fsyncs", written, syncs)
	}
	mem, walked := mem.PowerLoss(nil), 0
	must(t, Walk(mem, func(*item.Record) error { walked++; return nil }))
	if walked != len(items) {
		t.Errorf("Walk found %d of %d items", walked, len(items))
	}
	holdsExactly(t, open(t, mem, roomy), items)
}

func TestAWriteAllocatesNoMoreAmongManyShards(t *testing.T) {
	m := newMaker(40)
	cost := func(locators int) uint64 {
		s, err := tryOpen(disktest.NewMem(), roomy, Config{Sharding: 16})
		must(t, err)
		must(t, errors.Join(s.Put(m.blocks(0, 1, 10, locators)), s.Drop()))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for range 100 {
			must(t, s.Put([]item.Verified{m.locator(1)}))
			s.Stats() // as repair does after each
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if few, many := cost(10), cost(20_000); many > 2*few {
		t.Errorf("100 writes allocate %d bytes among few shards, and %d among many", few, many)
	}
}
