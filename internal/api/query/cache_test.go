package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

const (
	requestTime = 7500 * time.Millisecond
	perPart     = 100 * time.Millisecond
	hugeBlock   = 1000
)

// A lineBackend has a block of every number, with that many transactions. The head and each of those take perPart.
type lineBackend struct {
	Backend
	calls, running atomic.Int32
	reports        bool
}

func (l *lineBackend) Replay(ctx context.Context, number uint64, txs int) (*Block, error) {
	l.calls.Add(1)
	l.running.Add(1)
	defer l.running.Add(-1)
	run := min(txs, int(number))
	for ran := range 1 + run {
		select {
		case <-time.After(perPart):
		case <-ctx.Done():
			return nil, Refuse(InvalidProof, "the verdict at %v", ctx.Err())
		}
		if err := budget.From(ctx).Take(1 << 10); err != nil {
			return nil, err
		}
		if l.reports {
			Reporter(ctx)(Progress{ran, int(number), func() *Block { return startOf(number, ran) }})
		}
	}
	return startOf(number, run), nil
}

func (*lineBackend) Newest(context.Context) (uint64, error) { return hugeBlock, nil }

func startOf(number uint64, ran int) *Block {
	return &Block{TxHashes: make([]larchain.Hash, number), Executions: slices.Repeat([]*chain.Execution{(&vm.Execution{Tx: new(larchain.Transaction)}).Plain(chain.Hash{})}, ran)}
}

// An asker makes a request with a budget, and returns how long that took.
type asker func(limit time.Duration, number uint64, txs int) (time.Duration, error)

func onLine(t *testing.T, test func(*testing.T, *lineBackend, asker)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		line, shared := &lineBackend{}, budget.New(2, 64<<20)
		cached := Cached(line)
		test(t, line, func(limit time.Duration, number uint64, txs int) (time.Duration, error) {
			start := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			ctx, task := shared.Start(ctx, "", start.Add(limit))
			defer task.End()
			b, err := cached.Replay(ctx, number, txs)
			if err == nil && !b.has(txs) {
				t.Errorf("block %d lacks transaction %d", number, txs-1)
			}
			return time.Since(start), err
		})
		if synctest.Wait(); line.running.Load() > 0 || shared.Load() != (budget.Load{}) {
			t.Errorf("%d fetches outlive their callers, and %+v", line.running.Load(), shared.Load())
		}
	})
}

func TestFetchOutlivesTheCallerWhoBeganIt(t *testing.T) {
	onLine(t, func(t *testing.T, line *lineBackend, ask asker) {
		var first sync.WaitGroup
		first.Go(func() {
			if took, err := ask(4*time.Second, 46, AllTransactions); !errors.Is(err, Unavailable) || took != 4*time.Second {
				t.Errorf("the first got %v after %v", err, took)
			}
		})
		time.Sleep(perPart)
		if took, err := ask(requestTime, 46, AllTransactions); err != nil || line.calls.Load() != 1 {
			t.Errorf("the second got %v after %v and %d fetches", err, took, line.calls.Load())
		}
		first.Wait()
	})
}

func TestCallersWhoRunOutOfTimeTogetherAllGetTheVerdict(t *testing.T) {
	onLine(t, func(t *testing.T, _ *lineBackend, ask asker) {
		var callers sync.WaitGroup
		for range 5 {
			callers.Go(func() {
				if _, err := ask(requestTime, hugeBlock, AllTransactions); !errors.Is(err, InvalidProof) {
					t.Errorf("got %v", err)
				}
			})
		}
		callers.Wait()
	})
}

func TestSmallRequestsDoNotFailWithAWholeBlock(t *testing.T) {
	onLine(t, func(t *testing.T, _ *lineBackend, ask asker) {
		var callers sync.WaitGroup
		callers.Go(func() { _, _ = ask(time.Minute, hugeBlock, AllTransactions) })
		time.Sleep(perPart)
		if took, err := ask(requestTime, hugeBlock, 0); err != nil || took != perPart {
			t.Errorf("the header: %v after %v", err, took)
		}
		for txs := 1; txs <= 8; txs++ {
			callers.Go(func() {
				if took, err := ask(requestTime, hugeBlock, txs); err != nil {
					t.Errorf("%d transactions: %v after %v", txs, err, took)
				}
			})
		}
		callers.Wait()
	})
}

func TestEachOfALongBlocksFirstTransactionsComesInTurn(t *testing.T) {
	onLine(t, func(t *testing.T, _ *lineBackend, ask asker) {
		for txs := 1; txs <= 6; txs++ {
			if took, err := ask(requestTime, hugeBlock, txs); err != nil || txs != 2 && took != time.Duration(1+txs)*perPart {
				t.Errorf("%d transactions: %v after %v", txs, err, took)
			}
		}
	})
}

func TestOverdueCallerIsServedByTheFetchUnderWay(t *testing.T) {
	for _, c := range []struct{ number, txs int }{{70, 68}, {70, 3}, {hugeBlock, 65}} {
		onLine(t, func(t *testing.T, line *lineBackend, ask asker) {
			line.reports = true
			_, _ = ask(requestTime, uint64(c.number), 1)
			if took, err := ask(requestTime, uint64(c.number), c.txs); err != nil || line.calls.Load() != 2 {
				t.Errorf("%+v: %v after %v and %d fetches", c, err, took, line.calls.Load())
			}
		})
	}
}

func TestLateCallersNeitherDoubleNorProlongAFetch(t *testing.T) {
	onLine(t, func(t *testing.T, line *lineBackend, ask asker) {
		line.reports = true
		var callers sync.WaitGroup
		for range 40 {
			callers.Go(func() { _, _ = ask(requestTime, hugeBlock, AllTransactions) })
			if time.Sleep(time.Second); line.running.Load() != 1 {
				t.Errorf("%d fetches are running", line.running.Load())
			}
		}
		if callers.Wait(); line.calls.Load() < 3 {
			t.Errorf("%d fetches have lasted 40 s", line.calls.Load())
		}
	})
}

// A denyingBackend is told at once that nobody has a hash or a block.
type denyingBackend struct{ Backend }

func (denyingBackend) Chain() chain.Chain { return execution.WithID(1) }

func (denyingBackend) Locate(context.Context, larchain.Hash) (Position, error) {
	return Position{}, RefuseHash("nobody has it")
}

func (denyingBackend) Replay(context.Context, uint64, int) (*Block, error) {
	return nil, Refuse(Unavailable, "nobody has it")
}

func (denyingBackend) State(context.Context, Question) (State, error) {
	return nil, Refuse(Unavailable, "nobody has it")
}

func TestASearchThatEndsInTimeKeepsItsOwnCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), requestTime)
		defer cancel()
		ctx, task := budget.New(2, 64<<20).Start(ctx, "", time.Now().Add(requestTime))
		defer task.End()
		_ = task.Run(0, func() error { time.Sleep(perPart); return task.Tick(1, 0) }) // as the earlier entries of a batch do
		cached := Cached(denyingBackend{})
		if _, err := cached.Locate(ctx, larchain.Hash{}); !errors.Is(err, ErrUnknownHash) {
			t.Errorf("a hash: %v", err)
		}
		if _, err := cached.Replay(ctx, 1, 0); !errors.Is(err, Unavailable) {
			t.Errorf("a block: %v", err)
		}
		if _, err := Prove(ctx, cached, Question{}); !errors.Is(err, Unavailable) {
			t.Errorf("an account: %v", err)
		}
	})
}

// On a starved processor a server ends a request before its goroutine has left the fetch that it pays for.
func TestTheEndOfAnotherRequestIsNoAnswer(t *testing.T) {
	for limit, want := range map[time.Duration]error{requestTime: nil, 2 * perPart: Unavailable} {
		synctest.Test(t, func(t *testing.T) {
			shared, cached := budget.New(2, 64<<20), Cached(heedless{})
			var other sync.WaitGroup
			defer other.Wait()
			other.Go(func() {
				time.Sleep(perPart)
				ctx, task := shared.Start(t.Context(), "", time.Time{})
				time.AfterFunc(perPart/2, task.End)
				_, _ = cached.Replay(ctx, 1, AllTransactions)
			})
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			ctx, task := shared.Start(ctx, "", time.Now().Add(limit))
			defer task.End()
			if _, err := cached.Replay(ctx, 1, AllTransactions); !errors.Is(err, want) {
				t.Errorf("with %v: %v", limit, err)
			}
		})
	}
}

// heedless is a backend that hears only from its task that it should stop.
type heedless struct{ Backend }

func (heedless) Replay(ctx context.Context, number uint64, _ int) (*Block, error) {
	time.Sleep(3 * perPart)
	return startOf(number, int(number)), budget.From(ctx).Err()
}
