//go:build open

package repair_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// About one run in 30 fails, since a seed does not fix the order of goroutines.
func TestAWithheldItemCostsFewListingsEarlyOn(t *testing.T) {
	for range 30 {
		synctest.Test(t, func(t *testing.T) {
			n := withholdOne(t, new(atomic.Int64))
			before := n.Total(listings)
			time.Sleep(2 * time.Minute)
			if got := n.Total(listings) - before; got > 2*16 {
				t.Errorf("%d more listings in two minutes", got)
			}
		})
	}
}

// About one run in 20 fails, and each takes long.
func TestARestartOfEveryPeerMovesNoMirror(t *testing.T) {
	t.Parallel()
	for range 6 {
		t.Run("", func(t *testing.T) { restartEveryPeer(t, func(uint64) uint64 { return 0 }) })
	}
}
