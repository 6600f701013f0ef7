package jsonrpc

import (
	"context"
	"sync"
)

// A place is an entry's share of its batch's window, and of what may run at once.
type place struct {
	batch *batch
	// due is closed when the entry is the next to be answered. It then needs no share of the window, which later ones may have filled.
	due chan struct{}

	mu                sync.Mutex // a method that is stuck may outlive its entry
	inWindow, running bool
	ended             bool
}

// call runs the entry, whose shares have been taken. It gives them up while it waits for another entry's work.
func (p *place) call(ctx context.Context, c call) outcome {
	p.inWindow, p.running = true, true
	o := p.batch.call(ctx, c, func() func() {
		p.leaveWindow()
		p.stop()
		return func() { p.comeBack(ctx) }
	})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = true
	return o
}

func (p *place) comeBack(ctx context.Context) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended || p.running {
		return
	}
	select {
	case p.batch.window <- struct{}{}:
		p.inWindow = true
	case <-p.due:
	case <-ctx.Done():
	}
	p.running = p.batch.running.Acquire(ctx, 1) == nil
}

func (p *place) leaveWindow() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.inWindow {
		p.inWindow = false
		<-p.batch.window
	}
}

func (p *place) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running {
		p.running = false
		p.batch.running.Release(1)
	}
}
