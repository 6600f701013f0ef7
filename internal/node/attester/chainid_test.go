package attester

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// renamed is a node that names another chain than it did.
type renamed struct{ Source }

func (renamed) AskChainID(context.Context) (uint64, error) { return 1, nil }

func TestAnAttesterReplaysAndSignsUnderItsFirstChainID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks, keys := folders(1)
		c := small(3, keys)
		c.OwnChainID, c.Index, c.IndexFS = true, true, disktest.NewMem()
		a := node(t, c)
		_, stop := start(t, disks[0], a)
		check(a.AwaitQuorum(t.Context()))
		root := a.Root(4, history.BySubnet, nil)
		stop()

		// It logs CHAINID, so its receipt depends on that.
		check(a.Send(&larchain.Transaction{From: a.Funded()[0], Gas: 100_000, Input: []byte{0x46, 0x5f, 0x5f, 0xa1}}))
		check(a.Mine(archive.Depth))
		restarted, _ := start(t, disks[0].PowerLoss(nil), renamed{a})
		settle()
		indexed := must(a.IndexSize(t.Context()))
		if got := signed(t, root, a); root.ChainID == larchain.DefaultChainID || got != a.Final()+1 || indexed != got {
			t.Errorf("chain %d has %d blocks signed and %d indexed, of %d: %+v", root.ChainID, got, indexed, a.Final()+1, restarted.Status())
		}
	})
}

func TestAnEmptiedAttesterTakesItsRootFilesChainIDAndNotTheNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.down(1)
		n.empty(0)
		c := config(n.disks[0], renamed{n.Archive})
		c.Root = n.givenRoot
		n.attesters[0], n.stops[0] = run(t, c)
		n.wantSigning(0, 2, 3)
		if id := must(load(n.disks[0])).chainID(); id != n.root.ChainID {
			t.Errorf("it signs for chain %d", id)
		}
	})
}
