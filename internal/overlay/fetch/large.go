package fetch

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
)

// ErrNoTurn ends a read that would put a second large item in memory. It is no fault of the source's.
var ErrNoTurn = fmt.Errorf("%w: this node has another large item in hand", transport.ErrBusy)

// Large lets a peer have one item of many megabytes in memory at a time, whether it is written, pulled
// or audited. Only a write, or a rescue that has a slow one before it, may overlap. The nil Large allows any number. It is safe for concurrent use.
type Large struct {
	mu      sync.Mutex
	readers int
	// yield, if not nil, ends the read of the first of them.
	yield context.CancelCauseFunc
	freed chan struct{} // is closed, and replaced, when there are none

	leftovers leftovers
	overlap   overlap
}

// NewLarge returns a Large with no item in hand.
func NewLarge() *Large {
	return &Large{freed: make(chan struct{}), overlap: overlap{held: map[*pull]map[item.BlobHash]item.Blob{}}}
}

// A Turn is one reader's claim on a [Large]. It must be ended.
type Turn struct {
	Of *Large
	// Yield, if not nil, is called with [ErrNoTurn] when a rescue or a write needs the memory.
	Yield context.CancelCauseFunc
	held  bool
}

// Await returns once it is the reader's turn.
func (t *Turn) Await(ctx context.Context) error {
	for freed := t.take(); freed != nil; freed = t.take() {
		select {
		case <-freed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Try takes the turn if it is free, and reports whether the reader has it.
func (t *Turn) Try() bool { return t.take() == nil }

// take returns nil if the reader has the turn, and otherwise what to wait for.
func (t *Turn) take() <-chan struct{} {
	l := t.Of
	if l == nil || t.held {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers > 0 {
		return l.freed
	}
	l.readers, l.yield, t.held = 1, t.Yield, true
	return nil
}

// A rescue waits only behind a pull that gets fastBytes in each fastInterval, and so has the largest item within a minute.
const fastBytes, fastInterval = 5 * 256 << 10, 5 * time.Second

// Press takes a turn for a rescue. It ends the read that has the turn if that can yield. It waits for any
// other for as long as that is brisk, so a slow source costs memory, and does not hold up a last copy.
func (t *Turn) Press(ctx context.Context) error {
	l := t.Of
	if l == nil || t.held {
		return nil
	}
	for slow := 0; ; {
		l.mu.Lock()
		if l.yield != nil {
			l.yield(ErrNoTurn)
		}
		readers, freed := l.readers, l.freed
		if t.held = readers <= slow; t.held {
			l.readers++
		}
		if l.mu.Unlock(); t.held {
			return nil
		}
		before := l.overlap.added.Load()
		select {
		case <-freed:
			slow = 0
		case <-time.After(fastInterval):
			if slow = 0; l.overlap.added.Load()-before < fastBytes {
				slow = readers
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Seize takes a turn at once, for a write, and ends the read that has it if that can yield.
func (t *Turn) Seize() {
	l := t.Of
	if l == nil || t.held {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers, t.held = l.readers+1, true; l.yield != nil {
		l.yield(ErrNoTurn)
	}
}

// End gives the turn up, if it was taken.
func (t *Turn) End() {
	if !t.held {
		return
	}
	l := t.Of
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.readers, t.held = l.readers-1, false; l.readers == 0 {
		close(l.freed)
		l.yield, l.freed = nil, make(chan struct{})
	}
}
