//go:build open

package transport_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A liar's hint can name any address, and a read that expects much is padded.
func TestAnAddressThatNeverAnsweredIsSentLittlePadding(t *testing.T) {
	const hintSize = 19
	sent := func(expect int) (bytes int) {
		synctest.Test(t, func(t *testing.T) {
			_, client, to := farPair(t, func([]byte) []byte { return nil }, nil)
			defer client.Open(t.Context(), to, transport.Ask{Body: sized(220_000), Expect: expect}).Close()
			time.Sleep(roundTrip)
			bytes = int(client.Stats().Sent)
		})
		return bytes
	}
	if plain, padded := sent(0), sent(220_000); padded > plain+3*hintSize {
		t.Errorf("a silent address was sent %d bytes, where a plain ask takes %d", padded, plain)
	}
}

func TestAHostWithNoTokenTakesNoMoreThanItsShareOfPlaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const share = 65
		_, client, to := pair(t, netsim.LAN(), func(ctx context.Context, req transport.Request) transport.Response {
			time.Sleep(30 * time.Second)
			return serveContent(ctx, req)
		})
		var served atomic.Int32
		var wg sync.WaitGroup
		for range 200 {
			wg.Go(func() {
				if _, err := client.Do(t.Context(), to, transport.Ask{Body: sized(1)}); err == nil {
					served.Add(1)
				}
			})
		}
		if wg.Wait(); served.Load() > share {
			t.Errorf("one host took %d places, want %d", served.Load(), share)
		}
	})
}
