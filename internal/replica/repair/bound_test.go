package repair_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// splitByBound returns the live nodes that are within their hosts' bound, and those that are past it.
func splitByBound(n *peertest.Network) (within, past []*peertest.Node) {
	table := routing.NewTable(0, n.Root.Hosts)
	for _, node := range n.Live() {
		table.Add(node.Contact)
	}
	for _, node := range n.Live() {
		if table.Counts(node.Contact) {
			within = append(within, node)
		} else {
			past = append(past, node)
		}
	}
	return within, past
}

// The network is loaded with no bound in effect, as earlier releases did. Then only the peers past the new bound keep their disks.
func TestPeersPastTheirHostsBoundAreReadAndRepairedFromButGetNoPlace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 29, Peers: 180, PeersPerHost: 20, Blocks: 32, Configure: peertest.WithoutMirrors})
		n.Root.Hosts = history.ByAddress
		within, past := splitByBound(n)
		n.Kill(n.Nodes...)
		for _, node := range within {
			node.Disk = disktest.NewMem()
		}
		n.Start(n.Nodes...)
		time.Sleep(20 * time.Second)
		for _, key := range n.Keys() {
			if slices.ContainsFunc(within, func(node *peertest.Node) bool { return node.Peer.Has(key) }) {
				t.Fatalf("%v has been repaired already, so reading it proves nothing", key)
			}
			if key.Kind == item.Bundle && key.Block()%4 == 0 {
				if err := n.AskAsNewClient(key, 10*time.Second); err != nil {
					t.Errorf("%v: %v", key, err)
				}
			}
		}

		stored := len(n.Keys())
		n.Chain.Grow(16)
		if err := n.Publish(t.Context(), 33, 48); err != nil {
			t.Fatal(err)
		}
		for _, node := range past {
			node.Dishonest = true // so that its copies are not counted
		}
		t.Logf("8 copies within the bound after %v", n.AwaitCopies(item.Copies, 5*time.Minute))
		time.Sleep(4 * time.Minute)
		for _, node := range past {
			if i := slices.IndexFunc(n.Keys()[stored:], node.Peer.Has); i >= 0 {
				t.Errorf("peer %d is past the bound, and was given %v", node.Index, n.Keys()[stored+i])
			}
		}
	})
}
