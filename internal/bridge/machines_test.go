package bridge_test

import (
	"context"
	"flag"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
)

var manySlices = flag.Int("slices", 40, "in TestManySlicesOnUnevenMachines")

// slowness returns how many times as long as most a machine takes over anything. One in ten is slow.
func slowness(machine netip.AddrPort) time.Duration {
	if machine.Addr().As4()[3]%10 == 3 {
		return 3
	}
	return 1
}

// loadedMachines is a network in which a packet waits for a full processor at each end.
type loadedMachines struct{ netsim.Uniform }

func (loadedMachines) Between(from, to netip.AddrPort) netsim.Path {
	return netsim.Path{Delay: 50 * time.Millisecond * (slowness(from) + slowness(to))}
}

// Each machine takes seconds over a batch, paths take up to 3 s to set up, and a sixth of the peers lie.
func TestManySlicesOnUnevenMachines(t *testing.T) {
	const peers = 60
	var (
		offers atomic.Int64
		l      = layout{
			peers: peers, perHost: 2, blocks: 116, shardBits: 10, age: time.Minute, configure: func(_ int, cfg *peer.Config) { cfg.NoMirrors = true },
			model:      netsim.Cold(loadedMachines{}, 3*time.Second),
			behaviours: slices.Repeat([]workload.Behaviour{workload.Forget, workload.Stall, workload.Drip, workload.Junk, workload.Deny}, peers/30),
		}
	)
	l.onOffer = func(ctx context.Context, peer int) (transport.Response, bool) {
		offers.Add(1)
		_ = beat.Sleep(ctx, time.Second*slowness(l.addr(peer)))
		return transport.Response{}, false
	}
	simulate(t, l, func(t *testing.T, n *network) {
		began, runs := time.Now(), n.slices(*manySlices, setup{Sources: n.ranges(4)})
		n.await(runs, 30*time.Minute)
		stored := lastStored(runs).Sub(began)
		ended := time.Since(began)
		t.Logf("stored in %v, ended in %v; %d offers", stored.Round(time.Second), ended.Round(time.Second), offers.Load())
		n.wantStored(runs)
		if stored > 4*time.Minute {
			t.Error("it took too long")
		}
		if ended > stored+2*time.Minute {
			t.Error("the bridges outstayed the load")
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
	})
}
