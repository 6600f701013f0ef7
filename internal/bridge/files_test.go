package bridge

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestNoFlippedBitInProgressCountsABlock(t *testing.T) {
	p := Progress{Network: "n", Final: 30, Stored: blockset.Of(blockset.Through(1, 12), blockset.Through(15, 15)), Settled: blockset.Of(blockset.Through(1, 10))}
	sealed, _ := p.Encode()
	released, _ := json.Marshal(savedProgress{Version: 1, Network: p.Network, Final: p.Final, Stored: toRuns(p.Stored), Settled: toRuns(p.Settled)})
	for _, text := range [][]byte{sealed, append(released, '\n')} {
		if got, err := ParseProgress(text); err != nil || !slices.Equal(got.Settled, p.Settled) {
			t.Fatalf("%s reads as %+v: %v", text, got, err)
		}
		for bit := range 8 * len(text) {
			damaged := slices.Clone(text)
			damaged[bit/8] ^= 1 << (bit % 8)
			got, err := ParseProgress(damaged)
			if !p.Stored.Covers(got.Stored) || !p.Stored.Covers(got.Settled) || got.Final > p.Final || bytes.Equal(text, sealed) && !errors.Is(err, errDamaged) {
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
	slice, _ := Progress{Slice: Slice{1, 3}, Runs: []Run{{blockset.Through(1, 3), 1, 20, 50}}}.Encode()
	f.Add(slice)
	unsigned := admit.Receipt{Keys: []item.Key{item.BundleKey(1)}}
	copy(unsigned.Signer[:], ed25519.NewKeyFromSeed(make([]byte, 32))[32:])
	unsigned.Holder.ID = unsigned.Signer.ID()
	f.Add(codec.AppendBytes([]byte{byte(admit.Flat)}, unsigned.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := ParseProgress(data); err == nil {
			p.place(Run{Blocks: blockset.One(4)})
			p.joinRuns()
			text, _ := p.Encode()
			if again, err := ParseProgress(text); err != nil || !again.equal(p) {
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
