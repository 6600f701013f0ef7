//go:build open

package fetch_test

import (
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/lab/netsim"
)

// See journal/bugs/busy-then-silent.md.
func TestARushForALastCopyWhereEveryLineIsThin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { rushForALastCopy(t, thinPeers{rushWAN, 3 * netsim.Mbit}, 300, 14_000) })
}

// No peer has measured its line, and each guesses at over ten times its speed.
func TestARushForAUsualLastCopyOnThinLines(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { rushForALastCopy(t, thinPeers{rushWAN, 3 * netsim.Mbit}, 150, 4000) })
}
