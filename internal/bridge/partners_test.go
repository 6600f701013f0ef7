package bridge_test

import (
	"context"
	"flag"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
)

var (
	manyPartners = flag.Int("partners", 40, "in TestManyPartnersOnUnevenMachines; a thousand take a quarter of an hour")
	manyBuilders = flag.Int("builders", 4, "how many of those have a parcel for nearly every other")
)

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
func TestManyPartnersOnUnevenMachines(t *testing.T) {
	const peers = 60
	var (
		partners, builders = *manyPartners, *manyBuilders
		each               = partners / 2 // of a builder's blocks, which have some seven items each
		offers             atomic.Int64
		l                  = layout{
			peers: peers, perHost: 2, blocks: builders*each + partners - builders, shardBits: 10, age: time.Minute, configure: func(_ int, cfg *peer.Config) { cfg.NoMirrors = true },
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
		var (
			log   lockedBuffer
			addrs []netip.AddrPort
			runs  []*run
			began = time.Now()
		)
		for i := range partners {
			addrs = append(addrs, bridgeAddr(i+1))
		}
		for i, last := 0, 0; i < partners; i++ {
			cfg := bridge.Config{From: uint64(last + 1), Partners: addrs, Self: i, Logger: slog.New(slog.NewTextHandler(&log, nil))}
			if last++; i < builders {
				last += each - 1
			}
			cfg.To = uint64(last)
			runs = append(runs, n.bridge(cfg))
		}
		n.await(runs, 30*time.Minute)
		stored := lastStored(runs).Sub(began)
		ended, givenUp := time.Since(began), strings.Count(log.String(), "partner's share")
		t.Logf("stored in %v, ended in %v; %d offers; %d partners given up", stored.Round(time.Second), ended.Round(time.Second), offers.Load(), givenUp)
		if givenUp > 0 {
			t.Errorf("an honest partner was given up: %q", regexp.MustCompile(".*partner's share.*").FindAllString(log.String(), -1))
		}
		if stored > 4*time.Minute {
			t.Error("a builder waited out its patience with an honest partner")
		}
		if ended > stored+2*time.Minute {
			t.Error("the bridges outstayed the load")
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Copies)
	})
}

var coldSeed = flag.Uint64("cold", 0, "a seed for TestRealPartnersOnColdPathsAndFullProcessors, which takes minutes")

// Every peer and bridge is real, so this has what the model assumes: that honest owners and their deputies agree.
func TestRealPartnersOnColdPathsAndFullProcessors(t *testing.T) {
	if *coldSeed == 0 {
		t.Skip("it needs -cold")
	}
	const hosts, perHost, partners = 24, 2, 8
	var (
		random, processors = rand.New(rand.NewPCG(*coldSeed, 0)), make([]processor, hosts)
		offers             atomic.Int64
	)
	simulate(t, layout{
		peers: hosts * perHost, perHost: perHost, blocks: 40 * partners, blockScale: 0.2, shardBits: 8, age: time.Minute, tick: 50 * time.Millisecond,
		behaviours: slices.Repeat([]workload.Behaviour{workload.Forget, workload.Stall, workload.Drip, workload.Junk, workload.Deny}, hosts*perHost/30),
		configure: func(i int, cfg *peer.Config) {
			if i%perHost == 0 {
				processors[i/perHost] = processor{cfg.Verifier, make(chan struct{}, 1), time.Duration((1 + random.Float64()) * 150e6)}
			}
			cfg.Verifier, cfg.NoMirrors = processors[i/perHost], true
		},
		onOffer: func(context.Context, int) (transport.Response, bool) {
			offers.Add(1)
			return transport.Response{}, false
		},
	}, func(t *testing.T, n *network) {
		n.sim.SetModel(tunnels{netsim.Cold(loadedMachines{}, 3*time.Second)})
		began, runs := time.Now(), n.share(partners, partners)
		n.await(runs, 30*time.Minute)
		var items, returned uint64
		for _, r := range runs {
			items, returned = items+uint64(len(r.receipts)), returned+r.Status().Returned
		}
		t.Logf("stored in %v, ended in %v; %d offers; %d of %d items returned",
			lastStored(runs).Sub(began).Round(time.Second), time.Since(began).Round(time.Second), offers.Load(), returned, items)
		if returned > items/10 {
			t.Error("owners and deputies disagree")
		}
	})
}
