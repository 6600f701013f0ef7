//go:build open

package bridge_test

import "testing"

// Six fast hosts could store every block. But with over a third of the peers slow, none is left behind, and a full lane waits for their copies.
// See journal/bugs/a-slow-half-sets-the-pace.md.
func TestASlowHalfOfThePeersDoesNotSetABackfillsPace(t *testing.T) { backfillPast(t, 6) }
