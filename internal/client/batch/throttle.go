package batch

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/beat"
)

const (
	// patience is the time that a usual fetch may take. It is several round
	// trips on a long path, so a slower one has been waiting for the line.
	patience = time.Second
	// leastSlots fetches at once keep a slow line busy between round trips.
	leastSlots = 3
	// damping is the lead of quick fetches over slow ones, or the reverse, that
	// moves a slot. News of a change takes a second, and without it slots swing.
	damping = 4
	// No fetch starts while blocks of maxWaiting bytes wait for their lines. That is more than a whole look-ahead of usual ones.
	maxWaiting = 64 << 20
)

// A throttle finds how many fetches at once fill the line and no more. Too few
// leave it idle between round trips; too many are dropped, sent twice, and at
// last time out. It steers so that half of the fetches are slow, but starts
// faster: until a few are, each quick one adds a slot. Each that runs out of time takes one away.
type throttle struct {
	free chan struct{}
	// crowding counts the fetches that were slow and yet delivered, which shows a full line.
	crowding atomic.Int64
	// waiting counts the bytes that are fetched and not yet written. Only the next in turn waits for written.
	waiting atomic.Int64
	written chan struct{}

	mu      sync.Mutex
	slots   int
	running int
	slow    int // fetches so far
	lead    int // of quick fetches over slow ones, since the last move
}

func newThrottle(most int) *throttle {
	t := &throttle{free: make(chan struct{}, most), written: make(chan struct{}, 1), slots: min(leastSlots, most)}
	for range t.slots {
		t.free <- struct{}{}
	}
	return t
}

// A turn is a target's place in the queue for slots. Goroutines start in any
// order, and without one the target whose line is due could wait behind all others.
type turn struct {
	query.Target
	previous <-chan struct{} // closed once the target before it has a slot
	taken    chan struct{}
}

// inTurn gives each target that is not done its turn.
func inTurn(targets iter.Seq[query.Target], done map[query.Target]bool) iter.Seq[turn] {
	return func(yield func(turn) bool) {
		previous := make(chan struct{})
		close(previous)
		for target := range targets {
			next := turn{target, previous, make(chan struct{})}
			if !yield(next) {
				return
			}
			if !done[target] {
				previous = next.taken
			}
		}
	}
}

// hold counts a block that waits for its line, and release one that has had it.
func (t *throttle) hold(b *query.Block) { t.waiting.Add(int64(b.Memory())) }

func (t *throttle) release(b *query.Block) {
	t.waiting.Add(-int64(b.Memory()))
	beat.Signal(t.written)
}

// do calls fetch once its turn has come, a slot is free and few bytes wait, unless ctx ends first. It may try again.
func (t *throttle) do(ctx context.Context, place turn, fetch func() error) error {
	for _, ready := range [...]<-chan struct{}{place.previous, t.free} {
		select {
		case <-ready:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for t.waiting.Load() >= maxWaiting {
		select {
		case <-t.written:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	close(place.taken)
	for again := false; ; again = true {
		crowding, slots := t.crowding.Load(), t.width()
		sharers, err := t.try(fetch)
		if errors.Is(err, query.ErrUnknownHash) { // It has waited for a silent peer, and not for the line.
			t.free <- struct{}{}
			return err
		}
		slow, unavailable := sharers > 0, errors.Is(err, query.Unavailable)
		// The batch's own traffic may be why time ran out: if many shared the line, or others that came meanwhile were slow.
		shared := unavailable && sharers > leastSlots
		if shared && t.shed() {
			select {
			case <-t.free:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		if shared && (!again || t.width() <= slots/2) || unavailable && !again && t.crowding.Load() > crowding {
			continue
		}
		if slow && err == nil {
			t.crowding.Add(1)
		}
		for range 1 + t.move(slow) {
			t.free <- struct{}{}
		}
		return err
	}
}

// try calls fetch. If that is slow, it counts the slow ones that have ended since it began, and all that are under way.
func (t *throttle) try(fetch func() error) (sharers int, err error) {
	t.mu.Lock()
	start, before := time.Now(), t.slow
	t.running++
	t.mu.Unlock()
	err = fetch()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.running--; time.Since(start) <= patience {
		return 0, err
	}
	t.slow++
	return t.slow - before + t.running, err
}

func (t *throttle) width() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.slots
}

// shed takes away the caller's slot, and reports whether there was one to spare.
func (t *throttle) shed() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.slots <= leastSlots {
		return false
	}
	t.slots--
	return true
}

// move takes the end of a fetch, and returns the change in slots: -1, 0 or 1.
func (t *throttle) move(slow bool) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	step := 1
	if slow {
		step = -1
	}
	if t.lead += step; (slow || t.slow > damping) && t.lead != step*damping {
		return 0
	}
	t.lead = 0
	if slots := t.slots + step; slots < leastSlots || slots > cap(t.free) {
		return 0
	}
	t.slots += step
	return step
}
