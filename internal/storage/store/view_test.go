package store

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// parted returns a bundle whose parts have size bytes and a blob each.
func (m *maker) parted(block uint64, count, size int) item.Verified {
	parts := make([]item.Part, count)
	for i := range parts {
		parts[i] = item.Part{Data: m.data(size), Blobs: []item.Blob{item.NewBlob(m.data(50))}}
	}
	return verified(item.BundleKey(block), block, parts...)
}

func TestViewGivesAnyRunOfParts(t *testing.T) {
	s, m := open(t, disktest.NewMem(), roomy), newMaker(30)
	// One is plain, one split, and one has a list longer than the first read.
	items := []item.Verified{m.parted(0, 5, 100), m.parted(1, 20, 3000), m.parted(2, 300, 100)}
	must(t, s.Put(items))
	skip := func(h item.BlobHash) bool { return h[0]%2 == 0 }
	for range 300 {
		v := items[m.IntN(len(items))]
		whole := v.Item().Pack(v.Stub(), item.Blob.Pack)
		want := Want{From: m.IntN(len(whole.Parts) + 2), Sized: m.IntN(len(whole.Parts) + 2), Skip: skip}
		want.To = want.From + m.IntN(len(whole.Parts))
		must(t, s.View(whole.Key, want, func(got *item.Record, sizes []int) {
			if got.Key != whole.Key || got.Block != whole.Block || !bytes.Equal(got.Stub, whole.Stub) || len(got.Parts) != len(whole.Parts) {
				t.Fatalf("%v came back as %v, with %d parts", whole.Key, got.Key, len(got.Parts))
			}
			var wantSizes []int
			for i, p := range whole.Parts {
				if skip(p.Blobs[0].Hash) {
					p.Blobs[0].Packed = nil
				}
				if i < want.Sized {
					wantSizes = append(wantSizes, len(p.Data)+len(p.Blobs[0].Packed))
				}
			}
			if !slices.Equal(sizes, wantSizes) {
				t.Fatalf("the sizes of %v are %v, want %v", whole.Key, sizes, wantSizes)
			}
			for i := want.From; i < min(want.To, len(whole.Parts)); i++ {
				if !reflect.DeepEqual(got.Parts[i], whole.Parts[i]) {
					t.Fatalf("part %d of %v came back changed, in a read from %d to %d", i, whole.Key, want.From, want.To)
				}
			}
		}))
	}
}

func TestViewReadsLittleMoreThanItGives(t *testing.T) {
	counted, v := &meter{FS: disktest.NewMem()}, newMaker(31).parted(0, 50, 3000)
	s := open(t, counted, roomy)
	must(t, s.Put([]item.Verified{v}))
	counted.read.Store(0)
	counted.reads.Store(0)
	must(t, s.View(v.Item().Key, Want{To: 10, Skip: func(item.BlobHash) bool { return true }}, func(*item.Record, []int) {}))
	if read, reads := counted.read.Load(), counted.reads.Load(); read > 30_000+sectorSize || reads != 2 {
		t.Errorf("30,000 bytes took %d, in %d reads", read, reads)
	}
}

func TestViewServesNoDamagedByte(t *testing.T) {
	sound, v := disktest.NewMem(), newMaker(32).parted(0, 8, minSplit/8)
	s, whole := open(t, sound, roomy), v.Item().Pack(v.Stub(), item.Blob.Pack)
	must(t, errors.Join(s.Put([]item.Verified{v}), s.Close()))
	bundles := s.table(tableOf(item.Bundle, 0))
	for off := int64(0); off < bundles.end; off += 1 + off/800*97 {
		mem := sound.Clone()
		s := open(t, mem, roomy)
		flip(t, mem, bundles.dataFile, off)
		err := s.View(whole.Key, Want{From: 2, To: 6}, func(got *item.Record, _ []int) {
			if got.Block != whole.Block || !bytes.Equal(got.Stub, whole.Stub) || !reflect.DeepEqual(got.Parts[2:6], whole.Parts[2:6]) {
				t.Fatalf("byte %d was served", off)
			}
		})
		if err != nil && (!errors.Is(err, ErrNotFound) || s.Has(whole.Key)) {
			t.Fatalf("byte %d: %v", off, err)
		}
	}
}

func TestLongViewsTakeTurnsAndHoldUpNoShortOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, m := open(t, disktest.NewMem(), roomy), newMaker(1)
		must(t, s.Put([]item.Verified{m.bundle(1, 3<<20), m.bundle(2, 1000)}))
		var shown [3]atomic.Int32
		done := make(chan struct{})
		for _, block := range []uint64{1, 1, 1, 2, 2} {
			go func() {
				_ = s.View(item.BundleKey(block), Want{To: item.MaxParts}, func(*item.Record, []int) {
					shown[block].Add(1)
					<-done
				})
			}()
		}
		if synctest.Wait(); shown[1].Load() != 1 || shown[2].Load() != 2 {
			t.Errorf("%d long views and %d short ones are open at once", shown[1].Load(), shown[2].Load())
		}
		close(done)
		if synctest.Wait(); shown[1].Load() != 3 {
			t.Errorf("only %d long views had their turn", shown[1].Load())
		}
	})
}
