package membership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
)

func TestOverloadNeitherEmptiesTablesNorAddsTraffic(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 60)
		sentIn := func(d time.Duration) (bytes uint64) {
			for _, p := range nodes {
				bytes -= p.ep.Stats().Sent
			}
			time.Sleep(d)
			for _, p := range nodes {
				bytes += p.ep.Stats().Sent
			}
			return bytes
		}
		time.Sleep(2 * time.Minute)
		calm := sentIn(2 * time.Minute)
		n.SetModel(netsim.Uniform{Path: netsim.Path{Delay: 300 * time.Millisecond, Jitter: time.Second, Loss: 0.4}})
		time.Sleep(2 * time.Minute)
		ratio := float64(sentIn(2*time.Minute)) / float64(calm)
		share := known(nodes, nodes)
		// A call is repeated a few times before it gets through, so some more traffic is right.
		if t.Logf("%.1f times the traffic, and tables %.1f%% full", ratio, 100*share); ratio > 2 || share < 0.85 {
			t.Fail()
		}

		dead := nodes[0]
		dead.stop()
		time.Sleep(5 * time.Minute)
		for _, p := range nodes[1:] {
			for _, neighbour := range p.member.Neighbours() {
				if neighbour.Contact == dead.Contact {
					t.Errorf("%v still takes a dead peer for alive", p.Contact)
				}
			}
		}
	})
}
