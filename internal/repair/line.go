package repair

import (
	"math"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/holdings"
)

const (
	// usualPull is how long a pull is expected to take from an untried partner.
	usualPull = 500 * time.Millisecond
	// What was learned of a line fades with this half-life, so a slow one is tried again.
	lineHalfLife = time.Minute
)

// A line is what pulls have shown of one partner's speed. Volunteers' links
// differ tenfold, and a peer that took turns among them would soon have all its
// pulls waiting on the slowest. It is safe for concurrent use.
type line struct {
	mu     sync.Mutex
	active int
	// excess is how much longer than usualPull a whole pull took, as of the time at.
	excess time.Duration
	at     time.Time
}

// The caller holds l.mu.
func (l *line) faded() time.Duration {
	return time.Duration(float64(l.excess) * math.Exp2(-float64(time.Since(l.at))/float64(lineHalfLife)))
}

// expect returns how long a pull should take, alone and behind those that are running.
func (l *line) expect() (alone, queued time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	alone = usualPull + l.faded()
	return alone, alone * time.Duration(1+l.active)
}

func (l *line) use(by int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.active += by
}

// time notes a pull of so many bytes, unless it was too short to tell.
func (l *line) time(bytes int64, took time.Duration) {
	if bytes < holdings.PullSize/4 && took < usualPull*4 {
		return
	}
	whole := took * holdings.PullSize / time.Duration(max(bytes, holdings.PullSize/4))
	l.mu.Lock()
	defer l.mu.Unlock()
	l.excess, l.at = (l.faded()+whole-usualPull)/2, time.Now()
}
