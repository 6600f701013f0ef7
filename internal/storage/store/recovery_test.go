package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// framesIn returns the names of the items and blobs that have a byte between two offsets of a sound file.
func (s salt) framesIn(file []byte, from, to int64) map[[32]byte]bool {
	names := map[[32]byte]bool{}
	for off := range len(file) - headSize {
		h, ok := s.parseHead(file[off:])
		if !ok {
			continue
		}
		start, end := off, off+h.size
		if _, body, err := s.parseFrame(file[start:min(end, len(file))]); err != nil {
			start, end = off-writeHeadSize, off+headSize // a bare head
		} else if h.name == [32]byte{} && parseWrites(body) != nil {
			continue
		}
		if int64(start) < to && from < int64(end) {
			names[h.name] = true
		}
	}
	return names
}

// untouched returns the items that are not among these names, nor is their code.
func untouched(items []item.Verified, names map[[32]byte]bool) []item.Verified {
	return slices.DeleteFunc(slices.Clone(items), func(v item.Verified) bool {
		return names[v.Item().Key.Name] || slices.ContainsFunc(v.Item().Parts, func(p item.Part) bool {
			return slices.ContainsFunc(p.Blobs, func(b item.Blob) bool { return names[b.Hash()] })
		})
	})
}

// A harm damages a file at an offset. It returns the disk as the store finds it, and the bytes that are lost.
type harm func(t *testing.T, mem *disktest.Mem, name string, off, size int64) (fsys disk.FS, from, to int64)

var harms = map[string]harm{
	"a flipped byte": func(t *testing.T, mem *disktest.Mem, name string, off, _ int64) (disk.FS, int64, int64) {
		flip(t, mem, name, off)
		return mem, off, off + 1
	},
	"a cut": func(t *testing.T, mem *disktest.Mem, name string, off, size int64) (disk.FS, int64, int64) {
		must(t, mem.Truncate(name, off))
		return mem, off, size
	},
	"a sector of zeros": func(t *testing.T, mem *disktest.Mem, name string, off, size int64) (disk.FS, int64, int64) {
		off -= off % sectorSize
		must(t, mem.WriteAt(name, make([]byte, min(sectorSize, size-off)), off))
		return mem, off, off + sectorSize
	},
	"an unreadable sector": func(_ *testing.T, mem *disktest.Mem, name string, off, _ int64) (disk.FS, int64, int64) {
		off -= off % sectorSize
		return &badSector{mem, name, off}, off, off + sectorSize
	},
	"no access for one run": func(_ *testing.T, mem *disktest.Mem, name string, _, _ int64) (disk.FS, int64, int64) {
		mem.SetFault(func(op disktest.Op, other string) error {
			if other == name && op != disktest.Stat && op != disktest.Rename && op != disktest.Remove {
				return fs.ErrPermission
			}
			return nil
		})
		return mem, 0, 0
	},
}

func TestDamageToAnyFileCostsOnlyTheItemsThatItTouches(t *testing.T) {
	sorts := [][2]string{{"journal", ".data"}, {manifestPrefix, ""}}
	for _, kind := range []string{"blobs", "bundles", "locators"} {
		sorts = append(sorts, [2]string{kind, ".data"}, [2]string{kind, ".index"})
	}
	for _, sort := range sorts {
		for what, harm := range harms {
			t.Run(sort[0]+sort[1]+" with "+what, func(t *testing.T) {
				t.Parallel()
				for seed := range byte(12) {
					t.Run(fmt.Sprint(seed), func(t *testing.T) { damageAndRecover(t, newMaker(seed), sort[0], sort[1], harm) })
				}
			})
		}
	}
}

// damageAndRecover fills a store, stops it, and harms one file. It starts it, writes more, and starts it again.
func damageAndRecover(t *testing.T, m *maker, prefix, suffix string, harm harm) {
	mem := disktest.NewMem()
	drawn := open(t, disktest.NewMem(), roomy).journalOf("4")
	must(t, mem.WriteAt(fmt.Sprintf("%s-%08x.data", drawn[:strings.LastIndex(drawn, "-")], m.Uint32()), nil, 0)) // The seed gives the salt too.
	start := func(fsys disk.FS) *Store {
		s := open(t, fsys, roomy)
		s.minDirect = lifeDirect
		return s
	}
	var items []item.Verified
	next := uint64(0)
	batch := func() []item.Verified {
		next += 4
		return append(m.blocks(next-4, next-1, 100+m.IntN(3000), 1+m.IntN(12)), m.bundle(next-1, lifeDirect))
	}
	s := start(mem)
	for _, then := range []func(*Store) error{indexAll, func(s *Store) error { return s.Drop() }, (*Store).recover, (*Store).recover} {
		more := batch()
		must(t, errors.Join(s.Put(more), then(s)))
		items = append(items, more...)
	}
	if prefix != "journal" && m.IntN(2) == 0 {
		must(t, s.Close())
	}
	whole := mem.Clone()
	mem = mem.PowerLoss(rand.New(rand.NewPCG(m.Uint64(), 0)))

	sizes, err := disk.List(mem)
	must(t, err)
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(sizes)), func(name string) bool {
		return !strings.HasPrefix(name, prefix) || !strings.HasSuffix(name, suffix) || sizes[name] == 0
	})
	name := names[m.IntN(len(names))]
	file, err := disk.ReadFile(whole, name)
	must(t, err)
	fsys, from, to := harm(t, mem, name, m.Int64N(sizes[name]), sizes[name])
	hit := s.salt.framesIn(file, from, to)
	if suffix != ".data" || prefix == "journal" && to-from <= sectorSize && to != sizes[name] {
		clear(hit) // The data, the second manifest and the parity make these good.
	}
	if prefix != "journal" { // The journal makes good what it holds.
		_, err = (&folder{fs: &patchedFS{FS: whole}, salt: s.salt}).eachWrite(s.journalFile, sizes[s.journalFile], func(w write) error {
			for name := range s.salt.framesIn(w.data, 0, int64(len(w.data))) {
				delete(hit, name)
			}
			return nil
		}, nil)
		must(t, err)
	}
	t.Logf("bytes %d to %d of %s, which has %d", from, to, name, sizes[name])

	s = start(fsys)
	if from < to {
		servesAll(t, s, untouched(items, hit))
	}
	var later, refused []item.Verified
	for range 3 { // A write that is the first to meet a bad sector may fail.
		if more := batch(); s.Put(more) == nil {
			later = append(later, more...)
		} else {
			refused = append(refused, more...)
		}
		_ = s.Tidy()
	}
	if len(later) > 0 {
		delete(hit, m.popular.Hash()) // It has come again.
	} else if from < to {
		t.Fatal("the store takes nothing more")
	}
	kept := slices.Concat(untouched(items, hit), later)
	if m.IntN(2) == 0 {
		_ = s.Close()
	}
	mem.SetFault(nil)

	s = start(fsys)
	servesAll(t, s, kept)
	scrubAll(t, s)
	items = slices.Concat(items, later, refused)
	holdsExactly(t, s, served(t, s, items))
	if s.Put(items) != nil {
		must(t, s.Put(items))
	}
	holdsExactly(t, start(fsys), items)
}
