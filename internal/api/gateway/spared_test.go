package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
)

type slowPeersWithATip struct{ slowPeers }

func (slowPeersWithATip) Newest(context.Context) (uint64, error) { return 5, nil }

func TestAFilterIsMadeInAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := budget.New(1, 1<<30)
		h := New(Config{Backend: query.Cached(slowPeersWithATip{slowPeers{turn: make(chan struct{}, 1)}}), Budget: shared})
		post := func(body string) string {
			ctx, w := budget.WithOverrun(t.Context(), func() bool { return true }), httptest.NewRecorder()
			h.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "http://localhost/", strings.NewReader(body)))
			return w.Body.String()
		}
		var flood sync.WaitGroup
		defer flood.Wait()
		for id := 0; !shared.Overloaded("192.0.2.1/32"); id++ {
			if id == 5000 {
				t.Fatal("no overload began")
			}
			flood.Go(func() { post(receiptCall(id)) })
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		if got := post(`{"jsonrpc":"2.0","id":1,"method":"eth_newBlockFilter"}`); !strings.Contains(got, `"result"`) {
			t.Errorf("got %s", got)
		}
	})
}
