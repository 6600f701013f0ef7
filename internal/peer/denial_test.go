package peer_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestAStoredHashIsNotDeniedWhileTheNetworkRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 32})
		time.Sleep(time.Minute)
		key, unknown := n.Chain.Keys(5)[1], item.LocatorKey([32]byte{1})
		var holders, others []*peertest.Node
		for _, node := range n.Nodes {
			if node.Peer.Has(key) {
				holders = append(holders, node)
			} else {
				others = append(others, node)
			}
		}
		n.Kill(n.Live()...)
		n.Start(others[:len(others)-4]...)
		for range 4 {
			if err := n.AskAsNewClient(key, 8*time.Second); !errors.Is(err, fetch.ErrUnavailable) {
				t.Errorf("while its holders are down: %v", err)
			}
		}
		n.Start(append(holders, others[len(others)-4:]...)...)
		time.Sleep(15 * time.Second)
		start := time.Now()
		if err := n.AskAsNewClient(unknown, 8*time.Second); !errors.Is(err, fetch.ErrNotFound) || time.Since(start) > 3*time.Second {
			t.Errorf("an unknown hash, after %v: %v", time.Since(start), err)
		}
	})
}

func TestAnOwnerWithAnEmptyDiskDeniesNothingUntilItHasCaughtUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 2})
		time.Sleep(time.Minute)
		key := n.Chain.Keys(5)[1]
		owner := n.Nearest(key)[0]
		n.Kill(owner)
		owner.Disk = disktest.NewMem()
		n.Start(owner)
		endpoint := transport.New(n.Socket(), transport.Config{})
		defer endpoint.Close()
		for start := time.Now(); !owner.Peer.Has(key); time.Sleep(50 * time.Millisecond) {
			reply, err := endpoint.Do(t.Context(), owner.Contact, transport.Ask{Body: wire.Read{Key: key, To: 1}.Encode(), Limit: 1 << 16})
			if a, _, _ := wire.CutAnswer(reply.Body); err == nil && a.Status == wire.StatusNotHere && !a.Unsure {
				t.Fatalf("it denied the item after %v", time.Since(start))
			} else if time.Since(start) > 5*time.Minute {
				t.Fatal("it never got the item")
			}
		}
	})
}

// The holders are down, and the others are back with empty disks.
func TestPeersWithNoHistoryDenyNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3})
		n.Kill(n.Live()...)
		for _, node := range n.Nodes {
			node.Disk = disktest.NewMem()
		}
		n.Start(n.Nodes...)
		time.Sleep(3 * time.Minute)
		if size := n.Nodes[0].Peer.Stats().LogSize; size > 0 {
			t.Fatalf("a peer has a history of %d blocks", size)
		}
		if err := n.AskAsNewClient(n.Chain.Keys(5)[1], 8*time.Second); !errors.Is(err, fetch.ErrUnavailable) {
			t.Errorf("a stored hash: %v", err)
		}
	})
}

func TestSurvivorsDenyNothingWhoseHoldersAreAllDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks = 32
		n := peertest.New(t, peertest.Options{Seed: 3, Blocks: blocks, Configure: peertest.WithoutMirrors})
		time.Sleep(30 * time.Second)
		n.Kill(n.Nodes[3:]...)
		holders := n.Sweep()
		var away []item.Key
		for block := range uint64(blocks) {
			keys := n.Chain.Keys(1 + block)
			for _, key := range keys[1:] {
				if len(holders[keys[0]])+len(holders[key]) == 0 { // a locator can be rebuilt from its bundle
					away = append(away, key)
				}
			}
		}
		if len(away) == 0 {
			t.Fatal("the survivors have every locator")
		}
		for i, start := 0, time.Now(); time.Since(start) < 8*time.Minute; i++ {
			if err := n.AskAsNewClient(away[i%len(away)], 4*time.Second); !errors.Is(err, fetch.ErrUnavailable) {
				t.Fatalf("after %v: %v", time.Since(start), err)
			}
		}
	})
}

func TestAFullPeerThatSurvivesIsNotTakenForAHolder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var full *peertest.Node
		n := peertest.New(t, peertest.Options{Seed: 3, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if cfg.NoMirrors = true; node == full {
				cfg.Capacity = 40 << 20
			}
		}})
		key := n.Chain.Keys(5)[1]
		full = n.Nearest(key)[3]
		n.Kill(full)
		full.Disk = disktest.NewMem()
		if err := disk.Replace(full.Disk, "ballast", make([]byte, 40<<20)); err != nil {
			t.Fatal(err)
		}
		n.Start(full)
		if time.Sleep(75 * time.Second); full.Peer.Has(key) {
			t.Fatal("the full peer has the locator")
		}
		n.KillHolders(key)
		endpoint := transport.New(n.Socket(), transport.Config{})
		defer endpoint.Close()
		time.Sleep(time.Minute)
		deniers := 0
		for _, node := range n.Live() {
			reply, err := endpoint.Do(t.Context(), node.Contact, transport.Ask{Body: wire.Read{Key: key, To: 1}.Encode(), Limit: 1 << 16})
			if a, _, _ := wire.CutAnswer(reply.Body); err == nil && a.Status == wire.StatusNotHere && !a.Unsure {
				deniers++
			}
		}
		if deniers > len(n.Live())/4 { // a far peer pings the holders only every 3 minutes
			t.Errorf("%d of %d survivors deny it", deniers, len(n.Live()))
		}
		for start := time.Now(); time.Since(start) < time.Minute; time.Sleep(time.Second) {
			if err := n.AskAsNewClient(key, 3*time.Second); errors.Is(err, fetch.ErrNotFound) {
				t.Fatalf("after a minute and %v: %v", time.Since(start), err)
			}
		}
	})
}
