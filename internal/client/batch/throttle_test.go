package batch

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/query"
	"github.com/larchain/tracewell/internal/larchain/tracer"
)

func TestSlotsGoInOrderHoweverGoroutinesStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		targets := make([]query.Target, 20)
		turns := slices.Collect(inTurn(slices.Values(targets), nil))
		slots := newThrottle(1)
		var order []int
		var wg sync.WaitGroup
		for i, place := range slices.Backward(turns) {
			wg.Go(func() {
				_ = slots.do(t.Context(), place, func() error {
					order = append(order, i)
					return nil
				})
			})
			synctest.Wait()
		}
		wg.Wait()
		if len(order) != len(turns) || !slices.IsSorted(order) {
			t.Errorf("fetches ran in the order %v", order)
		}
	})
}

// largeBlocks has empty blocks that each took 4 MB.
type largeBlocks struct {
	query.Backend
	fetched atomic.Int64
}

func (b *largeBlocks) Replay(_ context.Context, number uint64, _ int) (*query.Block, error) {
	time.Sleep(2 * patience)
	b.fetched.Add(1)
	return &query.Block{Header: larchain.Header{Number: number}, Size: 4 << 20}, nil
}

func TestAStalledReaderStopsTheFetching(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks = 300
		var targets []query.Target
		for number := range uint64(blocks) {
			targets = append(targets, query.ByBlock(1+number))
		}
		calls, err := tracer.New("callTracer", nil)
		if err != nil {
			t.Fatal(err)
		}
		backend := &largeBlocks{}
		job := Job{Backend: backend, Tracer: calls, Parallel: 64, Timeout: time.Minute, Report: func(query.Target, *query.Refusal) {}}
		r, w := io.Pipe()
		go func() { w.CloseWithError(job.Run(t.Context(), List{Targets: slices.Values(targets)}, w)) }()
		time.Sleep(time.Hour)
		if held := backend.fetched.Load(); held > 20 {
			t.Errorf("%d blocks of 4 MB wait for the reader", held)
		}
		if lines, err := io.ReadAll(r); err != nil || bytes.Count(lines, []byte("\n")) != blocks {
			t.Errorf("%d lines came, and then %v", bytes.Count(lines, []byte("\n")), err)
		}
	})
}
