package dishonest

import (
	"math/rand/v2"
	"testing"

	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestInventedPeersFitTheirAddresses(t *testing.T) {
	a := &Actor{config: Config{Dead: plan.DeadAddr}, hosts: history.ByAddress.WithAnchoring(4, 8), random: rand.New(rand.NewPCG(1, 1))}
	for bits := range 32 {
		s := wire.SliceOf(a.random.Uint64(), bits)
		if c := a.ghost(s); !s.Contains(c.ID) || !a.hosts.Fits(uint64(c.ID), c.Addr.Addr()) {
			t.Errorf("%v does not count in %v", c, s)
		}
	}
}
