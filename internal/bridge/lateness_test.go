package bridge_test

import (
	"bytes"
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// refereedByPartner returns the first peer whose referee, in besideTeam, is the second bridge.
func (n *network) refereedByPartner() transport.Contact {
	peers := n.contacts()
	return peers[slices.IndexFunc(peers, func(c transport.Contact) bool { return (c.ID+3)%4 < 2 })]
}

// besideTeamWithout starts a builder whose team calls every peer slow. It reports all receipts but one peer's after a time, and that one's two minutes later.
func (n *network) besideTeamWithout(last transport.Contact, blocks uint64, after time.Duration) *run {
	others := slices.DeleteFunc(n.contacts(), func(c transport.Contact) bool { return c == last })
	return n.besideTeam(blocks, func(transport.ID) byte { return bridge.Lagging }, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
		records := fetchAll(ctx, parcel)
		receipts := sign(others, records)
		_ = beat.Sleep(ctx, after)
		parcel.Report(receipts)
		_ = beat.Sleep(ctx, 2*time.Minute)
		return sign([]transport.Contact{last}, records)
	})
}

// holdingOffers has every peer keep each offer waiting while a function says so.
func holdingOffers(l layout, holds func(ctx context.Context, from, to netip.AddrPort) bool) layout {
	l.amend = func(i int, cfg *peer.Config) {
		conduct := cfg.Wrap
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			rest := conduct(honest)
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				for req.Proved && bytes.HasPrefix(req.Body, []byte{byte(admit.TypeOffer)}) && holds(ctx, req.From, l.addr(i)) {
					if beat.Sleep(ctx, 10*time.Millisecond) != nil {
						break
					}
				}
				return rest.Serve(ctx, req)
			})
		}
	}
	return l
}

// The peer is prompt with its referee. It takes the builder's first offer just as that becomes late, and all others at once.
func TestABuilderDoesNotWaitForAPeerThatWasLateForAMoment(t *testing.T) {
	const blocks = 8
	var (
		builder atomic.Pointer[run]
		slow    atomic.Pointer[transport.Contact]
	)
	l := holdingOffers(layout{peers: item.Copies, perHost: 1, blocks: blocks + 1}, func(ctx context.Context, from, to netip.AddrPort) bool {
		c := slow.Load()
		if c == nil || from != bridgeAddr(1) || to != c.Addr {
			return false
		}
		if late, _ := builder.Load().FindsLate(ctx, *c); late {
			slow.Store(nil)
		}
		return true
	})
	simulate(t, l, func(_ *testing.T, n *network) {
		c := n.refereedByPartner()
		builder.Store(n.besideTeamWithout(c, blocks, 0))
		slow.Store(&c)
		n.awaitStored([]*run{builder.Load()}, time.Minute)
	})
}

// The peer takes no offer of either bridge. Its referee needs over 20 s to find that it fails.
func TestABuilderNeedsNoRulingOnAPeerThatItHasFoundLate(t *testing.T) {
	const blocks = 8
	var slow atomic.Pointer[transport.Contact]
	l := holdingOffers(layout{peers: item.Copies, perHost: 1, blocks: blocks + 1}, func(_ context.Context, _, to netip.AddrPort) bool {
		return slow.Load() != nil && to == slow.Load().Addr
	})
	simulate(t, l, func(_ *testing.T, n *network) {
		c := n.refereedByPartner()
		slow.Store(&c)
		n.awaitStored([]*run{n.besideTeamWithout(c, blocks, 10*time.Second)}, 25*time.Second)
	})
}

// The referral comes once fast peers have been late with the referee's own share, which its line has held up. Its test may not get through at all.
func TestARefereeDoesNotHoldItsOwnSlowLineAgainstAPeer(t *testing.T) {
	const blocks, referees = 8, 60
	for name, stalls := range map[string]bool{"late": false, "stalled": true} {
		t.Run(name, func(t *testing.T) {
			var stalled atomic.Pointer[transport.Contact]
			model := thinUplink{netsim.Uniform{Path: netsim.Path{Delay: 2 * time.Millisecond}}, 2, netsim.Mbit}
			l := holdingOffers(layout{peers: item.Copies, perHost: 1, blocks: blocks + referees, blockScale: 0.3, model: model}, func(_ context.Context, from, to netip.AddrPort) bool {
				c := stalled.Load()
				return c != nil && from == bridgeAddr(2) && to == c.Addr
			})
			simulate(t, l, func(_ *testing.T, n *network) {
				c := n.refereedByPartner()
				r := n.besideTeamWithout(c, blocks, 25*time.Second)
				if time.Sleep(25 * time.Second); stalls {
					stalled.Store(&c)
				}
				time.AfterFunc(35*time.Second, func() { stalled.Store(nil) })
				n.awaitStored([]*run{r}, 5*time.Minute)
				r.stop()
				n.wantWithin(r.receipts, routing.Radius(len(n.peers), item.Quorum))
			})
		})
	}
}
