//go:build open

package peer_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The survivors are down for that day too, which only saves the test's time.
func TestAnOutageIsRememberedPastADay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, bundle, locator := shortChain(t)
		loseHolders(n, bundle, locator)
		survivors := n.Live()
		n.Kill(survivors...)
		time.Sleep(25 * time.Hour)
		n.Start(survivors...)
		time.Sleep(2 * time.Minute)
		staysUnavailable(t, n, locator)
	})
}

// Only 6 of 24 hosts have room for the shard. It seldom fails.
func TestTheLossOfFewerThanEightHoldersIsNoticed(t *testing.T) { loseHoldersPastFullPeers(t, 18) }

// So few deaths pass for churn.
func TestTheLossOfFourHoldersIsNoticed(t *testing.T) { loseHoldersPastFullPeers(t, 20) }

// The survivors cannot tell a block that was never stored from one that went with the five.
func TestAnUnknownHashIsNotFoundAfterAnOutageOnAPartOfTheChain(t *testing.T) {
	deniesAfter(t, 32, func(rank int) bool { return rank < item.Quorum })
}

// A farewell counts as silence, so these pass for an outage.
func TestAnUnknownHashIsNotFoundAfterEightRetirements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 15, Blocks: 32, Configure: peertest.WithoutMirrors})
		time.Sleep(time.Minute)
		for _, node := range n.Nodes[len(n.Nodes)-item.Copies:] {
			if err := node.Peer.Retire(t.Context()); err != nil {
				t.Fatal(err)
			}
			n.Kill(node)
		}
		time.Sleep(2 * time.Minute)
		if err := n.AskAsNewClient(item.LocatorKey([32]byte{1}), 8*time.Second); !errors.Is(err, fetch.ErrNotFound) {
			t.Error(err)
		}
	})
}
