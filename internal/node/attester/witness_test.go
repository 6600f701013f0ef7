package attester

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
)

// fromCopy starts an attester on a copy of its folder, with its owner's word, and stops it before it has heard a node.
func (n *network) fromCopy(attester int) {
	f := must(load(n.disks[attester]))
	f.Marked = true
	check(f.save(n.disks[attester]))
	c, asked := config(n.disks[attester], nil), false
	c.Mark, c.Vouch = filepath.Join(n.t.TempDir(), MarkFile), func() error { asked = true; return nil }
	must(Open(c)).indexFiles.Close()
	if !asked {
		n.t.Fatal("the folder passed for the original")
	}
	f = must(load(n.disks[attester]))
	f.Marked = false // the network's attesters run with no mark
	check(f.save(n.disks[attester]))
}

// unwitness leaves attesters with no checkpoint to show, as if the node had died before they could ask.
func (n *network) unwitness(attesters ...int) {
	n.down(attesters...)
	for _, i := range attesters {
		f := must(load(n.disks[i]))
		f.Published = nil
		check(f.save(n.disks[i]))
	}
}

func TestTheSignersOfACheckpointKeepItAtOnceOnAnIdleChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.down(3)
		n.grow(5)
		for i := range 3 {
			if size := history.CheckpointSize(must(load(n.disks[i])).Published); size != n.Final()+1 {
				t.Errorf("attester %d has a checkpoint of %d blocks, and has signed one of %d", i, size, n.Final()+1)
			}
		}
	})
}

// Two attesters refuse a node that was restored together with a third, so it looks like two against two.
func TestARestoredAttesterDoesNotVouchForAChainToAnEmptiedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.down(3)
		old, copied := n.backup(), n.disks[0].Clone()
		check(n.send())
		n.grow(archive.Depth)
		right := n.backup()
		n.unwitness(1, 2)
		n.restore(old)
		n.disks[0] = copied
		n.fromCopy(0)
		n.empty(1)
		n.up(everyone...)
		if n.grow(archive.Depth + 10); n.checked(1) != 0 || n.checked(0) != 3 || n.checked(3) != 3 {
			t.Fatal("attesters followed a second history")
		}
		n.restore(right)
		n.up(everyone...)
		n.wantSigning(everyone...)
	})
}

// A node with no folder and no root file calls no roll, and leads an empty attester along its chain.
func TestAChainThatNoQuorumSignedMakesNoAttesterWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.down(3)
		old := n.backup()
		check(n.send())
		n.grow(archive.Depth)
		n.unwitness(1, 2)
		n.empty(0)
		n.mislead(2, 0)
		n.empty(1)
		n.restore(old)
		n.up(everyone...)
		if n.grow(archive.Depth + 10); n.checked(1) != 0 || n.checked(0) != 3 || n.checked(3) != 3 {
			t.Fatal("attesters followed a second history")
		}
	})
}

func TestAChainThatNoQuorumSignedLeavesEmptiedAttestersAsGoodAsEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.down(3)
		old := n.backup()
		check(n.send())
		n.grow(archive.Depth)
		n.empty(0)
		n.empty(1)
		n.mislead(2, 0, 1)
		n.restore(old)
		n.up(0, 1, 3)
		if n.grow(archive.Depth + 10); n.checked(0) != 3 || n.checked(3) != 3 {
			t.Fatal("attesters followed a second history")
		}
	})
}

func TestAnEmptiedAttesterIsWholeAsSoonAsItHasCheckedASignedHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.empty(3)
		if n.up(3); must(load(n.disks[3])).Forgot != history.ForgotNothing {
			t.Fatal("it waits for another checkpoint")
		}
		n.empty(1)
		n.restore(n.backup())
		n.up(1, 2, 3)
		n.wantSigning(1, 2, 3)
	})
}

// firstSigners has three attesters sign a new chain, two of which stop before the checkpoint forms. The node then restarts.
func firstSigners(t *testing.T, prepare func(*network)) {
	n := &network{t: t}
	n.disks, n.keys = folders(4)
	prepare(n)
	n.restore(t.TempDir())
	n.up(0, 1)
	n.down(0, 1)
	n.up(2)
	check(n.AwaitQuorum(t.Context()))
	n.root = n.Root(4, history.BySubnet, nil)
	n.restore(n.backup())
	n.up(0, 1, 2)
	n.wantSigning(0, 1, 2)
}

func TestAttestersWithNewKeysHaveForgottenNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { firstSigners(t, func(*network) {}) })
}

func TestARestoredAttesterVouchesAgainOnceItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.down(0)
		n.fromCopy(0)
		n.restore(n.backup())
		n.up(0, 1, 2)
		n.wantSigning(0, 1, 2)
		n.empty(1)
		n.restore(n.backup())
		n.up(0, 1, 2)
		n.wantSigning(0, 1, 2)
	})
}
