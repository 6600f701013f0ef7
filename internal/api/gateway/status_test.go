package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
)

// A hashless backend has no transaction, and cannot prove it.
type hashless struct{ query.Backend }

func (hashless) Locate(context.Context, larchain.Hash) (query.Position, error) {
	return query.Position{}, query.RefuseHash("nobody has it")
}

func TestAPendingHashIsTheNetworksFailureOnlyWhereAnIndexShouldDenyIt(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		for noIndex, reason := range map[bool]string{true: "unknown_hash", false: "unavailable"} {
			h, w := gateway.New(gateway.Config{Backend: hashless{p.Archive}, NoIndex: noIndex}), httptest.NewRecorder()
			if got := ask(t, h, `eth_getTransactionReceipt "0x`+strings.Repeat("ab", 32)+`"`).String(); got != "unavailable" {
				t.Errorf("the caller gets %s", got)
			}
			h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost/metrics", nil))
			for _, r := range []string{"unknown_hash", "unavailable"} {
				if want := fmt.Sprintf("refusals_total{reason=%q} %d\n", r, map[string]int{reason: 1}[r]); !strings.Contains(w.Body.String(), want) {
					t.Errorf("the metrics lack %s", want)
				}
			}
		}
	})
}
