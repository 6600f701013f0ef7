//go:build open

package membership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A seed does not fix the order of goroutines, so each of these tests takes many runs.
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

func TestAFewPeersFindARouterInAMinute(t *testing.T) {
	for range runs {
		for f, size := range map[filter]int{byAddress: 8, byPort: 1} {
			synctest.Test(t, func(t *testing.T) {
				n := netsim.New(netsim.WAN{Seed: 8}, 8)
				openNetwork(t, n, size, false)
				time.Sleep(10 * time.Second)
				await(t, time.Minute, wire.Unreachable, joinBehind(t, n, 20, newRouter(f), workload.Honest))
			})
		}
	}
}
