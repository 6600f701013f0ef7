package fetch_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestOnlyFetchesThatShareALineAreBulk(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		var blobs []item.Blob
		for i := range 150 {
			blobs = append(blobs, item.NewBlob(fmt.Append(nil, "blob ", i)))
		}
		w := newWorld(t, steady, 12, listItem(0, 1000, blobs...))
		var bulkReads atomic.Int32
		var hasBlobs atomic.Bool
		for _, p := range w.place(0, w.ranked(0)[:8]) {
			p.behave(func(_ context.Context, q wire.Read, honest []byte) []byte {
				if q.Bulk && !q.Probe {
					bulkReads.Add(1)
				}
				if hasBlobs.Load() && (len(q.Have) == 0 || (len(q.Have) == len(blobs)) == q.Probe) {
					t.Errorf("a read names %d blobs; probe: %v", len(q.Have), q.Probe)
				}
				return honest
			})
		}
		c := w.client()
		w.mustGet(c, 0, 0)
		time.Sleep(time.Second) // its last hedges may still be on their way
		hasBlobs.Store(true)
		for range 19 {
			w.mustGet(c, 0, 0)
		}
		if n := bulkReads.Load(); n > 0 {
			t.Errorf("%d reads were bulk, of fetches made one by one", n)
		}
		var fetches sync.WaitGroup
		for range 50 { // three times what the line carries, for a second
			fetches.Go(func() { w.mustGet(c, 0, 0) })
			time.Sleep(20 * time.Millisecond)
		}
		if fetches.Wait(); bulkReads.Load() == 0 {
			t.Error("no read was bulk on a full line")
		}
	})
}

func TestABulkReadGetsNoSparePieces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, steady, 4, listItem(0, 10_000, someBlobs(10)...))
		holder, c := w.place(0, w.peers[:1])[0], w.client()
		for _, bulk := range []bool{false, true} {
			q, before := wire.Read{Key: item.BundleKey(0), To: item.MaxParts, Bulk: bulk}, c.ep.Stats().Received
			reply, err := c.ep.Do(t.Context(), holder.Contact, transport.Ask{Body: q.Encode()})
			if err != nil || !isParts(reply.Body) {
				t.Fatalf("no parts came: %v", err)
			}
			time.Sleep(time.Second)
			// Headers add 3 to 5.5%, and spares 4% more.
			if got := float64(c.ep.Stats().Received-before) / float64(len(reply.Body)); got < 1.06 != bulk {
				t.Errorf("bulk: %v, and %.3f times the reply came", bulk, got)
			}
		}
	})
}

// One peer offers every hash that it is asked for, and sends nothing.
func TestOffersOfUnknownHashesDoNotHoldTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := warmClient(t)
		var asked atomic.Int32
		w.rankedFor(unknownHash)[0].behave(func(ctx context.Context, q wire.Read, honest []byte) []byte {
			if q.Key != unknownHash {
				return honest
			}
			// A fetch begins with a read, so half of those must bring the offer.
			if stalls := asked.Add(1)%2 == 0; !q.Probe && (stalls || q.Describe == 0) {
				_ = late(20*time.Second)(ctx, q, honest)
			}
			return wire.Answer{Status: wire.StatusOffer, Offer: wire.Offer{Speed: 5 << 20, Sizes: []int{400_000}}}.Encode()
		})
		var asks sync.WaitGroup
		defer asks.Wait()
		for range 32 { // as two batches at the gateway
			asks.Go(func() { _ = refusalAfter(t, c, unknownHash, 7500*time.Millisecond) })
		}
		time.Sleep(500 * time.Millisecond)
		if asked.Load() < 32 {
			t.Errorf("the liar was asked only %d times", asked.Load())
		}
		start := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 7500*time.Millisecond)
		defer cancel()
		_, err := c.Get(ctx, fetch.Want{Key: item.BundleKey(0)})
		if err != nil || time.Since(start) > time.Second {
			t.Errorf("a stored block took %v of simulated time: %v", time.Since(start), err)
		}
	})
}
