package membership_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
)

func TestOneLiveAddressAmongManyIsEnoughToJoin(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 12)
		n.SetModel(netsim.LAN())
		time.Sleep(3 * time.Minute)
		for i, place := range []int{1, 2, 9, 20, 32} {
			joiner := start(t, listen(t, n, addr(20+i)), 20+i, workload.Honest, func(cfg *membership.Config) {
				cfg.Bootstrap = nil
				for gone := range 32 {
					cfg.Bootstrap, cfg.Known = append(cfg.Bootstrap, addr(100+gone).String()), append(cfg.Known, contactOf(200+gone))
				}
				cfg.Bootstrap = slices.Insert(cfg.Bootstrap, place, addr(5).String())
			})
			time.Sleep(20 * time.Second)
			if share := known(nodes, []*node{joiner}); share < 1 {
				t.Errorf("with the live entry in place %d, it is in %.0f%% of the tables", place, 100*share)
			}
		}
	})
}

// Those that learn of it only by copying take half a minute.
func TestANewcomerToASmallNetworkTellsEveryone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n, nodes := network(t, 96)
		time.Sleep(40 * time.Second)
		n.SetModel(netsim.LAN())
		joiner := join(t, n, 96)
		<-joiner.member.Checked()
		time.Sleep(4 * time.Second)
		if share := known(nodes, []*node{joiner}); share < 0.9 {
			t.Errorf("it is in %.0f%% of the tables", 100*share)
		}
	})
}
