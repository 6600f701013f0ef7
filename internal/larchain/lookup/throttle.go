package lookup

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A throttle keeps a search's fetches from sharing a line until all of them run out of time. It starts fully open.
// A fetch that is slow while an earlier one is under way is cancelled, gives up its slot for good, and waits for another.
// A quick one adds a slot. So the earliest fetch has the line to itself for most of its time, and a refusal comes no later.
type throttle struct {
	// slow is how long a fetch may take beside earlier ones. Zero is no limit.
	slow time.Duration

	mu          sync.Mutex
	slots, most int
	// running and waiting are in the search's order.
	running, waiting []*turn
}

type turn struct {
	place    uint64
	admitted chan struct{}
	gaveWay  bool
}

// newThrottle takes the time that a fetch has, or zero. Nothing tells a client its line's speed, so it goes by a share of that.
func newThrottle(most int, timeout time.Duration) *throttle {
	return &throttle{slow: timeout / 4, slots: most, most: most}
}

// do calls fetch in a slot, and again each time that it has had to give way. Lower places go first.
func (t *throttle) do(ctx context.Context, place uint64, fetch func(context.Context) error) error {
	for {
		mine := &turn{place: place, admitted: make(chan struct{})}
		if err := t.try(ctx, mine, fetch); err == nil || !mine.gaveWay || ctx.Err() != nil {
			return err
		}
	}
}

func (t *throttle) try(ctx context.Context, mine *turn, fetch func(context.Context) error) error {
	t.change(func() { t.waiting = inOrder(t.waiting, mine) })
	defer t.change(func() { t.running, t.waiting = without(t.running, mine), without(t.waiting, mine) })
	select {
	case <-mine.admitted:
	case <-ctx.Done():
		return unavailable(ctx.Err())
	}
	if t.slow <= 0 {
		return fetch(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(t.slow, func() {
		t.change(func() {
			if slices.Index(t.running, mine) > 0 {
				mine.gaveWay, t.slots = true, max(t.slots-1, 1)
				cancel()
			}
		})
	}).Stop()
	began := time.Now()
	err := fetch(ctx)
	if err == nil && time.Since(began) < t.slow/2 { // twice as many would not be slow
		t.change(func() { t.slots = min(t.slots+1, t.most) })
	}
	return err
}

// oneByOne leaves a single slot, for good.
func (t *throttle) oneByOne() { t.change(func() { t.slots, t.most = 1, 1 }) }

// change calls f under the lock, and then fills the slots that are free.
func (t *throttle) change(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for f(); len(t.waiting) > 0 && len(t.running) < t.slots; t.waiting = t.waiting[1:] {
		t.running = inOrder(t.running, t.waiting[0])
		close(t.waiting[0].admitted)
	}
}

func inOrder(turns []*turn, add *turn) []*turn {
	i := len(turns)
	for i > 0 && turns[i-1].place > add.place {
		i--
	}
	return slices.Insert(turns, i, add)
}

func without(turns []*turn, drop *turn) []*turn {
	return slices.DeleteFunc(turns, func(t *turn) bool { return t == drop })
}
