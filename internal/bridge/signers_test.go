package bridge_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// intercept returns a [layout.amend] that may answer one type of request in a peer's place.
func intercept(kind wire.Type, answer func(ctx context.Context, peer int, req transport.Request) (transport.Response, bool)) func(int, *peer.Config) {
	return func(i int, cfg *peer.Config) {
		conduct := cfg.Wrap
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			rest := conduct(honest)
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if (req.Proved || kind == wire.TypeRead || kind == wire.TypePing) && bytes.HasPrefix(req.Body, []byte{byte(kind)}) {
					if resp, answered := answer(ctx, i, req); answered {
						return resp
					}
				}
				return rest.Serve(ctx, req)
			})
		}
	}
}

// noRepair has peers refuse each other's pulls for repair, so that every copy is the bridge's work.
var noRepair = intercept(holdings.TypePull, func(context.Context, int, transport.Request) (transport.Response, bool) {
	return transport.Response{}, true
})

// liveCopies is [network.copies] for the peers that are running.
func (n *network) liveCopies() hostsByKey {
	live := *n
	live.disks = slices.Clone(n.disks)
	for i, p := range n.peers {
		if p == nil {
			live.disks[i] = disktest.NewMem()
		}
	}
	return live.copies()
}

// killHolders stops the peers that have an item.
func (n *network) killHolders(key item.Key) {
	holders := n.liveCopies()[key]
	for i := range n.peers {
		if holders[n.addr(i).Addr()] {
			n.stopPeer(i)
		}
	}
}

// One peer of each host signs for everything while the other is busy, and dies with no offer open.
// Repair may make the copies before the bridge does, and then no receipt shows them.
func TestNothingIsSettledOnSignersThatHaveDiedUnnoticed(t *testing.T) {
	longtest.Skip(t)
	const hosts, blocks = 6, 20
	for name, amend := range map[string]func(int, *peer.Config){"with repair": nil, "without": noRepair} {
		t.Run(name, func(t *testing.T) {
			var killed atomic.Bool
			busy := func(_ context.Context, peer int) (transport.Response, bool) {
				return bridge.Busy, peer%2 == 1 && !killed.Load()
			}
			simulate(t, layout{peers: 2 * hosts, perHost: 2, blocks: blocks, blockScale: 0.03, onOffer: busy, amend: amend}, func(t *testing.T, n *network) {
				r := n.bridge(setup{To: blocks})
				for block := range uint64(blocks) {
					r.until(t, block+1, time.Minute)
				}
				for host := range hosts {
					n.stopPeer(2 * host)
				}
				r.mu.Lock()
				clear(r.receipts)
				r.mu.Unlock()
				killed.Store(true)
				n.await([]*run{r}, 5*time.Minute)
				if n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum); amend != nil {
					n.wantHosts("receipts of live peers", r.receipts, n.all(), item.Quorum)
				}
			})
		})
	}
}

// Half of the key space is busy, so a block's bundle is settled long before its last locator is stored. Its holders die in between.
func TestABlockIsStoredOnlyOnSignersThatAreAlive(t *testing.T) {
	longtest.Skip(t)
	const peers, blocks = 28, 24
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			var (
				killed atomic.Bool
				half   = random.Uint64() >> 63
				isBusy [peers]atomic.Bool
			)
			busy := func(_ context.Context, peer int) (transport.Response, bool) {
				return bridge.Busy, isBusy[peer].Load() && !killed.Load()
			}
			simulate(t, layout{peers: peers, blocks: blocks, blockScale: 0.05, onOffer: busy, amend: noRepair}, func(t *testing.T, n *network) {
				for i, c := range n.contacts() {
					isBusy[i].Store(uint64(c.ID)>>63 == half)
				}
				cfg := setup{To: blocks}
				if seed%2 == 1 { // it follows the chain, so the newest blocks are urgent, and it never takes stock
					cfg.To = 0
				}
				r := n.bridge(cfg)
				time.Sleep(2*time.Second + time.Duration(random.Int64N(int64(time.Second))))
				copies := n.copies()
				early := slices.DeleteFunc(slices.Collect(n.all().Values()), func(block uint64) bool {
					return len(copies[item.BundleKey(block)]) < item.Copies || !slices.ContainsFunc(n.keys(block), func(key item.Key) bool { return len(copies[key]) < item.Quorum })
				})
				if len(early) == 0 {
					t.Fatal("no unstored block has its bundle on eight hosts")
				}
				block := early[random.IntN(len(early))]
				n.killHolders(item.BundleKey(block))
				killed.Store(true)
				r.until(t, block, 2*time.Minute)
				n.wantHosts("live copies", n.liveCopies(), blockset.Of(blockset.One(block)), item.Quorum)
				if cfg.To != 0 {
					n.await([]*run{r}, 5*time.Minute)
					n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum)
				}
			})
		})
	}
}

// A countingSource counts the blocks that are read.
type countingSource struct {
	bridge.Source
	reads atomic.Int64
}

func (s *countingSource) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	s.reads.Add(1)
	return s.Source.Items(ctx, block)
}

// loadAllBut starts a bridge whose last block is the one that the chain gains next, and returns once the others are settled.
func (n *network) loadAllBut(cfg setup) (finish func()) {
	cfg.To = uint64(n.blocks) + 1
	r := n.bridge(cfg)
	time.Sleep(time.Minute)
	if got := r.Progress().Settled; !got.Covers(blockset.Of(blockset.Through(max(cfg.From, 1), cfg.To-1))) {
		n.tb.Fatalf("only %v are settled", got)
	}
	return func() {
		must(0, n.archive.Mine(1))
		n.await([]*run{r}, 5*time.Minute)
	}
}

func TestABridgeEndsWithEveryItemOnFiveLiveHosts(t *testing.T) {
	longtest.Skip(t)
	const blocks = 24
	harms := map[string]func(*network, *rand.Rand){
		"a bundle's holders die": func(n *network, random *rand.Rand) { n.killHolders(item.BundleKey(blocks - random.Uint64N(10))) },
		"half die": func(n *network, random *rand.Rand) {
			for _, i := range random.Perm(len(n.peers))[:len(n.peers)/2] {
				n.stopPeer(i)
			}
		},
		"most come back empty": func(n *network, random *rand.Rand) {
			for _, i := range random.Perm(len(n.peers))[:len(n.peers)*3/4] {
				n.stopPeer(i)
				n.disks[i] = disktest.NewMem()
				n.startPeer(i)
			}
		},
	}
	for name, harm := range harms {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				simulate(t, layout{peers: 20, blocks: blocks, blockScale: 0.03, index: seed == 0, amend: noRepair}, func(t *testing.T, n *network) {
					cfg := setup{From: 1, FS: disktest.NewMem()}
					switch seed {
					case 0:
						cfg.Index = n.archive
					case 1: // another bridge has the earlier blocks
						cfg.From = 10
						n.await([]*run{n.bridge(setup{To: 9})}, time.Minute)
					case 2: // an earlier run has them
						n.await([]*run{n.bridge(setup{To: 9, FS: cfg.FS})}, time.Minute)
					}
					finish := n.loadAllBut(cfg)
					harm(n, rand.New(rand.NewPCG(seed, 0)))
					finish()
					live, first := n.liveCopies(), cfg.From
					if seed == 2 {
						first = 10
					}
					n.wantHosts("live copies", live, blockset.Of(blockset.Through(first, blocks+1)), item.Quorum)
					for block := uint64(0); cfg.Index != nil && block <= blocks+1; block++ {
						for key := range index.KeysOf(block) {
							if len(live[key]) < item.Quorum {
								t.Fatalf("%v is on %d live hosts", key, len(live[key]))
							}
						}
					}
				})
			})
		}
	}
}

// fromBridge reports whether a request is a bridge's.
func fromBridge(req transport.Request) bool { return req.From.Addr().As4()[1] == 9 }

func TestTakingStockReadsNoBlockAndWaitsForNoSlowPeer(t *testing.T) {
	const peers, blocks = 16, 12
	var summaries atomic.Int64
	stall := intercept(holdings.TypeSummary, func(ctx context.Context, peer int, req transport.Request) (transport.Response, bool) {
		if fromBridge(req) {
			if summaries.Add(1); peer < item.Copies-item.Quorum {
				<-ctx.Done()
			}
		}
		return transport.Response{}, false
	})
	simulate(t, layout{peers: peers, blocks: blocks, blockScale: 0.03, amend: stall}, func(t *testing.T, n *network) {
		source := &countingSource{Source: n.archive}
		n.await([]*run{n.bridge(setup{To: blocks, Source: source})}, 5*time.Second)
		if source.reads.Load() != blocks || summaries.Load() == 0 || summaries.Load() > peers {
			t.Errorf("it has read %d blocks, and asked for %d summaries", source.reads.Load(), summaries.Load())
		}
	})
}

func TestABridgeWaitsWhileItsPeersGiveNoCounts(t *testing.T) {
	const blocks = 6
	var mended atomic.Bool
	refuse := intercept(holdings.TypeSummary, func(_ context.Context, _ int, req transport.Request) (transport.Response, bool) {
		return transport.Response{}, fromBridge(req) && !mended.Load()
	})
	simulate(t, layout{peers: item.Copies, blocks: blocks, blockScale: 0.03, amend: refuse}, func(t *testing.T, n *network) {
		source := &countingSource{Source: n.archive}
		r := n.bridge(setup{To: blocks, Source: source})
		if err := r.wait(2 * time.Minute); !errors.Is(err, errRunning) || r.Status().State != bridge.NoPeers || source.reads.Load() > 10*blocks {
			t.Fatalf("after %d reads: %v, and %+v", source.reads.Load(), err, r.Status())
		}
		mended.Store(true)
		n.await([]*run{r}, 3*time.Minute)
	})
}

// The peers are too busy for the bridge's first count, and by then its source has gone.
func TestABridgeEndsWithoutItsSourceOnceThePeersGiveTheirCounts(t *testing.T) {
	const blocks = 6
	var asked, mended atomic.Bool
	refuse := intercept(holdings.TypeSummary, func(_ context.Context, _ int, req transport.Request) (transport.Response, bool) {
		asked.CompareAndSwap(false, fromBridge(req))
		return transport.Response{}, fromBridge(req) && !mended.Load()
	})
	simulate(t, layout{peers: item.Copies, blocks: blocks, blockScale: 0.03, amend: refuse}, func(t *testing.T, n *network) {
		r := n.bridge(setup{To: blocks, Source: mortalSource{n.archive, &asked}})
		if err := r.wait(5 * time.Minute); !errors.Is(err, errRunning) {
			t.Fatalf("with no counts, it has ended with %v", err)
		}
		mended.Store(true)
		n.await([]*run{r}, 5*time.Minute)
	})
}

type mortalSource struct {
	bridge.Source
	dead *atomic.Bool
}

func (s mortalSource) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	if s.dead.Load() {
		return nil, errors.New("connection refused")
	}
	return s.Source.Items(ctx, block)
}

// Liars that sign for everything and keep nothing go on claiming it.
func TestLiarsCountsHideNoLoss(t *testing.T) {
	longtest.Skip(t)
	const honest, blocks = 14, 12
	liars := slices.Repeat([]workload.Behaviour{workload.Forget}, item.Quorum)
	simulate(t, layout{peers: honest + len(liars), behaviours: liars, blocks: blocks, blockScale: 0.03, amend: noRepair}, func(_ *testing.T, n *network) {
		finish := n.loadAllBut(setup{})
		n.killHolders(item.BundleKey(1))
		finish()
		n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum)
	})
}

func TestAnOutageWhileTakingStockIsNoLoss(t *testing.T) {
	const blocks = 6
	var onSummary atomic.Pointer[func()]
	cut := intercept(holdings.TypeSummary, func(_ context.Context, _ int, req transport.Request) (transport.Response, bool) {
		if fromBridge(req) {
			if do := onSummary.Swap(nil); do != nil {
				(*do)()
			}
		}
		return transport.Response{}, false
	})
	simulate(t, layout{peers: item.Copies, blocks: blocks, blockScale: 0.03, amend: cut}, func(t *testing.T, n *network) {
		onSummary.Store(new(func() {
			n.sim.Partition(func(addr netip.AddrPort) bool { return addr.Addr().As4()[1] == 9 })
			time.AfterFunc(time.Minute, n.sim.Heal)
		}))
		source, began := &countingSource{Source: n.archive}, time.Now()
		r := n.bridge(setup{To: blocks, Source: source})
		if time.Sleep(50 * time.Second); r.Status().State != bridge.NoPeers {
			t.Errorf("the bridge says %+v", r.Status())
		}
		n.await([]*run{r}, 70*time.Second)
		if reads := source.reads.Load(); reads != blocks || time.Since(began) < time.Minute {
			t.Errorf("it has read %d blocks, and ended after %v", reads, time.Since(began))
		}
	})
}

// ignoringPings has some peers answer none of a bridge's pings, once one has been made an offer. They do all else honestly.
func ignoringPings(l layout, ignores func(peer int) bool, silently bool) layout {
	var offered atomic.Bool
	l.onOffer = func(context.Context, int) (transport.Response, bool) {
		offered.Store(true)
		return transport.Response{}, false
	}
	l.amend = intercept(wire.TypePing, func(ctx context.Context, peer int, req transport.Request) (transport.Response, bool) {
		ignored := offered.Load() && fromBridge(req) && ignores(peer)
		if ignored && silently {
			<-ctx.Done()
		}
		return transport.Response{}, ignored
	})
	return l
}

// They are a fifth of the peers, and the nearest to one bundle.
func TestSignersThatIgnorePingsOnlyDelayABlock(t *testing.T) {
	longtest.Skip(t)
	const peers, blocks = 30, 12
	for _, to := range []uint64{blocks, 0} {
		for _, silently := range []bool{true, false} {
			t.Run(fmt.Sprint("to ", to, " silently ", silently), func(t *testing.T) {
				var ignores [peers]atomic.Bool
				l := ignoringPings(layout{peers: peers, blocks: blocks, blockScale: 0.03}, func(peer int) bool { return ignores[peer].Load() }, silently)
				simulate(t, l, func(_ *testing.T, n *network) {
					sharding, contacts := item.Sharding(n.root.ShardBits), n.contacts()
					point, nearest := sharding.Point(sharding.Of(item.BundleKey(blocks))), rand.Perm(peers)
					slices.SortFunc(nearest, func(a, b int) int { return cmp.Compare(uint64(contacts[a].ID)^point, uint64(contacts[b].ID)^point) })
					for _, i := range nearest[:peers/5] {
						ignores[i].Store(true)
					}
					r := n.bridge(setup{To: to})
					for block := range n.all().Values() {
						r.until(t, block, 2*time.Minute)
					}
				})
			})
		}
	}
}

func TestAFifthSignerThatIgnoresPingsIsTriedLessAndLess(t *testing.T) {
	longtest.Skip(t)
	const blocks = 4
	var mended atomic.Bool
	l := ignoringPings(layout{peers: item.Quorum, blocks: blocks, blockScale: 0.03}, func(peer int) bool { return peer == 0 && !mended.Load() }, false)
	simulate(t, l, func(t *testing.T, n *network) {
		source := &countingSource{Source: n.archive}
		r := n.bridge(setup{To: blocks, Source: source})
		time.Sleep(100 * time.Second)
		if s, reads := r.Status(), source.reads.Load(); s.Stored > 0 || s.State != bridge.NoPeers || reads > 20*blocks {
			t.Errorf("it has read %d blocks, and says %+v", reads, s)
		}
		mended.Store(true)
		n.await([]*run{r}, 6*time.Minute)
	})
}

// Each liar either refuses or claims nothing, so that the set of those that answer differs in each round. They leave just five honest hosts.
func TestLiarsThatAnswerByTurnsCostOneMoreReadEach(t *testing.T) {
	const blocks, honest, liars = 6, item.Quorum, 6
	source := new(countingSource)
	byTurns := intercept(holdings.TypeSummary, func(_ context.Context, peer int, req transport.Request) (transport.Response, bool) {
		if !fromBridge(req) || peer < honest {
			return transport.Response{}, false
		} else if round := source.reads.Load() / blocks; round>>(peer-honest)&1 == 1 {
			return transport.Response{}, true
		}
		return transport.Response{Body: new(holdings.Summary).Append(nil)}, true
	})
	simulate(t, layout{peers: honest + liars, blocks: blocks, blockScale: 0.03, amend: func(i int, cfg *peer.Config) { noRepair(i, cfg); byTurns(i, cfg) }}, func(t *testing.T, n *network) {
		source.Source = n.archive
		n.await([]*run{n.bridge(setup{To: blocks, Source: source})}, time.Hour)
		if rounds := source.reads.Load() / blocks; rounds > 2+liars {
			t.Errorf("it has read each block %d times", rounds)
		}
		for i := range liars {
			n.stopPeer(honest + i)
		}
		n.wantHosts("honest copies", n.liveCopies(), n.all(), item.Quorum)
	})
}

// The holders are wiped each time that the bridge is about to ask them, so they sign for the same items again and again.
func TestHoldersThatLoseAShardTwiceAreOfferedItAgain(t *testing.T) {
	const blocks, wipes = 6, 3
	var wiped atomic.Int64
	var asked chan struct{}
	source := new(countingSource)
	hold := intercept(holdings.TypeSummary, func(ctx context.Context, _ int, req transport.Request) (transport.Response, bool) {
		if fromBridge(req) && wiped.Load() < min(source.reads.Load()/blocks, wipes) {
			beat.Signal(asked)
			<-ctx.Done()
			return transport.Response{}, true
		}
		return transport.Response{}, false
	})
	simulate(t, layout{peers: item.Quorum, blocks: blocks, blockScale: 0.03, amend: hold}, func(t *testing.T, n *network) {
		source.Source, asked = n.archive, make(chan struct{}, 1)
		r := n.bridge(setup{To: blocks, Source: source})
		for {
			select {
			case <-asked:
				for i := range n.peers {
					n.stopPeer(i)
					n.disks[i] = disktest.NewMem()
					n.startPeer(i)
				}
				select {
				case <-asked:
				default:
				}
				wiped.Add(1)
			case <-time.After(5 * time.Minute):
				t.Fatalf("after %d wipes and %d reads: %+v", wiped.Load(), source.reads.Load(), r.Status())
			case err := <-r.done:
				must(0, err)
				n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum)
				return
			}
		}
	})
}

// Peers die once all but the last block is placed. With a restart, the slices know the earlier locators only by their number.
func TestSlicesEndWithEveryItemOnFiveLiveHosts(t *testing.T) {
	const blocks, count = 24, 3
	for name, key := range map[string]func(*network) item.Key{
		"a bundle's holders":  func(*network) item.Key { return item.BundleKey(7) },
		"a locator's holders": func(n *network) item.Key { return n.keys(7)[1] },
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/restart=", restart), func(t *testing.T) {
				simulate(t, layout{peers: 20, blocks: blocks, blockScale: 0.03, shardBits: 9, amend: noRepair}, func(_ *testing.T, n *network) {
					var setups []setup
					var runs []*run
					for i := range count {
						setups = append(setups, setup{To: blocks + 1, Slice: bridge.Slice{Index: i, Count: count}, FS: disktest.NewMem()})
						runs = append(runs, n.bridge(setups[i]))
					}
					n.awaitStored(runs, n.all(), time.Minute)
					time.Sleep(10 * time.Second)
					n.killHolders(key(n))
					for i := 0; restart && i < count; i++ {
						runs[i].stop()
						runs[i] = n.bridge(setups[i])
					}
					must(0, n.archive.Mine(1))
					n.await(runs, 5*time.Minute)
					n.wantHosts("live copies", n.liveCopies(), blockset.Of(blockset.Through(1, blocks+1)), item.Quorum)
				})
			})
		}
	}
}
