package bridge_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// Every peer but one is among a shard's 16 nearest. See journal/review-of-slices.md.
func TestFiveLiarsCountsHideNoLoss(t *testing.T) {
	const peers, blocks = 17, 12
	var (
		liars = map[int]bool{}
		boast = holdings.Summary{LogSize: blocks + 2}
	)
	for shard := range item.Shard(64) {
		bundles := expected.List{Kind: item.Bundle, Sharding: 6, Shard: shard}.Of(blockset.Through(1, blocks+1)).Len()
		boast.Claims = append(boast.Claims, holdings.Claim{Shard: shard, Contents: holdings.Contents{{Count: int(bundles)}, {Count: 100}}})
	}
	lie := intercept(holdings.TypeSummary, func(_ context.Context, peer int, req transport.Request) (transport.Response, bool) {
		return transport.Response{Body: boast.Append(nil)}, fromBridge(req) && liars[peer]
	})
	simulate(t, layout{peers: peers, blocks: blocks, blockScale: 0.03, amend: func(i int, cfg *peer.Config) { noRepair(i, cfg); lie(i, cfg) }}, func(_ *testing.T, n *network) {
		finish := n.loadAllBut(setup{})
		n.killHolders(item.BundleKey(1))
		for i, p := range n.peers {
			if p != nil && len(liars) < item.Quorum {
				liars[i] = true
			}
		}
		finish()
		n.wantHosts("live copies", n.liveCopies(), n.all(), 1)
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
