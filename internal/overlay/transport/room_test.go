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
