package bridge_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func (n *network) stopAll() {
	for i := range n.peers {
		n.stopPeer(i)
	}
}

func (n *network) startAll() {
	for i := range n.peers {
		n.startPeer(i)
	}
}

// backUp copies the peers' disks, and returns a function that starts them all from those copies.
func (n *network) backUp() (restore func()) {
	var copies []*disktest.Mem
	for _, d := range n.disks {
		copies = append(copies, d.Clone())
	}
	return func() {
		n.stopAll()
		n.disks = copies
		n.startAll()
	}
}

func TestABridgeOverSettledBlocksEndsOnlyOnceTheyAreThere(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 10}, func(t *testing.T, n *network) {
		restore, folder := n.backUp(), disktest.NewMem()
		if err := n.bridge(setup{FS: folder, To: 10}).wait(time.Minute); err != nil {
			t.Fatal(err)
		}
		n.stopAll()
		r := n.bridge(setup{FS: folder, From: 4, To: 6})
		if err := r.wait(2 * time.Minute); !errors.Is(err, errRunning) {
			t.Fatalf("with no peer, the bridge ended with %v", err)
		}
		restore()
		if err := r.wait(3 * time.Minute); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("copies", n.copies(), blockset.Of(blockset.Through(4, 6)), item.Quorum)
		if r.receipts[item.BundleKey(7)] != nil {
			t.Error("a block outside the range was offered")
		}
	})
}

// With so many shards, no count shows that one has lost its locators.
func TestABridgeOverALostBlockBringsBackOtherBlocksLocators(t *testing.T) {
	const sharding = item.Sharding(16)
	simulate(t, layout{peers: 8, blocks: 6, shardBits: uint8(sharding)}, func(t *testing.T, n *network) {
		folder := disktest.NewMem()
		if err := n.bridge(setup{FS: folder, To: 6}).wait(time.Minute); err != nil {
			t.Fatal(err)
		}
		n.stopAll()
		bundles, locators := fmt.Sprintf("bundles-%06x.", sharding.Of(item.BundleKey(2))), fmt.Sprintf("locators-%06x.", sharding.Of(n.keys(5)[1]))
		for _, d := range n.disks {
			for name := range must(disk.List(d)) {
				if strings.HasPrefix(name, bundles) || strings.HasPrefix(name, locators) {
					must(0, d.Remove(name))
				}
			}
		}
		n.startAll()
		if err := n.bridge(setup{FS: folder, To: 6}).wait(3 * time.Minute); err != nil {
			t.Fatal(err)
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Quorum)
	})
}

func TestPeersThatAreAllRestoredAreRefilledOnAStillChain(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 10}, func(t *testing.T, n *network) {
		r := n.bridge(setup{})
		time.Sleep(20 * time.Second)
		restore := n.backUp()
		if err := n.archive.Mine(5); err != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Second)
		restore()
		time.Sleep(3 * time.Minute)
		r.stop()
		n.wantHosts("copies", n.copies(), blockset.Of(blockset.Through(1, 15)), item.Copies)
	})
}

func TestABridgeFindsPeersThatHaveAllTradedAddresses(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 3}, func(t *testing.T, n *network) {
		r := n.bridge(setup{})
		time.Sleep(20 * time.Second)
		n.stopAll()
		n.configure = func(i int, cfg *peer.Config) {
			next := (i + 1) % len(n.peers)
			cfg.Key, cfg.FS = peerKey(next), n.disks[next]
		}
		n.startAll()
		if err := n.archive.Mine(1); err != nil {
			t.Fatal(err)
		}
		r.until(t, 4, 3*time.Minute)
	})
}

func TestARestartedBridgeFindsPeersThatHaveAllMoved(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: 3}, func(t *testing.T, n *network) {
		folder := disktest.NewMem()
		r := n.bridge(setup{FS: folder})
		time.Sleep(20 * time.Second)
		r.stop()
		n.stopAll()
		root := *n.root
		root.Bootstrap, n.root = []string{n.addr(100).String(), n.addr(101).String()}, &root
		n.configure = func(i int, cfg *peer.Config) {
			cfg.Conn.Close()
			cfg.Conn = must(n.sim.Listen(n.addr(100+i), netsim.Peer))
		}
		n.startAll()
		if err := n.archive.Mine(1); err != nil {
			t.Fatal(err)
		}
		n.bridge(setup{FS: folder}).until(t, 4, 3*time.Minute)
	})
}

// A halting source takes as long as it is told over a block, and says nothing at all while it is silent.
type halting struct {
	bridge.Source
	takes  map[uint64]time.Duration
	silent atomic.Bool
}

func (s *halting) Checkpoint(ctx context.Context) ([]byte, error) {
	if s.silent.Load() {
		return nil, errors.Join(beat.Sleep(ctx, time.Minute), errors.New("silence"))
	}
	return s.Source.Checkpoint(ctx)
}

func (s *halting) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	if err := beat.Sleep(ctx, s.takes[block]); err != nil {
		return nil, err
	}
	return s.Source.Items(ctx, block)
}

func TestABlockThatIsSlowToReadIsStoredAndHoldsUpNoOther(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 3}, func(t *testing.T, n *network) {
		r := n.bridge(setup{Source: &halting{Source: n.archive, takes: map[uint64]time.Duration{4: 7 * time.Minute}}})
		r.until(t, 3, time.Minute)
		if err := n.archive.Mine(2); err != nil {
			t.Fatal(err)
		}
		r.until(t, 5, 15*time.Second)
		time.Sleep(7 * time.Minute)
		r.until(t, 4, 15*time.Second)
	})
}

func TestASilentSourceIsNoticedInTime(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 3}, func(t *testing.T, n *network) {
		source := &halting{Source: n.archive, takes: map[uint64]time.Duration{2: time.Hour}}
		running := []*run{n.bridge(setup{Source: source, From: 3}), n.bridge(setup{Source: source, To: 3})}
		time.Sleep(time.Minute)
		want := func(silent bool) {
			for i, r := range running {
				if s := r.Status(); (s.State == bridge.NoSource) != silent {
					t.Errorf("bridge %d says %s: %s", i, s.State, s.Advice)
				}
			}
		}
		want(false)
		source.silent.Store(true)
		time.Sleep(31 * time.Second)
		want(true)
		if err := n.bridge(setup{Source: source}).wait(11 * time.Second); err == nil || errors.Is(err, errRunning) {
			t.Errorf("a first start: %v", err)
		}
	})
}
