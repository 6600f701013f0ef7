package prometheus_test

import (
	"encoding/json"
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

// promtool parses queries, and tests the rules on made-up series. It cannot tell if a program has no such metric, state or reason.
func TestTheAlertsNameOnlyWhatProgramsGive(t *testing.T) {
	rules, err := os.ReadFile("alerts.yml")
	if err != nil || checkSeries(t, served(t), string(rules)) == nil {
		t.Fatal("no rules:", err)
	}
}

func TestTheDashboardNamesOnlyWhatProgramsGive(t *testing.T) {
	var dashboard struct {
		Panels []struct {
			Targets []struct{ Expr, LegendFormat string }
		}
	}
	text, err := os.ReadFile("dashboard.json")
	if err != nil || json.Unmarshal(text, &dashboard) != nil || dashboard.Panels == nil {
		t.Fatal("no panels:", err)
	}
	all := served(t)
	for _, panel := range dashboard.Panels {
		for _, query := range panel.Targets {
			names := checkSeries(t, all, query.Expr)
			if names == nil && !strings.Contains(query.Expr, "up{") {
				t.Errorf("%q names no metric", query.Expr)
			}
			for _, m := range regexp.MustCompile(`(?:by \(|\{\{)(\w+)`).FindAllStringSubmatch(query.Expr+query.LegendFormat, -1) {
				label := m[1]
				if label == "instance" || label == "job" { // Prometheus adds these
					continue
				}
				for _, name := range names {
					if !regexp.MustCompile("\n" + name + `(\{|\{.*,)` + label + "=").MatchString(all) {
						t.Errorf("%s has no label %s", name, label)
					}
				}
			}
		}
	}
}

// served returns the metrics of every kind of program.
func served(t *testing.T) string {
	node, err := archive.Open(t.Context(), archive.Config{Blocks: 1, BlockScale: 0.01, StateScale: 0.01})
	if err != nil {
		t.Fatal(err)
	}
	defer node.Close()
	w := httptest.NewRecorder()
	for _, program := range []string{"", "node"} {
		handler := gateway.New(gateway.Config{Backend: node, Program: program})
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/", strings.NewReader(`{"jsonrpc":"2.0","id":1,"method":"debug_traceTransaction"}`)))
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost/metrics", nil))
	}
	for _, status := range []metrics.Status{bridge.Status{}, attester.Status{}, follower.Status{}, monitor.Status{}} {
		status.WriteMetrics(w)
	}
	return w.Body.String()
}

// checkSeries returns the metrics that some queries name. Each must be served, with the values that they ask of its first label.
func checkSeries(t *testing.T, served, queries string) (names []string) {
	for _, s := range regexp.MustCompile(`(tracewell_\w+)(?:\{(\w+)[=!]~?"([^"]+)")?`).FindAllStringSubmatch(queries, -1) {
		names = append(names, s[1])
		for value := range strings.SplitSeq(s[3], "|") {
			want := "\n" + s[1] + "[ {]"
			if value != "" {
				want += s[2] + `="` + value + `"`
			}
			if !regexp.MustCompile(want).MatchString(served) {
				t.Errorf("no program gives %s %s", s[1], value)
			}
		}
	}
	return names
}
