package light_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
)

func (w world) newestWithin(t *testing.T, limit time.Duration) (uint64, error) {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return w.client.Newest(ctx)
}

func TestManyCallersAskADeadNetworkLittleForItsNewestBlock(t *testing.T) {
	sentFor := func(callers int) (sent int) {
		onWAN(t, func(t *testing.T, w world) {
			traceOf(t, w.client, query.ByBlock(2), "callTracer")
			for _, p := range w.Peers {
				p.Stop()
			}
			before := w.conn.Stats().SentPackets
			var asking sync.WaitGroup
			for range callers {
				time.Sleep(time.Millisecond)
				asking.Go(func() {
					start := time.Now()
					if _, err := w.newestWithin(t, timeout); !errors.Is(err, query.Unavailable) || time.Since(start) != timeout {
						t.Errorf("got %v after %v", err, time.Since(start))
					}
				})
			}
			asking.Wait()
			sent = int(w.conn.Stats().SentPackets - before)
		})
		return sent
	}
	if few, many := sentFor(10), sentFor(500); many > 2*few {
		t.Errorf("10 callers sent %d packets, and 500 sent %d", few, many)
	}
}

func TestNoCallerIsToldANewestBlockFromBeforeItAsked(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		var asking sync.WaitGroup
		for range 20 {
			must(t, errors.Join(w.Archive.Mine(1), w.Publish()))
			final := w.Archive.Final()
			for range 10 {
				asking.Go(func() { _, _ = w.newestWithin(t, 3*time.Millisecond) }) // gives up, and must fail no other
				time.Sleep(time.Millisecond)
				asking.Go(func() {
					if newest, err := w.newestWithin(t, timeout); err != nil || newest < final {
						t.Errorf("Newest = %d, %v; want at least %d", newest, err, final)
					}
				})
				time.Sleep(2 * time.Millisecond)
			}
		}
		asking.Wait()
	})
}
