package tracewell

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain/execution"
)

// A faultyBackend panics for block 1, and gives any other without its execution.
type faultyBackend struct{ query.Backend }

func (faultyBackend) Replay(_ context.Context, number uint64, _ int) (*query.Block, error) {
	if number == 1 {
		panic("broken")
	}
	return &query.Block{Chain: execution.WithID(1), TxHashes: make([]Hash, 1), Executions: make([]*chain.Execution, 1)}, nil
}

func TestBugIsARefusalAndNoPanic(t *testing.T) {
	c := &Client{open: t.Context(), backend: query.Cached(faultyBackend{})}
	_, fetching := c.TraceAt(t.Context(), 1, 0)
	_, again := c.TraceAt(t.Context(), 1, 0)
	c.backend = faultyBackend{}
	trace, err := c.TraceAt(t.Context(), 2, 0)
	if err != nil {
		t.Fatal(err)
	}
	_, decoding := trace.Transactions()
	_, proving := trace.Evidence()
	for i, err := range []error{fetching, again, decoding, proving, trace.WriteJSON(t.Context(), io.Discard, Tracer{Name: "callTracer"})} {
		if !errors.Is(err, ErrUnavailable) {
			t.Errorf("call %d: got %v", i, err)
		}
	}
}
