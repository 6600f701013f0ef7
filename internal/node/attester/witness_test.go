package attester

import (
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
)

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
		n := newNetworkWithPeers(t)
		n.down(3)
		old, copied := n.backup(), n.disks[0].Clone()
		check(n.send())
		n.grow(archive.Depth)
		right := n.backup()
		n.unwitness(1, 2)
		n.restore(old)
		n.disks[0] = copied
		n.empty(1)
		n.up(everyone...)
		n.grow(archive.Depth + 10)
		n.wantOneHistory()
		n.restore(right)
		n.up(everyone...)
		n.wantSigning(everyone...)
	})
}

// A node with no folder and no root file calls no roll, and leads empty attesters along its chain.
func TestAChainThatNoQuorumSignedHelpsNoEmptiedAttesterToASecondHistory(t *testing.T) {
	for _, c := range []struct{ misled, running []int }{{[]int{0}, everyone}, {[]int{0, 1}, []int{0, 1, 3}}} {
		synctest.Test(t, func(t *testing.T) {
			n := newNetworkWithPeers(t)
			n.down(3)
			old := n.backup()
			check(n.send())
			n.grow(archive.Depth)
			n.unwitness(1, 2)
			n.empty(0)
			n.empty(1)
			n.mislead(2, c.misled...)
			n.restore(old)
			n.up(c.running...)
			n.grow(archive.Depth + 10)
			n.wantOneHistory()
		})
	}
}

func TestEmptiedAttestersSignAgainWithoutTheFourth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetworkWithPeers(t)
		n.grow(5)
		for _, i := range everyone {
			n.empty(i)
		}
		n.restore(n.backup())
		n.up(1, 2, 3)
		n.wantSigning(1, 2, 3)
	})
}

// firstSigners has three attesters sign a new chain, two of which stop before the checkpoint forms. The node then restarts.
func firstSigners(t *testing.T, prepare func(*network)) {
	synctest.Test(t, func(t *testing.T) {
		n := &network{t: t}
		n.disks, n.keys = folders(4)
		prepare(n)
		n.restore(t.TempDir())
		n.up(0, 1)
		n.down(0, 1)
		n.up(2)
		check(n.AwaitQuorum(t.Context()))
		n.publish()
		n.overlay = startOverlay(t, n.root)
		n.restore(n.backup())
		n.up(0, 1, 2)
		n.wantSigning(0, 1, 2)
	})
}

func TestFirstSignersWithNewKeysGoOnWithoutTheFourth(t *testing.T) {
	firstSigners(t, func(*network) {})
}

func TestFirstSignersThatWereGivenTheirKeysGoOnWithoutTheFourth(t *testing.T) {
	firstSigners(t, func(n *network) {
		n.empty(0)
		n.empty(1)
	})
}

func TestFirstSignersOnCopiesOfNewFoldersGoOnWithoutTheFourth(t *testing.T) {
	firstSigners(t, func(n *network) { n.disks[0], n.disks[1] = n.disks[0].Clone(), n.disks[1].Clone() })
}
