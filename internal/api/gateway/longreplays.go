package gateway

import (
	"context"
	"errors"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/base/panics"
)

const (
	// maxLongReplays run or are kept at once. One host may have all but one of them running.
	maxLongReplays = 4
	// longestReplay is many times what the heaviest legal block takes in WebAssembly. It ends the wait for a block that has ceased to come.
	longestReplay = 10 * time.Minute
	// keptFor is how long a replay runs after a stream last asked for it, and how long a large result is kept. A filter's caller never says that it has gone.
	keptFor = time.Minute
	// A result of up to keptSize is kept until its place is needed, outside the budget, for a filter that is seldom polled.
	keptSize = 4 << 20
)

var errReplaying = query.Refuse(query.Unavailable, "it takes long to replay; that goes on, so ask again")

// A replayFailure is the error of a long replay, which has had all the time and memory that there is.
type replayFailure struct{ error }

func (f replayFailure) Unwrap() error { return f.error }

// longReplays outlast the requests that begin them, for blocks that take more than one request's time, or fill more than one page. All streams share them.
type longReplays struct {
	budget *budget.Budget // may be nil

	mu  sync.Mutex
	all []*longReplay // oldest first
}

type longReplay struct {
	kind   eventKind
	number uint64
	host   string
	task   *budget.Task
	cancel context.CancelFunc
	expiry *time.Timer
	// done is closed once the rest is set.
	done  chan struct{}
	ended bool
	blockRead
	size int
	err  error
}

func (l *longReplays) find(kind eventKind, number uint64) *longReplay {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lookUp(kind, number)
}

func (l *longReplays) lookUp(kind eventKind, number uint64) *longReplay {
	if i := slices.IndexFunc(l.all, func(r *longReplay) bool { return r.kind == kind && r.number == number }); i >= 0 {
		return l.all[i]
	}
	return nil
}

// start reports whether a block's replay is running or kept. It runs in a goroutine that ends with it.
func (l *longReplays) start(host string, kind eventKind, number uint64, read func(context.Context) (blockRead, error)) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lookUp(kind, number) != nil {
		return true
	} else if !l.makeRoom(host) {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), longestReplay)
	r := &longReplay{kind: kind, number: number, host: host, cancel: cancel, done: make(chan struct{})}
	if l.budget != nil {
		ctx, r.task = l.budget.Start(ctx, host, time.Now().Add(longestReplay))
	}
	r.expiry = time.AfterFunc(keptFor, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.drop(r)
	})
	l.all = append(l.all, r)
	go l.run(ctx, r, read)
	return true
}

func (l *longReplays) makeRoom(host string) bool {
	running := 0
	for _, r := range l.all {
		if r.host == host && !r.ended {
			running++
		}
	}
	if running == maxLongReplays-1 {
		return false
	}
	if i := slices.IndexFunc(l.all, func(r *longReplay) bool { return r.ended }); i >= 0 && len(l.all) == maxLongReplays {
		l.drop(l.all[i])
	}
	return len(l.all) < maxLongReplays
}

func (l *longReplays) run(ctx context.Context, r *longReplay, read func(context.Context) (blockRead, error)) {
	ctx, work := budget.Fork(ctx)
	r.err = panics.Catch(func() (err error) {
		if r.blockRead, err = read(ctx); r.block != nil {
			r.size = r.block.Memory()
		}
		return err
	})
	if bug, ok := errors.AsType[*panics.Error](r.err); ok {
		log.Print(bug)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if r.block != nil {
		r.task.Pin(r.block, r.size)
	}
	work.End()
	r.task.Exempt()
	r.cancel()
	r.ended = true
	close(r.done)
	switch {
	case r.err != nil && lasting(r.err) == "":
		l.drop(r)
	case r.size > keptSize:
		r.expiry.Reset(keptFor)
	default:
		r.expiry.Stop()
		r.task.End()
	}
}

// drop needs the lock.
func (l *longReplays) drop(r *longReplay) {
	l.all = slices.DeleteFunc(l.all, func(other *longReplay) bool { return other == r })
	r.expiry.Stop()
	r.cancel()
	r.task.End()
}

// await returns a replay's result, which ctx's task then pins.
func (l *longReplays) await(ctx context.Context, r *longReplay) (blockRead, error) {
	l.mu.Lock()
	if !r.ended {
		r.expiry.Reset(keptFor)
	}
	l.mu.Unlock()
	select {
	case <-r.done:
	case <-ctx.Done():
		return blockRead{}, errReplaying
	}
	if r.err != nil {
		return blockRead{}, replayFailure{r.err}
	} else if r.block != nil {
		budget.From(ctx).Pin(r.block, r.size)
	}
	return r.blockRead, nil
}
