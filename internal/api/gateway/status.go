package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/metrics"
)

// probeTime is how long the peers have to name their newest block, when the status is asked
// for. It allows a second round of peers, and is well within a Prometheus scrape's 10 s.
const probeTime = 3 * time.Second

// A status is how a gateway stands.
type status struct {
	prefix  string // of the metrics
	Version string `json:"version"`
	// Problem is why the newest block is not known, or empty.
	Problem string `json:"problem,omitempty"`
	Newest  uint64 `json:"newest_block" gauge:"The newest block that can be traced, or 0 if no peer answered."`
	budget.Load
	Sent uint64 `json:"sent_bytes" counter:"Bytes of answers, as compressed."`
	// Methods has those that have been called. Any that does not exist is under "unknown".
	Methods map[string]usage `json:"methods"`
	// Refusals counts by reason. Those that the budget caused are under "overloaded".
	Refusals map[query.Reason]uint64 `json:"refusals"`
}

// Health implements [metrics.Status].
func (s status) Health() (line string, well bool) {
	if s.Problem != "" {
		return s.Problem, false
	}
	return fmt.Sprintf("serving blocks up to %d", s.Newest), true
}

// WriteMetrics implements [metrics.Status].
func (s status) WriteMetrics(w io.Writer) {
	metrics.Info(w, s.prefix, s.Version)
	metrics.Fields(w, s.prefix, s)
	metrics.Fields(w, s.prefix, s.Load)
	methods := slices.Sorted(maps.Keys(s.Methods))
	metrics.Family(w, s.prefix+"calls_total", "counter", "Calls, by method, and by whether they got a result.")
	for _, method := range methods {
		u := s.Methods[method]
		fmt.Fprintf(w, "tracewell_%scalls_total{method=%q,outcome=\"result\"} %d\n", s.prefix, method, u.Calls-u.Errors)
		fmt.Fprintf(w, "tracewell_%scalls_total{method=%q,outcome=\"error\"} %d\n", s.prefix, method, u.Errors)
	}
	metrics.Family(w, s.prefix+"call_seconds", "histogram", "Time from a request's arrival to the end of its response, for each of its calls.")
	for _, method := range methods {
		s.Methods[method].times.Write(w, s.prefix+"call_seconds", fmt.Sprintf("method=%q", method))
	}
	metrics.Family(w, s.prefix+"refusals_total", "counter", "Refused calls, by reason.")
	for _, reason := range slices.Sorted(maps.Keys(s.Refusals)) {
		fmt.Fprintf(w, "tracewell_%srefusals_total{reason=%q} %d\n", s.prefix, string(reason), s.Refusals[reason])
	}
}

// A usage is how one method has been used.
type usage struct {
	Calls  uint64 `json:"calls"`
	Errors uint64 `json:"errors"`
	times  metrics.Histogram
}

// A monitor gathers a gateway's status.
type monitor struct {
	Config
	sent atomic.Uint64

	mu       sync.Mutex
	methods  map[string]usage
	refusals map[query.Reason]uint64
}

// Callers get these two as [query.Unavailable], which in the status is the network's doing.
const (
	// overloaded is a refusal that more machines would cure.
	overloaded query.Reason = "overloaded"
	// unknownHash is that of a hash that no peer has, on a chain with no index to prove it absent. Every pending transaction's is.
	unknownHash query.Reason = "unknown_hash"
)

func newMonitor(c Config) *monitor {
	// An alert on a counter's rise needs the counter to exist before.
	return &monitor{Config: c, methods: map[string]usage{}, refusals: map[query.Reason]uint64{
		overloaded: 0, unknownHash: 0, query.NotFound: 0, query.TooRecent: 0, query.Unavailable: 0, query.InvalidProof: 0,
		query.TooLarge: 0, query.Unsupported: 0, query.ConflictingCheckpoints: 0,
	}}
}

// describe is rpcError, and counts refusals.
func (m *monitor) describe(err error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.NoIndex && errors.Is(err, query.ErrUnknownHash) {
		m.refusals[unknownHash]++
	} else if refusal, ok := errors.AsType[*query.Refusal](err); ok {
		m.refusals[refusal.Reason]++
	} else if errors.Is(err, budget.ErrBusy) || errors.Is(err, budget.ErrSlow) {
		m.refusals[overloaded]++
	} else if errors.Is(err, budget.ErrTooLarge) {
		m.refusals[query.TooLarge]++
	}
	return rpcError(err)
}

// Called implements [jsonrpc.Meter].
func (m *monitor) Called(method string, took time.Duration, answered bool) {
	method = cmp.Or(method, "unknown")
	m.mu.Lock()
	defer m.mu.Unlock()
	u := m.methods[method]
	if u.Calls++; !answered {
		u.Errors++
	}
	u.times.Add(took)
	m.methods[method] = u
}

// TurnedAway implements [jsonrpc.Meter].
func (m *monitor) TurnedAway() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.refusals[overloaded]++
}

// Sent implements [jsonrpc.Meter].
func (m *monitor) Sent(bytes int) { m.sent.Add(uint64(bytes)) }

func (m *monitor) status() status {
	ctx, cancel := context.WithTimeout(context.Background(), probeTime)
	defer cancel()
	newest, err := m.Backend.Newest(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	s := status{
		prefix: cmp.Or(m.Program, "gateway") + "_", Version: m.Version, Newest: newest, Load: m.Budget.Load(),
		Sent: m.sent.Load(), Methods: maps.Clone(m.methods), Refusals: maps.Clone(m.refusals),
	}
	if err != nil {
		s.Problem = err.Error()
	}
	return s
}
