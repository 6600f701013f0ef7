package monitor

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"slices"
	"time"
)

//go:embed dashboard
var dashboard embed.FS

// Handler serves the dashboard, /status, /metrics, /health and /ready. None of
// them changes anything.
func (m *Monitor) Handler() http.Handler {
	mux := http.NewServeMux()
	for path, file := range map[string]string{"{$}": "index.html", "dashboard.css": "dashboard.css", "dashboard.js": "dashboard.js"} {
		mux.HandleFunc("GET /"+path, func(w http.ResponseWriter, r *http.Request) {
			http.ServeFileFS(w, r, dashboard, "dashboard/"+file)
		})
	}
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(m.Status()) // Only a reader that has left makes it fail.
	})
	mux.HandleFunc("GET /metrics", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
		writeMetrics(w, m.Status())
	})
	mux.HandleFunc("GET /health", m.check(Joining, Serving, Unreachable, Retiring))
	mux.HandleFunc("GET /ready", m.check(Serving))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

// check passes in the given states.
func (m *Monitor) check(passing ...State) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		s := m.Status()
		w.Header().Set("Content-Type", "text/plain; charset=utf-8")
		if !slices.Contains(passing, s.State) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(w, "%s: %s\n", s.State, cmp.Or(s.Advice, "all is well"))
	}
}

// writeMetrics writes Prometheus's text format.
func writeMetrics(w io.Writer, s Status) {
	family := func(name, kind, help string) {
		fmt.Fprintf(w, "# HELP tracewell_%s %s\n# TYPE tracewell_%[1]s %[3]s\n", name, help, kind)
	}
	family("state", "gauge", "1 for the state that the peer is in.")
	for _, state := range states {
		fmt.Fprintf(w, "tracewell_state{state=%q} %d\n", state, map[State]int{s.State: 1}[state])
	}
	family("shard_copies", "gauge", "This peer's shards, by their number of audited copies.")
	for copies, shards := range s.Copies {
		fmt.Fprintf(w, "tracewell_shard_copies{copies=\"%d\"} %d\n", copies, shards)
	}
	for field, value := range reflect.ValueOf(s).Fields() {
		for kind, suffix := range map[string]string{"gauge": "", "counter": "_total"} {
			if help, ok := field.Tag.Lookup(kind); ok {
				name := field.Tag.Get("json") + suffix
				family(name, kind, help)
				fmt.Fprintf(w, "tracewell_%s %d\n", name, value.Interface())
			}
		}
	}
}

// Serve answers HTTP on listener, which it closes, until ctx ends.
func (m *Monitor) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:     m.Handler(),
		ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
