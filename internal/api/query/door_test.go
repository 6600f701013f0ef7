package query_test

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
)

var errSearched = errors.New("the search has begun")

type searcher struct{ query.Backend }

func (searcher) Locate(context.Context, larchain.Hash) (query.Position, error) {
	return query.Position{}, errSearched
}

func (searcher) Replay(context.Context, uint64, int) (*query.Block, error) { return nil, errSearched }

// occupy gives the process one thread, for which a goroutine waits 0.2 s, until the function that it returns is called.
func occupy() (stop func()) {
	threads := runtime.GOMAXPROCS(1)
	var over atomic.Bool
	var started, loops sync.WaitGroup
	for range 20 {
		started.Add(1)
		loops.Go(func() {
			for started.Done(); !over.Load(); {
				continue
			}
		})
	}
	started.Wait()
	return sync.OnceFunc(func() {
		over.Store(true)
		loops.Wait()
		runtime.GOMAXPROCS(threads)
	})
}

func TestASearchWaitsUntilTheProcessorKeepsUp(t *testing.T) {
	longtest.Skip(t)
	b, backend := budget.New(1, 64<<20), query.Cached(searcher{})
	b.WatchProcessor()
	ask := func(timeout time.Duration, want error) {
		var callers sync.WaitGroup
		for i := range uint64(6) {
			callers.Go(func() {
				ctx, task := b.Start(t.Context(), "host", time.Now().Add(timeout))
				defer task.End()
				var err error
				if i%2 == 0 {
					_, err = backend.Locate(ctx, larchain.Hash{})
				} else {
					_, err = backend.Replay(ctx, i, 1)
				}
				if !errors.Is(err, want) {
					t.Errorf("request %d, with %v: %v", i, timeout, err)
				}
			})
		}
		callers.Wait()
	}
	stop := occupy()
	ask(time.Minute, errSearched) // with no search in hand, none is the cause
	stop()
	for range 100 {
		_, search := b.Start(t.Context(), "other", time.Now().Add(time.Hour))
		defer search.End()
		if err := search.Enter(); err != nil {
			t.Fatal(err)
		}
	}
	stop = occupy()
	defer stop()
	ask(time.Second, budget.ErrBusy)
	time.AfterFunc(time.Second, stop)
	ask(time.Hour, errSearched)
}
