package bridge_test

import (
	"errors"
	"reflect"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestADamagedByteCostsAtMostOneReceipt(t *testing.T) {
	simulate(t, layout{peers: 5, blocks: 1}, func(t *testing.T, n *network) {
		folder := disktest.NewMem()
		if err := n.bridge(setup{FS: folder, To: 1}).wait(time.Minute); err != nil {
			t.Fatal(err)
		}
		read := func(data []byte) (receipts int, warned bool) {
			if err := disk.Replace(folder, "receipts.1", data); err != nil {
				t.Fatal(err)
			}
			damaged := must(bridge.ReadReceipts(folder, n.root.ChainID, func(admit.Receipt) { receipts++ }))
			return receipts, len(damaged) > 0
		}
		sound := must(disk.ReadFile(folder, "receipts.1"))
		all, warned := read(sound)
		if left, torn := read(sound[:len(sound)-1]); all < item.Quorum || warned || left != all-1 || torn {
			t.Fatalf("%d receipts, and %d after a torn write; warnings: %v and %v", all, left, warned, torn)
		}
		for i := range 130 { // the version, and all the kinds of field
			data := slices.Clone(sound)
			data[i] ^= 1 << (i % 8)
			if got, warned := read(data); got < all-1 || got < all && !warned {
				t.Errorf("byte %d leaves %d receipts of %d; warning: %v", i, got, all, warned)
			}
		}
	})
}

func TestNoFlippedBitChangesAListedReceipt(t *testing.T) {
	simulate(t, layout{peers: 5, blocks: 1}, func(t *testing.T, n *network) {
		folder := disktest.NewMem()
		if err := n.bridge(setup{FS: folder, To: 1}).wait(time.Minute); err != nil {
			t.Fatal(err)
		}
		read := func(data []byte) (receipts []admit.Receipt) {
			if err := disk.Replace(folder, "receipts.1", data); err != nil {
				t.Fatal(err)
			}
			must(bridge.ReadReceipts(folder, n.root.ChainID, func(r admit.Receipt) { receipts = append(receipts, r) }))
			return receipts
		}
		sound := must(disk.ReadFile(folder, "receipts.1"))
		all := read(sound)
		for i := range 130 {
			data := slices.Clone(sound)
			data[i] ^= 1 << (i % 8)
			for _, got := range read(data) {
				if !slices.ContainsFunc(all, func(r admit.Receipt) bool { return reflect.DeepEqual(r, got) }) {
					t.Errorf("with byte %d damaged, a receipt is listed that was never given", i)
				}
			}
		}
	})
}

// badSector fails each read of the second sector of the receipts.
type badSector struct{ disk.FS }

func (d badSector) ReadAt(name string, p []byte, off int64) error {
	if name == "receipts.1" && off < 8192 && off+int64(len(p)) > 4096 {
		return syscall.EIO
	}
	return d.FS.ReadAt(name, p, off)
}

func TestAnUnreadableSectorCostsOnlyItsReceipts(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 30}, func(t *testing.T, n *network) {
		folder, all, left := disktest.NewMem(), 0, 0
		n.await([]*run{n.bridge(setup{FS: folder, To: 30})}, time.Minute)
		must(bridge.ReadReceipts(folder, n.root.ChainID, func(admit.Receipt) { all++ }))
		_, err := bridge.ReadReceipts(badSector{folder}, n.root.ChainID, func(admit.Receipt) { left++ })
		if left < all*3/4 || left == all || !errors.Is(err, syscall.EIO) {
			t.Errorf("%d receipts of %d are left: %v", left, all, err)
		}
	})
}
