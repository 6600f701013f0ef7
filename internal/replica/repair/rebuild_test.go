package repair_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Of 32 peers, the 20 nearest to a lost shard take no writes.
func TestLocatorsAreRebuiltPastFullPeers(t *testing.T) {
	o := peertest.Options{Seed: 51, Peers: 32, ShardBits: 4, Blocks: 16, BundleSize: 400, Locators: 12, Configure: peertest.WithoutMirrors}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		lost := n.LoseLocators(5)
		for _, node := range n.Nearest(lost[0])[:20] {
			node.Disk.SetFault(func(op disktest.Op, _ string) error {
				return map[disktest.Op]error{disktest.Write: disk.ErrFull}[op]
			})
		}
		t.Log(n.AwaitCopies(item.Copies, 20*time.Minute))
	})
}

func TestAFalseAppealStartsNoPass(t *testing.T) {
	o := peertest.Options{Seed: 52, Peers: 12, ShardBits: 4, Blocks: 16, BundleSize: 400, Locators: 12}
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Logger = onRebuild(func() { t.Error("a rebuild began") })
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		time.Sleep(2 * time.Minute)
		caller := transport.New(n.Socket(), transport.Config{})
		defer caller.Close()
		a, taken := holdings.Appeal{Block: 3, Shard: n.Sharding.Of(n.Chain.Keys(3)[1])}, 0
		for _, node := range n.Nodes {
			remote := holdings.Remote{Endpoint: caller, Peer: node.Contact}
			if remote.Appeal(t.Context(), a) == nil {
				taken++
			}
			if remote.Appeal(t.Context(), holdings.Appeal{Block: 1 << 40}) == nil {
				t.Error("a peer takes up an appeal for a block that does not exist")
			}
		}
		if time.Sleep(3 * time.Minute); taken == 0 {
			t.Error("no peer took up the appeal")
		}
	})
}

// Each peer owes a pass over the blocks that were never stored, which takes over an hour.
func TestALossIsFoundDuringAPass(t *testing.T) {
	const unstored = 4000
	var began atomic.Int64
	o := peertest.Options{Seed: 51, Peers: 8, ShardBits: 4, Blocks: 32, BundleSize: 400, Locators: 12}
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) { cfg.Logger = onRebuild(func() { began.Add(1) }) }
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		record := fmt.Sprintf(`{"version":1,"unread":[{"From":100,"To":%d}]}`, 100+unstored)
		for _, node := range n.Nodes {
			if err := disk.Replace(node.Disk, "rebuild", []byte(record)); err != nil {
				t.Fatal(err)
			}
		}
		n.LoseLocators(5)
		time.Sleep(time.Minute)
		if slices.ContainsFunc(n.Nodes, func(node *peertest.Node) bool { return !node.Peer.Stats().Repair.OwesLocators }) || began.Load() > 0 {
			t.Fatal("the peers are not in the old pass")
		}
		t.Log(n.AwaitCopies(item.Copies, 12*time.Minute))
	})
}

// The retries have slowed to over half an hour by the time that the block can be read, and its locators are all there.
func TestADebtEndsSoonAfterItsBlocksReturn(t *testing.T) {
	var hidden atomic.Uint64
	hidden.Store(3)
	o := peertest.Options{Seed: 51, Peers: 8, ShardBits: 2, Blocks: 4, BundleSize: 400, Locators: 2}
	restarted := false
	o.Configure = func(_ *peertest.Node, cfg *peer.Config) {
		if restarted {
			cfg.Verifier = unreadable{cfg.Verifier.(*peertest.Chain), &hidden}
		}
	}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		debtor := n.Nodes[0]
		n.Kill(debtor)
		if err := disk.Replace(debtor.Disk, "rebuild", []byte(`{"version":1,"missed":[{"From":3,"To":4}]}`)); err != nil {
			t.Fatal(err)
		}
		restarted = true
		n.Start(debtor)
		if time.Sleep(50 * time.Minute); !debtor.Peer.Stats().Repair.OwesLocators {
			t.Fatal("there is no debt")
		}
		hidden.Store(0)
		if time.Sleep(5 * time.Minute); debtor.Peer.Stats().Repair.OwesLocators {
			t.Error("the debt outlasts the block's return")
		}
	})
}
