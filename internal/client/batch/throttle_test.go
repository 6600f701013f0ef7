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

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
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
		job := Job{Backend: backend, Tracer: calls, Parallel: 64, Timeout: time.Minute, Report: func(query.Target, error) {}}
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

// loggingBlocks has short blocks that each log 4 MB, but for the first, which is empty.
type loggingBlocks struct{ largeBlocks }

func (b *loggingBlocks) Replay(ctx context.Context, number uint64, txs int) (*query.Block, error) {
	block, err := b.largeBlocks.Replay(ctx, number, txs)
	if block.Size = 1000; number > 1 {
		receipt := larchain.Receipt{Logs: []larchain.Log{{Data: make([]byte, 4<<20)}}}
		block.Executions = []*vm.Execution{{Tx: &larchain.Transaction{}, Receipt: receipt}}
	}
	return block, err
}

func TestTheLogsOfAWaitingBlockCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var targets []query.Target
		for number := range uint64(60) {
			targets = append(targets, query.ByBlock(1+number))
		}
		calls, err := tracer.New("callTracer", nil)
		if err != nil {
			t.Fatal(err)
		}
		backend := &loggingBlocks{}
		job := Job{Backend: backend, Tracer: calls, Parallel: 64, Timeout: time.Minute}
		r, w := io.Pipe()
		defer r.Close()
		go func() { w.CloseWithError(job.Run(t.Context(), List{Targets: slices.Values(targets)}, w)) }()
		time.Sleep(time.Hour)
		if held := backend.fetched.Load(); held > 20 {
			t.Errorf("%d blocks with 4 MB of logs wait for the reader", held)
		}
	})
}

func TestUnknownHashesTakeNoSlotsAndNoSecondTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const targets = 200
		slots := newThrottle(64)
		var tries atomic.Int64
		var wg sync.WaitGroup
		for i, place := range slices.Collect(inTurn(slices.Values(make([]query.Target, targets)), nil)) {
			wg.Go(func() {
				_ = slots.do(t.Context(), place, func() error {
					if tries.Add(1); i < targets/2 {
						return nil
					}
					time.Sleep(4 * patience)
					return query.RefuseHash("a peer is silent")
				})
			})
		}
		if wg.Wait(); tries.Load() != targets || slots.width() != 64 {
			t.Errorf("%d tries leave %d slots", tries.Load(), slots.width())
		}
	})
}
