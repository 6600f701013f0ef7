package fetch_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

// mustTrace returns how long a block took, by its hash.
func (w *world) mustTrace(c *client, block uint64) time.Duration {
	start := time.Now()
	if _, err := c.Get(w.t.Context(), fetch.Want{Key: w.locator(block), Parts: 1, Onward: true}); err != nil {
		w.t.Error(err)
	}
	w.mustGet(c, block, passedParts)
	return time.Since(start)
}

// reword has a peer change its answers about locators.
func (p *testPeer) reword(change func(*wire.Answer)) {
	p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
		a, rest, _ := wire.CutAnswer(honest)
		if q.Key.Kind == item.Locator && a.Status == wire.StatusParts {
			change(&a)
		}
		return append(a.Encode(), rest...)
	})
}

// lure has a peer offer any bundle on the best terms, and never send it.
func (p *testPeer) lure() {
	p.behave(func(ctx context.Context, q wire.Read, honest []byte) []byte {
		if q.Key.Kind == item.Locator {
			return honest
		}
		if !q.Probe && q.Describe == 0 {
			<-ctx.Done()
		}
		return wire.Answer{Status: wire.StatusOffer, Offer: wire.Offer{Speed: 1 << 30, Sizes: slices.Repeat([]int{500}, passedParts)}}.Encode()
	})
}

// outsiders returns peers that hold neither a block nor its locator, and are not in the root file.
func (w *world) outsiders(block uint64) []*testPeer {
	return slices.DeleteFunc(w.ranked(block)[8:], func(p *testPeer) bool {
		return slices.Contains(w.rankedFor(w.locator(block))[:8], p) || slices.Contains(w.root.Bootstrap, p.Addr.String())
	})
}

func TestACrowdForOneTransactionIsTurnedAsideBeforeItReachesTheHolders(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		const crowd = 300
		var reads atomic.Int64
		for _, p := range w.ranked(0)[:8] {
			p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
				if q.Key.Kind == item.Bundle && q.Describe > 0 && !q.ForCache {
					reads.Add(1)
				}
				return honest
			})
		}
		var wg sync.WaitGroup
		for range crowd {
			c := w.client()
			wg.Go(func() { w.mustTrace(c, 0) })
			time.Sleep(10 * time.Millisecond)
		}
		if wg.Wait(); reads.Load() > crowd/3 {
			t.Errorf("%d clients sent the holders %d padded reads", crowd, reads.Load())
		}
	})
}

func TestFalseCachesCostOneRoundTripOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		c := w.client()
		w.mustTrace(c, 0)
		time.Sleep(time.Second)
		dead := w.outsiders(1)[:4]
		var turn atomic.Int64
		for _, p := range w.peers {
			p.reword(func(a *wire.Answer) {
				pair := dead[2*turn.Load():]
				a.BlockCaches = []transport.Contact{pair[0].Contact, pair[1].Contact}
			})
		}
		for i, most := range []time.Duration{8 * oneWay, 5 * oneWay} {
			turn.Store(int64(i))
			dead[2*i].ep.Close()
			dead[2*i+1].ep.Close()
			if took := w.mustTrace(c, 1); took > most {
				t.Errorf("trace %d took %v", i, took)
			}
			time.Sleep(10 * time.Second)
		}
	})
}

func TestALocatorsHolderCannotBuryANewClientUnderItsAccomplices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newPassingWorld(t)
		var accomplices []hint.Entry
		for _, p := range w.outsiders(1)[:13] {
			p.lure()
			accomplices = append(accomplices, hint.Entry{Contact: p.Contact, Hint: p.hint})
		}
		for _, p := range w.rankedFor(w.locator(1))[:8] {
			p.reword(func(a *wire.Answer) { a.Shortlist = accomplices })
		}
		// The way, the locator, the way again, the parts, and their transfer.
		if took := w.mustTrace(w.client(), 1); took > 5*2*oneWay {
			t.Errorf("it took %v", took)
		}
	})
}
