//go:build open

package attester

import (
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/node/archive"
)

func TestTwoRolledBackAttestersSignNoSecondHistoryWhileTheThirdSignerIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		old, first, second := n.backup(), n.disks[0].Clone(), n.disks[1].Clone()
		n.down(3)
		check(n.send())
		n.grow(archive.Depth)
		n.restore(old)
		n.disks[0], n.disks[1] = first, second
		n.up(0, 1, 3)
		if n.grow(archive.Depth + 1); n.checked(0) > 3 {
			t.Errorf("%d blocks of a second history are signed", signed(t, n.root, n.Archive))
		}
	})
}

// The node's folder is lost too, and its new chain ends just where the attester that lagged had stopped.
func TestTwoEmptiedAttestersSignNoSecondHistoryWithOneThatLagged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.down(3)
		check(n.send())
		n.grow(archive.Depth)
		n.empty(0)
		n.empty(1)
		root := n.root
		n.root = nil
		n.restore(t.TempDir())
		n.up(0, 1, 3)
		n.root = root
		n.restore(n.backup())
		n.up(0, 1, 3)
		if n.grow(archive.Depth + 1); n.checked(0) > 3 {
			t.Errorf("%d blocks of a second history are signed", signed(t, n.root, n.Archive))
		}
	})
}

func TestFirstSignersThatWereGivenTheirKeysGoOnWithoutTheFourth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstSigners(t, func(n *network) {
			n.empty(0)
			n.empty(1)
		})
	})
}

func TestFirstSignersOnCopiesOfNewFoldersGoOnWithoutTheFourth(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		firstSigners(t, func(n *network) {
			n.fromCopy(0)
			n.fromCopy(1)
		})
	})
}
