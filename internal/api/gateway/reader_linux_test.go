package gateway_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

// The sockets are real, since it is the caller's system that hides its reads.
func TestAProgramThatReadsSlowlyFromAFastLineGetsItsWholeAnswer(t *testing.T) {
	longtest.Skip(t)
	const held, length, timeout = 60 << 20, 16 << 20, 5 * time.Second
	large := func(ctx context.Context, _ jsonrpc.Params) (any, error) {
		return jsonrpc.Stream(func(_ context.Context, w io.Writer) error {
			_, err := io.WriteString(w, strings.Repeat("1", length))
			return err
		}), budget.From(ctx).Take(held)
	}
	for name, perSecond := range map[string]int64{"control": 500_000, "slow": 10_000} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l, err := net.Listen("tcp", "127.0.0.1:0")
			must(t, err)
			b := budget.New(2, 208<<20)
			var tasks sync.WaitGroup
			t.Cleanup(tasks.Wait)
			tasks.Go(func() {
				if err := gateway.Serve(t.Context(), l, &jsonrpc.Server{Methods: jsonrpc.Methods{"large": large}, Budget: b, Timeout: timeout, Window: 16}); err != nil {
					t.Error(err)
				}
			})
			r, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+l.Addr().String(), strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"large"}`))
			must(t, err)
			response, err := (&http.Transport{DisableCompression: true}).RoundTrip(r)
			must(t, err)
			defer response.Body.Close()

			end := time.Now().Add(timeout)
			for range 4 { // heavy requests, which do not all fit
				tasks.Go(func() {
					_, other := b.Start(t.Context(), "", end)
					defer other.End()
					if other.Take(held) == nil {
						time.Sleep(time.Until(end))
					}
				})
			}
			var early int64
			for ; time.Now().Before(end) && err == nil; time.Sleep(100 * time.Millisecond) {
				var n int64
				n, err = io.CopyN(io.Discard, response.Body, perSecond/10)
				early += n
			}
			rest, restErr := io.Copy(io.Discard, response.Body)
			if err := errors.Join(err, restErr); err != nil || early+rest < length {
				t.Errorf("read at %d bytes a second, the answer broke off after %d of %d: %v", perSecond, early+rest, length, err)
			}
		})
	}
}
