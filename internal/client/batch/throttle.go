package batch

import (
	"context"
	"errors"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/beat"
)

const (
	// targetLatency is the time that a usual fetch may take. It is several round
	// trips on a long path, so a slower one has been waiting for the line.
	targetLatency = time.Second
	// minSlots fetches at once keep a slow line busy between round trips.
	minSlots = 3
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
	// line has a share for each slot that there can be. A fetch's last try takes them all.
	line *semaphore.Weighted
	// crowding counts the fetches that were slow and yet delivered, wholly or in part, which shows a full line.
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
	t := &throttle{free: make(chan struct{}, most), line: semaphore.NewWeighted(int64(most)), written: make(chan struct{}, 1), slots: min(minSlots, most)}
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

// An attempt is one try at a fetch. It calls arriving when a part of its block comes.
type attempt func(arriving func()) error

// do is [throttle.run] for a fetch that first waits for its turn, and until few bytes wait.
func (t *throttle) do(ctx context.Context, place turn, fetch attempt) error {
	err := await(ctx, place.previous)
	for err == nil {
		if err = await(ctx, t.free); err == nil && t.waiting.Load() < maxWaiting {
			close(place.taken)
			return t.inSlot(ctx, fetch)
		} else if err == nil {
			t.free <- struct{}{} // the line that is due may need it
			err = await(ctx, t.written)
		}
	}
	return err
}

// run calls fetch once a slot is free, unless ctx ends first. It tries again, beside fewer, if the batch's own traffic may be why time ran out.
func (t *throttle) run(ctx context.Context, fetch attempt) error {
	if err := await(ctx, t.free); err != nil {
		return err
	}
	return t.inSlot(ctx, fetch)
}

func await(ctx context.Context, ready <-chan struct{}) error {
	select {
	case <-ready:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t *throttle) inSlot(ctx context.Context, fetch attempt) error {
	for again, alone := false, false; ; again = true {
		crowding, slots := t.crowding.Load(), t.width()
		var begun atomic.Bool // its own block has, however early
		sharers, err := t.try(ctx, alone, func() error {
			began := time.Now()
			return fetch(func() {
				if begun.Store(true); time.Since(began) > targetLatency {
					t.crowding.Add(1)
				}
			})
		})
		if errors.Is(err, query.ErrUnknownHash) { // It has waited for a silent peer, and not for the line.
			t.free <- struct{}{}
			return err
		}
		slow, unavailable := sharers > 0, errors.Is(err, query.Unavailable) && !alone
		shared := unavailable && sharers > minSlots
		if shared && t.shed(sharers) {
			if err := await(ctx, t.free); err != nil {
				return err
			}
		}
		// If nothing has come meanwhile, the blocks may all be lost. Only a crowd is then tried again.
		switch fewer := shared && (!again || t.width() <= slots/2); {
		case unavailable && sharers > 1 && (begun.Load() || t.crowding.Load() > crowding):
			alone = !fewer
			continue
		case fewer:
			continue
		case slow && err == nil:
			t.crowding.Add(1)
		}
		for range 1 + t.move(slow) {
			t.free <- struct{}{}
		}
		return err
	}
}

// try calls fetch, perhaps with the line to itself. If that is slow, it counts the slow ones that have ended since it began, and all that are under way.
func (t *throttle) try(ctx context.Context, alone bool, fetch func() error) (sharers int, err error) {
	share := int64(1)
	if alone {
		share = int64(cap(t.free))
	}
	if err := t.line.Acquire(ctx, share); err != nil {
		return 0, err
	}
	defer t.line.Release(share)
	t.mu.Lock()
	start, before := time.Now(), t.slow
	t.running++
	t.mu.Unlock()
	err = fetch()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.running--; time.Since(start) <= targetLatency {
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

// shed takes away the caller's slot, and reports whether there was one to spare. Idle slots beyond the fetches that shared the line go too.
func (t *throttle) shed(sharers int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	for idle := true; idle && t.slots > sharers; {
		select {
		case <-t.free:
			t.slots--
		default:
			idle = false
		}
	}
	if t.slots <= minSlots {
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
	if slots := t.slots + step; slots < minSlots || slots > cap(t.free) {
		return 0
	}
	t.slots += step
	return step
}
