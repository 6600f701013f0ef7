package bridge_test

import (
	"context"
	"maps"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A delayed source says how long each read of a block takes.
type delayed struct {
	bridge.Source
	takes func(block uint64) time.Duration
}

func (s delayed) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	if err := beat.Sleep(ctx, s.takes(block)); err != nil {
		return nil, err
	}
	return s.Source.Items(ctx, block)
}

func TestALostBlockIsPublishedAgainWhileTheChainIsReadForLocators(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 5, shardBits: 4}, func(t *testing.T, n *network) {
		var readsOfFirst atomic.Int32
		n.bridge(setup{Source: delayed{n.archive, func(block uint64) time.Duration {
			if block == 1 && readsOfFirst.Add(1) > 1 {
				return time.Hour
			}
			return 0
		}}})
		time.Sleep(20 * time.Second)
		for _, block := range []uint64{3, 4} {
			key, loss := n.fileOf("bundles", item.BundleKey(block))
			n.harmAll(loss)
			if time.Sleep(3 * time.Minute); len(n.copies()[key]) < item.Quorum || readsOfFirst.Load() < 2 {
				t.Fatalf("block %d has %d copies, and block 1 was asked for %d times", block, len(n.copies()[key]), readsOfFirst.Load())
			}
		}
	})
}

func TestBlocksFromASlowSourceAreStoredAsTheyCome(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 130}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: 110, Source: delayed{n.archive, func(uint64) time.Duration { return 20 * time.Second }}})
		if time.Sleep(55 * time.Second); r.Status().Stored == 0 {
			t.Errorf("some blocks have come, and the status is %+v", r.Status())
		}
	})
}

func TestHealthSaysThatTheSourceIsSlow(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 3}, func(t *testing.T, n *network) {
		r := n.bridge(setup{Source: delayed{n.archive, func(uint64) time.Duration { return 3 * time.Minute }}})
		if time.Sleep(2 * time.Minute); r.Status().State != bridge.Slow {
			t.Errorf("while nothing comes, the status is %+v", r.Status())
		}
		if time.Sleep(10 * time.Minute); r.Status().State != bridge.UpToDate {
			t.Errorf("in the end, the status is %+v", r.Status())
		}
	})
}

// Holders that have lost a block may have lost any locator, however soon that follows the last loss.
func TestHoldersThatLoseBlocksTwiceGetAllTheirLocatorsTwice(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 5, blockScale: 0.03, shardBits: 4}, func(_ *testing.T, n *network) {
		r := n.bridge(setup{})
		time.Sleep(20 * time.Second)
		for _, block := range []uint64{3, 4} {
			r.mu.Lock()
			clear(r.receipts)
			r.mu.Unlock()
			_, loss := n.fileOf("bundles", item.BundleKey(block))
			n.harmAll(loss)
			time.Sleep(3 * time.Minute)
			r.mu.Lock()
			signed := maps.Clone(r.receipts)
			r.mu.Unlock()
			for other := range n.all().Values() {
				for _, key := range n.keys(other)[1:] {
					if signed[key] == nil {
						n.tb.Fatalf("after the loss of block %d, %v was not offered", block, key)
					}
				}
			}
		}
	})
}
