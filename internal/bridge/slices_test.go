package bridge_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// slices starts a bridge for each of so many, over all the blocks.
func (n *network) slices(count int, s setup) (runs []*run) {
	for i := range count {
		s.To, s.Slice = uint64(n.blocks), bridge.Slice{Index: i, Count: count}
		runs = append(runs, n.bridge(s))
	}
	return runs
}

func (n *network) await(runs []*run, within time.Duration) {
	n.tb.Helper()
	giveUp := time.Now().Add(within)
	for _, r := range runs {
		if err := r.wait(time.Until(giveUp)); err != nil {
			n.tb.Fatal(err)
		}
	}
}

func addUp(runs []*run) bridge.Tally {
	var all []bridge.Progress
	for _, r := range runs {
		all = append(all, must(bridge.ParseProgress(must(r.Progress().Encode()))))
	}
	return must(bridge.AddUp(all))
}

// wantStored checks that some slices have stored all the blocks.
func (n *network) wantStored(runs []*run) {
	n.tb.Helper()
	if t := addUp(runs); !slices.Equal(t.Placed, n.all()) || t.Bundles != uint64(n.blocks) || len(t.Short)+len(t.Unfinished)+len(t.Unchecked)+len(t.Missing) > 0 {
		n.tb.Fatalf("the tally is %+v", t)
	}
	if len(runs) > 1 && !slices.Equal(n.prove(runs), n.all()) {
		n.tb.Fatal("the peers have not proved that they hold the blocks")
	}
}

// prove returns the blocks that a tally of some slices calls stored.
func (n *network) prove(runs []*run) blockset.Set { return n.proveTally(addUp(runs)) }

func (n *network) proveTally(t bridge.Tally) blockset.Set {
	n.bridges++
	e := transport.New(must(n.sim.Listen(bridgeAddr(n.bridges), netsim.Peer)), transport.Config{})
	defer e.Close()
	return must(t.Prove(n.tb.Context(), n.root, e, chainindex.Verifier{Trust: index.TrustOf(n.root)}))
}

// awaitStored fails unless some slices store some blocks in time.
func (n *network) awaitStored(runs []*run, blocks blockset.Set, within time.Duration) {
	n.tb.Helper()
	began := time.Now()
	for !addUp(runs).Placed.Covers(blocks) {
		if time.Sleep(time.Second); time.Since(began) > within {
			n.tb.Fatalf("after %v: %+v", within, addUp(runs))
		}
	}
	n.tb.Logf("stored in %v", time.Since(began))
}

// Were each to take a range of blocks, it would make an offer to nearly every peer.
func TestSlicesMakeFewOffersAndPlaceEachItemOnce(t *testing.T) {
	const peers, count = 60, 20
	var offers atomic.Int64
	simulate(t, layout{
		peers: peers, perHost: 3, blocks: 6 * count, shardBits: 9,
		behaviours: slices.Repeat([]workload.Behaviour{workload.Forget, workload.Stall, workload.Junk, workload.Deny}, 2),
		onOffer: func(context.Context, int) (transport.Response, bool) {
			offers.Add(1)
			return transport.Response{}, false
		},
	}, func(t *testing.T, n *network) {
		runs := n.slices(count, setup{Sources: n.ranges(7)})
		n.await(runs, time.Minute)
		n.wantStored(runs)
		n.wantHosts("honest copies", n.copies(), n.all(), item.Copies)
		if t.Logf("%d offers", offers.Load()); offers.Load() > peers*count/2 {
			t.Fail()
		}
		placed := map[item.Key]bool{}
		for _, r := range runs {
			for key := range r.receipts {
				if placed[key] {
					t.Fatalf("two slices have placed %v", key)
				}
				placed[key] = true
			}
			if len(r.Progress().Stored) > 0 || r.Status().Stored > 0 {
				t.Error("a slice calls blocks stored")
			}
		}
	})
}

func TestOneSlowPeerDoesNotSetThePaceOfSlices(t *testing.T) {
	for _, count := range []int{3, 4} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			simulate(t, thinLines(layout{peers: 12, blocks: 300, blockScale: 0.3, shardBits: 5}, 1, netsim.Mbit), func(_ *testing.T, n *network) {
				n.awaitStored(n.slices(count, setup{}), n.all(), 45*time.Second)
			})
		})
	}
}

// One of four is killed once its blocks are placed, and before they are settled. It starts again on its folder, or on another machine.
func TestAKilledSliceIsRunAgainAndNoOtherWaitsForIt(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		t.Run(fmt.Sprint("elsewhere=", elsewhere), func(t *testing.T) {
			var free time.Time
			simulate(t, layout{peers: 12, blocks: 40, onOffer: func(_ context.Context, peer int) (transport.Response, bool) {
				return bridge.Busy, peer < 4 && time.Now().Before(free)
			}}, func(t *testing.T, n *network) {
				free = time.Now().Add(time.Minute)
				var runs []*run
				for i := range 3 {
					runs = append(runs, n.bridge(setup{To: 40, Slice: bridge.Slice{Index: i, Count: 4}}))
				}
				folder := disktest.NewMem()
				s := setup{To: 40, Slice: bridge.Slice{Index: 3, Count: 4}, FS: folder, Sources: n.ranges(4)}
				s.Sources[0].Source.(*ranged).down.Store(true)
				first := n.bridge(s)
				first.until(t, 40, 50*time.Second)
				first.conn.SetPaused(true)
				if s.FS, s.Sources = folder.Clone(), n.ranges(3); elsewhere {
					s.FS = disktest.NewMem()
				}
				if first.stop(); first.Progress().Settled.Len() == 30 {
					t.Fatal("it was killed too late")
				}
				n.await(runs, 3*time.Minute)
				if tally := addUp(append(runs, first)); tally.Placed.Has(10) || !tally.Unfinished.Has(10) {
					t.Fatalf("the tally is %+v", tally)
				}
				again := n.bridge(s)
				n.await([]*run{again}, time.Minute)
				n.wantStored(append(runs, first, again))
				receipts := n.savedReceipts(s.FS)
				for _, r := range runs {
					maps.Copy(receipts, r.receipts)
				}
				n.wantHosts("receipts", receipts, n.all(), item.Copies)
			})
		})
	}
}

func TestSlicesFollowAGrowingChain(t *testing.T) {
	simulate(t, layout{peers: 12, blocks: history.EpochSize - 20, blockScale: 0.02}, func(t *testing.T, n *network) {
		var runs []*run
		for i := range 3 {
			runs = append(runs, n.bridge(setup{Slice: bridge.Slice{Index: i, Count: 3}}))
			must(0, n.archive.Mine(3))
			time.Sleep(time.Second)
		}
		n.awaitStored(runs, n.all(), time.Minute)
		for range 20 {
			must(0, n.archive.Mine(1))
			n.awaitStored(runs, blockset.Of(blockset.Through(1, n.archive.Final())), 5*time.Second)
		}
		time.Sleep(10 * time.Second)
		copies := n.copies()
		if n.wantHosts("copies", copies, addUp(runs).Placed, item.Copies); len(copies[item.EpochKey(0)]) < item.Copies {
			t.Error("the epoch's item is not placed")
		}
	})
}

// A ranged source has only some blocks.
type ranged struct {
	bridge.Source
	bridge.SliceSource
	blocks blockset.Range
	// While it is down, each call fails, or if it hangs, gets no answer for a minute.
	down  atomic.Bool
	hangs bool
	// change, if not nil, may alter each answer's locators.
	change func([]item.Item) []item.Item
}

// ranges returns sources that divide the blocks among them.
func (n *network) ranges(count int) (nodes []bridge.Node) {
	for i := range count {
		blocks := blockset.Through(uint64(i*n.blocks/count+1), uint64((i+1)*n.blocks/count))
		nodes = append(nodes, bridge.Node{Name: fmt.Sprint("node ", i), Source: &ranged{Source: n.archive, SliceSource: n.archive, blocks: blocks}})
	}
	return nodes
}

func (s *ranged) answer(ctx context.Context, blocks blockset.Range) error {
	if s.down.Load() && s.hangs {
		select {
		case <-ctx.Done():
		case <-time.After(time.Minute):
		}
	}
	if s.down.Load() {
		return errors.New("connection refused")
	} else if !s.blocks.Covers(blocks) {
		panic(fmt.Sprintf("a source of blocks %v is asked for %v", s.blocks, blocks))
	}
	return nil
}

func (s *ranged) Checkpoint(ctx context.Context) ([]byte, error) {
	if err := s.answer(ctx, s.blocks); err != nil {
		return nil, err
	}
	return s.Source.Checkpoint(ctx)
}

func (s *ranged) Blocks(ctx context.Context) (blockset.Range, error) {
	return s.blocks, s.answer(ctx, s.blocks)
}

func (s *ranged) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	if err := s.answer(ctx, blockset.One(block)); err != nil {
		return nil, err
	}
	return s.Source.Items(ctx, block)
}

func (s *ranged) Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	if err := s.answer(ctx, blocks); err != nil {
		return nil, 0, err
	}
	blocks.To = min(blocks.To, blocks.From+3)
	locators, next, err := s.SliceSource.Locators(ctx, blocks, names)
	if s.change != nil && len(locators) > 0 {
		locators = s.change(slices.Clone(locators))
	}
	return locators, next, err
}

// A rangedIndex is down with its source.
type rangedIndex struct {
	bridge.IndexSource
	of *ranged
}

func (x rangedIndex) IndexItem(ctx context.Context, key item.Key) (item.Item, error) {
	if err := x.of.answer(ctx, x.of.blocks); err != nil {
		return item.Item{}, err
	}
	return x.IndexSource.IndexItem(ctx, key)
}

func TestADeadSourceDelaysOnlyItsOwnPages(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 60, index: true}, func(t *testing.T, n *network) {
		sources := n.ranges(3)
		for i, node := range sources {
			sources[i].Index = rangedIndex{n.archive, node.Source.(*ranged)}
		}
		dead := sources[1].Source.(*ranged)
		dead.down.Store(true)
		runs := n.slices(2, setup{Sources: sources})
		time.Sleep(30 * time.Second)
		for _, r := range runs {
			if got := r.Progress().Indexed; !slices.Equal(got, blockset.Of(blockset.Through(0, 60)).Minus(blockset.Set{dead.blocks})) {
				t.Errorf("it has placed the pages of blocks %v", got)
			}
		}
		dead.down.Store(false)
		n.await(runs, 30*time.Second)
		n.wantIndex("copies", n.copies())
	})
}

func TestOneSourceWithoutAnIndexHidesNoOthers(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 20, index: true}, func(_ *testing.T, n *network) {
		sources := slices.Concat(n.ranges(1), n.ranges(1), n.ranges(1))
		sources[0].Index, sources[1].Index, sources[2].Index = noIndex{}, n.archive, noIndex{}
		n.await(n.slices(2, setup{Sources: sources}), time.Minute)
		n.wantIndex("copies", n.copies())
	})
}

type noIndex struct{}

func (noIndex) IndexSize(context.Context) (uint64, error) { return 0, index.ErrNone }

func (noIndex) IndexItem(context.Context, item.Key) (item.Item, error) {
	return item.Item{}, index.ErrNone
}

// More sources are down than are called at once.
func TestDeadSourcesDelayOnlyTheirOwnBlocks(t *testing.T) {
	for _, hangs := range []bool{false, true} {
		t.Run(fmt.Sprint("hangs=", hangs), func(t *testing.T) {
			simulate(t, layout{peers: 12, blocks: 280, blockScale: 0.03}, func(t *testing.T, n *network) {
				sources, live := n.ranges(280), blockset.Set{}
				for i, node := range sources {
					if s := node.Source.(*ranged); i%2 == 0 {
						s.hangs = hangs
						s.down.Store(true)
					} else {
						live.Add(s.blocks)
					}
				}
				runs := n.slices(3, setup{Sources: sources})
				n.awaitStored(runs, live, 30*time.Second)
				if time.Sleep(time.Minute); !slices.Equal(addUp(runs).Placed, live) {
					t.Errorf("the tally is %+v", addUp(runs))
				}
				if s := runs[0].Status(); s.State != bridge.NoSource || !strings.Contains(s.Advice, "node ") {
					t.Errorf("the status is %+v", s)
				}
				for _, node := range sources {
					node.Source.(*ranged).down.Store(false)
				}
				n.await(runs, 30*time.Second)
				n.wantStored(runs)
			})
		})
	}
}

// A counted source counts how often it is asked which blocks it has, and takes some time over each answer with locators.
type counted struct {
	*ranged
	asked *atomic.Int64
	takes time.Duration
}

func (s counted) Blocks(ctx context.Context) (blockset.Range, error) {
	s.asked.Add(1)
	return s.ranged.Blocks(ctx)
}

func (s counted) Locators(ctx context.Context, blocks blockset.Range, names item.Prefixes) ([]item.Item, uint64, error) {
	time.Sleep(s.takes)
	return s.ranged.Locators(ctx, blocks, names)
}

// Among a thousand machines one is always slow, and each question to the others takes a new connection.
func TestASlowSourceHasNoOtherAskedAgain(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 1280, blockScale: 0.01}, func(t *testing.T, n *network) {
		var asked atomic.Int64
		sources := n.ranges(32)
		for i, node := range sources {
			s := counted{ranged: node.Source.(*ranged), asked: &asked}
			if i == 0 {
				s.takes = 10 * time.Second
			}
			sources[i].Source = s
		}
		n.await([]*run{n.bridge(setup{Sources: sources, To: uint64(n.blocks), Slice: bridge.Slice{Count: 4}})}, 10*time.Minute)
		if asked.Load() >= 2*int64(len(sources)) {
			t.Errorf("%d sources were asked %d times", len(sources), asked.Load())
		}
	})
}

func TestAnotherSourceOfTheSameBlocksTakesOverFromOneThatDiesOrLies(t *testing.T) {
	for name, spoil := range map[string]func(*ranged){
		"dies": func(s *ranged) { s.change = func(l []item.Item) []item.Item { s.down.Store(true); return l } },
		"wrong locator": func(s *ranged) {
			s.change = func(l []item.Item) []item.Item { l[0].Key.Name[31]++; return l }
		},
		"wrong bundle": func(s *ranged) { s.Source = spoilt{s.Source, blockset.Set{s.blocks}, false} },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: 8, blocks: 400, blockScale: 0.03}, func(_ *testing.T, n *network) {
				sources := append(n.ranges(1), n.ranges(2)...)
				spoil(sources[0].Source.(*ranged))
				runs := n.slices(2, setup{Sources: sources})
				n.await(runs, 30*time.Second)
				n.wantStored(runs)
			})
		})
	}
}

func TestNoSourceCanLeaveOutALocatorUnnoticed(t *testing.T) {
	for name, change := range map[string]func([]item.Item) []item.Item{
		"omits":                  func(l []item.Item) []item.Item { return l[1:] },
		"repeats in its place":   func(l []item.Item) []item.Item { return append(l[1:], l[len(l)/2:][:min(len(l)-1, 1)]...) },
		"repeats all the others": func(l []item.Item) []item.Item { return slices.Repeat(l[1:], 2) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: 8, blocks: 48}, func(t *testing.T, n *network) {
				sources := n.ranges(3)
				liar := sources[1].Source.(*ranged)
				liar.change, n.omits = change, true
				runs := n.slices(3, setup{Sources: sources})
				n.await(runs, time.Minute)
				tally, copies, short := addUp(runs), n.copies(), blockset.Set{}
				for _, r := range tally.Short {
					short.Add(r.Blocks)
				}
				n.wantHosts("copies", copies, tally.Placed, item.Quorum)
				if len(short) == 0 || !liar.blocks.Covers(short.Span()) || !slices.Equal(short.Union(tally.Placed), n.all()) {
					t.Fatalf("the tally is %+v", tally)
				}
				n.omits = false
				for i := range 3 {
					runs = append(runs, n.bridge(setup{From: short.Span().From, To: short.Span().To - 1, Slice: bridge.Slice{Index: i, Count: 3}}))
				}
				n.await(runs, time.Minute)
				n.wantStored(runs)
			})
		})
	}
}

// spoilt is a source with a wrong byte in one part of some bundles.
type spoilt struct {
	bridge.Source
	blocks blockset.Set
	head   bool // or else the last part
}

func (s spoilt) Items(ctx context.Context, block uint64) ([]item.Item, error) {
	items, err := s.Source.Items(ctx, block)
	if err == nil && s.blocks.Has(block) {
		items = slices.Clone(items)
		items[0].Parts = slices.Clone(items[0].Parts)
		part := &items[0].Parts[len(items[0].Parts)-1]
		if s.head {
			part = &items[0].Parts[0]
		}
		part.Data = append(slices.Clip(part.Data), 0)
	}
	return items, err
}

func TestAWrongItemFromItsOnlySourceStopsASlice(t *testing.T) {
	for name, spoil := range map[string]func(*ranged){
		"head": func(s *ranged) { s.Source = spoilt{s.Source, blockset.Of(blockset.One(2)), true} },
		"tape": func(s *ranged) { s.Source = spoilt{s.Source, blockset.Of(blockset.One(2)), false} },
		"name": func(s *ranged) { s.change = func(l []item.Item) []item.Item { l[0].Key.Name[31]++; return l } },
		"block": func(s *ranged) {
			s.change = func(l []item.Item) []item.Item { l[0].Key.Name[31]++; l[0].Block += 1000; return l }
		},
		"of another slice": func(s *ranged) {
			s.change = func(l []item.Item) []item.Item {
				others, _, _ := s.SliceSource.Locators(context.Background(), blockset.One(l[0].Block), item.Prefixes{First: 1 << 31, Last: 1<<32 - 1})
				return append(l, others...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, layout{peers: 8, blocks: 8}, func(t *testing.T, n *network) {
				sources := n.ranges(1)
				spoil(sources[0].Source.(*ranged))
				r := n.bridge(setup{To: 8, Slice: bridge.Slice{Count: 2}, Sources: sources})
				if err := r.wait(10 * time.Second); err == nil || !strings.Contains(err.Error(), "the source gave a wrong") {
					t.Errorf("it ended with %v", err)
				}
			})
		})
	}
}

func TestABridgeGivesUpOnlyIfNoSourceHasEverAnswered(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 10, blockScale: 0.03}, func(t *testing.T, n *network) {
		sources, folder := n.ranges(2), disktest.NewMem()
		wait := func(down ...bool) error {
			for i, node := range sources {
				node.Source.(*ranged).down.Store(down[i])
			}
			r := n.bridge(setup{To: 10, FS: folder, Sources: sources})
			defer r.stop()
			return r.wait(time.Minute)
		}
		for range 2 {
			if err := wait(true, true); err == nil || !strings.Contains(err.Error(), "connection refused") {
				t.Fatalf("with sources that have never answered: %v", err)
			}
		}
		if err := wait(true, false); !errors.Is(err, errRunning) {
			t.Errorf("with one that answers: %v", err)
		}
		if err := wait(true, true); !errors.Is(err, errRunning) {
			t.Errorf("with one that has answered before: %v", err)
		}
	})
}

func TestASliceThatFollowsPublishesAgainOnlyWhatItHasLost(t *testing.T) {
	simulate(t, layout{peers: 20, blocks: 24, blockScale: 0.03}, func(t *testing.T, n *network) {
		runs := []*run{n.bridge(setup{Slice: bridge.Slice{Index: 0, Count: 2}}), n.bridge(setup{Slice: bridge.Slice{Index: 1, Count: 2}})}
		n.awaitStored(runs, n.all(), time.Minute)
		time.Sleep(10 * time.Second)
		n.killHolders(item.BundleKey(8))
		time.Sleep(5 * time.Minute)
		n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum)
		if lost := runs[0].Status().Lost; lost == 0 || lost > 12 {
			t.Errorf("the first slice has published %d blocks again", lost)
		}
	})
}

// A script that waits for the tally must not take slices that are at the same block for finished ones.
func TestATallyIsCleanOnlyOnceEverySliceHasTakenStock(t *testing.T) {
	simulate(t, layout{peers: 20, blocks: 24, blockScale: 0.03, shardBits: 9, amend: noRepair}, func(t *testing.T, n *network) {
		folders := []*disktest.Mem{disktest.NewMem(), disktest.NewMem()}
		start := func(to uint64) (runs []*run) {
			for i, folder := range folders {
				runs = append(runs, n.bridge(setup{To: to, Slice: bridge.Slice{Index: i, Count: 2}, FS: folder}))
			}
			return runs
		}
		runs := start(1000)
		n.awaitStored(runs, n.all(), time.Minute)
		for _, r := range runs {
			r.stop()
		}
		n.killHolders(item.BundleKey(7))
		if tally := addUp(runs); !slices.Equal(tally.Unchecked, n.all()) || !slices.Equal(tally.Unfinished, blockset.Of(blockset.Through(25, 1000))) {
			t.Fatalf("the tally is %+v", tally)
		}
		runs = start(20)
		if n.await(runs, 5*time.Minute); !slices.Equal(addUp(runs).Unchecked, blockset.Of(blockset.Through(21, 24))) || len(addUp(runs).Unfinished) > 0 {
			t.Fatalf("after a shorter range, the tally is %+v", addUp(runs))
		}
		runs = start(24)
		n.await(runs, 5*time.Minute)
		n.wantStored(runs)
		n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum)
	})
}

func TestATallyShowsWhatNoFollowingSliceHasPlaced(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 24, blockScale: 0.03}, func(t *testing.T, n *network) {
		var runs []*run
		sources := n.ranges(2)
		dead := sources[0].Source.(*ranged)
		dead.down.Store(true)
		for i := range 2 {
			runs = append(runs, n.bridge(setup{Slice: bridge.Slice{Index: i, Count: 2}, Sources: sources}))
		}
		if n.awaitStored(runs, blockset.Of(blockset.Through(13, 24)), time.Minute); !slices.Equal(addUp(runs).Unfinished, blockset.Set{dead.blocks}) {
			t.Fatalf("the tally is %+v", addUp(runs))
		}
		dead.down.Store(false)
		n.awaitStored(runs, n.all(), time.Minute)
		n.wantStored(runs)
	})
}

// Every 20 s a peer dies and an empty one joins.
func TestFollowingSlicesPlaceOnLiveHostsAmidDeaths(t *testing.T) {
	const peers, deaths = 26, 12
	simulate(t, layout{peers: peers, blocks: 4, blockScale: 0.03}, func(_ *testing.T, n *network) {
		for i := peers - deaths; i < peers; i++ {
			n.stopPeer(i)
		}
		var runs []*run
		for i := range 3 {
			runs = append(runs, n.bridge(setup{Slice: bridge.Slice{Index: i, Count: 3}}))
		}
		for i := range deaths {
			n.stopPeer(2 + i)
			n.startPeer(peers - deaths + i)
			must(0, n.archive.Mine(2))
			all := blockset.Of(blockset.Through(1, n.archive.Final()))
			n.awaitStored(runs, all, time.Minute)
			n.wantHosts("live copies", n.liveCopies(), all, item.Quorum)
			time.Sleep(20 * time.Second)
		}
	})
}

// zeroed is a source whose hashes of the first epoch are wrong.
type zeroed struct{ *ranged }

func (s zeroed) HeaderHashes(ctx context.Context, first uint64, count int) ([][32]byte, error) {
	if first < history.EpochSize {
		return make([][32]byte, count), nil
	}
	return s.ranged.HeaderHashes(ctx, first, count)
}

func TestOneSourcesWrongHashesHideNoOthers(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 4 * history.EpochSize, blockScale: 0.01}, func(t *testing.T, n *network) {
		sources := slices.Repeat([]bridge.Node{{Source: zeroed{n.ranges(1)[0].Source.(*ranged)}}}, 16)
		sources[0].Source = n.archive
		r := n.bridge(setup{From: uint64(n.blocks), Sources: sources})
		r.until(t, uint64(n.blocks), time.Minute)
		if got, err := r.HeaderHashes(t.Context(), 3, 5); !slices.Equal(got, must(n.archive.HeaderHashes(t.Context(), 3, 5))) {
			t.Errorf("it gives %x: %v", got, err)
		}
	})
}
