package fetch

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
)

// minLargeSpeed, in bytes a second, is what a source must send while others wait for it. The largest item then takes four minutes.
const minLargeSpeed = 64 << 10

// ErrGaveWay ends a batch that was coming, but too slowly to keep others waiting.
var ErrGaveWay = errors.New("the source is too slow while others wait")

// A Pace is the least that a source must send in each interval, of whole seconds, that it is waited for. The zero Pace is none.
type Pace struct {
	Bytes    int64
	Interval time.Duration
	// Pressed, if not nil, reports whether others wait for the memory that the batch has. The source must then send 64 KiB a second.
	Pressed func() bool
}

// A watch holds a source to a pace. The time in which the reader works, or holds replies back for its own line, does not count.
type watch struct {
	// working says that the reader is not waiting for the source.
	working atomic.Bool

	mu    sync.Mutex
	calls []*transport.Stream // that are open
	ended int64               // the bytes of the others
	timer *time.Timer         // nil once stopped
}

// follow counts a call's reply.
func (w *watch) follow(call *transport.Stream) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls = append(w.calls, call)
}

// credit counts some bytes beside the replies.
func (w *watch) credit(bytes int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.ended += int64(bytes)
}

// close ends a call that is followed.
func (w *watch) close(call *transport.Stream) {
	call.Close()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.calls = slices.DeleteFunc(w.calls, func(c *transport.Stream) bool { return c == call })
	w.ended += int64(call.Progress().Received)
}

// start adds what comes to received each second, unless that is nil. It calls giveUp after an interval that was too slow,
// with [ErrGaveWay] if it would have done but for others.
func (w *watch) start(pace Pace, received *atomic.Int64, giveUp func(cause error)) {
	var (
		waited       time.Duration
		last, before int64 // the bytes at the last second, and at the start of the interval
	)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(time.Second, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.timer == nil {
			return
		}
		w.timer.Reset(time.Second)
		now, waiting := w.ended, !w.working.Load()
		for _, call := range w.calls {
			p := call.Progress()
			now, waiting = now+int64(p.Received), waiting && !p.Paused
		}
		if received != nil {
			received.Add(now - last)
		}
		if last = now; waiting {
			waited += time.Second
		}
		if waited < pace.Interval {
			return
		}
		switch sent := now - before; {
		case sent < pace.Bytes:
			giveUp(nil)
		case sent < int64(pace.Interval.Seconds()*minLargeSpeed) && pace.Pressed != nil && pace.Pressed():
			giveUp(ErrGaveWay)
		}
		waited, before = 0, now
	})
}

func (w *watch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
}
