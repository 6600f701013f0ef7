package light_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/lab/netsim"
)

// besideADeadPeer returns a way to post to a gateway whose every poll draws a dead peer.
func (w world) besideADeadPeer(t *testing.T, timeout time.Duration) func(body, accept string) string {
	w.sim.SetModel(netsim.LAN())
	w.Root.Bootstrap = w.Root.Bootstrap[:2]
	w.Peers[1].Stop()
	h := gateway.New(gateway.Config{Backend: w.client, Checkpoint: w.client.Checkpoint, Timeout: timeout})
	return func(body, accept string) string {
		r, reply := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/", strings.NewReader(body)), httptest.NewRecorder()
		r.Header = http.Header{"Content-Type": {"application/json"}, "Accept": {accept}}
		h.ServeHTTP(reply, r)
		return reply.Body.String()
	}
}

func TestABatchWaitsOnceForADeadPeer(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		const call, limit = `{"jsonrpc":"2.0","id":1,"method":"eth_blockNumber"}`, 3 * time.Second
		post, start := w.besideADeadPeer(t, limit), time.Now()
		reply := post("["+strings.Repeat(call+",", 899)+call+"]", "*/*")
		if answered := strings.Count(reply, `"result"`); answered != 900 || time.Since(start) > limit/4 {
			t.Errorf("%d of 900 were answered, in %v", answered, time.Since(start))
		}
	})
}

func TestACheckpointComesWithinItsCallersTime(t *testing.T) {
	onWAN(t, func(t *testing.T, w world) {
		post, start := w.besideADeadPeer(t, gateway.DefaultTimeout), time.Now()
		reply := post(`{"jsonrpc":"2.0","id":1,"method":"tracewell_getCheckpoint"}`, "application/json;timeout=1000")
		if !strings.Contains(reply, `"result"`) || time.Since(start) > time.Second/4 {
			t.Errorf("got %s after %v", reply, time.Since(start))
		}
	})
}
