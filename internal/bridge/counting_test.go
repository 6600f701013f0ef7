package bridge_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestAWipedPeersHostCountsOnce(t *testing.T) {
	simulate(t, layout{peers: 4, blocks: 3}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 3})
		time.Sleep(30 * time.Second)
		n.stopPeer(3)
		time.Sleep(10 * time.Minute)
		n.disks[3] = disktest.NewMem()
		n.configure = func(_ int, cfg *peer.Config) { cfg.Key = peerKey(9) }
		n.startPeer(3)
		if err := r.wait(3 * time.Minute); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("with four hosts: %v, and %d blocks stored", err, len(r.stored()))
		}
	})
}

func TestAPeerThatHasLeftIsNotOneOfTheFive(t *testing.T) {
	simulate(t, layout{peers: 5, blocks: 3}, func(t *testing.T, n *network) {
		n.stopPeer(4)
		r := n.bridge(setup{To: 3})
		time.Sleep(30 * time.Second)
		n.stopPeer(3)
		time.Sleep(10 * time.Minute)
		n.startPeer(4)
		if err := r.wait(3 * time.Minute); !errors.Is(err, errRunning) || len(r.stored()) > 0 {
			t.Fatalf("with four hosts: %v, and %d blocks stored", err, len(r.stored()))
		}
		n.startPeer(3)
		if err := r.wait(3 * time.Minute); err != nil {
			t.Fatal(err)
		}
	})
}

func TestWaitingBlocksAreStoredAfterTwoPeersExchangeAddresses(t *testing.T) {
	simulate(t, layout{peers: 5, blocks: 3}, func(t *testing.T, n *network) {
		n.stopPeer(4)
		r := n.bridge(setup{To: 3})
		time.Sleep(30 * time.Second)
		n.stopPeer(3)
		n.disks[3], n.disks[4] = n.disks[4], n.disks[3]
		n.configure = func(i int, cfg *peer.Config) { cfg.Key = peerKey(3 + 4 - i) }
		n.startPeer(3)
		n.startPeer(4)
		if err := r.wait(10 * time.Minute); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Quorum)
	})
}

func TestLocatorsThatTheSourceLeavesOutAreStored(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 6}, func(t *testing.T, n *network) {
		short := tampered{n.archive, func(block uint64, items []item.Item) ([]item.Item, error) { return items[:1+block%2], nil }}
		if err := n.bridge(setup{To: 6, Source: short}).wait(time.Minute); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
	})
}

// No item of these blocks is long enough to be slow in coming, and with so many shards an offer may hold just one.
func TestPeersThatDripDoNotCountForShortItems(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Millisecond, 250 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			l := layout{
				peers: 30, blocks: 3, blockScale: 0.01, shardBits: 16, model: netsim.Uniform{Path: netsim.Path{Delay: delay}}, age: time.Minute,
				behaviours: slices.Repeat([]workload.Behaviour{workload.Drip}, 15),
			}
			simulate(t, l, func(_ *testing.T, n *network) {
				n.load(3 * time.Minute)
				n.wantHosts("honest copies", n.copies(), n.all(), item.Copies)
			})
		})
	}
}
