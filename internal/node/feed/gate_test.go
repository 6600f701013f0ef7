package feed

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/proof/history/historytest"
)

func knock(t *testing.T, feed http.Handler, pass, method, path string, body any) int {
	r, w := httptest.NewRequestWithContext(t.Context(), method, feedPath+path, strings.NewReader(string(must(json.Marshal(body))))), httptest.NewRecorder()
	r.Header.Set(passHeader, pass)
	feed.ServeHTTP(w, r)
	return w.Code
}

func TestAnAttesterReadsBlocksWhileStrangersFillTheirQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := historytest.Attesters(1)
		public := keys[0].Public().(ed25519.PublicKey)
		a := NewServer(Config{Node: madeUp{}, Attesters: []ed25519.PublicKey{public}})
		done := make(chan struct{})
		defer close(done)
		for range maxWaiting {
			go func() {
				_, _ = a.gate.strangers.build(t.Context(), func() ([]byte, error) { <-done; return nil, nil })
			}()
		}
		synctest.Wait()
		forged := fmt.Sprintf("%x%0128x", []byte(public), 0)
		for pass, want := range map[string]int{"": http.StatusServiceUnavailable, forged: http.StatusServiceUnavailable, Pass(keys[0]): http.StatusOK} {
			if got := knock(t, a.Handler(), pass, http.MethodGet, "items/1", nil); got != want {
				t.Errorf("with the pass %q, the status is %d", pass, got)
			}
		}
	})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
