package store

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

const (
	testBlocks = 2048
	roomy      = 1 << 40
)

// About half of its tables are packed.
var testConfig = Config{Sharding: 3, Network: "test", Reserve: 64 << 10, unpacked: blobTables + 4}

var headers = sync.OnceValue(func() []history.Proven {
	hashes := make([][32]byte, testBlocks)
	for i := range hashes {
		binary.BigEndian.PutUint32(hashes[i][:], uint32(i+1))
	}
	builder := historytest.NewBuilder(hashes...)
	proven := make([]history.Proven, testBlocks)
	for i := range proven {
		proven[i] = historytest.Header(builder, uint64(i))
	}
	return proven
})

// anyParts accepts any item of this many parts.
type anyParts int

func (n anyParts) Open(item.Key, history.Proven, item.Part) (item.Check, error) { return n, nil }
func (n anyParts) Parts() int                                                   { return int(n) }
func (anyParts) Feed(item.Part) error                                           { return nil }

func verified(key item.Key, block uint64, parts ...item.Part) item.Verified {
	v, err := item.Verify(anyParts(len(parts)), key, headers()[block], parts)
	if err != nil {
		panic(err)
	}
	return v
}

// A maker makes seeded items.
type maker struct {
	*rand.Rand
	bytes *rand.ChaCha8
	// popular is in every bundle.
	popular item.Blob
}

func newMaker(seed byte) *maker {
	source := rand.NewChaCha8([32]byte{seed})
	m := &maker{Rand: rand.New(source), bytes: source}
	m.popular = item.NewBlob(m.data(3000))
	return m
}

func (m *maker) data(size int) []byte {
	b := make([]byte, size)
	_, _ = m.bytes.Read(b)
	return b
}

// bundle returns a bundle with size bytes of data, and a tenth as much in a blob of its own.
func (m *maker) bundle(block uint64, size int) item.Verified {
	return verified(item.BundleKey(block), block,
		item.Part{Data: m.data(100)},
		item.Part{Data: m.data(size), Blobs: []item.Blob{m.popular, item.NewBlob(m.data(size/10 + 8))}})
}

func (m *maker) locator(block uint64) item.Verified {
	return verified(item.LocatorKey([32]byte(m.data(32))), block, item.Part{Data: m.data(220)})
}

// blocks returns a bundle and some locators for each block of a range.
func (m *maker) blocks(from, to uint64, size, locators int) (items []item.Verified) {
	for block := from; block < to; block++ {
		items = append(items, m.bundle(block, size))
		for range locators {
			items = append(items, m.locator(block))
		}
	}
	return items
}

func tryOpen(fsys disk.FS, capacity int64, config Config) (*Store, error) {
	quota, err := disk.NewQuota(fsys, capacity)
	if err != nil {
		return nil, err
	}
	return Open(quota, config)
}

func open(t testing.TB, fsys disk.FS, capacity int64) *Store {
	t.Helper()
	s, err := tryOpen(fsys, capacity, testConfig)
	must(t, err)
	return s
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func fingerprint(key item.Key) uint64 { return scramble(idOf(nameOf(key))) }

func shardOf(v item.Verified) item.Shard { return testConfig.Sharding.Of(v.Item().Key) }

// served returns the items that s serves, and fails if it serves one wrongly.
func served(t testing.TB, s *Store, items []item.Verified) (found []item.Verified) {
	t.Helper()
	for _, v := range items {
		got, err := s.Get(v.Item().Key)
		if errors.Is(err, ErrNotFound) {
			continue
		}
		must(t, err)
		if !reflect.DeepEqual(got, v.Item().Pack(v.Stub(), item.Blob.Pack)) {
			t.Fatalf("%v came back changed", v.Item().Key)
		}
		found = append(found, v)
	}
	return found
}

// holdsExactly checks that s serves items, and vouches for them and no others.
func holdsExactly(t testing.TB, s *Store, items []item.Verified) {
	t.Helper()
	if n := len(served(t, s, items)); n != len(items) {
		t.Fatalf("%d of %d items are served", n, len(items))
	}
	checkRange(t, s, items, All)
	checkTally(t, s)
}

func (s *Store) allTables() (tables []*table) {
	for g := range s.tableMetas(0, lastTable) {
		tables = append(tables, s.table(g.id))
	}
	return tables
}

// checkPages compares the sums in the catalog with its tables.
func checkPages(t testing.TB, s *Store) {
	t.Helper()
	for id, page := range s.tables.pages {
		var want catalogPage
		for g := range s.tableMetas(id*pageTables, (id+1)*pageTables-1) {
			if want.total.merge(g.total); g.total.Count == 0 {
				continue
			}
			if want.filled |= 1 << (g.id % pageTables); !page.blocks.Covers(s.table(g.id).blocks) {
				t.Fatalf("page %d spans %v, and a table of it %v", id, page.blocks, s.table(g.id).blocks)
			}
		}
		if page.total != want.total || page.filled != want.filled {
			t.Fatalf("page %d has %+v in the tables %b, want %+v in %b", id, page.total, page.filled, want.total, want.filled)
		}
	}
}

// checkTally compares the store's running sums with its tables.
func checkTally(t testing.TB, s *Store) {
	t.Helper()
	checkPages(t, s)
	want := tally{shards: len(s.Shards()), longest: s.longest, troubled: map[tableID]*table{}, due: map[tableID]*table{}}
	for _, tab := range s.allTables() {
		want.byKind[tab.id.kind()].merge(tab.total)
		want.recent, want.backlog, want.longest = want.recent+len(tab.recent), want.backlog+tab.tableMeta().backlog(), max(want.longest, tab.total.Count)
		keepIf(want.troubled, tab.id, tab, len(tab.omitted)+len(tab.missing) > 0)
		keepIf(want.due, tab.id, tab, tab.indexDue())
	}
	if !reflect.DeepEqual(s.tally, want) {
		t.Fatalf("the tally is %+v, and the tables have %+v", s.tally, want)
	}
}

func checkRange(t testing.TB, s *Store, items []item.Verified, blocks Range) {
	t.Helper()
	want := map[tableID]Summary{}
	for _, v := range items {
		if it := v.Item(); blocks.Has(it.Block) {
			id := tableOf(it.Key.Kind, shardOf(v))
			want[id] = Summary{Count: want[id].Count + 1, Digest: want[id].Digest + fingerprint(it.Key)}
		}
	}
	for shard := range item.Shard(testConfig.Sharding.Count()) {
		for _, kind := range itemKinds {
			got, err := s.Summary(shard, kind, blocks)
			must(t, err)
			list, err := s.List(shard, kind, blocks, len(items)+1)
			must(t, err)
			listed := Summary{Count: len(list)}
			for _, e := range list {
				listed.Bytes += int64(e.Size)
				listed.Digest += fingerprint(e.Key)
			}
			if w := want[tableOf(kind, shard)]; got != listed || got.Count != w.Count || got.Digest != w.Digest {
				t.Fatalf("shard %d, kind %d, blocks %v: summary %+v, listed %+v, want %+v", shard, kind, blocks, got, listed, w)
			}
		}
	}
}

func outside(items []item.Verified, shards ...item.Shard) []item.Verified {
	return slices.DeleteFunc(slices.Clone(items), func(v item.Verified) bool { return slices.Contains(shards, shardOf(v)) })
}

// age makes it seem that all unread bytes have been so for longer.
func age(s *Store, by time.Duration) {
	for _, t := range s.troubledTables() {
		t.unreadSince, t.reviewAt = t.unreadSince.Add(-by), t.reviewAt.Add(-by)
	}
}

// indexAll writes every table's index, as growth would in the end.
func indexAll(s *Store) error {
	return s.change(func() error {
		for _, t := range s.allTables() {
			stale := *t
			stale.stale = true
			s.publish(&stale)
		}
		return nil
	})
}

func (s *Store) eachBundle(visit func(*table, entry) error) error {
	for g := range s.tableMetasOf(item.Bundle) {
		t := s.table(g.id)
		entries, err := t.entries(All)
		for i := 0; i < len(entries) && err == nil; i++ {
			err = visit(t, entries[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Drop empties the journal, and drops shards as if others had proved all that each lists.
func (s *Store) Drop(shards ...item.Shard) error {
	err := s.change(s.settle)
	for i := 0; i < len(shards) && err == nil; {
		bundles, err1 := s.Summary(shards[i], item.Bundle, All)
		locators, err2 := s.Summary(shards[i], item.Locator, All)
		if err = errors.Join(err1, err2); err == nil {
			pages, _ := s.Summary(shards[i], item.Page, All)
			tiles, _ := s.Summary(shards[i], item.Tile, All)
			epochs, _ := s.Summary(shards[i], item.Epoch, All)
			err = s.DropProved(Proof{Shard: shards[i], Bundles: bundles, Locators: locators, Pages: pages, Tiles: tiles, Epochs: epochs})
		}
		if errors.Is(err, ErrChanged) {
			err = nil
		} else {
			i++
		}
	}
	return err
}
