package light

import (
	"context"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/panics"
)

const (
	// maxPolls have no answer at once. That bounds what a dead line costs, however many callers wait. A few callers never wait for each other.
	maxPolls = 4
	// A caller that has one answer gives the others one part in stragglersShare of its time. The rest is for the read that follows.
	stragglersShare = 5
)

// polls lets callers share a question whose answer changes. Each gets a poll that began after it asked.
type polls struct {
	mu      sync.Mutex
	running int   // that have no answer yet
	next    *poll // it has callers, and waits for room
}

// A poll goes on while any of its callers waits.
type poll struct {
	ask     func(heard func()) error
	cancel  context.CancelFunc
	callers int
	heard   chan struct{} // closed once it has an answer, and waits only for a better one
	done    chan struct{}
	err     error
}

// await returns the error of a poll, or that of ctx if it ends before the poll has called heard.
func (ps *polls) await(ctx context.Context, ask func(ctx context.Context, heard func()) error) error {
	p := ps.join(ctx, ask)
	defer ps.leave(p)
	var enough <-chan time.Time
	for heard := p.heard; ; {
		select {
		case <-p.done:
			return p.err
		case <-heard:
			heard = nil
			if deadline, ok := ctx.Deadline(); ok {
				enough = time.After(time.Until(deadline) / stragglersShare)
			}
		case <-enough:
			return nil
		case <-ctx.Done():
			if heard == nil {
				return nil
			}
			return ctx.Err()
		}
	}
}

func (ps *polls) join(ctx context.Context, ask func(context.Context, func()) error) *poll {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.next
	if p == nil {
		wanted, cancel := context.WithCancel(context.WithoutCancel(ctx))
		p = &poll{cancel: cancel, heard: make(chan struct{}), done: make(chan struct{})}
		p.ask = func(heard func()) error { return ask(wanted, heard) }
		ps.next = p
	}
	p.callers++
	ps.start()
	return p
}

// start begins the next poll, if there is room for it. It needs the lock.
func (ps *polls) start() {
	p := ps.next
	if p == nil || ps.running == maxPolls {
		return
	}
	ps.next, ps.running = nil, ps.running+1
	makeRoom := sync.OnceFunc(func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.running--
		ps.start()
	})
	heard := sync.OnceFunc(func() {
		close(p.heard)
		makeRoom()
	})
	go func() {
		p.err = panics.Catch(func() error { return p.ask(heard) })
		makeRoom()
		close(p.done)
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
