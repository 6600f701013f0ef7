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
	p := Progress{Version: progressVersion, Network: "n", Final: 30, Stored: blockset.Of(blockset.Through(1, 12), blockset.Through(15, 15)), Settled: blockset.Of(blockset.Through(1, 10))}
	sealed, _ := p.encode()
	released, _ := json.Marshal(savedProgress{p.Version, p.Network, p.Final, toRuns(p.Stored), toRuns(p.Settled), nil})
	for _, text := range [][]byte{sealed, append(released, '\n')} {
		if got, err := parseProgress(text); err != nil || !slices.Equal(got.Settled, p.Settled) {
			t.Fatalf("%s reads as %+v: %v", text, got, err)
		}
		for bit := range 8 * len(text) {
			damaged := slices.Clone(text)
			damaged[bit/8] ^= 1 << (bit % 8)
			got, err := parseProgress(damaged)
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
	unsigned := admit.Receipt{Keys: []item.Key{item.BundleKey(1)}}
	copy(unsigned.Signer[:], ed25519.NewKeyFromSeed(make([]byte, 32))[32:])
	unsigned.Holder.ID = unsigned.Signer.ID()
	f.Add(codec.AppendBytes([]byte{byte(admit.Flat)}, unsigned.Append(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := parseProgress(data); err == nil {
			p.Stored.Add(blockset.One(4))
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
