package bridge

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestRangesActAsASet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var ranges Ranges
		var set []uint64
		block := rapid.Uint64Range(1, 30)
		for _, b := range rapid.SliceOf(block).Draw(t, "blocks") {
			if isNew := !slices.Contains(set, b); ranges.add(b) != isNew {
				t.Fatalf("adding %d to %v", b, ranges)
			} else if isNew {
				set = append(set, b)
			}
		}
		first, last := block.Draw(t, "first"), block.Draw(t, "last")
		slices.Sort(set)
		if !slices.Equal(slices.Collect(ranges.all), set) {
			t.Fatalf("%v is not %v", ranges, set)
		}
		var lacking []uint64
		for b := first; b <= last; b++ {
			if !slices.Contains(set, b) {
				lacking = append(lacking, b)
			}
		}
		set = slices.DeleteFunc(set, func(b uint64) bool { return b < first || b > last })
		if !ranges.valid() || ranges.Count(first, last) != uint64(len(set)) || !slices.Equal(slices.Collect(ranges.lacking(first, last).all), lacking) {
			t.Fatalf("%v from %d to %d is not %v", ranges, first, last, set)
		}
	})
}

func TestNoFlippedBitInProgressCountsABlock(t *testing.T) {
	p := Progress{Version: progressVersion, Network: "n", Final: 30, Stored: Ranges{{1, 12}, {15, 15}}, Settled: Ranges{{1, 10}}}
	sealed, _ := p.encode()
	released, _ := json.Marshal(p)
	for _, text := range [][]byte{sealed, append(released, '\n')} {
		if got, err := parseProgress(text); err != nil || !slices.Equal(got.Settled, p.Settled) {
			t.Fatalf("%s reads as %+v: %v", text, got, err)
		}
		for bit := range 8 * len(text) {
			damaged := slices.Clone(text)
			damaged[bit/8] ^= 1 << (bit % 8)
			got, err := parseProgress(damaged)
			if !p.Stored.covers(got.Stored) || !p.Stored.covers(got.Settled) || got.Final > p.Final || bytes.Equal(text, sealed) && !errors.Is(err, errDamaged) {
				t.Errorf("%s reads as %+v: %v", damaged, got, err)
			}
		}
	}
}

// sized is a folder whose files claim a size.
type sized struct {
	disk.FS
	each int64
}

func (s sized) Walk(visit func(name string, size int64)) error {
	return s.FS.Walk(func(name string, _ int64) { visit(name, s.each) })
}

func TestOldestReceiptsMakeWay(t *testing.T) {
	folder := sized{disktest.NewMem(), receiptsKept / 3}
	for range 11 {
		if err := (&receiptLog{fsys: folder}).write([]admit.Receipt{{}}); err != nil {
			t.Fatal(err)
		}
	}
	if files, _ := receiptFiles(folder); len(files) != 3 || files[0].number != 9 {
		t.Errorf("files are %v, want 9 to 11", files)
	}
}

func FuzzFolder(f *testing.F) {
	f.Add([]byte(`{"version":1,"final":9,"stored":[[1,3],[5,9]],"settled":[]}`))
	unsigned := admit.Receipt{Keys: []item.Key{item.BundleKey(1)}}
	copy(unsigned.Signer[:], ed25519.NewKeyFromSeed(make([]byte, 32))[32:])
	unsigned.Holder.ID = unsigned.Signer.ID()
	f.Add(codec.AppendBytes([]byte{byte(admit.Flat)}, unsigned.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parseProgress(data); err == nil {
			p.Stored.add(4)
			text, _ := p.encode()
			if again, err := parseProgress(text); err != nil || !again.equal(p) {
				t.Fatalf("%s does not read back: %v", text, err)
			}
		}
		folder := disktest.NewMem()
		if err := disk.Replace(folder, "receipts.1", data); err != nil {
			t.Fatal(err)
		}
		if _, err := ReadReceipts(folder, 1, func(r admit.Receipt) { t.Fatalf("a receipt that nobody signed: %+v", r) }); err != nil {
			t.Fatal(err)
		}
	})
}
