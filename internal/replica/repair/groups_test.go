package repair_test

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// publicBits is the sharding of a public network, which begins with few peers and blocks.
const publicBits = 16

func TestAThousandShardsAreRescuedInTime(t *testing.T) {
	o := peertest.Options{Seed: 71, Peers: item.Copies, ShardBits: publicBits, Blocks: 20, Locators: 50, BundleSize: 400}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		loseAllButOne(t, n)
		awaitHolders(t, n, n.Keys(), item.Quorum, rescueTime)
		awaitHolders(t, n, n.Keys(), item.Copies, time.Minute)
	})
}

// loseAllButOne restarts every peer but the first, without its items.
func loseAllButOne(t *testing.T, n *peertest.Network) {
	t.Helper()
	others := n.Live()[1:]
	n.Kill(others...)
	for _, node := range others {
		files, err := disk.List(node.Disk)
		for name := range files {
			if ext := filepath.Ext(name); err == nil && (ext == ".data" || ext == ".index") {
				err = node.Disk.Remove(name)
			}
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	n.Start(others...)
}

// Past 16 peers the groups are halved. Old peers keep that grain when the network shrinks again, and newcomers do not.
func TestPeersOfDifferentGrainsKeepEveryCopy(t *testing.T) {
	o := peertest.Options{Seed: 72, Peers: 9, ShardBits: publicBits, Blocks: 1, Locators: 300, BundleSize: 400, Configure: peertest.WithoutMirrors}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		for _, node := range n.Nodes[3:7] { // Twins differ in the bit that only the finer grain keeps.
			n.JoinNear(uint64(node.Contact.ID)^1<<56, 8)
		}
		var visitors []*peertest.Node
		for range 7 {
			visitors = append(visitors, n.Join())
		}
		time.Sleep(time.Minute)
		n.Kill(visitors...)
		time.Sleep(4 * time.Minute) // for tables to forget them
		n.Chain.Grow(1)
		if err := n.Publish(t.Context(), 2, 2); err != nil {
			t.Fatal(err)
		}

		newcomer := n.Join()
		n.Kill(n.Nodes[1])
		time.Sleep(4 * time.Minute)
		n.AwaitCopies(item.Copies, 0)
		if old, young := n.Nodes[0].Peer.Stats().Repair.Shards, newcomer.Peer.Stats().Repair.Shards; 2*old < 3*young {
			t.Fatalf("with %d and %d groups, the peers seem to have one grain", old, young)
		}
		for _, node := range n.Live() {
			if fewest := node.Peer.Stats().Repair.FewestCopies; fewest < item.Copies {
				t.Errorf("peer %d counts %d copies", node.Index, fewest)
			}
		}
		for _, node := range []*peertest.Node{newcomer, n.Nodes[2]} {
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			err := node.Peer.Retire(ctx)
			if cancel(); err != nil {
				t.Fatalf("peer %d: %v", node.Index, err)
			}
			n.Kill(node)
			if key, fewest := n.Fewest(); fewest < item.Copies {
				t.Fatalf("after peer %d retired, %v has %d copies", node.Index, key, fewest)
			}
		}
	})
}

func TestNewShardsAreNotReportedAsScarce(t *testing.T) {
	o := peertest.Options{Seed: 73, Peers: item.Copies, ShardBits: publicBits, Blocks: 4, Locators: 2, BundleSize: 400}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		for range 30 {
			block := n.Chain.Size()
			n.Chain.Grow(1)
			if err := n.Publish(t.Context(), block, block); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * time.Second)
			if i := slices.IndexFunc(n.Nodes, func(node *peertest.Node) bool { return node.Peer.Stats().Repair.FewestCopies < item.Quorum }); i >= 0 {
				t.Fatalf("after block %d, peer %d reports %+v", block, i, n.Nodes[i].Peer.Stats().Repair.Counts)
			}
		}
	})
}
