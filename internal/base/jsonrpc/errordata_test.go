package jsonrpc

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
)

func TestALongErrorIsPaidForOrDroppedUntilItsTurn(t *testing.T) {
	for _, size := range []int{maxKept / 2, 2 * maxKept} {
		synctest.Test(t, func(t *testing.T) {
			shared, data, runs, held := budget.New(2, 256<<20), strings.Repeat("d", size), 0, 0
			s := &Server{Budget: shared, Window: 4, Timeout: time.Minute, Methods: Methods{
				"slow": func(context.Context, Params) (any, error) {
					time.Sleep(time.Second)
					held = shared.Load().Held
					return 1, nil
				},
				"fail": func(ctx context.Context, _ Params) (any, error) {
					if err := budget.From(ctx).Take(size); err != nil {
						return nil, err
					}
					runs++
					return nil, &Error{Code: 3, Data: data}
				},
			}}
			batch := `[{"jsonrpc":"2.0","id":1,"method":"slow"},{"jsonrpc":"2.0","id":2,"method":"fail"}]`
			request, response := httptest.NewRequest(http.MethodPost, "http://127.0.0.1/", strings.NewReader(batch)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/json")
			if s.ServeHTTP(response, request); !strings.Contains(response.Body.String(), data) {
				t.Errorf("%d bytes: got %.300s", size, response.Body)
			} else if runs == 1 && held < size {
				t.Errorf("%d bytes waited, and %d were paid for", size, held)
			}
		})
	}
}
