package attester

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Three of four attesters sign a history. The node then forks, and some of those three go back to a snapshot.
func TestASecondHistoryTakesTwoRolledBackAttesters(t *testing.T) {
	for rolledBack := range 4 {
		synctest.Test(t, func(t *testing.T) {
			disks, keys := folders(4)
			var snapshots []*disktest.Mem
			for _, d := range disks {
				snapshots = append(snapshots, d.Clone())
			}
			first, fork := node(t, small(3, keys)), node(t, small(1, keys))
			check(errors.Join(fork.Reorg(archive.Depth-1), fork.Mine(2)))
			for _, d := range disks[:3] {
				_, stop := start(t, d, first)
				settle()
				stop()
			}
			must(first.Checkpoint(t.Context()))
			copy(disks, snapshots[:rolledBack])
			for _, d := range disks {
				start(t, d, fork)
			}
			time.Sleep(2 * time.Minute)
			size := uint64(0)
			if _, err := fork.Checkpoint(t.Context()); err == nil {
				size = signed(t, fork.Root(4, history.BySubnet, nil), fork)
			}
			if forked := size > 2; forked != (rolledBack >= 2) {
				t.Errorf("with %d rolled back, the fork's checkpoint has %d blocks", rolledBack, size)
			}
		})
	}
}

// The node and two or three attesters go back to snapshots from before a user's transaction. One attester remembers its checkpoint.
func TestOneAttesterThatRemembersKeepsAllOthersFromASecondHistory(t *testing.T) {
	forSeeds(t, 12, func(t *testing.T, rng *rand.Rand) {
		n, order := newNetwork(t), rng.Perm(4)
		old, snapshots := n.backup(), slices.Clone(n.disks)
		for _, i := range order[:3] {
			snapshots[i] = n.disks[i].Clone()
		}
		n.down(order[:rng.IntN(2)]...)
		check(n.send())
		n.grow(archive.Depth)
		n.grow(1)
		right := n.backup()
		n.restore(old)
		n.disks = snapshots
		n.up(rng.Perm(4)...)
		n.grow(archive.Depth + 10)
		for _, i := range order[:3] {
			if n.checked(i) != 3 {
				t.Fatalf("attester %d has signed %d blocks of a second history", i, n.checked(i))
			}
		}
		n.restore(right)
		n.up(everyone...)
		n.wantSigning(everyone...)
	})
}
