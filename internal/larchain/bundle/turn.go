package bundle

import "sync"

// usualMemory is what a holder's run of a transaction may take beside any number of others. Gas pays for twenty times as much.
const usualMemory = 2 << 20

// greedyRun is held by the one such run in the process that takes more. That only computes, so it ends by itself.
var greedyRun sync.Mutex

// A turn is one replay's claim on greedyRun.
type turn struct{ held bool }

// await returns once the run may go on with some bytes in hand.
func (t *turn) await(bytes int) {
	if bytes > usualMemory && !t.held {
		greedyRun.Lock()
		t.held = true
	}
}

func (t *turn) end() {
	if t.held {
		t.held = false
		greedyRun.Unlock()
	}
}
