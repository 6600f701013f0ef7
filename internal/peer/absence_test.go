package peer_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// So few locators are stored that the patrol finds none lost, which would make the survivors unsure anyway.
func TestAPeerThatWasAwayHidesNoLostHolders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var away *peertest.Node
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 24, Blocks: 1, Locators: 1, Configure: func(node *peertest.Node, cfg *peer.Config) {
			cfg.NoMirrors = node != away // or all would have so short a chain
		}})
		time.Sleep(time.Minute)
		block, key := locatorBesideItsBundle(n, 2)
		away = n.Nearest(key)[0]
		n.Kill(away)
		time.Sleep(time.Minute)
		n.Chain.Grow(int(block - 1))
		if err := n.Publish(t.Context(), block, block); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Minute) // no copy is on its way any more
		loseHolders(n, item.BundleKey(block), key)
		n.Start(away)
		time.Sleep(time.Minute)
		staysUnavailable(t, n, key)

		t.Log("neither a second absence nor a restart of all makes them forget the first")
		n.Kill(away)
		time.Sleep(time.Minute)
		n.Start(away)
		time.Sleep(time.Minute)
		survivors := n.Live()
		n.Kill(survivors...)
		n.Start(survivors...)
		time.Sleep(time.Minute)
		staysUnavailable(t, n, key)
	})
}

func TestRestartsAroundAHarmlessOutageLeaveAnUnknownHashNotFound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 32, Blocks: 1})
		restartInTurn := func() {
			for some := range slices.Chunk(n.Live(), item.Copies) {
				n.Kill(some...)
				time.Sleep(20 * time.Second)
				n.Start(some...)
			}
			time.Sleep(3 * time.Minute)
		}
		time.Sleep(time.Minute)
		restartInTurn()
		for some := range slices.Chunk(n.Nearest(item.BundleKey(1)), 4) {
			n.Kill(some[0])
		}
		loseHolders(n)
		restartInTurn()
		for i := range byte(16) {
			if err := n.AskAsNewClient(item.LocatorKey([32]byte{i << 4}), 8*time.Second); !errors.Is(err, fetch.ErrNotFound) {
				t.Errorf("hash %d: %v", i, err)
			}
		}
	})
}
