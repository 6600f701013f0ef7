// Package metrics shows a program's status over HTTP, to people and to Prometheus.
package metrics

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"time"
)

const (
	plainText      = "text/plain; charset=utf-8"
	prometheusText = "text/plain; version=0.0.4; charset=utf-8"
)

// Family writes the lines that introduce a metric. Every name gets the prefix "tracewell_".
func Family(w io.Writer, name, kind, help string) {
	fmt.Fprintf(w, "# HELP tracewell_%s %s\n# TYPE tracewell_%[1]s %[3]s\n", name, help, kind)
}

// Info writes the gauge that names a program's version.
func Info(w io.Writer, prefix, version string) {
	Family(w, prefix+"info", "gauge", "Always 1, with the program's version.")
	fmt.Fprintf(w, "tracewell_%sinfo{version=%q} 1\n", prefix, version)
}

// States writes a gauge that is 1 for the current one of some states, and 0 for the others.
func States[S ~string](w io.Writer, name, help string, all []S, current S) {
	Family(w, name, "gauge", help)
	for _, state := range all {
		fmt.Fprintf(w, "tracewell_%s{state=%q} %d\n", name, state, map[S]int{current: 1}[state])
	}
}

// Fields writes those integer fields of a struct that have a "gauge" or a
// "counter" tag, which is their help. Each is named as it is in JSON.
func Fields(w io.Writer, prefix string, status any) {
	for field, value := range reflect.ValueOf(status).Fields() {
		for kind, suffix := range map[string]string{"gauge": "", "counter": "_total"} {
			if help, ok := field.Tag.Lookup(kind); ok {
				name := prefix + field.Tag.Get("json") + suffix
				Family(w, name, kind, help)
				fmt.Fprintf(w, "tracewell_%s %d\n", name, value.Interface())
			}
		}
	}
}

// A Status is how a program stands. It marshals as JSON.
type Status interface {
	// Health returns one line for a person, and whether all is well.
	Health() (line string, well bool)
	WriteMetrics(io.Writer)
}

// Handler serves /status, /metrics and /health. None of them changes anything.
func Handler[S Status](status func() S) *http.ServeMux {
	mux := http.NewServeMux()
	handle := func(path, contentType string, write func(http.ResponseWriter, S)) {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", contentType)
			w.Header().Set("X-Content-Type-Options", "nosniff")
			w.Header().Set("Cache-Control", "no-store")
			write(w, status())
		})
	}
	handle("/status", "application/json", func(w http.ResponseWriter, s S) {
		_ = json.NewEncoder(w).Encode(s) // Only a reader that has left makes it fail.
	})
	handle("/metrics", prometheusText, func(w http.ResponseWriter, s S) { s.WriteMetrics(w) })
	handle("/health", plainText, func(w http.ResponseWriter, s S) {
		line, well := s.Health()
		Check(w, line, well)
	})
	return mux
}

// Check answers a health check with one line.
func Check(w http.ResponseWriter, line string, well bool) {
	if w.Header().Set("Content-Type", plainText); !well {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	fmt.Fprintln(w, line)
}

// Serve answers HTTP on listener, which it closes, until ctx ends.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:     handler,
		ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
