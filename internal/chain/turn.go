package chain

import "sync"

// usualMemory is what a holder's run of a transaction may take beside any number of others. Gas pays for twenty times as much.
const usualMemory = 2 << 20

// greedyRun is held by the one such run in the process that takes more. That only computes, so it ends by itself.
var greedyRun sync.Mutex

// A Turn is one replay's claim to be the one in the process that takes much memory. The zero Turn has none.
type Turn struct{ held bool }

// Await returns once the run may go on with some bytes in hand.
func (t *Turn) Await(bytes int) {
	if bytes > usualMemory && !t.held {
		greedyRun.Lock()
		t.held = true
	}
}

// End lets another run have the turn, if this one had it.
func (t *Turn) End() {
	if t.held {
		t.held = false
		greedyRun.Unlock()
	}
}
