package bridge_test

import (
	"context"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Of the dials by which the bridge checks each peer, one is lost in each of the first two rounds.
func TestLostDialsMakeNoExtraCopies(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	dials, losesFor := map[transport.Contact]int{}, netip.Prefix{}
	lost := func(req transport.Request) bool {
		mu.Lock()
		defer mu.Unlock()
		q, err := wire.DecodeProbe(req.Body)
		if err != nil || !req.Proved || !losesFor.Contains(req.From.Addr()) {
			return false
		}
		dials[q.Peer]++
		return dials[q.Peer] == 1 || dials[q.Peer] == 4
	}
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 32, Peers: 20, Blocks: 1, Locators: 8, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.NoMirrors = true
			cfg.Wrap = func(honest transport.Handler) transport.Handler {
				return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
					if !lost(req) {
						return honest.Serve(ctx, req)
					}
					time.Sleep(routing.ShortWait + 100*time.Millisecond)
					return transport.Response{Body: []byte{0}, Class: transport.Urgent}
				})
			}
		}})
		n.Sim.SetModel(netsim.Uniform{Path: netsim.Path{Delay: 30 * time.Millisecond}}) // which loses nothing more
		time.Sleep(30 * time.Second)
		mu.Lock()
		losesFor = netip.MustParsePrefix("10.2.0.0/16") // every host that is no peer's
		mu.Unlock()
		old, follower := len(n.Keys()), n.Bridge(n.Chain.Size(), 0)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { _ = follower.Run(ctx) })
		time.Sleep(10 * time.Second)
		n.Chain.Grow(1)
		time.Sleep(20 * time.Second)
		stop()
		running.Wait()
		holders := n.Sweep()
		for _, key := range n.Keys()[old:] {
			want := len(n.Region(key))
			if got := len(holders[key]); got < item.Copies || got > want {
				t.Errorf("%v has %d copies, want %d to %d", key, got, item.Copies, want)
			}
		}
	})
}
