//go:build open

package peer_test

import (
	"testing"
	"testing/synctest"
	"time"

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
