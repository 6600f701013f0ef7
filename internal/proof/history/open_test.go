//go:build open

package history_test

import "testing"

// The same attesters signed both histories, and the shorter meets none of the pin's peaks.
func TestNoBlockOfAShorterHistoryPassesBelowThePin(t *testing.T) {
	const block = 3
	pin, other := anchorAt(600), fork(block, 100)
	for known, more := pin.Size(), true; more; known, more = pin.Fallback(pin, known) {
		if known > other.Size() {
			continue // its holders are behind
		}
		if p, _, err := pin.VerifyAt(pin, known, prove(other, block, known)); err == nil && p.Hash() != header(block) {
			t.Errorf("block %d of another history is verified", p.Number())
		}
	}
}
