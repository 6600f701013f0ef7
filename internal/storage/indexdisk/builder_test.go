package indexdisk_test

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/indexdisk"
)

var blocks = flag.Uint64("blocks", 1<<16+70, "the chain to compare with the model; 2097200 reaches the top level")

// notesOf gives a block a few notes of terms that are new, rare or busy. Some
// blocks have terms that were ground to fill one row, or that collide.
func notesOf(block uint64) (notes []index.Note) {
	random := rand.New(rand.NewPCG(block, 0))
	for range random.IntN(5) {
		n := random.Uint64N(1 << random.IntN(24))
		note := index.Note{Term: index.Term(n * 0x9e3779b97f4a7c15), Tx: uint16(random.IntN(1 << random.IntN(13))), Roles: 1 << random.IntN(4)}
		if n%3 == 0 && random.IntN(2000) > 0 {
			note.Roles = 0
		}
		notes = append(notes, note, note)
	}
	if block == 70 || 130 <= block && block < 140 {
		for range 4000 / (1 + 7*(block/130)) {
			notes = append(notes, index.Note{Term: index.Term(0xabcdef<<40 | random.Uint64()>>24), Roles: index.Roles(random.IntN(3))})
		}
	}
	return notes
}

func hashOf(block uint64) [32]byte {
	return [32]byte{byte(block), byte(block >> 8), byte(block >> 16), 1}
}

// extend adds blocks up to size, and commits every so often.
func extend(b *indexdisk.Builder, size uint64) error {
	for n := b.Size(); n < size; n++ {
		if err := b.Add(context.Background(), n, hashOf(n), notesOf(n)); err != nil {
			return err
		}
		if n%50 == 49 && size < 5000 {
			if err := b.Commit(); err != nil {
				return err
			}
		}
	}
	return b.Commit()
}

func build(t *testing.T, fsys disk.FS, size uint64) *indexdisk.Builder {
	t.Helper()
	b, err := indexdisk.Open(fsys)
	if err == nil {
		err = extend(b, size)
	}
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func TestMergedTablesEqualThoseMadeFromTheBlocks(t *testing.T) {
	b, overflows := build(t, disktest.NewMem(), *blocks), [index.Levels]int{}
	for l := range index.Level(index.Levels) {
		for n := uint64(0); n < l.Tables(*blocks); n += 1 + n/150*97 {
			table := index.Table{Level: l, Number: n}
			root, overflowed := modelRoot(table, notesOf)
			got, err := b.Statement(table)
			if want := (index.Statement{Table: table, LastHash: hashOf(table.Last()), Root: root}); err != nil || got != want {
				t.Fatalf("the %v differs from the model's: %v", table, err)
			}
			overflows[l] += overflowed
			it, err := b.Page(index.PageID{Table: table, Page: l.PageOf(0xabcdef << 40)}, index.Signatures{})
			if size := item.Size(it.Parts); err != nil || size > 2*index.MaxRow {
				t.Fatalf("the %v has a ground page of %d bytes: %v", table, size, err)
			}
		}
	}
	if overflows[0] != 1 || overflows[1] != 2 || overflows[3] != 1 {
		t.Errorf("rows that overflow at each level: %v", overflows)
	}
	if _, err := b.Statement(index.Table{Number: *blocks}); !errors.Is(err, indexdisk.ErrNotBuilt) {
		t.Errorf("a table past the end: %v", err)
	}
}

func TestEveryPagePassesAPeersCheck(t *testing.T) {
	const size = 2100
	b, trust := build(t, disktest.NewMem(), size), index.TrustOf(historytest.NewBuilder(hashOf(0)).Root(1))
	for _, table := range []index.Table{{Number: 0}, {Number: 70}, {Level: 1, Number: 2}, {Level: 2}} {
		s, _ := b.Statement(table)
		signatures, header := s.Sign(historytest.ChainID, historytest.Attesters(3)...), historytest.Proven(table.Last(), s.LastHash)
		for i := range table.Level.Pages() {
			id := index.PageID{Table: table, Page: i}
			it, err := b.Page(id, signatures)
			if err != nil {
				t.Fatal(err)
			}
			page, err := index.ParsePage(id, it.Parts[0].Data)
			if err != nil || page.Verify(trust, header) != nil || it.Key != id.Key() || it.Block != table.Last() {
				t.Fatalf("%v does not pass: %v", id, err)
			}
		}
	}
}

func contents(t *testing.T, fsys disk.FS) map[string][]byte {
	t.Helper()
	sizes, err := disk.List(fsys)
	files := map[string][]byte{}
	for name := range sizes {
		if err == nil {
			files[name], err = disk.ReadFile(fsys, name)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestABuilderCarriesOnAfterAnyFailure(t *testing.T) {
	const size = 2100
	whole := disktest.NewMem()
	build(t, whole, size)
	for seed := range uint64(8) {
		random, mem, failures := rand.New(rand.NewPCG(seed, 0)), disktest.NewMem(), 0
		for committed := uint64(0); committed < size; failures++ {
			left := random.IntN(60)
			mem.SetFault(func(op disktest.Op, _ string) error {
				if op.Changes() {
					if left--; left == -1 {
						return errors.New("the disk failed")
					}
				}
				return nil
			})
			b, err := indexdisk.Open(mem)
			if err == nil {
				if b.Size() < committed {
					t.Fatalf("seed %d: %d blocks were committed, and %d are left", seed, committed, b.Size())
				}
				_ = extend(b, size) // Size says how far it came
				committed = b.Size()
			} else if left >= 0 {
				t.Fatalf("seed %d: %v", seed, err)
			}
			if mem = mem.Clone(); random.IntN(2) == 0 {
				mem = mem.PowerLoss(random)
			}
		}
		mem = mem.PowerLoss(nil)
		if build(t, mem, size); failures < 5 || !maps.EqualFunc(contents(t, mem), contents(t, whole), bytes.Equal) {
			t.Errorf("seed %d: after %d failures, the files differ from those of one run", seed, failures)
		}
	}
}

func TestDamageNeverGivesAnotherTableOrPage(t *testing.T) {
	whole, most := build(t, disktest.NewMem(), 64), disktest.NewMem()
	build(t, most, 63)
	table, noticed := index.Table{Level: 1}, 0
	want, _ := whole.Statement(table)
	for seed := range uint64(200) {
		mem := most.Clone()
		mem.Corrupt(rand.New(rand.NewPCG(seed, 0)), 1)
		b, err := indexdisk.Open(mem)
		for n := uint64(0); err == nil && n < 63; n++ {
			id := index.PageID{Table: index.Table{Number: n}}
			got, pageErr := b.Page(id, index.Signatures{})
			if page, _ := whole.Page(id, index.Signatures{}); pageErr == nil && !bytes.Equal(got.Parts[0].Data, page.Parts[0].Data) {
				t.Fatalf("seed %d: %v has changed", seed, id)
			}
		}
		if err == nil {
			err = extend(b, 64)
		}
		if errors.Is(err, indexdisk.ErrDamaged) {
			noticed++
		} else if got, _ := b.Statement(table); got != want {
			t.Fatalf("seed %d: another table was merged: %v", seed, err)
		}
	}
	if noticed < 150 {
		t.Errorf("damage was noticed only %d times", noticed)
	}
}

// memoryProbe is a folder that notes the most live memory at any write.
type memoryProbe struct {
	disk.FS
	writes int
	most   uint64
}

func (p *memoryProbe) WriteAt(name string, data []byte, offset int64) error {
	if p.writes++; name == "index-1.entries" && p.writes%16 == 0 {
		p.most = max(p.most, liveMemory())
	}
	return p.FS.WriteAt(name, data, offset)
}

func liveMemory() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc
}

func TestMergingAGroundRowTakesLittleMemory(t *testing.T) {
	dir, err := disk.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	probe, notes := &memoryProbe{FS: disk.NoSync(dir)}, make([]index.Note, 40_000)
	b, before := build(t, probe, 0), liveMemory()
	for n := range uint64(64) {
		for i := range notes {
			notes[i] = index.Note{Term: index.Term(uint64(i)<<6 | n), Roles: 4}
		}
		if err := b.Add(t.Context(), n, hashOf(n), notes); err != nil {
			t.Fatal(err)
		}
	}
	// The row's entries come to 33 MB.
	if probe.most == 0 || probe.most > before+8<<20 {
		t.Errorf("live memory went from %d to %d bytes", before, probe.most)
	}
}
