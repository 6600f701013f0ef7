//go:build open

package sim

import (
	"testing"
	"time"
)

// It leaves the difference to the bridge until the backfill is over.
func TestABusyLastHolderIsCopiedFromInTime(t *testing.T) {
	rescuesOnReturn(t, func(n *node, away time.Duration) {
		n.restart(away)
		n.strained = true
	})
}
