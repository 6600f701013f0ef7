package census_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

func TestASlowLastHolderWhoseLineARescueFillsHasLostNothing(t *testing.T) {
	for _, line := range []struct {
		bits          int64
		blocks, fails int
	}{{100_000, 32, 0}, {500_000, 128, 1}, {1_000_000, 128, 1}} {
		t.Run(fmt.Sprint(line.bits), func(t *testing.T) {
			t.Parallel()
			lookDuringARescue(t, line.bits, line.blocks, line.fails)
		})
	}
}

// lookDuringARescue allows no loss, and so many failing peers, while five peers copy from a last holder that sends so many bits a second.
func lookDuringARescue(t *testing.T, bits int64, blocks, fails int) {
	synctest.Test(t, func(t *testing.T) {
		var limit int64
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Quorum, ShardBits: 2, Blocks: blocks, BundleSize: 150_000, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.UploadLimit = limit
		}})
		n.Kill(n.Nodes...)
		limit = bits / 8
		n.Start(n.Nodes[0])
		limit = 0
		for range item.Quorum {
			n.Join()
		}
		for range 3 {
			time.Sleep(20 * time.Second)
			if c, text := take(t, newTaker(t, n)); c.Stored.Len() != uint64(blocks) || len(c.Lost) > 0 || c.Failing > fails {
				t.Error(text)
			}
		}
	})
}

func TestSlowPeersThatOthersAreAuditingAreNotFailing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var limit int64
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 7, ShardBits: 1, Blocks: 8, BundleSize: 150_000, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.UploadLimit = limit
		}})
		n.Kill(n.Nodes[:3]...)
		limit = 100_000 / 8
		n.Start(n.Nodes[:3]...)
		for range 10 {
			time.Sleep(5 * time.Second)
			if c, text := take(t, newTaker(t, n)); c.Failing != 0 {
				t.Error(text)
			}
		}
		if c, err := newTaker(t, n).Check(t.Context(), census.Limits{NoIndex: true}); !errors.Is(err, census.ErrUnclear) && (err != nil || len(c.Problems) > 0) {
			t.Errorf("the check gives %+v, %v", c, err)
		}
	})
}

func TestAStallersClaimsHideNoLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var lies bool
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Quorum, ShardBits: 2, Blocks: 8, BundleSize: 150_000, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if lies && node.Index == 0 {
				cfg.UploadLimit = 100_000 / 8
				dishonest.Infect(cfg, dishonest.Config{Behaviour: workload.Stall}).SetLying(true)
			}
		}})
		n.Kill(n.Nodes...)
		lies = true
		n.Start(n.Nodes[0])
		for range item.Quorum {
			n.Join()
		}
		time.Sleep(20 * time.Second)
		if got := kinds(t, newTaker(t, n), census.Limits{Grace: time.Second}); !slices.Contains(got, "scarce") {
			t.Errorf("the problems are %v", got)
		}
		if c, err := newTaker(t, n).TakeForLosses(t.Context(), 9); err != nil || c.Stored.Len()-c.Lost.Len() == 8 {
			t.Errorf("a bridge finds %+v, %v", c, err)
		}
	})
}
