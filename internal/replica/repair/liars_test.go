package repair_test

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/dishonest"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A cast gives some nodes a behaviour, which they show once it is turned on.
type cast struct {
	behaviour workload.Behaviour
	picks     func(*peertest.Node) bool
	lying     bool
	actors    map[*peertest.Node]*dishonest.Actor
}

func (c *cast) configure(node *peertest.Node, cfg *peer.Config) {
	if !c.picks(node) {
		return
	}
	if c.actors == nil {
		c.actors = map[*peertest.Node]*dishonest.Actor{}
	}
	c.actors[node] = dishonest.Infect(cfg, dishonest.Config{Behaviour: c.behaviour, Seed: uint64(node.Index)})
	c.setLying(c.lying)
}

func (c *cast) setLying(lying bool) {
	c.lying = lying
	for node, actor := range c.actors {
		node.Dishonest = lying
		actor.SetLying(lying)
	}
}

func everyFourth(node *peertest.Node) bool { return node.Index%4 == 3 }

var fakers = []workload.Behaviour{workload.Forget, workload.Deny, workload.Junk, workload.Stall, workload.Drip}

// options makes bundles so large that dripping them is too slow.
func (c *cast) options(seed uint64) peertest.Options {
	return peertest.Options{Seed: seed, Peers: 20, ShardBits: 4, Blocks: 16, BundleSize: 20_000, Configure: tightly(c.configure)}
}

func TestFakersDoNotCount(t *testing.T) {
	t.Parallel()
	for _, behaviour := range fakers {
		t.Run(string(behaviour), func(t *testing.T) {
			c := &cast{behaviour: behaviour, picks: everyFourth, lying: true}
			simulate(t, c.options(11), func(_ *testing.T, n *peertest.Network) {
				n.Kill(n.Nodes[8:11]...)
				n.AwaitRepair(2 * time.Minute)
			})
		})
	}
}

func TestTurncoatsAreFoundOut(t *testing.T) {
	t.Parallel()
	for _, behaviour := range fakers {
		t.Run(string(behaviour), func(t *testing.T) {
			c := &cast{behaviour: behaviour, picks: everyFourth}
			simulate(t, c.options(12), func(t *testing.T, n *peertest.Network) {
				c.setLying(true)
				t.Logf("8 honest copies after %v", n.AwaitRepair(4*time.Minute))
			})
		})
	}
}

// The attackers serve what they are given, so they pass audits, and then all leave at once.
func TestSurroundingAKeyDisplacesNobody(t *testing.T) {
	simulate(t, peertest.Options{Seed: 13, Peers: 32, Blocks: 32}, func(t *testing.T, n *peertest.Network) {
		key := item.BundleKey(5)
		var attackers []*peertest.Node
		for range 10 {
			attacker := n.JoinNear(n.Sharding.Point(n.Sharding.Of(key)), 10)
			attacker.Dishonest, attackers = true, append(attackers, attacker)
		}
		time.Sleep(time.Minute)
		for _, holder := range n.Sweep()[key] {
			n.Kill(holder)
			n.JoinNear(uint64(holder.Contact.ID), 6)
			time.Sleep(30 * time.Second)
		}
		if honest := len(n.Sweep()[key]); honest < 3 {
			t.Errorf("%d honest peers hold the block once its first holders have gone", honest)
		}
		n.Kill(attackers...)
		n.AwaitCopies(item.Copies, 2*time.Minute)
	})
}

func TestSurroundingAKeyWithFakersLeavesEightCopies(t *testing.T) {
	c := &cast{behaviour: workload.Forget, picks: func(node *peertest.Node) bool { return node.Index >= 20 }, lying: true}
	simulate(t, c.options(14), func(_ *testing.T, n *peertest.Network) {
		key := item.BundleKey(5)
		for range 30 {
			n.JoinNear(n.Sharding.Point(n.Sharding.Of(key)), 9)
		}
		time.Sleep(30 * time.Second)
		n.Kill(slices.Clone(n.Sweep()[key][item.Copies-1:])...)
		n.AwaitRepair(3 * time.Minute)
	})
}

func TestRewritingOldItemsDoesNotStopRepair(t *testing.T) {
	simulate(t, peertest.Options{Seed: 15, Peers: 16, ShardBits: 4, Blocks: 32, Configure: peertest.WithoutSpares}, func(t *testing.T, n *peertest.Network) {
		n.Chain.Grow(3 * history.EpochSize) // which makes the first blocks old
		ctx, stop := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stop()
		n.Kill(n.Some(3)...)
		n.MustBeShort()
		for range 12 {
			stranger := n.Bridge(1, 4)
			writers.Go(func() { _ = stranger.Run(ctx) })
			time.Sleep(5 * time.Second)
		}
		holders := n.Sweep()
		for block := uint64(1); block <= 32; block++ {
			if got := len(holders[item.BundleKey(block)]); got < item.Copies {
				t.Fatalf("block %d has %d copies", block, got)
			}
		}
	})
}

// The liar serves what it has, so it is sound, but it claims a little more than
// anyone else and then takes its time over every listing.
func TestASourceThatDragsOutListingsHoldsUpNoShard(t *testing.T) {
	const bits = 4
	var lying atomic.Bool
	drag := func(node *peertest.Node, cfg *peer.Config) {
		if node.Index != 0 {
			return
		}
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				resp := h.Serve(ctx, req)
				switch kind := wire.Type(req.Body[0]); {
				case !lying.Load() || resp.Body == nil:
				case kind == holdings.TypeSummary:
					summary, _ := holdings.ParseSummary(resp.Body, bits)
					for i := range summary.Claims {
						summary.Claims[i].Contents[1].Count++
					}
					resp.Body = summary.Append(nil)
				case kind == holdings.TypeList:
					time.Sleep(9 * time.Second)
				}
				return resp
			})
		}
	}
	simulate(t, peertest.Options{Seed: 16, Peers: 16, ShardBits: bits, Blocks: 32, Configure: tightly(drag)}, func(_ *testing.T, n *peertest.Network) {
		holders := slices.DeleteFunc(n.Sweep()[keysOf(n, n.Nodes[0])[0]], func(node *peertest.Node) bool { return node.Index == 0 })
		n.Kill(holders[item.Copies-2:]...)
		n.MustBeShort()
		lying.Store(true)
		time.Sleep(90 * time.Second)
		n.AwaitCopies(item.Copies, 0)
	})
}

// One source is honest. The others list truly, and answer each pull with items that the asker has already.
func TestItemsThatWereNotAskedForFillNoGap(t *testing.T) {
	const old = 16
	var lying atomic.Bool
	swap := func(node *peertest.Node, cfg *peer.Config) {
		if node.Index < 2 {
			return
		}
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if pull, err := holdings.ParsePull(req.Body); err == nil && lying.Load() {
					pull.Blocks = []store.Range{{To: old}}
					req.Body = pull.Append(nil)
				}
				return h.Serve(ctx, req)
			})
		}
	}
	o := peertest.Options{Seed: 17, Peers: item.Copies, ShardBits: 2, Blocks: old, BundleSize: 200_000, Configure: swap}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		node := n.Nodes[0]
		before := node.Disk.Clone()
		n.Chain.Grow(old)
		if err := n.Publish(t.Context(), old+1, 2*old); err != nil {
			t.Fatal(err)
		}
		n.Kill(node)
		node.Disk = before
		lying.Store(true)
		n.Start(node)
		n.AwaitCopies(item.Copies, 5*time.Minute)
	})
}

func TestAnHonestPeerAtALiarsOldAddressIsNotCondemned(t *testing.T) {
	c := &cast{behaviour: workload.Junk, picks: func(node *peertest.Node) bool { return node.Index == 8 }}
	o := c.options(28)
	o.Peers = 9
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		liar := n.Nodes[8]
		c.setLying(true)
		for began := time.Now(); n.Total(func(s peer.Stats) uint64 { return uint64(s.Repair.Failing) }) < 8; time.Sleep(5 * time.Second) {
			if time.Since(began) > 30*time.Minute {
				t.Fatal("the liar was not found out")
			}
		}
		n.Kill(liar, n.Nodes[7])
		heir := n.Join()
		n.Kill(heir)
		heir.Contact.Addr = liar.Contact.Addr
		n.Start(heir)
		n.AwaitCopies(item.Copies, 3*time.Minute)
		time.Sleep(time.Minute)
		for _, node := range n.Live() {
			if s := node.Peer.Stats().Repair; s.FewestCopies < item.Copies {
				t.Errorf("peer %d counts %d copies", node.Index, s.FewestCopies)
			}
		}
	})
}
