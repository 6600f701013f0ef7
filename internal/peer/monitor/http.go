package monitor

import (
	"cmp"
	"context"
	"embed"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"github.com/larchain/tracewell/internal/base/metrics"
)

//go:embed dashboard
var dashboard embed.FS

// Handler serves the dashboard, /status, /metrics, /health and /ready. None of
// them changes anything.
func (m *Monitor) Handler() http.Handler {
	mux := metrics.Handler(m.Status)
	for path, file := range map[string]string{"{$}": "index.html", "dashboard.css": "dashboard.css", "dashboard.js": "dashboard.js"} {
		mux.HandleFunc("GET /"+path, func(w http.ResponseWriter, r *http.Request) {
			http.ServeFileFS(w, r, dashboard, "dashboard/"+file)
		})
	}
	mux.HandleFunc("GET /ready", func(w http.ResponseWriter, _ *http.Request) {
		s := m.Status()
		line, _ := s.Health()
		metrics.Check(w, line, s.State == Serving)
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

// Health implements [metrics.Status].
func (s Status) Health() (string, bool) {
	return fmt.Sprintf("%s: %s", s.State, cmp.Or(s.Advice, "all is well")), slices.Contains([]State{Joining, Serving, Unreachable, Duplicate, Retiring}, s.State)
}

// WriteMetrics implements [metrics.Status].
func (s Status) WriteMetrics(w io.Writer) {
	metrics.Info(w, "", s.Version)
	metrics.States(w, "state", "1 for the state that the peer is in.", states, s.State)
	metrics.Family(w, "shard_copies", "gauge", "This peer's shards, by their number of audited copies.")
	for copies, shards := range s.Copies {
		fmt.Fprintf(w, "tracewell_shard_copies{copies=\"%d\"} %d\n", copies, shards)
	}
	metrics.Fields(w, "", s)
}

// Serve answers HTTP on listener, which it closes, until ctx ends.
func (m *Monitor) Serve(ctx context.Context, listener net.Listener) error {
	return metrics.Serve(ctx, listener, m.Handler())
}
