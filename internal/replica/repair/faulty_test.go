package repair_test

import (
	"context"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// failWrites gives some nodes disks that can only be read, until the test ends.
func failWrites(t *testing.T, nodes ...*peertest.Node) {
	for _, node := range nodes {
		t.Cleanup(func() { node.Disk.SetFault(nil) })
		node.Disk.SetFault(func(op disktest.Op, _ string) error {
			if op == disktest.Write || op == disktest.Sync {
				return syscall.EIO
			}
			return nil
		})
	}
}

// addBlocks publishes so many more, and fails unless they are stored in time.
func addBlocks(t *testing.T, n *peertest.Network, blocks int) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	from := n.Chain.Size()
	n.Chain.Grow(blocks)
	if err := n.Publish(ctx, from, n.Chain.Size()-1); err != nil {
		t.Fatal(err)
	}
}

// The new items are so few that a copy without them passes for whole.
func TestOwnersWhoseDisksHaveFailedGiveUpTheirPlaces(t *testing.T) {
	o := peertest.Options{Seed: 60, Peers: 16, ShardBits: 1, Blocks: 160, BundleSize: 1000, Locators: 1, Configure: peertest.WithoutSpares}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		key := item.BundleKey(n.Chain.Size())
		owners := n.Nearest(key)[:item.Copies]
		failWrites(t, owners[:3]...)
		addBlocks(t, n, 1)
		standIns := slices.DeleteFunc(n.Sweep()[key], func(node *peertest.Node) bool { return slices.Contains(owners, node) })
		n.Kill(standIns...)
		n.AwaitRepair(5 * time.Minute)
		mustRetire(t, n, owners[3], 3*time.Minute, keysOf(n, owners[3]), item.Copies)
	})
}

// A network has grown, so the displaced copies are mirrors. Then only three owners of a shard take writes.
func TestMirrorsTakeNewItemsThatOwnersCannot(t *testing.T) {
	o := peertest.Options{Seed: 61, Peers: 16, ShardBits: 2, Blocks: 320, BundleSize: 1000, Locators: 1}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		for range 8 {
			n.Join()
		}
		time.Sleep(5 * time.Minute)
		key := slices.MaxFunc(n.Keys(), func(a, b item.Key) int { return len(mirrorsOf(n, a)) - len(mirrorsOf(n, b)) })
		if len(mirrorsOf(n, key)) < 3 {
			t.Fatalf("no item has over %d mirrors", len(mirrorsOf(n, key)))
		}
		working := slices.Concat(n.Sweep()[key][:3], mirrorsOf(n, key))
		failWrites(t, slices.DeleteFunc(n.Live(), func(node *peertest.Node) bool { return slices.Contains(working, node) })...)
		began := time.Now()
		// No owner gives up its place so soon.
		if addBlocks(t, n, 4); time.Since(began) > 30*time.Second {
			t.Errorf("the blocks took %v", time.Since(began))
		}
		time.Sleep(3 * time.Second)
		n.AwaitCopies(item.Quorum, 0)
	})
}
