//go:build open

package membership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A seed does not fix the order of goroutines, so this test takes many runs.
const runs = 20

func TestLiarsDelayNoPeersReachPastHalfAMinute(t *testing.T) {
	for range runs {
		for _, size := range []int{5, 10, 30} {
			synctest.Test(t, func(t *testing.T) {
				honest := openNetwork(t, netsim.New(netsim.WAN{Seed: 3}, 3), size, true)
				time.Sleep(30 * time.Second)
				during(t, 30*time.Second, honest, "reachable", func(p *node) bool { return p.member.Reach() == wire.Reachable })
			})
		}
	}
}

// See journal/bugs/stays-unreachable.md.
func TestAPeerThatCallsEveryoneNoticesTheEndOfAFilterByAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) { openThePortOfAPeerThatCallsEveryone(t, byAddress, false) })
}
