package repair_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// The others have the contract for later blocks of their own. No read meets the damage before the scrub does.
func TestAFullLastHolderFetchesAContractThatItHasLost(t *testing.T) {
	t.Parallel()
	const blocks, readOnly = 64, 2 << 20
	for _, spare := range []int64{1 << 20, 1000, -1 << 20, readOnly} {
		t.Run(fmt.Sprint(spare, " bytes to spare"), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var capacity int64
				configure := func(node *peertest.Node, cfg *peer.Config) {
					if cfg.NoMirrors = true; node.Index == 0 && capacity > 0 {
						cfg.Capacity = capacity
					}
				}
				n := peertest.New(t, peertest.Options{Seed: 72, Peers: 7, ShardBits: 2, Blocks: blocks, BundleSize: 100_000, Locators: 1, Configure: configure})
				n.AwaitCopies(7, 2*time.Minute)
				time.Sleep(2 * time.Minute)
				last, others := n.Nodes[0], n.Nodes[1:]
				capacity = last.Peer.Stats().Store.Used + spare
				n.Kill(n.Nodes...)
				for _, node := range others {
					node.Disk = disktest.NewMem()
				}
				n.Start(others...)
				addBlocks(t, n, 8)
				time.Sleep(2 * time.Minute)

				first, err := n.Chain.Items(t.Context(), 1)
				code, harmed := first[0].Parts[0].Blobs[0].Bytes(), 0
				for name, data := range files(last.Disk, "blobs-") {
					if at := bytes.Index(data, code[100:132]); at >= 0 && err == nil {
						err, harmed = last.Disk.WriteAt(name, []byte{data[at] ^ 1}, int64(at)), harmed+1
					}
				}
				if err != nil || harmed != 1 {
					t.Fatalf("harmed %d files: %v", harmed, err)
				}
				if spare == readOnly {
					last.Disk.SetFault(func(op disktest.Op, _ string) error {
						if op.Changes() {
							return syscall.EROFS
						}
						return nil
					})
				}
				n.Start(last)
				time.Sleep(3 * time.Minute)
				holders := n.Sweep()
				if scarce := slices.DeleteFunc(n.Keys(), func(key item.Key) bool { return len(holders[key]) >= item.Quorum }); len(scarce) > 0 {
					t.Errorf("%d items are scarce, and %v has %d copies", len(scarce), scarce[0], len(holders[scarce[0]]))
				}
				n.Kill(others...)
				last.Disk.SetFault(nil)
				time.Sleep(time.Minute)
				if !slices.ContainsFunc(slices.Collect(maps.Values(files(last.Disk, ""))), func(data []byte) bool { return bytes.Contains(data, code[100:132]) }) {
					t.Error("the contract is not on the disk")
				}
			})
		})
	}
}
