package bridge

import "time"

const (
	// firstWindow lets a host's peers start together, and maxWindow is as many
	// offers as keep a machine's processors, disk and line all at work.
	firstWindow, maxWindow = 4, 8
	// A window under one is one offer in each pauseUnit divided by it. At the
	// longest pause, refusing a thousand bridges takes a few hundredths of a small machine.
	pauseUnit, longestPause = 200 * time.Millisecond, 10 * time.Second
	minWindow               = float64(pauseUnit) / float64(longestPause)
)

// A window is how many of a backfill's offers one host may have open. Its peers
// share a line, a disk and perhaps a processor, and other bridges load them too.
// As in Swift (SIGCOMM 2020), a window under one becomes a pause between offers,
// so any number of bridges can share a host.
type window struct {
	size float64
	open int
	last time.Time // when an offer was opened or refused
}

func (w *window) paused() bool { return w.size < 1 }

func (w *window) hasRoom(now time.Time) bool {
	if w.paused() {
		return w.open == 0 && now.Sub(w.last) >= time.Duration(float64(pauseUnit)/w.size)
	}
	return w.open < int(w.size)
}

// taken widens the window after a timely receipt. That ends a pause in a few steps.
func (w *window) taken() { w.size = min(4*w.size, w.size+1, maxWindow) }

// late narrows it after an offer that took too long. Such a host is at work, so it is not paused.
func (w *window) late() { w.size = max(w.size/2, min(w.size, 1)) }

// refused narrows it after "busy" or silence.
func (w *window) refused(now time.Time) { w.size, w.last = max(w.size/2, minWindow), now }
