package bridge_test

import (
	"context"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Whoever gives the bridge the first slice adds names on every host, which rank before its true peer.
func TestInventedNamesKeepNoHostFromGettingBlocks(t *testing.T) {
	t.Parallel()
	var invented atomic.Pointer[[]hint.Entry]
	bridges, first := netip.MustParsePrefix("10.2.0.0/16"), wire.SliceOf(0, routing.SurveyBits)
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 33, Peers: 20, Blocks: 1, Locators: 2, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.Wrap = func(honest transport.Handler) transport.Handler {
				return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
					response := honest.Serve(ctx, req)
					if s, err := wire.DecodeSlice(req.Body); err == nil && s == first && invented.Load() != nil && bridges.Contains(req.From.Addr()) {
						truth, _ := wire.DecodeEntries(response.Body)
						response.Body = wire.AppendEntries(nil, append(truth, *invented.Load()...))
					}
					return response
				})
			}
		}})
		var names []hint.Entry
		for _, node := range n.Nodes {
			for i := range uint16(history.DefaultPeersPerHost) {
				id := transport.ID(n.Rand.Uint64() >> routing.SurveyBits &^ (1<<32 - 1))
				names = append(names, hint.Entry{Contact: transport.Contact{ID: id, Addr: netip.AddrPortFrom(node.Contact.Addr.Addr(), 100+i)}})
			}
		}
		invented.Store(&names)
		n.Chain.Grow(4)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		if err := n.Publish(ctx, 2, 5); err != nil {
			t.Fatal(err)
		}
		holders := n.Sweep()
		for _, key := range n.Keys() {
			if len(holders[key]) < item.Copies {
				t.Errorf("%v has %d holders", key, len(holders[key]))
			}
		}
	})
}
