package prometheus_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/base/metrics"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/node/follower"
	"github.com/larchain/tracewell/internal/peer/monitor"
)

// promtool tests the rules on made-up series, and cannot tell if a program has no such metric, state or reason.
func TestTheAlertsNameOnlyWhatProgramsGive(t *testing.T) {
	node, err := archive.Open(t.Context(), archive.Config{Blocks: 1, BlockScale: 0.01, StateScale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	w, handler := httptest.NewRecorder(), gateway.New(gateway.Config{Backend: node})
	handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/", strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"debug_traceTransaction"}`)))
	handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost/metrics", nil))
	for _, status := range []metrics.Status{bridge.Status{}, attester.Status{}, follower.Status{}, monitor.Status{}} {
		status.WriteMetrics(w)
	}
	rules, err := os.ReadFile("alerts.yml")
	series := regexp.MustCompile(`(tracewell_\w+)(?:\{(\w+)[=!]~?"([^"]+)")?`).FindAllStringSubmatch(string(rules), -1)
	if err != nil || len(series) == 0 {
		t.Fatal("no rules:", err)
	}
	for _, s := range series {
		for value := range strings.SplitSeq(s[3], "|") {
			want := "\n" + s[1] + "[ {]"
			if value != "" {
				want += s[2] + `="` + value + `"`
			}
			if !regexp.MustCompile(want).Match(w.Body.Bytes()) {
				t.Errorf("no program gives %s %s", s[1], value)
			}
		}
	}
}
