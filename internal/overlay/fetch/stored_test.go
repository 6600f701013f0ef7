package fetch_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// pastTheRoot returns a world whose root file covers block 0, and not block 1. No peer holds block 1 yet.
func pastTheRoot(t *testing.T) *world {
	w := newWorld(t, delayed(10*time.Millisecond), 100, listItem(0, 10), listItem(1, 2000, someBlobs(3)...))
	root := historytest.NewBuilder(sha256.Sum256(w.items[0].Parts[0].Data)).Root(w.root.ShardBits)
	root.Hosts, root.Bootstrap, w.root = w.root.Hosts, w.root.Bootstrap, root
	w.place(0, w.ranked(0)[:item.Copies])
	return w
}

// offersAndStalls keeps a search going to its deadline.
func offersAndStalls(ctx context.Context, q wire.Read, _ []byte) []byte {
	if !q.Probe && q.Describe == 0 {
		<-ctx.Done()
	}
	return wire.Answer{Status: wire.StatusOffer, Offer: wire.Offer{Speed: 1 << 20, Sizes: []int{100}}}.Encode()
}

func TestAnItemThatIsStoredDuringItsSearchIsFound(t *testing.T) {
	for name, kind := range map[string]item.Kind{"a block": item.Bundle, "a hash": item.Locator} {
		for _, stored := range []time.Duration{500 * time.Millisecond, 2 * time.Second, 4 * time.Second} {
			for _, warm := range []bool{false, true} {
				synctest.Test(t, func(t *testing.T) {
					w := pastTheRoot(t)
					c, key := w.client(), item.BundleKey(1)
					if warm {
						w.mustGet(c, 0, 0)
						time.Sleep(5 * time.Second)
					}
					if kind == item.Locator {
						key = w.locator(1)
						w.items[1].Key, w.items[1].Parts = key, w.items[1].Parts[:1]
						w.rankedFor(key)[9].ep.Close()
					} else {
						w.rankedFor(key)[9].behave(offersAndStalls)
					}
					defer time.AfterFunc(stored, func() { w.place(1, w.rankedFor(key)[:item.Copies]) }).Stop()
					ctx, cancel := context.WithTimeout(t.Context(), stored+5*time.Second)
					defer cancel()
					if _, err := c.Get(ctx, fetch.Want{Key: key, Parts: 1}); err != nil {
						t.Errorf("%s that is stored after %v, warm %t: %v", name, stored, warm, err)
					}
				})
			}
		}
	}
}

func TestACheckpointThatComesDuringASearchTakesItBeyondTheRegion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := pastTheRoot(t)
		ranked, c := w.ranked(1), w.client()
		for _, p := range ranked[1:12] { // too many for an early verdict
			p.ep.Close()
		}
		for _, p := range w.peers {
			c.Table().Add(p.Contact)
		}
		w.place(1, ranked[70:71])
		defer time.AfterFunc(2*time.Second, func() { _ = c.Advance(w.log.Anchor()) }).Stop()
		if err := refusalAfter(t, c, item.BundleKey(1), 10*time.Second); err != nil {
			t.Error(err)
		}
	})
}

func TestUnknownHashesStayCheap(t *testing.T) {
	for name, c := range map[string]struct {
		hashes, dead, maxReads int
		within                 time.Duration
	}{
		"where all answer":        {1, 0, 50, time.Second},
		"beside a dead peer":      {1, 1, 110, 10 * time.Second},
		"many beside a dead peer": {200, 1, 50, 10 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, client := warmClient(t)
			var reads atomic.Int64
			w.each(func(p *testPeer) {
				p.behave(func(_ context.Context, _ wire.Read, honest []byte) []byte {
					reads.Add(1)
					return honest
				})
			})
			for _, p := range w.rankedFor(unknownHash)[:c.dead] {
				p.ep.Close()
			}
			start := time.Now()
			var searches sync.WaitGroup
			for range c.hashes {
				searches.Go(func() {
					if err := refusalAfter(t, client, unknownHash, 10*time.Second); !errors.Is(err, fetch.ErrNotFound) {
						t.Errorf("%s: %v", name, err)
					}
				})
			}
			searches.Wait()
			each, took := int(reads.Load())/c.hashes, time.Since(start)
			t.Logf("%s: %d reads for each, in %v", name, each, took)
			if each > c.maxReads || took > c.within {
				t.Errorf("%s: want at most %d reads, in %v", name, c.maxReads, c.within)
			}
		})
	}
}
