//go:build open

package census_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
)

func TestAStaleChainIsStaleAfterEveryPeerRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 10, ShardBits: 2, Blocks: 8})
		taker, kill := newTaker(t, n), follow(t, n, 9)
		time.Sleep(time.Minute)
		kill()
		time.Sleep(limits.MaxAge + time.Minute)
		expectProblems(t, taker, "with the bridge dead", "stale")
		n.Kill(n.Nodes...)
		n.Start(n.Nodes...)
		time.Sleep(time.Minute)
		expectProblems(t, taker, "after the restart", "stale")
	})
}
