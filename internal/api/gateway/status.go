package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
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
	Version string `json:"version"`
	// Problem is why the newest block is not known, or empty.
	Problem string `json:"problem,omitempty"`
	Newest  uint64 `json:"newest_block" gauge:"The newest block that can be traced, or 0 if no peer answered."`
	budget.Load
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
	metrics.Info(w, "gateway_", s.Version)
	metrics.Fields(w, "gateway_", s)
	metrics.Fields(w, "gateway_", s.Load)
	metrics.Family(w, "gateway_refusals_total", "counter", "Refused calls, by reason.")
	for _, reason := range slices.Sorted(maps.Keys(s.Refusals)) {
		fmt.Fprintf(w, "tracewell_gateway_refusals_total{reason=%q} %d\n", string(reason), s.Refusals[reason])
	}
}

// A monitor gathers a gateway's status.
type monitor struct {
	Config
	mu       sync.Mutex
	refusals map[query.Reason]uint64
}

// overloaded tells the refusals that more machines would cure from those that the network causes.
const overloaded query.Reason = "overloaded"

func newMonitor(c Config) *monitor {
	// An alert on a counter's rise needs the counter to exist before.
	return &monitor{Config: c, refusals: map[query.Reason]uint64{
		overloaded: 0, query.NotFound: 0, query.TooRecent: 0, query.Unavailable: 0, query.InvalidProof: 0,
		query.TooLarge: 0, query.Unsupported: 0, query.ConflictingCheckpoints: 0,
	}}
}

// describe is rpcError, and counts refusals.
func (m *monitor) describe(err error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if refusal, ok := errors.AsType[*query.Refusal](err); ok {
		m.refusals[refusal.Reason]++
	} else if errors.Is(err, budget.ErrBusy) || errors.Is(err, budget.ErrSlow) {
		m.refusals[overloaded]++
	} else if errors.Is(err, budget.ErrTooLarge) {
		m.refusals[query.TooLarge]++
	}
	return rpcError(err)
}

func (m *monitor) status() status {
	ctx, cancel := context.WithTimeout(context.Background(), probeTime)
	defer cancel()
	newest, err := m.Backend.Newest(ctx)
	m.mu.Lock()
	defer m.mu.Unlock()
	s := status{Version: m.Version, Newest: newest, Load: m.Budget.Load(), Refusals: maps.Clone(m.refusals)}
	if err != nil {
		s.Problem = err.Error()
	}
	return s
}
