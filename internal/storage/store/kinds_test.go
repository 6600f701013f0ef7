package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/proof/history"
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

func TestSalvageTellsEveryKind(t *testing.T) {
	mem, m := disktest.NewMem(), newMaker(1)
	s, items := open(t, mem, roomy), append(m.everyKind(), epochs()...)
	must(t, errors.Join(s.Put(items), s.Drop(0, 1, 2, 3, 4, 5, 6, 7), s.Close()))
	var frames []byte
	for _, v := range items {
		frames = s.salt.appendFrame(frames, nameOf(v.Item().Key), v.Item().Block, func(b []byte) []byte { return s.salt.appendItem(b, v.Item(), v.Stub()) })
	}
	must(t, disk.Replace(mem, s.salvageFile("test"), frames))
	holdsExactly(t, open(t, mem, roomy), items)
}

func TestMissingPagesAndTilesHoldBackADrop(t *testing.T) {
	const shard = 3
	m := newMaker(2)
	items := m.everyKind()
	for level := range chainindex.Level(3) {
		for n := range min(level.Pages(), 40) {
			page := chainindex.PageID{Table: chainindex.Table{Level: level, Number: level.Tables(testBlocks) - 1}, Page: n}
			items = append(items, verified(page.Key(), page.Last(), item.Part{Data: m.data(300)}))
		}
	}
	for _, kind := range []item.Kind{item.Page, item.Tile} {
		var held []Missing
		for _, v := range items {
			if it := v.Item(); it.Key.Kind == kind && shardOf(v) == shard {
				held = append(held, Missing{kind, it.Block, Digest(it.Key)})
			}
		}
		for _, harm := range []string{"away", "away after an upgrade", "damaged"} {
			mem := disktest.NewMem()
			s, id, lost := open(t, mem, roomy), tableOf(kind, shard), len(held)
			if must(t, s.Put(items)); harm == "away after an upgrade" {
				s.manifest.set(id, holding{files: s.manifest.holding(id).files})
				must(t, s.Close())
				s = open(t, mem, roomy)
			}
			if must(t, s.Close()); harm == "damaged" {
				flip(t, mem, s.table(id).dataFile, 100)
				lost = 1
			} else {
				takeOut(t, mem, s.stem(id))
			}
			s = open(t, mem, roomy)
			suspectedLosses := s.SuspectedLosses()
			if len(suspectedLosses) != 1 || len(suspectedLosses[0].Items) != lost || !suspectedLosses[0].ShownBy(held) {
				t.Fatalf("%s %s: the doubts are %v, and it held %v", kindNames[kind], harm, suspectedLosses, held)
			}
			proof := listed(t, s, shard)
			proof.Pages, _ = s.Summary(shard, item.Page, All)
			proof.Tiles, _ = s.Summary(shard, item.Tile, All)
			if err := s.DropProved(proof); !errors.Is(err, ErrUnproved) {
				t.Errorf("%s %s: a proof of the rest gives %v", kindNames[kind], harm, err)
			}
			refilled := open(t, mem.Clone(), roomy)
			if must(t, refilled.Put(items)); len(refilled.SuspectedLosses()) > 0 {
				t.Errorf("%s %s: once they are stored again, the doubts are %v", kindNames[kind], harm, refilled.SuspectedLosses())
			}
			proof.Shown = held
			must(t, s.DropProved(proof))
		}
	}
}

// epochs returns the item of each epoch of the test's chain.
func epochs() (items []item.Verified) {
	hashes := make([][32]byte, testBlocks)
	for i, h := range headers() {
		hashes[i] = h.Hash()
	}
	for epoch := range uint64(testBlocks / history.EpochSize) {
		it := item.NewEpoch(epoch, hashes[epoch*history.EpochSize:][:history.EpochSize])
		items = append(items, verified(it.Key, it.Block, it.Parts...))
	}
	return items
}

func TestAnEpochIsKeptAndMissedLikeAnyItem(t *testing.T) {
	mem, items := disktest.NewMem(), epochs()
	s := open(t, mem, roomy)
	must(t, s.Put(items))
	holdsExactly(t, open(t, mem.Clone().PowerLoss(nil), roomy), items)
	it, shard := items[3].Item(), shardOf(items[3])
	if err := s.DropProved(Proof{Shard: shard}); !errors.Is(err, ErrChanged) {
		t.Errorf("a proof without the epoch gives %v", err)
	}
	must(t, s.Close())
	takeOut(t, mem, s.stem(tableOf(item.Epoch, shard)))
	if d := open(t, mem, roomy).SuspectedLosses(); len(d) != 1 || !slices.Equal(d[0].Items, []Missing{{item.Epoch, it.Block, Digest(it.Key)}}) {
		t.Errorf("the doubts are %v", d)
	}
}
