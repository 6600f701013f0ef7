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
