package bridge

import "time"

const (
	// firstWindow lets a host's peers start together, and maxWindow is as many
	// offers as keep a machine's processors, disk and line all at work.
	firstWindow, maxWindow = 4, 8
	// The pause between offers to a host is from minBackoff to longestPause. At
	// that, refusing a thousand bridges takes a few hundredths of a small machine.
	longestPause = 10 * time.Second
	minWindow    = float64(minBackoff) / float64(longestPause)
)

// A window is how many of a backfill's offers one host may have open. Its peers
// share a line, a disk and perhaps a processor, and other bridges load them too.
// As in Swift (SIGCOMM 2020), a window under one becomes a pause between offers,
// so any number of bridges can share a host.
type window struct {
	size float64
	open int
	next time.Time // for an offer, while it is under one
	// swamped says that the last offer failed, or took so long that a pause adds little. More would only fail too.
	swamped bool
}

func (w *window) paused() bool { return w.size < 1 }

func (w *window) hasRoom(now time.Time) bool {
	if w.paused() {
		return w.open == 0 && !now.Before(w.next)
	}
	return w.open < int(w.size)
}

// observe takes the end of an offer: a timely receipt, or else a slow one, "busy" or
// silence, which take no time. A window under one then leaves the host idle for the rest of its share of the time.
func (w *window) observe(timely bool, took time.Duration, now time.Time) {
	if w.swamped = !timely && (took == 0 || took > 2*longestPause); timely {
		w.size = min(4*w.size, w.size+1, maxWindow)
	} else {
		w.size = max(min(w.size, float64(w.open+1))/2, minWindow) // of what was in use, as in RFC 5681
	}
	w.next = now.Add(min(time.Duration(float64(max(took, minBackoff))*(1/w.size-1)), longestPause))
}
