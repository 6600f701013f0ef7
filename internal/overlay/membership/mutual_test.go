package membership_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/membership"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// neighbourly returns settled peers that are all each other's neighbours, and have one status.
func neighbourly(t *testing.T, status *atomic.Int32) []*node {
	n, nodes := netsim.New(netsim.WAN{Seed: 1}, 1), make([]*node, 12)
	for i := range nodes {
		nodes[i] = start(t, listen(t, n, addr(i)), i, workload.Honest, func(cfg *membership.Config) {
			cfg.Status = func() []byte { return []byte{byte(status.Load())} }
		})
	}
	time.Sleep(3 * time.Minute)
	return nodes
}

func (p *node) hasNeighbour(q *node) bool {
	return slices.ContainsFunc(p.member.Neighbours(), func(n membership.Neighbour) bool { return n.Contact == q.Contact })
}

func TestOnePingServesBothNeighbours(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var status, pings atomic.Int32
		nodes := neighbourly(t, &status)
		for _, p := range nodes {
			p.reword.Store(new(func(request, reply []byte) []byte {
				if q, err := wire.DecodePing(request); err == nil && q.From.ID != 0 {
					pings.Add(1)
				}
				return reply
			}))
		}
		time.Sleep(5 * time.Minute)
		if share := float64(pings.Load()) / (30 * 12 * 11); share > 0.62 {
			t.Errorf("each peer pings each other %.2f times in 10 s", share)
		}
		for next := range byte(8) {
			status.Store(int32(next))
			time.Sleep(12 * time.Second)
			for _, p := range nodes {
				if slices.ContainsFunc(p.member.Neighbours(), func(n membership.Neighbour) bool { return n.Status[0] != next }) {
					t.Fatalf("%v has missed status %d", p.Contact, next)
				}
			}
		}
	})
}

func TestListenersFindADeathAsSoon(t *testing.T) {
	longtest.SkipIfShort(t)
	for phase := range 10 {
		t.Run(fmt.Sprint(phase), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				nodes := neighbourly(t, new(atomic.Int32))
				time.Sleep(time.Duration(phase) * 7100 * time.Millisecond)
				nodes[0].stop()
				time.Sleep(15 * time.Second)
				for _, p := range nodes[1:] {
					if p.hasNeighbour(nodes[0]) {
						t.Errorf("%v takes a dead peer for alive", p.Contact)
					}
				}
			})
		})
	}
}

func TestPingsAloneKeepNobodyANeighbour(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		nodes := neighbourly(t, new(atomic.Int32))
		nodes[0].reword.Store(new(func(_, _ []byte) []byte { return nil }))
		time.Sleep(70 * time.Second)
		for _, p := range nodes[1:] {
			if p.hasNeighbour(nodes[0]) {
				t.Errorf("%v keeps a peer that answers nothing", p.Contact)
			}
		}
	})
}
