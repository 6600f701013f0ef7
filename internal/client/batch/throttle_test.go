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
	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/lab/longtest"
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
				_ = slots.do(t.Context(), place, func(func()) error {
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
	time.Sleep(2 * targetLatency)
	b.fetched.Add(1)
	return &query.Block{Header: chain.Header{Number: number}, Size: 4 << 20}, nil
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
		block.Executions = []*chain.Execution{(&vm.Execution{Tx: &larchain.Transaction{}, Receipt: receipt}).Plain(chain.Hash{})}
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

// A thinLine is shared evenly by the blocks on their way. Those below firstHeavy take no time, and each other takes so long alone.
type thinLine struct {
	lateHolders
	firstHeavy uint64
	takes      time.Duration
	// If headsOnly is set, nothing shows between a block's head and its end. Otherwise all but one come in many parts.
	headsOnly bool
	sharers   atomic.Int64
}

func (l *thinLine) Replay(ctx context.Context, number uint64, _ int) (*query.Block, error) {
	const tick = 10 * time.Millisecond
	l.sharers.Add(1)
	defer l.sharers.Add(-1)
	for left := l.takes; number >= l.firstHeavy && left > 0; left -= tick / time.Duration(l.sharers.Load()) {
		if beat.Sleep(ctx, tick) != nil {
			return nil, query.Refuse(query.Unavailable, "time ran out")
		}
		if l.headsOnly && left == l.takes || !l.headsOnly && number != l.firstHeavy+1 {
			query.Reporter(ctx)(query.Progress{})
		}
	}
	return &query.Block{Header: chain.Header{Number: number}}, nil
}

func TestNoBlockIsLostThatWouldComeAlone(t *testing.T) {
	longtest.Skip(t)
	for _, takes := range []time.Duration{time.Second, 4 * time.Second, 9 * time.Second} {
		for kind := range 4 {
			late, headsOnly := kind%2 == 1, kind >= 2
			synctest.Test(t, func(t *testing.T) {
				const light, heavy = 200, 24
				var targets []query.Target
				for i := range byte(light + heavy) {
					if targets = append(targets, query.ByBlock(1+uint64(i))); late && i >= light {
						targets[i] = query.ByHash(larchain.Hash{1 + i, 4})
					}
				}
				calls, err := tracer.New("callTracer", nil)
				must(t, err)
				lost, began := 0, time.Now()
				job := Job{Backend: query.Cached(&thinLine{firstHeavy: 1 + light, takes: takes, headsOnly: headsOnly}), Tracer: calls, Parallel: 64, Timeout: 10 * time.Second}
				job.Report = func(_ query.Target, err error) {
					if err != nil {
						lost++
					}
				}
				must(t, job.Run(t.Context(), List{Targets: slices.Values(targets)}, io.Discard))
				if lost > 0 || time.Since(began) > 3*heavy*takes {
					t.Errorf("of blocks that take %v (found late: %v; heads only: %v), %d were lost in %v", takes, late, headsOnly, lost, time.Since(began))
				}
			})
		}
	}
}

func (*thinLine) Newest(context.Context) (uint64, error) { return 255, nil }

func TestUnknownHashesTakeNoSlotsAndNoSecondTry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const targets = 200
		slots := newThrottle(64)
		var tries atomic.Int64
		var wg sync.WaitGroup
		for i, place := range slices.Collect(inTurn(slices.Values(make([]query.Target, targets)), nil)) {
			wg.Go(func() {
				_ = slots.do(t.Context(), place, func(func()) error {
					if tries.Add(1); i < targets/2 {
						return nil
					}
					time.Sleep(4 * targetLatency)
					return query.RefuseHash("a peer is silent")
				})
			})
		}
		if wg.Wait(); tries.Load() != targets || slots.width() != 64 {
			t.Errorf("%d tries leave %d slots", tries.Load(), slots.width())
		}
	})
}
