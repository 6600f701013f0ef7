//go:build open

package census_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/replica/census"
)

// No check has run since the snapshots were taken.
func TestACheckFailsAfterAllPeersGoBackToYoungSnapshots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		restore := backUp(n)
		n.Chain.Grow(4)
		if err := n.Publish(t.Context(), 9, 12); err != nil {
			t.Fatal(err)
		}
		restore()
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true, MaxAge: 30 * time.Minute}); err == nil && len(c.Problems) == 0 {
			t.Errorf("the check passes with blocks %v of 12", c.Stored)
		}
	})
}

func TestFalseRoomHidesNoFullNetworkBeforeABlockIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if got := kinds(t, newTaker(t, fullButForLiars(t)), limits); !slices.Contains(got, "full") {
			t.Errorf("the problems are %v", got)
		}
	})
}

// The other network has the same attesters, and other shards.
func TestAPeerThatNamesNoNetworkIsNotCountedInAnotherOfItsChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 8, ShardBits: 2, Blocks: 4})
		ours, other := *n.Root, *n.Root
		other.ShardBits++
		log := history.NewLog(&other)
		if err := log.Pull(t.Context(), n.Chain); err != nil {
			t.Fatal(err)
		}
		ours.Bootstrap, n.Root = []string{unmarked(t, n, log), ours.Bootstrap[0]}, &ours
		if c, text := take(t, newTaker(t, n)); c.Peers != 8 {
			t.Error(text)
		}
	})
}

func TestALastHolderWhoseLineARescueFillsIsNotFailing(t *testing.T) {
	lookDuringARescue(t, 500_000, 128, 0)
}
