package membership_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestAMachineThatMovesToAnotherNetworkJoinsNoTables(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size, otherFirst, newKey = 8, 100, 200
		n := netsim.New(netsim.WAN{Seed: 1}, 1)
		run := func(at, key, first int) *node {
			p := start(t, listen(t, n, addr(at)), key, workload.Honest, func(cfg *membership.Config) {
				cfg.Network, cfg.Bootstrap = history.Mark(1+first)<<32, []string{addr(first).String(), addr(first + 1).String()}
				cfg.Local[0] = addr(at).Addr()
			})
			p.Addr = addr(at)
			return p
		}
		var one, other []*node
		for i := range size {
			one, other = append(one, run(i, i, 0)), append(other, run(otherFirst+i, otherFirst+i, otherFirst))
		}
		time.Sleep(time.Minute)
		one[size-1].stop()
		one, other = one[:size-1], append(other, run(size-1, newKey, otherFirst))
		time.Sleep(3 * time.Minute)
		if a, b := known(one, other), known(other, one); a > 0 || b > 0 {
			t.Errorf("the networks know %.2f and %.2f of each other", a, b)
		}
		if a, b := known(one, one), known(other, other); a < 1 || b < 1 {
			t.Errorf("the networks know %.2f and %.2f of themselves", a, b)
		}
	})
}
