package census_test

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/replica/census"
)

func TestACheckComparesItsSourceWithThePeersByHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 1})
		n.Chain.Grow(7)
		pinned, err := n.Chain.HeaderHashes(t.Context(), 0, 2)
		if err = errors.Join(err, n.Publish(t.Context(), 2, 8)); err != nil {
			t.Fatal(err)
		}
		if got := kinds(t, newTaker(t, n), census.Limits{Final: 9, Source: n.Chain}); len(got) > 0 {
			t.Errorf("with the peers' own source, the problems are %v", got)
		}
		other := historytest.NewBuilder(pinned[0])
		other.Append(pinned[1])
		for _, size := range []uint64{9, 16} { // The longer shares no peak with the peers' checkpoint.
			for other.Size() < size {
				other.Append([32]byte{2, byte(other.Size())})
			}
			if got := kinds(t, newTaker(t, n), census.Limits{Final: size, Source: other}); !slices.Contains(got, "lost") {
				t.Errorf("with another history of %d blocks, the problems are %v", size, got)
			}
		}
	})
}

func TestWhoeverKnowsLessThanRestoredPeersDoesNotVouchForThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		backUp(n)()
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true, Final: 5, Grace: time.Second}); !errors.Is(err, census.ErrUnclear) {
			t.Errorf("%+v, %v", c, err)
		}
	})
}

// The first look finds only that a block is late, which it no longer is at the second.
func TestACheckNeverPassesWithScarceShardsInItsList(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8})
		n.Chain.Grow(1)
		taker, done := newTaker(t, n), make(chan struct{})
		time.AfterFunc(time.Minute, func() {
			defer close(done)
			if err := n.Publish(t.Context(), 9, 9); err != nil {
				t.Error(err)
			}
			n.Kill(n.Some(4)...)
		})
		got := kinds(t, taker, census.Limits{Final: 10, Grace: 5 * time.Minute})
		if <-done; !slices.Contains(got, "scarce") {
			t.Errorf("the problems are %v", got)
		}
	})
}
