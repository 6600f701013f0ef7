package jsonrpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestARefusalDoesNotWaitForItsMethodToEnd(t *testing.T) {
	for _, calls := range []int{1, 100} {
		synctest.Test(t, func(t *testing.T) {
			s, w, start := testServer(), httptest.NewRecorder(), time.Now()
			s.Methods["linger"] = func(ctx context.Context, _ Params) (any, error) {
				<-ctx.Done()
				time.Sleep(3 * time.Second)
				return nil, ctx.Err()
			}
			s.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/", strings.NewReader(batchOf(calls, request("linger", "[]")))))
			if took := time.Since(start); took > s.Timeout+time.Second/2 || strings.Count(w.Body.String(), "this server is busy") != calls {
				t.Errorf("%d calls got %.100s after %v", calls, w.Body, took)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestTheTimeoutCountsFromARequestsArrival(t *testing.T) {
	for _, waited := range []time.Duration{3 * time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			s, w, start := testServer(), httptest.NewRecorder(), time.Now()
			ctx := WithVisit(t.Context(), &Visit{Arrival: start.Add(-waited)})
			s.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", strings.NewReader(request("wait", "[]"))))
			if took, left := time.Since(start), max(s.Timeout-waited, 0); took < left/3 || took > left+time.Second/2 || !strings.Contains(w.Body.String(), "late") {
				t.Errorf("after a wait of %v it got %s in %v", waited, w.Body, took)
			}
		})
	}
}
