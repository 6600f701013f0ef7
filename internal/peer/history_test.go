package peer_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/historydisk"
)

const firstBlocks = 20

// renewRoot gives all who start from now on a root file that pins the whole chain, and names the given peers.
func renewRoot(n *peertest.Network, entries ...*peertest.Node) {
	n.Root = n.Chain.Root(n.Root.ShardBits)
	n.Root.Hosts = history.ByAddress
	for _, node := range entries {
		n.Root.Bootstrap = append(n.Root.Bootstrap, node.Contact.Addr.String())
	}
}

// newClient returns one with the network's root file, that has since seen the chain's newest checkpoint.
func newClient(t *testing.T, n *peertest.Network) *fetch.Fetcher {
	endpoint := transport.New(n.Socket(), transport.Config{})
	f := fetch.New(fetch.Config{Root: n.Root, Endpoint: endpoint, Verifier: n.Chain})
	t.Cleanup(func() {
		f.Close()
		endpoint.Close()
	})
	if err := f.Advance(n.Chain.Root(n.Root.ShardBits).Anchor()); err != nil {
		t.Fatal(err)
	}
	return f
}

// wantFirstBlocks reads every item of the first blocks: by a search, and as an audit does.
func wantFirstBlocks(t *testing.T, n *peertest.Network) {
	t.Helper()
	f := newClient(t, n)
	for block := uint64(1); block <= firstBlocks; block++ {
		for _, key := range n.Chain.Keys(block) {
			ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
			got, err := f.Get(ctx, fetch.Want{Key: key})
			if err == nil {
				_, err = f.From(ctx, got.From, fetch.Want{Key: key, Upkeep: true})
			}
			if err == nil {
				_, err = n.Root.Anchor().VerifyPortable(got.Header.Portable())
			}
			if cancel(); err != nil {
				t.Fatalf("%v of block %d: %v", key, block, err)
			}
		}
	}
}

// replaceAll has newcomers take the place of the live peers, by repair alone.
func replaceAll(t *testing.T, n *peertest.Network) {
	t.Helper()
	old := n.Live()
	renewRoot(n, old...)
	var fresh []*peertest.Node
	for range item.Copies {
		fresh = append(fresh, n.Join())
	}
	for _, node := range old {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
		err := node.Peer.Retire(ctx)
		if cancel(); err != nil {
			t.Fatalf("peer %d has not handed its items over: %v", node.Index, err)
		}
		n.Kill(node)
	}
	// What the newcomers need must be on their disks.
	n.Kill(fresh...)
	for _, node := range fresh {
		node.Disk = node.Disk.PowerLoss(nil)
	}
	renewRoot(n, fresh...)
	n.Start(fresh...)
	time.Sleep(time.Minute)
}

func TestBlocksStayProvableThoughNobodyHasTheEndOfTheirEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 5, ShardBits: 2, Blocks: firstBlocks, Locators: 1})
		away := slices.Clone(n.Nodes)
		n.Kill(away...)
		n.Chain.Grow(3 * history.EpochSize)
		// These peers learn of the newest checkpoint alone.
		var others []*peertest.Node
		for range 5 {
			others = append(others, n.Join())
		}
		n.Kill(others...)
		renewRoot(n, others...)
		n.Start(others...)
		if err := n.Publish(t.Context(), n.Chain.Size()-1, n.Chain.Size()-1); err != nil {
			t.Fatal(err)
		}
		n.Start(away...)
		time.Sleep(2 * time.Minute)
		for _, node := range away {
			if size := node.Peer.Stats().LogSize; size != n.Chain.Size() {
				t.Fatalf("peer %d is at size %d", node.Index, size)
			}
		}
		wantFirstBlocks(t, n)
		replaceAll(t, n)
		wantFirstBlocks(t, n)
	})
}

func TestPeersServeAndRepairUnderAPinThatNoneOfThemHasReached(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 2, Peers: 5, ShardBits: 2, Blocks: firstBlocks, Locators: 1})
		n.Kill(n.Nodes...)
		n.Chain.Grow(3 * history.EpochSize)
		renewRoot(n, n.Nodes...)
		n.Start(n.Nodes...)
		time.Sleep(time.Minute)
		wantFirstBlocks(t, n)
		replaceAll(t, n)
		wantFirstBlocks(t, n)
	})
}

func TestOlderHoldersServeAClientThatHasMovedOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 8, Blocks: firstBlocks})
		n.Chain.Grow(firstBlocks)
		wantFirstBlocks(t, n)
	})
}

// loseHashes restarts the live peers with no history but the chain's newest checkpoint, and what every log has with that.
func loseHashes(t *testing.T, n *peertest.Network) {
	t.Helper()
	nodes := n.Live()
	n.Kill(nodes...)
	n.Chain.Grow(3 * history.EpochSize)
	for _, node := range nodes {
		files, err := disk.List(node.Disk)
		for name := range files {
			if strings.HasPrefix(name, "history.") {
				err = errors.Join(err, node.Disk.Remove(name))
			}
		}
		log := historydisk.Open(n.Root, node.Disk)
		if err := errors.Join(err, log.Pull(t.Context(), n.Chain), log.Sync()); err != nil {
			t.Fatal(err)
		}
	}
	n.Start(nodes...)
	time.Sleep(15 * time.Minute)
}

func TestPeersPutALostEpochTogetherFromTheirItems(t *testing.T) {
	for name, later := range map[string]int{"as far as the pin": 0, "whole": history.EpochSize} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := peertest.New(t, peertest.Options{Seed: 4, Peers: 14, Blocks: firstBlocks, BundleSize: 200, Locators: 1, Configure: peertest.WithoutMirrors})
				if later > 0 {
					n.Chain.Grow(later)
					if err := n.Publish(t.Context(), firstBlocks+1, n.Chain.Size()-1); err != nil {
						t.Fatal(err)
					}
					renewRoot(n, n.Nodes...)
				}
				loseHashes(t, n)
				wantFirstBlocks(t, n)
			})
		})
	}
}
