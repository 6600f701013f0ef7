//go:build open

package gateway_test

import (
	"io"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/base/budget"
)

// No time passes here but for timers, so any wait is for a paused caller's memory.
func TestCallersWhoKeepComingAndNeverReadHoldUpNoTrace(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		site := listen(t, gateway.New(gateway.Config{Backend: p.Archive, Budget: budget.New(2, 48<<20)}))
		defer site.stop()
		long, _ := io.ReadAll(request(t.Context(), `debug_traceBlockByNumber "0x4",{}`).Body)
		user := site.open(t, 1)
		for range 3 {
			var unread []*socket
			for range 200 {
				unread = append(unread, site.open(t, 2))
				unread[len(unread)-1].send(string(long))
			}
			time.Sleep(10 * time.Millisecond)
			began := time.Now()
			if a := user.ask(p.fill(`debug_traceTransaction TX,{"tracer":"callTracer"}`)); a.Error != nil || time.Since(began) > 100*time.Millisecond {
				t.Errorf("a trace took %v: %v", time.Since(began), a.Error)
			}
			for _, s := range unread {
				_ = s.CloseNow()
			}
			time.Sleep(time.Second)
		}
	})
}
