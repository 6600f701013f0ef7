package store

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	chainindex "github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Under sharing, a few dozen items are enough for tables to be merged and split. Under unshared, none ever is, as in earlier versions.
var (
	sharing  = Config{Sharding: 9, Network: "test", smallTables: 4, maxWeight: 40 << 10}
	unshared = Config{Sharding: 9, Network: "test", smallTables: math.MaxInt32}
)

func openAs(t testing.TB, fsys disk.FS, config Config) *Store {
	t.Helper()
	s, err := tryOpen(fsys, roomy, config)
	must(t, err)
	return s
}

// dropGroup drops a group as if others had proved all that it lists.
func dropGroup(s *Store, grain item.Grain, group item.Shard) error {
	var sums [len(itemKinds)]Summary
	for i, kind := range itemKinds {
		sums[i], _ = s.At(grain).Summary(group, kind, All) // After an error the drop is refused.
	}
	return s.DropProved(DropProof{group, grain, sums[0], sums[1], sums[2], sums[3], nil})
}

func outsideGroup(items []item.Verified, grain item.Grain, group item.Shard) []item.Verified {
	return slices.DeleteFunc(slices.Clone(items), func(v item.Verified) bool { return grain.Group(sharing.Sharding.Of(v.Item().Key)) == group })
}

// claims returns all that a store tells others about its groups of a grain.
func claims(t *testing.T, s *Store, grain item.Grain, blocks Range) (all []any) {
	groups := s.At(grain)
	for _, group := range groups.Shards() {
		for _, kind := range itemKinds {
			sum, err1 := groups.Summary(group, kind, blocks)
			list, err2 := groups.List(group, kind, blocks, 5)
			positions, err3 := groups.Positions(group, kind)
			must(t, errors.Join(err1, err2, err3))
			drawn, _ := groups.Random(group, kind, blocks, 7)
			all = append(all, group, sum, list, positions, drawn)
		}
	}
	stats := s.Stats()
	return append(all, groups.MissingData(), stats.Shards, stats.Bundles, stats.Locators, stats.Tiles, stats.Damaged)
}

func TestSharedTablesChangeNoAnswer(t *testing.T) {
	grains := map[item.Grain]bool{}
	for seed := range byte(6) {
		m, mem := newMaker(seed), disktest.NewMem()
		s, model := openAs(t, mem, sharing), openAs(t, disktest.NewMem(), unshared)
		var held []item.Verified
		for step, block := 0, uint64(1); step < 60; step++ {
			switch grain := item.Grain(m.IntN(9)); m.IntN(6) {
			case 0:
				must(t, s.Tidy())
			case 1:
				mem = mem.PowerLoss(m.Rand)
				s = openAs(t, mem, sharing)
			case 2:
				if groups := model.At(grain).Shards(); len(groups) > 0 {
					group := groups[m.IntN(len(groups))]
					must(t, errors.Join(dropGroup(s, grain, group), dropGroup(model, grain, group)))
					held = outsideGroup(held, grain, group)
				}
			case 3:
				must(t, indexAll(s))
			default:
				tile := verified(chainindex.Tile(block).Key(), 0, item.Part{Data: m.data(300), Blobs: []item.Blob{m.popular}})
				items := append(m.blocks(block, block+1+m.Uint64N(8), 500, m.IntN(4)), tile)
				must(t, errors.Join(s.Put(items), model.Put(items)))
				held, block = append(held, items...), block+9
			}
			grain, blocks := item.Grain(m.IntN(10)), Range{From: m.Uint64N(10), To: m.Uint64N(2 * block)}
			if got, want := claims(t, s, grain, blocks), claims(t, model, grain, blocks); !reflect.DeepEqual(got, want) {
				t.Fatalf("seed %d, step %d, grain %d, blocks %v: the store claims\n%v, want\n%v", seed, step, grain, blocks, got, want)
			}
			if n := len(served(t, s, held)); n != len(held) {
				t.Fatalf("seed %d, step %d: %d of %d items are served", seed, step, n, len(held))
			}
			for _, tab := range s.allTables() {
				grains[tab.id.grain()] = true
			}
		}
		walked := 0
		must(t, Walk(mem, func(*item.Record) error { walked++; return nil }))
		if walked != len(held) {
			t.Errorf("seed %d: the folder has %d items, want %d", seed, walked, len(held))
		}
	}
	if len(grains) != 5 {
		t.Errorf("only the grains %v were put to the test", grains)
	}
}

// moveAbout merges, splits and drops from shared tables. It carries on after errors, and returns the items that must be served.
func moveAbout(s *Store, batches [][]item.Verified) (confirmed []item.Verified) {
	put := func(batch []item.Verified) {
		if s.Put(batch) == nil {
			confirmed = append(confirmed, batch...)
		}
	}
	put(batches[0])
	put(batches[1])
	_ = s.Tidy()
	confirmed = outsideGroup(confirmed, 3, 16)
	_ = dropGroup(s, 3, 16)
	put(batches[2])
	return confirmed
}

// isIntact checks that a store serves what was confirmed, and claims just what it serves. Once it has
// been given everything and has tidied up, it must report nothing missing, and have no item twice.
func isIntact(t *testing.T, s *Store, confirmed, all []item.Verified) {
	t.Helper()
	stats := s.Stats()
	if n := len(served(t, s, confirmed)); n != len(confirmed) {
		t.Fatalf("%d of %d confirmed items are served", n, len(confirmed))
	}
	if n := len(served(t, s, all)); n != stats.Bundles.Count+stats.Locators.Count {
		t.Fatalf("%d items are served, but the store claimed %+v", n, stats)
	}
	for _, d := range s.MissingData() { // A torn batch may leave a bundle that was never confirmed without its code.
		if d.Unknown || s.Has(item.BundleKey(d.Items[0].Block)) || stats.MissingBlob == 0 {
			t.Fatalf("the store doubts %v", d)
		}
	}
	must(t, errors.Join(s.Put(all), s.Tidy(), s.Tidy()))
	if stats = s.Stats(); len(served(t, s, all)) != len(all) || stats.Bundles.Count+stats.Locators.Count != len(all) || s.MissingData() != nil {
		t.Fatalf("of %d items the store has %+v, and doubts %v", len(all), stats, s.MissingData())
	}
	for _, tab := range s.allTables() {
		if tab.id.isShared() && len(s.overlapping(tab.id)) > 0 {
			t.Fatalf("%s still overlaps another table", s.stem(tab.id))
		}
	}
}

func TestACrashOrFailureAtEveryWriteOfARewriteLosesNothing(t *testing.T) {
	m := newMaker(7)
	batches := [][]item.Verified{m.blocks(1, 4, 2000, 1), m.blocks(4, 26, 2000, 1), m.blocks(26, 28, 2000, 1)}
	all := slices.Concat(batches...)
	for n, reached := 0, new(true); *reached; n++ {
		mem := disktest.NewMem()
		s := openAs(t, mem, sharing)
		reached = failAt(mem, n, forever, disktest.ErrPowerLost)
		confirmed := moveAbout(s, batches)
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			for _, left := range []*disktest.Mem{mem.Clone(), mem.Clone().PowerLoss(nil), mem.PowerLoss(rand.New(rand.NewPCG(uint64(n), 0)))} {
				isIntact(t, openAs(t, left, sharing), confirmed, all)
			}

			mem = disktest.NewMem()
			s = openAs(t, mem, sharing)
			failAt(mem, n, 1+n%4, syscall.EIO)
			confirmed = moveAbout(s, batches)
			isIntact(t, openAs(t, mem.Clone().PowerLoss(nil), sharing), confirmed, all)
			mem.SetFault(nil)
			isIntact(t, s, confirmed, all)
			isIntact(t, openAs(t, mem.PowerLoss(nil), sharing), all, all)
		})
	}
}

func TestReadersSeeNothingOfARewrite(t *testing.T) {
	mem, items := disktest.NewMem(), newMaker(8).blocks(1, 100, 1000, 2)
	must(t, openAs(t, mem, unshared).Put(items))
	s, kept := openAs(t, mem, sharing), outsideGroup(items, 5, 0)
	want, err := s.At(5).Summary(1, item.Bundle, All)
	must(t, err)
	var done atomic.Bool
	var reader sync.WaitGroup
	reader.Go(func() {
		for i := 0; !done.Load(); i++ {
			_, getErr := s.Get(kept[i%len(kept)].Item().Key)
			if sum, err := s.At(5).Summary(1, item.Bundle, All); err != nil || getErr != nil || sum != want {
				t.Errorf("Get = %v; Summary = %+v, %v; want %+v", getErr, sum, err, want)
				return
			}
		}
	})
	err = s.Tidy()
	for shard := range item.Shard(32) {
		err = errors.Join(err, indexAll(s), dropGroup(s, 0, shard))
	}
	done.Store(true)
	reader.Wait()
	if must(t, err); s.Stats().Damaged > 0 {
		t.Error("a move was taken for damage")
	}
}

func TestAFullStoreCanDropOneShardOfASharedTable(t *testing.T) {
	const capacity = 16 << 20
	mem, m, config := disktest.NewMem(), newMaker(9), sharing
	config.maxWeight = capacity
	s, err := tryOpen(mem, capacity, config)
	must(t, err)
	var held []item.Verified
	for block := uint64(1); err == nil; block++ {
		bundle := m.blocks(block, block+1, 100_000, 0)
		if err = s.Put(bundle); err == nil {
			held = append(held, bundle...)
		}
	}
	if !errors.Is(err, disk.ErrFull) || s.totals().largestShared < 2*batchSize {
		t.Fatalf("Put = %v, with %+v", err, s.totals())
	}
	// A crash leaves a second copy of the table in the room that was set aside.
	mem.SetFault(func(op disktest.Op, name string) error {
		if op.Changes() && strings.HasPrefix(name, "bundles") && strings.HasSuffix(name, ".index") {
			return disktest.ErrPowerLost
		}
		return nil
	})
	shard := config.Sharding.Of(item.BundleKey(2))
	if err := dropGroup(s, 0, shard); !errors.Is(err, disktest.ErrPowerLost) {
		t.Fatalf("the drop gives %v", err)
	}
	s, err = tryOpen(mem.Clone(), capacity, config)
	must(t, err)
	must(t, dropGroup(s, 0, shard))
	if n := len(served(t, s, held)); n != len(held)-1 {
		t.Errorf("%d of %d bundles are left", n, len(held))
	}
}

// fileOf returns the name and the bytes of the file that has a block's bundle.
func fileOf(t *testing.T, s *Store, block uint64) (string, []byte) {
	name := s.tableOf(scopeOf(item.Bundle, s.sharding.Of(item.BundleKey(block)))).dataFile
	data, err := disk.ReadFile(s.fs, name)
	must(t, err)
	return name, data
}

func TestAFileFromBeforeARewriteMayBePutBackSlowly(t *testing.T) {
	mem, items := disktest.NewMem(), newMaker(10).blocks(1, 40, 2000, 0)
	s := openAs(t, mem, sharing)
	must(t, s.Put(items))
	name, data := fileOf(t, s, 2)
	must(t, errors.Join(s.Tidy(), dropGroup(s, 6, 2)))
	for off := 0; off < len(data); off += sectorSize {
		must(t, mem.WriteAt(name, data[off:min(off+sectorSize, len(data))], int64(off)))
		must(t, s.Tidy())
		if n := len(served(t, s, items)); n != s.Stats().Bundles.Count {
			t.Fatalf("%d bundles are served, and %d claimed", n, s.Stats().Bundles.Count)
		}
	}
	isIntact(t, s, items, items)
	isIntact(t, openAs(t, mem.PowerLoss(nil), sharing), items, items)
}

func TestASharedFileStaysWhileAnyOfItsBundlesIsMissing(t *testing.T) {
	harms := map[string]func(*disktest.Mem, string){
		"away":    func(mem *disktest.Mem, name string) { must(t, mem.Remove(name)) },
		"damaged": func(mem *disktest.Mem, name string) { flip(t, mem, name, 1000) },
		"unreadable": func(mem *disktest.Mem, name string) {
			mem.SetFault(func(op disktest.Op, other string) error {
				if op == disktest.Read && other == name {
					return syscall.EIO
				}
				return nil
			})
		},
	}
	for what, harm := range harms {
		mem, items := disktest.NewMem(), newMaker(11).blocks(1, 40, 2000, 0)
		s := openAs(t, mem, sharing)
		must(t, errors.Join(s.Put(items), s.Drop()))
		name, data := fileOf(t, s, 2) // which is its first bundle
		harm(mem, name)
		_ = s.Tidy() // would split the table
		if err := dropGroup(s, 0, sharing.Sharding.Of(item.BundleKey(4))); !errors.Is(err, ErrUnproved) {
			t.Errorf("%s: the drop of a neighbour gives %v", what, err)
		}
		if served(t, s, items); !slices.ContainsFunc(s.MissingData(), func(d MissingData) bool {
			return d.Shard == sharing.Sharding.Of(item.BundleKey(2)) && d.Items[0].Block == 2
		}) {
			t.Errorf("%s: the doubts are %v", what, s.MissingData())
		}
		if _, err := mem.Size(name); what != "away" && err != nil {
			t.Errorf("%s: %v", what, err)
		}
		mem.SetFault(nil)
		must(t, mem.WriteAt(name, data, 0))
		isIntact(t, openAs(t, mem, sharing), items, items)
	}
}

// Earlier versions gave each shard its own files.
func TestAFolderOfManySmallFilesIsMerged(t *testing.T) {
	mem, items, old := disktest.NewMem(), newMaker(12).blocks(1, 700, 100, 8), unshared
	old.Sharding = 16
	must(t, openAs(t, mem, old).Put(items))
	mem = mem.PowerLoss(nil)
	s := openAs(t, mem, Config{Sharding: 16, Network: "test"})
	for range 5 {
		if n := len(served(t, s, items)); n != len(items) {
			t.Fatalf("%d of %d items are served", n, len(items))
		}
		must(t, s.Tidy())
	}
	if files, err := disk.List(mem); err != nil || len(files) > 2*256+blobTables+3 {
		t.Errorf("%d files are left: %v", len(files), err)
	}
	isIntact(t, openAs(t, mem.PowerLoss(nil), s.config), items, items)
}

// Files leave and come back, amid power losses, moves, drops and repair. Once all are back, nothing may be lacking.
func TestFilesThatComeAndGoAmidRewritesLoseNothing(t *testing.T) {
	for seed := range byte(60) {
		m, mem, away := newMaker(seed), disktest.NewMem(), map[string][]byte{}
		s := openAs(t, mem, sharing)
		var held []item.Verified
		putBack := func() {
			for name, data := range away {
				must(t, disk.Replace(mem, name, data))
			}
			clear(away)
		}
		for step, block := 0, uint64(1); step < 40; step++ {
			switch tables := s.tablesWhere(func(t *table) bool { return !t.id.isCode() && t.end > 0 }); m.IntN(8) {
			case 0:
				must(t, s.Tidy())
			case 1:
				must(t, s.Drop()) // which only empties the journal
			case 2:
				if len(tables) > 0 {
					name := tables[m.IntN(len(tables))].dataFile
					data, err := disk.ReadFile(mem, name)
					must(t, errors.Join(err, mem.Remove(name), mem.SyncDir()))
					away[name] = data
				}
				mem = mem.PowerLoss(m.Rand)
				s = openAs(t, mem, sharing)
			case 3:
				if grain, group := item.Grain(5), item.Shard(m.IntN(16)); dropGroup(s, grain, group) == nil {
					held = outsideGroup(held, grain, group)
				}
			case 4:
				if m.IntN(2) == 0 {
					putBack()
				} else {
					must(t, s.Put(held))
				}
			default:
				items := m.blocks(block, block+4, 500, 2)
				must(t, s.Put(items))
				held, block = append(held, items...), block+4
			}
		}
		putBack()
		must(t, errors.Join(s.Tidy(), s.Tidy()))
		for _, s := range []*Store{s, openAs(t, mem.Clone().PowerLoss(nil), sharing)} {
			if n := len(served(t, s, held)); n != len(held) || s.MissingData() != nil {
				t.Fatalf("seed %d: %d of %d items are served, and the doubts are %v", seed, n, len(held), s.MissingData())
			}
		}
	}
}

// Damage comes at any moment, also amid the second copies of an interrupted rewrite. What is lost must be reported missing until it is stored again.
func TestDamageAmidRewritesIsNeverForgotten(t *testing.T) {
	for seed := range byte(60) {
		m, mem := newMaker(seed), disktest.NewMem()
		s, items := openAs(t, mem, sharing), m.blocks(1, 60, 1000, 0)
		must(t, errors.Join(s.Put(items), s.Drop()))
		failAt(mem, m.IntN(80), forever, disktest.ErrPowerLost)
		_ = s.Tidy()
		mem = mem.PowerLoss(m.Rand)
		s = openAs(t, mem, sharing)
		for _, tab := range s.tablesFor(item.Bundle, allShards) {
			if tab.end > 0 && m.IntN(3) == 0 {
				flip(t, mem, tab.dataFile, m.Int64N(tab.end))
				must(t, mem.Sync(tab.dataFile))
			}
		}
		must(t, errors.Join(s.Tidy(), s.Tidy()))
		s = openAs(t, mem.PowerLoss(m.Rand), sharing)
		known := len(served(t, s, items))
		for _, d := range s.MissingData() {
			known += len(d.Items)
		}
		if known != len(items) {
			t.Fatalf("seed %d: %d of %d bundles are served or in doubt", seed, known, len(items))
		}
		must(t, errors.Join(s.Put(items), s.Tidy(), s.Tidy()))
		if err := dropGroup(s, 0, sharing.Sharding.Of(item.BundleKey(2))); err != nil || len(served(t, s, items)) != len(items)-1 || s.MissingData() != nil {
			t.Fatalf("seed %d: once all are stored again, a drop gives %v, and the doubts are %v", seed, err, s.MissingData())
		}
	}
}

// A file from before a rewrite is back, as after a crash or a restore. Nothing has yet read the damaged bytes of the newer one.
func TestASecondCopyOutlivesAHarmedFirst(t *testing.T) {
	for what, harm := range map[string]func(*disktest.Mem, string){
		"damaged": func(mem *disktest.Mem, name string) { flip(t, mem, name, 1000) },
		"unreadable": func(mem *disktest.Mem, name string) {
			mem.SetFault(func(op disktest.Op, other string) error {
				if op == disktest.Read && other == name {
					return syscall.EIO
				}
				return nil
			})
		},
	} {
		mem, items := disktest.NewMem(), newMaker(10).blocks(1, 40, 2000, 0)
		s := openAs(t, mem, sharing)
		must(t, s.Put(items))
		old, data := fileOf(t, s, 2)
		must(t, s.Tidy())
		moved, _ := fileOf(t, s, 2)
		harm(mem, moved)
		must(t, disk.Replace(mem, old, data))
		_ = s.Tidy()
		served(t, s, items)
		_ = s.Tidy()
		if n := len(served(t, s, items)); n != len(items) {
			_, err := mem.Size(old)
			t.Errorf("%s: %d of %d bundles are served; the sound file: %v", what, n, len(items), err)
		}
	}
}

func TestASecondCopyIsListedOnceTheFirstIsFoundDamaged(t *testing.T) {
	items := newMaker(13).blocks(1, 2, 2000, 0)
	mem := filled(t, items, true)
	s := open(t, mem, roomy)
	name, data := fileOf(t, s, 1)
	second := s.name(fileID{scope: scopeOf(item.Bundle, shardOf(items[0]))})
	must(t, errors.Join(disk.Replace(mem, second, data), s.Tidy()))
	flip(t, mem, name, 1000)
	served(t, s, items)
	if holdsExactly(t, s, items); s.MissingData() != nil {
		t.Errorf("the doubts are %v", s.MissingData())
	}
}

// Each of two files lists a damaged frame, of which the other has a copy.
func TestTwoDamagedFilesMayCopyEachOther(t *testing.T) {
	defer debug.SetMaxStack(debug.SetMaxStack(8 << 20))
	mem, items := disktest.NewMem(), newMaker(10).blocks(1, 40, 2000, 0)
	s := openAs(t, mem, sharing)
	must(t, s.Put(items))
	old, data := fileOf(t, s, 2)
	must(t, errors.Join(s.Tidy(), s.Close(), disk.Replace(mem, old, data)))
	s = openAs(t, mem, sharing)
	damage := func(block uint64) {
		key := item.BundleKey(block)
		_, err := findItem(s, key, func(tab *table) (entry, error) {
			e, err := tab.find(nameOf(key))
			if err == nil {
				flip(t, mem, tab.dataFile, e.end()-1)
			}
			return e, err
		})
		must(t, err)
	}
	damage(2)
	served(t, s, items)
	damage(2)
	damage(34)
	must(t, s.Close())
	s = openAs(t, mem, sharing)
	served(t, s, items)
	if n := len(served(t, s, items)); n != len(items)-1 {
		t.Errorf("%d of %d bundles are served", n, len(items))
	}
}
