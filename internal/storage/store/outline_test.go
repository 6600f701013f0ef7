package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestAnOutlineStreamsWhatAReplyWouldHold(t *testing.T) {
	s, m := open(t, disktest.NewMem(), roomy), newMaker(33)
	// One is plain, one has short parts, one long ones, and one empty ones.
	items := []item.Verified{m.parted(0, 5, 100), m.parted(1, 40, 3000), m.parted(2, 4, 3*maxCut+1), m.parted(3, 900, 0)}
	must(t, s.Put(items))
	for range 200 {
		v := items[m.IntN(len(items))]
		whole := v.Item().Pack(v.Stub(), item.Blob.Pack)
		q := wire.Read{From: 1 + m.IntN(len(whole.Parts)-1), Have: []wire.ShortHash{wire.Short(whole.Parts[m.IntN(4)].Blobs[0].Hash)}}
		q.To, q.Named = q.From+1+m.IntN(len(whole.Parts)), q.From%4 == 0
		if q.Named {
			q.Skip = q.To % 4 * (len(whole.Parts[q.From].Data)/2 + 20) // none, in the data, in the names, or past them
		}
		outline, err := s.Outline(whole.Key, Want{From: q.From, To: q.To, Skip: q.Has})
		must(t, err)
		stream, want := q.Stream(outline), q.AppendParts(nil, nil, q.Wanted(whole))
		if stream.Len() != len(want) {
			t.Fatalf("%+v of %v streams %d bytes, want %d", q, whole.Key, stream.Len(), len(want))
		}
		for i := range 10 {
			off := min(i, 1) * m.IntN(len(want))
			got := make([]byte, len(want)-off-min(i, 1)*m.IntN(len(want)-off))
			if must(t, stream.Fill(got, off)); !bytes.HasPrefix(want[off:], got) {
				t.Fatalf("%+v of %v differs in the %d bytes from %d", q, whole.Key, len(got), off)
			}
		}
	}
}

func TestAnOutlineServesNoDamagedByte(t *testing.T) {
	sound, v := disktest.NewMem(), newMaker(34).parted(0, 2, 2*maxCut+100)
	s, whole := open(t, sound, roomy), v.Item().Pack(v.Stub(), item.Blob.Pack)
	must(t, errors.Join(s.Put([]item.Verified{v}), s.Close()))
	bundles := s.table(tableOf(item.Bundle, 0))
	for off := bundles.end - 1; off > sectorSize; off -= maxCut / 3 {
		for _, before := range []bool{true, false} {
			mem := sound.Clone()
			s := open(t, mem, roomy)
			if before {
				flip(t, mem, bundles.dataFile, off)
			}
			o, err := s.Outline(whole.Key, Want{To: 2})
			if !before {
				flip(t, mem, bundles.dataFile, off)
			}
			for part := 0; part < 2 && err == nil; part++ {
				got := make([]byte, o.DataSize(part))
				if err = o.ReadData(got, part, 0); err == nil && !bytes.Equal(got, whole.Parts[part].Data) {
					t.Fatalf("byte %d was served", off)
				}
			}
			if err == nil || s.Has(whole.Key) {
				t.Fatalf("damage at byte %d was not found: %v", off, err)
			}
		}
	}
}
