package light

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/base/panics"
)

// mostPolls bounds what a dead line costs, however many callers wait. A few callers never wait for each other.
const mostPolls = 4

// polls lets callers share a question whose answer changes. Each gets a poll that began after it asked.
type polls struct {
	mu      sync.Mutex
	running int
	next    *poll // it has callers, and waits for a running one to end
}

// A poll goes on while any of its callers waits.
type poll struct {
	ask     func() error
	cancel  context.CancelFunc
	callers int
	heard   atomic.Bool // it has an answer, and waits only for a better one
	done    chan struct{}
	err     error
}

// await returns the error of a poll, or that of ctx if it ends before the poll has called heard.
func (ps *polls) await(ctx context.Context, ask func(ctx context.Context, heard func()) error) error {
	p := ps.join(ctx, ask)
	defer ps.leave(p)
	select {
	case <-p.done:
		return p.err
	case <-ctx.Done():
		if p.heard.Load() {
			return nil
		}
		return ctx.Err()
	}
}

func (ps *polls) join(ctx context.Context, ask func(context.Context, func()) error) *poll {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.next
	if p == nil {
		wanted, cancel := context.WithCancel(context.WithoutCancel(ctx))
		p = &poll{cancel: cancel, done: make(chan struct{})}
		p.ask = func() error { return ask(wanted, func() { p.heard.Store(true) }) }
		ps.next = p
	}
	p.callers++
	ps.start()
	return p
}

// start begins the next poll, if there is room for it. It needs the lock.
func (ps *polls) start() {
	p := ps.next
	if p == nil || ps.running == mostPolls {
		return
	}
	ps.next, ps.running = nil, ps.running+1
	go func() {
		p.err = panics.Catch(p.ask)
		ps.mu.Lock()
		defer ps.mu.Unlock()
		close(p.done)
		ps.running--
		ps.start()
	}()
}

// leave ends a poll with its last caller.
func (ps *polls) leave(p *poll) {
	ps.mu.Lock()
	p.callers--
	last, begun := p.callers == 0, ps.next != p
	if last && !begun {
		ps.next = nil
	}
	ps.mu.Unlock()
	if !last {
		return
	}
	if p.cancel(); begun {
		<-p.done
	}
}
