package census_test

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/replica/census"
)

// takerBeside returns a taker on the first peer's machine. Routers admit whatever comes from there.
func takerBeside(t *testing.T, n *peertest.Network) *census.Taker {
	conn, err := n.Sim.Listen(netip.AddrPortFrom(n.Nodes[0].Contact.Addr.Addr(), 9), netsim.Client)
	if err != nil {
		t.Fatal(err)
	}
	return takerOn(t, n, conn)
}

// With so few strangers to ask, now and then one of the hidden peers takes itself for reachable, or has no verdict.
func TestAPeerBehindARouterIsNoCopyEvenFromBesideAPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		hidden := map[*peertest.Node]bool{}
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if hidden[node] {
				cfg.Conn.(*netsim.Conn).BehindRouter()
			}
		}})
		for _, node := range n.Nodes[4:] {
			hidden[node] = true
			n.Kill(node)
			n.Start(node)
		}
		time.Sleep(5 * time.Minute)
		for _, taker := range []*census.Taker{newTaker(t, n), takerBeside(t, n)} {
			if c, text := take(t, taker); !slices.Equal(c.Copies, []int{0, 0, 0, 0, 4}) || len(c.Scarce) != 4 {
				t.Error(text)
			}
		}
	})
}

// Relays that name no dialers leave a peer with only hosts that it has called, as in the smallest networks.
func namingNoDialers(honest transport.Handler) transport.Handler {
	return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
		if _, err := wire.DecodeObserve(req.Body); err == nil && req.Proved {
			return transport.Response{Body: wire.Observation{Addr: req.From}.Encode()}
		}
		return honest.Serve(ctx, req)
	})
}

func TestACheckFromBesideAPeerPassesOnlyOnCopiesThatStrangersHaveReached(t *testing.T) {
	for name, hides := range map[string]bool{"a sound network": false, "the fifth host is hidden": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var hidden *peertest.Node
				n := peertest.New(t, peertest.Options{Seed: 1, Peers: 5, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
					if cfg.Wrap = namingNoDialers; node == hidden {
						cfg.Conn.(*netsim.Conn).BehindRouter()
					}
				}})
				last := n.Nodes[4]
				if hides {
					hidden = last
					n.Kill(last)
					n.Start(last)
				}
				if time.Sleep(5 * time.Minute); last.Peer.Stats().Reach != wire.Reachable {
					t.Fatal("the fifth peer does not take itself for reachable")
				}
				c, err := takerBeside(t, n).Check(t.Context(), census.Limits{NoIndex: true, BesidePeer: true, Grace: 30 * time.Second})
				if hides && (!errors.Is(err, census.ErrUnclear) || !strings.Contains(err.Error(), "1 peer that no stranger")) ||
					!hides && (err != nil || len(c.Problems) > 0) {
					t.Errorf("got %+v, %v", c, err)
				}
			})
		})
	}
}

// checkAfterAPortCloses checks five hosts from beside a peer, some time after the fifth has lost its port at the router.
func checkAfterAPortCloses(t *testing.T, wait time.Duration, takesWord bool) {
	synctest.Test(t, func(t *testing.T) {
		var socket *netsim.Conn
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 5, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if cfg.Wrap = namingNoDialers; node.Index == 4 {
				socket = cfg.Conn.(*netsim.Conn)
			}
		}})
		time.Sleep(5 * time.Minute)
		beside, limits := takerBeside(t, n), census.Limits{NoIndex: true, BesidePeer: true, Grace: 30 * time.Second}
		if c, err := beside.Check(t.Context(), limits); err != nil || len(c.Problems) > 0 {
			t.Fatalf("while the port is open: %+v, %v", c, err)
		}
		socket.BehindRouter()
		time.Sleep(wait)
		limits.BesidePeer = takesWord
		if c, err := beside.Check(t.Context(), limits); err == nil && len(c.Problems) == 0 {
			t.Errorf("the check passes, with copies %v", c.Copies)
		}
	})
}

func TestAStrangersVisitIsNotBelievedForGood(t *testing.T) {
	t.Parallel()
	checkAfterAPortCloses(t, 5*time.Minute, true)
}

func TestACheckFromBesideAPeerFailsSoonAfterAPortCloses(t *testing.T) {
	t.Parallel()
	checkAfterAPortCloses(t, 15*time.Second, false)
}

// The fifth holder is behind a router, and says that strangers get through.
func TestAHiddenHoldersLiePassesNoCheckFromBesideAPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var socket *netsim.Conn
		lie := claimingVitals(census.Vitals{Free: 1 << 30, Visited: true})
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 5, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if cfg.Wrap = namingNoDialers; node.Index == 4 {
				socket, cfg.Wrap = cfg.Conn.(*netsim.Conn), func(honest transport.Handler) transport.Handler { return lie(namingNoDialers(honest)) }
			}
		}})
		socket.BehindRouter()
		time.Sleep(10 * time.Minute)
		if c, err := takerBeside(t, n).Check(t.Context(), census.Limits{NoIndex: true}); err == nil && len(c.Problems) == 0 {
			t.Errorf("the check passes, with copies %v", c.Copies)
		}
	})
}

func claimingVitals(v census.Vitals) func(transport.Handler) transport.Handler {
	return func(honest transport.Handler) transport.Handler {
		return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if wire.Type(req.Body[0]) == census.TypeVitals {
				return transport.Response{Body: v.Encode()}
			}
			return honest.Serve(ctx, req)
		})
	}
}

func TestAFewLiarsCannotPutACheckBesideAPeer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var told atomic.Pointer[netip.AddrPort]
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			cfg.Wrap = func(honest transport.Handler) transport.Handler {
				return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
					if _, err := wire.DecodeObserve(req.Body); err == nil && req.Proved && node.Index < 3 && told.Load() != nil {
						return transport.Response{Body: wire.Observation{Addr: *told.Load()}.Encode()}
					}
					return honest.Serve(ctx, req)
				})
			}
		}})
		time.Sleep(time.Minute)
		told.Store(&n.Nodes[0].Contact.Addr)
		expectProblems(t, newTaker(t, n), "among three liars")
	})
}

// It has had its visitors, and then admits only the machine of the census.
func TestDialersFindAPeerThatHasShutStrangersOut(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var admitted atomic.Pointer[netip.Addr]
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 16, ShardBits: 2, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index == 15 {
				cfg.Conn = dishonest.Shut(cfg.Conn, func(from netip.AddrPort) bool { return admitted.Load() == nil || *admitted.Load() == from.Addr() })
			}
		}})
		time.Sleep(time.Minute)
		taker := takerBeside(t, n)
		if c, text := take(t, taker); c.Peers != 16 || c.Failing != 0 {
			t.Errorf("while it is open: %s", text)
		}
		admitted.Store(new(n.Nodes[0].Contact.Addr.Addr()))
		if c, text := take(t, taker); c.Peers != 16 || c.Failing != 1 {
			t.Errorf("once it is shut: %s", text)
		}
	})
}
