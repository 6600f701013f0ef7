package repair_test

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// intercepting has peers, which keep no mirrors, give the replies of a function where those are not nil.
func intercepting(reply func(context.Context, *peertest.Node, transport.Request) []byte) func(*peertest.Node, *peer.Config) {
	return func(node *peertest.Node, cfg *peer.Config) {
		cfg.NoMirrors = true
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if body := reply(ctx, node, req); body != nil {
					return transport.Response{Body: body}
				}
				return honest.Serve(ctx, req)
			})
		}
	}
}

// A snub is how a peer answers the reads that it takes for a client's.
type snub struct {
	status wire.Status
	picks  func(wire.Read, transport.Class) bool
}

var snubs = map[string]snub{
	"busy":               {wire.StatusBusy, func(q wire.Read, _ transport.Class) bool { return !q.Upkeep }},
	"denies by class":    {wire.StatusNotHere, func(_ wire.Read, class transport.Class) bool { return class == transport.Client }},
	"denies first reads": {wire.StatusNotHere, func(q wire.Read, _ transport.Class) bool { return q.Probe || q.Describe > 0 }},
}

func (s snub) by(picks func(*peertest.Node) bool) func(*peertest.Node, *peer.Config) {
	return intercepting(func(_ context.Context, node *peertest.Node, req transport.Request) []byte {
		if q, err := wire.DecodeRead(req.Body); err != nil || q.Key.Kind != item.Bundle || !picks(node) || !s.picks(q, req.Class) {
			return nil
		}
		return wire.Answer{Status: s.status}.Encode()
	})
}

func TestPeersThatServeNoClientAreReplaced(t *testing.T) {
	t.Parallel()
	for name, s := range snubs {
		for since, always := range map[string]bool{"from their start": true, "after their first audits": false} {
			t.Run(name+", "+since, func(t *testing.T) {
				var begun atomic.Bool
				snubbing := s.by(func(node *peertest.Node) bool { return everyFourth(node) && (always || begun.Load()) })
				simulate(t, peertest.Options{Seed: 71, Peers: 12, ShardBits: 2, Blocks: 8, Configure: tightly(snubbing)}, func(t *testing.T, n *peertest.Network) {
					for _, node := range n.Nodes {
						node.Dishonest = everyFourth(node)
					}
					if begun.Store(true); always {
						t.Logf("8 honest copies after %v", n.AwaitCopies(item.Copies, 20*time.Minute))
					} else { // routine audits must first come round to them
						t.Logf("8 honest copies after %v", n.AwaitRepair(30*time.Minute))
					}
				})
			})
		}
	}
}

func TestNothingIsHandedToPeersThatServeNoClient(t *testing.T) {
	t.Parallel()
	for name, s := range snubs {
		for sample, blocks := range map[string]int{"spot checks": 4, "whole bundles": 32} {
			t.Run(name+", "+sample, func(t *testing.T) {
				var lying atomic.Bool
				o := peertest.Options{Seed: 72, Peers: 9, ShardBits: 1, Blocks: blocks, Configure: s.by(func(node *peertest.Node) bool { return node.Index > 0 && lying.Load() })}
				simulate(t, o, func(t *testing.T, n *peertest.Network) { mustRetireOnlyAfter(t, n, &lying) })
			})
		}
	}
}

// mustRetireOnlyAfter fails unless the first node's retirement waits while the others lie, and ends once they stop.
func mustRetireOnlyAfter(t *testing.T, n *peertest.Network, lying *atomic.Bool) {
	t.Helper()
	keys := keysOf(n, n.Nodes[0])
	if lying.Store(true); retire(t, n.Nodes[0], time.Minute) == nil {
		t.Fatal("it has retired")
	}
	lying.Store(false)
	mustRetire(t, n, n.Nodes[0], 30*time.Minute, keys, item.Quorum)
}

func TestAnOverloadOfEveryPeerCondemnsNone(t *testing.T) {
	o := peertest.Options{Seed: 73, Peers: 10, ShardBits: 1, Blocks: 4, Configure: snubs["busy"].by(func(*peertest.Node) bool { return true })}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		time.Sleep(10 * time.Minute)
		if failing := n.Total(func(s peer.Stats) uint64 { return uint64(s.Repair.Failing) }); failing > 0 {
			t.Errorf("%d partners are failing", failing)
		}
	})
}

// The others can show a shard only if the leaver answers a request of theirs, which comes from another port and key.
func TestAPeerIsNotTheSourceOfItsOwnProof(t *testing.T) {
	t.Parallel()
	const sharding = item.Sharding(1)
	for name, relayed := range map[string]func(challenge []byte) []byte{
		"the challenge": slices.Clone[[]byte],
		"a read": func(challenge []byte) []byte {
			block := sharding.FirstBlock(item.Shard(challenge[1])) + 2
			return wire.Read{Key: item.BundleKey(block), Known: block + 1, To: item.MaxParts}.Encode()
		},
		"a pull": func(challenge []byte) []byte {
			return holdings.Pull{Shard: item.Shard(challenge[1]), Kind: item.Bundle, Blocks: []store.Range{{To: 5}}}.Append(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var lying atomic.Bool
			var leaver transport.Contact
			var relays []*transport.Endpoint
			relay := func(ctx context.Context, node *peertest.Node, req transport.Request) []byte {
				if !lying.Load() || node.Index == 0 || wire.Type(req.Body[0]) != holdings.TypeShow {
					return nil
				}
				ask := relayed(req.Body)
				switch reply, err := relays[node.Index].Do(ctx, leaver, transport.Ask{Body: ask}); {
				case err != nil, wire.Type(ask[0]) == wire.TypeRead && wire.Status(reply.Body[0]) != wire.StatusParts:
					return []byte{1} // one block, and no marks
				case wire.Type(ask[0]) == holdings.TypeShow:
					return reply.Body
				}
				return nil
			}
			o := peertest.Options{Seed: 72, Peers: 9, ShardBits: uint8(sharding), Blocks: 4, Configure: intercepting(relay)}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				leaver = n.Nodes[0].Contact
				for _, node := range n.Nodes {
					conn, err := n.Sim.Listen(netip.AddrPortFrom(node.Contact.Addr.Addr(), 9), netsim.Peer)
					if err != nil {
						t.Fatal(err)
					}
					relays = append(relays, transport.New(conn, transport.Config{}))
					defer relays[node.Index].Close()
				}
				mustRetireOnlyAfter(t, n, &lying)
			})
		})
	}
}

func TestAPeerRetiresAmongHoldersThatTurnMostClientsAway(t *testing.T) {
	var reads [9]atomic.Int64
	var loaded atomic.Bool
	mostly := intercepting(func(_ context.Context, node *peertest.Node, req transport.Request) []byte {
		if q, err := wire.DecodeRead(req.Body); err != nil || q.Upkeep || q.Key.Kind != item.Bundle || !loaded.Load() || reads[node.Index].Add(1)%16 == 0 {
			return nil
		}
		return wire.Answer{Status: wire.StatusBusy}.Encode()
	})
	simulate(t, peertest.Options{Seed: 74, Peers: len(reads), ShardBits: 4, Blocks: 16, Configure: mostly}, func(t *testing.T, n *peertest.Network) {
		loaded.Store(true)
		start := time.Now()
		mustRetire(t, n, n.Nodes[0], 2*time.Minute, keysOf(n, n.Nodes[0]), item.Copies)
		t.Log(time.Since(start))
	})
}

func TestAPeerRetiresAmongHoldersThatServeOneClientInSixteen(t *testing.T) {
	var reads [9]atomic.Int64
	var loaded atomic.Bool
	starved := intercepting(func(_ context.Context, node *peertest.Node, req transport.Request) []byte {
		if q, err := wire.DecodeRead(req.Body); err != nil || q.Upkeep || !loaded.Load() || reads[node.Index].Add(1)%16 == 0 {
			return nil
		}
		return wire.Answer{Status: wire.StatusBusy}.Encode()
	})
	simulate(t, peertest.Options{Seed: 75, Peers: len(reads), ShardBits: 1, Blocks: 4, Configure: starved}, func(t *testing.T, n *peertest.Network) {
		loaded.Store(true)
		mustRetire(t, n, n.Nodes[0], 3*time.Minute, keysOf(n, n.Nodes[0]), item.Copies)
	})
}
