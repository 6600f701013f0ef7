package beat

import (
	"sync"
	"time"
)

// A Stopwatch counts only time in which the process runs, so a pause is not taken for
// slowness of what it waits for. It counts ticks, and a pause of any length is one.
// It is safe for concurrent use.
type Stopwatch struct {
	mu      sync.Mutex
	timer   *time.Timer // nil once stopped
	elapsed time.Duration
}

// Start returns a running stopwatch, which the caller must stop.
func Start(tick time.Duration) *Stopwatch {
	w := &Stopwatch{}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer = time.AfterFunc(tick, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if w.timer != nil {
			w.elapsed += tick
			w.timer.Reset(tick)
		}
	})
	return w
}

// Elapsed returns the time that has been counted.
func (w *Stopwatch) Elapsed() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.elapsed
}

// Stop ends the count. It must be called only once.
func (w *Stopwatch) Stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
}
