package transport_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

func TestAPanicInTheBackgroundEndsOnlyItsCall(t *testing.T) {
	for name, handler := range map[string]transport.HandlerFunc{
		"at a packet": serveContent,
		"in a timer": func(ctx context.Context, req transport.Request) transport.Response {
			time.Sleep(time.Second)
			return serveContent(ctx, req)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			n := netsim.New(link(50, netsim.Path{Delay: 20 * time.Millisecond}), 1)
			to := transport.Contact{ID: start(t, n, serverAddr, transport.Config{Handler: handler}, nil).ID(), Addr: serverAddr}
			var broken atomic.Bool
			client := start(t, n, clientAddr, transport.Config{}, func(packet []byte) []byte {
				if broken.Swap(false) {
					panic("broken")
				}
				return packet
			})
			call := client.Open(t.Context(), to, transport.Ask{Body: sized(1 << 20), Expect: 100})
			broken.Store(true)
			_, err := call.Finish()
			if _, caught := errors.AsType[*panics.Error](err); !caught {
				t.Errorf("%s: got %v", name, err)
			}
			fetchAndCompare(t, client, to, 1<<20)
		})
	}
}
