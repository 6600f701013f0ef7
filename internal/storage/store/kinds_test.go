package store

import (
	"errors"
	"strings"
	"testing"

	chainindex "github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// everyKind has a bundle, a page and a tile whose keys are all zeros, and pages whose keys begin alike.
func (m *maker) everyKind() []item.Verified {
	items := m.blocks(0, 3, 500, 2)
	for n := range uint64(70) {
		page := chainindex.PageID{Table: chainindex.Table{Number: n}}
		items = append(items, verified(page.Key(), n, item.Part{Data: m.data(300)}))
	}
	for n := range 16 {
		page := chainindex.PageID{Table: chainindex.Table{Level: 1}, Page: n}
		items = append(items, verified(page.Key(), page.Last(), item.Part{Data: m.data(300)}),
			verified(chainindex.Tile(n).Key(), 0, item.Part{Data: m.data(300), Blobs: []item.Blob{m.popular}}))
	}
	return items
}

func TestPagesAndTilesAreKept(t *testing.T) {
	mem, items := disktest.NewMem(), newMaker(1).everyKind()
	s := open(t, mem, roomy)
	must(t, s.Put(items))
	holdsExactly(t, s, items)
	holdsExactly(t, open(t, mem.Clone().PowerLoss(nil), roomy), items)

	digests := map[uint64]bool{}
	must(t, Walk(mem, func(r *item.Record) error { digests[Digest(r.Key)] = true; return nil }))
	if len(digests) != len(items) {
		t.Errorf("%d items have %d digests", len(items), len(digests))
	}
	proof := listed(t, s, 0)
	if err := s.DropProved(proof); !errors.Is(err, ErrChanged) {
		t.Errorf("a proof without the pages and tiles gives %v", err)
	}
	proof.Pages, _ = s.Summary(0, item.Page, All)
	proof.Tiles, _ = s.Summary(0, item.Tile, All)
	must(t, s.DropProved(proof))
	holdsExactly(t, s, outside(items, 0))
}

func TestRecoveryTellsEveryKind(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(1)
	s, items := open(t, mem, roomy), m.everyKind()
	must(t, errors.Join(s.Put(items), s.Drop(0, 1, 2, 3, 4, 5, 6, 7), s.Close()))
	var frames []byte
	for _, v := range items {
		frames = s.salt.appendFrame(frames, nameOf(v.Item().Key), v.Item().Block, func(b []byte) []byte { return s.salt.appendItem(b, v.Item(), v.Stub()) })
	}
	must(t, disk.Replace(mem, s.recoveryFile("test"), frames))
	holdsExactly(t, open(t, mem, roomy), items)
}

func TestMissingPagesAndTilesAreNamedUntilTheyAreBack(t *testing.T) {
	for kind, prefix := range map[item.Kind]string{item.Page: "pages-", item.Tile: "tiles-"} {
		mem, items := disktest.NewMem(), newMaker(1).everyKind()
		s := open(t, mem, roomy)
		must(t, errors.Join(s.Put(items), s.Close()))
		files, err := disk.List(mem)
		must(t, err)
		for name := range files {
			if strings.HasPrefix(name, prefix) {
				must(t, mem.Remove(name))
			}
		}
		s = open(t, mem, roomy)
		named := map[MissingItem]bool{}
		for _, d := range s.MissingData() {
			for _, m := range d.Items {
				named[m] = true
			}
		}
		for _, v := range items {
			if it := v.Item(); named[MissingItem{it.Key.Kind, it.Block, Digest(it.Key)}] != (it.Key.Kind == kind) {
				t.Fatalf("without its files %s*, the store is wrong about %v", prefix, it.Key)
			}
		}
		if err := s.Drop(0); !errors.Is(err, ErrUnproved) {
			t.Errorf("without its files %s*, a drop gives %v", prefix, err)
		}
		if must(t, s.Put(items)); len(s.MissingData()) > 0 {
			t.Errorf("with everything stored again, it doubts %v", s.MissingData())
		}
	}
}
