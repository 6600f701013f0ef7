package bridge_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Every peer but one is among a shard's 16 nearest. See journal/review-of-slices.md.
func TestFiveLiarsCountsHideNoLoss(t *testing.T) {
	const peers, blocks = 17, 12
	var (
		lying atomic.Bool
		liars = map[int]bool{}
		boast = holdings.Summary{LogSize: blocks + 2}
	)
	for shard := range item.Shard(64) {
		bundles := expected.List{Kind: item.Bundle, Sharding: 6, Shard: shard}.Of(blockset.Through(1, blocks+1)).Len()
		boast.Claims = append(boast.Claims, holdings.Claim{Shard: shard, Contents: holdings.Contents{{Count: int(bundles)}, {Count: 100}}})
	}
	lie := intercept(holdings.TypeSummary, func(_ context.Context, peer int, req transport.Request) (transport.Response, bool) {
		return transport.Response{Body: boast.Append(nil)}, fromBridge(req) && lying.Load() && liars[peer]
	})
	simulate(t, layout{peers: peers, blocks: blocks, blockScale: 0.03, amend: func(i int, cfg *peer.Config) { noRepair(i, cfg); lie(i, cfg) }}, func(_ *testing.T, n *network) {
		finish := n.loadAllBut(setup{})
		n.killHolders(item.BundleKey(1))
		for i, p := range n.peers {
			if p != nil && len(liars) < item.Quorum {
				liars[i] = true
			}
		}
		// Too few honest hosts are left to prove five copies, so the bridge can end only once the liars stop.
		lying.Store(true)
		restored := make(chan hostsByKey, 1)
		time.AfterFunc(3*time.Minute, func() { restored <- n.liveCopies(); lying.Store(false) })
		finish()
		n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum)
		n.wantHosts("live copies, amid the lies", <-restored, n.all(), 1)
	})
}

// The first slice has ended when its holders die, and no bridge hears from another.
func TestATallyCountsNoBlockWhoseHoldersDiedBetweenTwoSlices(t *testing.T) {
	simulate(t, layout{peers: 20, blocks: 24, blockScale: 0.03, shardBits: 9}, func(_ *testing.T, n *network) {
		runs := []*run{n.bridge(setup{To: 24, Slice: bridge.Slice{Index: 0, Count: 2}})}
		n.await(runs, time.Minute)
		n.killHolders(item.BundleKey(2))
		runs = append(runs, n.bridge(setup{To: 24, Slice: bridge.Slice{Index: 1, Count: 2}}))
		n.await(runs, 5*time.Minute)
		n.wantHosts("live copies", n.liveCopies(), n.prove(runs), item.Quorum)
	})
}

// Holders die after every slice has ended. Five liars then claim every shard, with the true counts.
func TestATallyCallsNothingStoredUntilWhatIsLostIsOfferedAgain(t *testing.T) {
	const peers, blocks, shardBits = 20, 24, 9
	for name, lost := range map[string]func(*network) item.Key{
		"bundle":  func(*network) item.Key { return item.BundleKey(7) },
		"locator": func(n *network) item.Key { return n.keys(7)[1] },
	} {
		for _, liars := range []int{0, item.Quorum} {
			t.Run(fmt.Sprint(name, "/", liars), func(t *testing.T) {
				var (
					lies  [peers]atomic.Bool
					boast = holdings.Summary{LogSize: blocks + 1, Claims: make([]holdings.Claim, 1<<shardBits)}
				)
				lie := intercept(holdings.TypeSummary, func(_ context.Context, peer int, req transport.Request) (transport.Response, bool) {
					if !fromBridge(req) || !lies[peer].Load() {
						return transport.Response{}, false
					}
					return transport.Response{Body: boast.Append(nil)}, true
				})
				simulate(t, layout{peers: peers, blocks: blocks, blockScale: 0.03, shardBits: shardBits, amend: func(i int, cfg *peer.Config) { noRepair(i, cfg); lie(i, cfg) }}, func(t *testing.T, n *network) {
					folders := []disk.FS{disktest.NewMem(), disktest.NewMem()}
					load := func() (runs []*run) {
						for i, folder := range folders {
							runs = append(runs, n.bridge(setup{To: blocks, Slice: bridge.Slice{Index: i, Count: len(folders)}, FS: folder}))
						}
						n.await(runs, 10*time.Minute)
						return runs
					}
					runs := load()
					n.wantStored(runs)
					for key := range n.copies() {
						c := &boast.Claims[item.Sharding(shardBits).Of(key)]
						c.Shard = item.Sharding(shardBits).Of(key)
						c.Contents[slices.Index(holdings.Kinds[:], key.Kind)].Count++
					}
					boast.Claims = slices.DeleteFunc(boast.Claims, func(c holdings.Claim) bool { return c.Contents.Count() == 0 })
					n.killHolders(lost(n))
					for i, left := 0, liars; left > 0; i++ {
						if n.peers[i] != nil {
							lies[i].Store(true)
							left--
						}
					}
					if stored := n.prove(runs); stored.Has(7) {
						t.Fatalf("the tally calls blocks %v stored", stored)
					}
					runs = load()
					n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum)
					for i := range lies {
						lies[i].Store(false)
					}
					n.wantStored(runs)
				})
			})
		}
	}
}

// One shard's locators are lost after the slices have ended. A slice that is run again knows only their sum, which three liars
// make up: each claims and lists one locator too many in every shard that it has, and so passes most audits.
func TestInventedLocatorsHideNoLossFromASliceThatIsRunAgain(t *testing.T) {
	const peers, blocks, sharding = 12, 24, item.Sharding(6)
	var lying atomic.Bool
	invent := func(i int, cfg *peer.Config) {
		noRepair(i, cfg)
		conduct := cfg.Wrap
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			rest := conduct(honest)
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				resp := rest.Serve(ctx, req)
				if i >= item.Copies-item.Quorum || !lying.Load() || !fromBridge(req) || len(resp.Body) < 2 {
					return resp
				}
				switch body, name := slices.Clone(resp.Body), item.Locator.NameSize(); wire.Type(req.Body[0]) {
				case holdings.TypeSummary:
					s := must(holdings.ParseSummary(body, sharding))
					for k := range s.Claims {
						if locators := &s.Claims[k].Contents[slices.Index(holdings.Kinds[:], item.Locator)]; locators.Count > 0 {
							locators.Count++
						}
					}
					resp.Body = s.Append(nil)
				case holdings.TypeList:
					if len(body) > name { // a flag, the count, and then each locator's block, size and name
						body = append(append(body, 0, 1), body[len(body)-name:]...)
						body[1]++
						body[len(body)-1]++
						resp.Body = body
					}
				}
				return resp
			})
		}
	}
	simulate(t, layout{peers: peers, blocks: blocks, amend: invent}, func(t *testing.T, n *network) {
		folders := []disk.FS{disktest.NewMem(), disktest.NewMem()}
		load := func() (runs []*run) {
			for i, folder := range folders {
				runs = append(runs, n.bridge(setup{To: blocks, Slice: bridge.Slice{Index: i, Count: len(folders)}, FS: folder}))
			}
			n.await(runs, 10*time.Minute)
			return runs
		}
		runs, lost := load(), n.keys(7)[1]
		for i, d := range n.disks {
			n.stopPeer(i)
			var names []string
			must(0, d.Walk(func(name string, _ int64) { names = append(names, name) }))
			for _, name := range names {
				if strings.HasPrefix(name, fmt.Sprintf("locators-%06x.", sharding.Of(lost))) {
					must(0, d.Remove(name))
				}
			}
			n.startPeer(i)
		}
		time.Sleep(10 * time.Second)
		lying.Store(true)
		if len(n.liveCopies()[lost]) > 0 || len(n.prove(runs)) > 0 {
			t.Fatalf("%v is on %d hosts, and the tally calls %v stored", lost, len(n.liveCopies()[lost]), n.prove(runs))
		}
		load()
		n.wantHosts("live copies", n.liveCopies(), n.all(), item.Quorum)
	})
}

// loadSlices runs two slices to their ends, of which the second may differ.
func (n *network) loadSlices(s setup, second func(*setup)) []*run {
	s.Slice = bridge.Slice{Count: 2}
	runs := []*run{n.bridge(s)}
	s.Slice.Index = 1
	second(&s)
	runs = append(runs, n.bridge(s))
	n.await(runs, 5*time.Minute)
	return runs
}

func TestATallyAsksForThePagesThatOneSliceHasSkipped(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 8, blockScale: 0.03, index: true}, func(t *testing.T, n *network) {
		runs := n.loadSlices(setup{To: 8, Index: n.archive}, func(s *setup) { s.Index = nil })
		if stored := n.prove(runs); len(stored) > 0 {
			t.Errorf("with half of the index, blocks %v are stored", stored)
		}
		n.wantStored(append(runs, n.loadSlices(setup{To: 8, Index: n.archive}, func(*setup) {})...))
	})
}

func TestATallyAddsUpRangesThatOverlap(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 24, blockScale: 0.03}, func(t *testing.T, n *network) {
		runs := n.loadSlices(setup{To: 24}, func(s *setup) { s.To = 14 })
		runs = append(runs, n.bridge(setup{From: 9, To: 24, Slice: bridge.Slice{Index: 1, Count: 2}}))
		n.await(runs[2:], time.Minute)
		var all []bridge.Progress
		for _, r := range runs {
			all = append(all, r.Progress().Joined())
		}
		if tally := must(bridge.AddUp(all)); len(tally.Unfinished) > 0 || !slices.Equal(n.proveTally(tally), n.all()) {
			t.Errorf("the tally is %+v", tally)
		}
	})
}

// An earlier release saved no ledger. A bridge then reads its source again, and a tally the heads.
func TestProgressWithNoLedgerHidesNoLostLocator(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 8, blockScale: 0.03}, func(t *testing.T, n *network) {
		var all []bridge.Progress
		for _, r := range n.loadSlices(setup{To: 8}, func(*setup) {}) {
			all = append(all, r.Progress().WithoutLedgers())
		}
		if stored := n.proveTally(must(bridge.AddUp(all))); !slices.Equal(stored, n.all()) {
			t.Fatalf("before the loss, blocks %v are stored", stored)
		}
		_, loss := n.fileOf("locators", n.keys(3)[1])
		n.harmAll(loss)
		time.Sleep(10 * time.Second)
		if stored := n.proveTally(must(bridge.AddUp(all))); len(stored) > 0 {
			t.Errorf("blocks %v are stored", stored)
		}
		for _, p := range all {
			folder := disktest.NewMem()
			must(0, disk.Replace(folder, "progress.json", must(p.Encode())))
			n.await([]*run{n.bridge(setup{To: 8, Slice: p.Slice, FS: folder})}, time.Minute)
		}
		n.wantHosts("copies", n.copies(), n.all(), item.Quorum)
	})
}

func TestARerunReadsNoBlockAgain(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 8, blockScale: 0.03}, func(t *testing.T, n *network) {
		folder, source := disktest.NewMem(), &countingSource{Source: n.archive}
		for _, blocks := range [][2]uint64{{1, 4}, {5, 8}, {1, 4}, {1, 8}, {1, 8}} {
			n.await([]*run{n.bridge(setup{From: blocks[0], To: blocks[1], FS: folder, Source: source})}, time.Minute)
		}
		if source.reads.Load() != 8 {
			t.Errorf("it has read %d blocks", source.reads.Load())
		}
	})
}

func TestARangeThatEndsInsideAClosedEpochKeepsThatEpochsItem(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 4, blockScale: 0.01}, func(t *testing.T, n *network) {
		s := setup{To: 4, FS: disktest.NewMem()}
		n.await([]*run{n.bridge(s)}, time.Minute)
		must(0, n.archive.Mine(history.EpochSize))
		for _, s.FS = range []disk.FS{s.FS, nil} {
			n.harmAll(removal("epochs-"))
			n.await([]*run{n.bridge(s)}, time.Minute)
			if hosts := len(n.copies()[item.EpochKey(0)]); hosts < item.Quorum {
				t.Errorf("it is on %d hosts", hosts)
			}
		}
	})
}

// Five liars claim and list every item, answer first, and deliver all but one block's. The honest peers have just what the liars deliver.
func TestFiveLiarsThatKeepMostOfAShardHideNoLoss(t *testing.T) { keepMostOfAShard(t, item.Copies) }

func keepMostOfAShard(t *testing.T, peers int) {
	const blocks, missed = 200, 77
	var lost atomic.Pointer[[]item.Key]
	deny := intercept(wire.TypeRead, func(_ context.Context, peer int, req transport.Request) (transport.Response, bool) {
		q, err := wire.DecodeRead(req.Body)
		return transport.Response{}, err == nil && peer < item.Quorum && lost.Load() != nil && slices.Contains(*lost.Load(), q.Key)
	})
	late := intercept(holdings.TypeSummary, func(ctx context.Context, peer int, req transport.Request) (transport.Response, bool) {
		if peer >= item.Quorum && fromBridge(req) {
			_ = beat.Sleep(ctx, 2*time.Second)
		}
		return transport.Response{}, false
	})
	amend := func(i int, cfg *peer.Config) { noRepair(i, cfg); deny(i, cfg); late(i, cfg) }
	simulate(t, layout{peers: peers, blocks: blocks, blockScale: 0.01, shardBits: 1, amend: amend}, func(t *testing.T, n *network) {
		folders := []disk.FS{disktest.NewMem(), disktest.NewMem()}
		load := func(from, to uint64) (runs []*run) {
			for i, folder := range folders {
				runs = append(runs, n.bridge(setup{From: from, To: to, Slice: bridge.Slice{Index: i, Count: len(folders)}, FS: folder}))
			}
			return runs
		}
		n.await(load(1, missed-1), time.Minute)
		n.await(load(missed+1, blocks), time.Minute)
		for i := item.Quorum; i < peers; i++ {
			n.stopPeer(i)
		}
		runs := load(1, blocks)
		n.await(runs, 5*time.Minute)
		for i := item.Quorum; i < peers; i++ {
			n.startPeer(i)
		}
		time.Sleep(20 * time.Second)
		n.wantStored(runs)
		lost.Store(new(n.keys(missed)))
		for range 5 {
			if stored := n.prove(runs); len(stored) > 0 {
				t.Fatalf("the tally calls blocks %v stored", stored)
			}
		}
		if hosts := len(n.copies()[item.BundleKey(missed)]); hosts != item.Quorum {
			t.Fatalf("the block is on %d hosts before the rerun", hosts)
		}
		load(1, blocks)
		time.Sleep(time.Minute)
		n.wantHosts("copies", n.copies(), n.all(), peers)
	})
}

// The locators of one shard are lost, and no bundle.
func TestARestartedBridgeRestoresTheLocatorsOfItsFirstRun(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 8, blockScale: 0.03}, func(_ *testing.T, n *network) {
		s := setup{FS: disktest.NewMem(), To: 8}
		n.await([]*run{n.bridge(s)}, time.Minute)
		finish := n.loadAllBut(s)
		_, loss := n.fileOf("locators", n.keys(3)[1])
		n.harmAll(loss)
		finish()
		n.wantHosts("copies", n.copies(), n.all(), item.Quorum)
	})
}

func TestATallyCountsNoCopyThatItsPeerCannotProve(t *testing.T) {
	var admits atomic.Bool
	admit := intercept(census.TypeVitals, func(_ context.Context, peer int, _ transport.Request) (transport.Response, bool) {
		return transport.Response{Body: census.Vitals{Unprovable: blockset.Of(blockset.One(3))}.Encode()}, peer == 0 && admits.Load()
	})
	simulate(t, layout{peers: item.Quorum, blocks: 8, blockScale: 0.03, amend: admit}, func(t *testing.T, n *network) {
		runs := n.loadSlices(setup{To: 8}, func(*setup) {})
		n.wantStored(runs)
		if admits.Store(true); len(n.prove(runs)) > 0 {
			t.Error("four hosts can prove block 3, and the tally calls it stored")
		}
	})
}

// Each range is a small part of the chain, and of the runs that a slice's progress has joined.
func TestARerunOfAShortRangeRestoresItsLocators(t *testing.T) {
	for count := 1; count <= 2; count++ {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			simulate(t, layout{peers: item.Quorum, blocks: 4200, blockScale: 0.01, shardBits: 9}, func(_ *testing.T, n *network) {
				folders := []disk.FS{disktest.NewMem(), disktest.NewMem()}
				load := func(from, to uint64) {
					for i := range count {
						n.await([]*run{n.bridge(setup{From: from, To: to, Slice: bridge.Slice{Index: i, Count: count}, FS: folders[i]})}, time.Minute)
					}
				}
				load(1, 2)
				load(3, 400)
				_, loss := n.fileOf("locators", n.keys(2)[1])
				n.harmAll(loss)
				load(1, 2)
				n.wantHosts("copies", n.copies(), blockset.Of(blockset.Through(1, 2)), item.Quorum)
			})
		})
	}
}

// A withheldIndex gives an error in place of its size, while it has one.
type withheldIndex struct {
	bridge.IndexSource
	err atomic.Pointer[error]
}

func (w *withheldIndex) IndexSize(ctx context.Context) (uint64, error) {
	if err := w.err.Load(); err != nil {
		return 0, *err
	}
	return w.IndexSource.IndexSize(ctx)
}

func TestATallyOfFollowingSlicesPassesNoBlockWhosePagesAreAwaited(t *testing.T) {
	simulate(t, layout{peers: item.Quorum, blocks: 8, blockScale: 0.03, index: true}, func(t *testing.T, n *network) {
		var runs []*run
		sources := []*withheldIndex{{IndexSource: n.archive}, {IndexSource: n.archive}}
		for i, source := range sources {
			source.err.Store(new(errors.New("no answer")))
			runs = append(runs, n.bridge(setup{Slice: bridge.Slice{Index: i, Count: 2}, Index: source}))
		}
		want := func(when string, stored uint64) {
			t.Helper()
			time.Sleep(time.Minute)
			proved, waiting := blockset.Of(blockset.Through(1, stored)), blockset.Of(blockset.Through(stored+1, n.archive.Final()))
			if got := n.prove(runs); !slices.Equal(got, proved) || !slices.Equal(addUp(runs).Unchecked, waiting) {
				t.Fatalf("%s, blocks %v are stored, and %v unchecked", when, got, addUp(runs).Unchecked)
			}
		}
		withhold := func(first, second *error) { sources[0].err.Store(first); sources[1].err.Store(second) }
		want("before the sources answer", 0)
		withhold(&index.ErrNone, &index.ErrNone)
		want("on a chain with no index", 8)
		withhold(nil, nil)
		want("with the index", 8)
		withhold(&index.ErrNone, &index.ErrNone)
		must(0, n.archive.Mine(4))
		want("once the index has stopped", 8)
		withhold(nil, &index.ErrNone)
		want("with one slice's pages", 8)
		withhold(nil, nil)
		want("with all pages", 12)
	})
}
