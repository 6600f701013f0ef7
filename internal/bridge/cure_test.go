package bridge_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/larchain/chainindex"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// asStranger lends the endpoint of a machine that has only the root file.
func (n *network) asStranger(do func(*transport.Endpoint, item.Verifier)) {
	endpoint := transport.New(must(n.sim.Listen(bridgeAddr(99), netsim.Client)), transport.Config{})
	defer endpoint.Close()
	do(endpoint, chainindex.Verifier{Trust: index.TrustOf(n.root)})
}

func (n *network) problems(l census.Limits) (found []census.Problem) {
	n.asStranger(func(e *transport.Endpoint, v item.Verifier) {
		taker := census.New(n.root, e, v)
		defer taker.Close()
		found = must(taker.Check(n.tb.Context(), l)).Problems
	})
	return found
}

func (n *network) read(key item.Key) (err error) {
	n.asStranger(func(e *transport.Endpoint, v item.Verifier) {
		f := fetch.New(fetch.Config{Root: n.root, Endpoint: e, Verifier: v})
		defer f.Close()
		ctx, cancel := context.WithTimeout(n.tb.Context(), 10*time.Second)
		defer cancel()
		_, err = f.Get(ctx, fetch.Want{Key: key})
	})
	return err
}

// A harm is done to each file of a stopped peer.
type harm func(d disk.FS, name string) error

func removal(prefixes ...string) harm {
	return func(d disk.FS, name string) error {
		if !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
			return nil
		}
		return d.Remove(name)
	}
}

func (n *network) harmAll(h harm) {
	for i := range n.peers {
		n.stopPeer(i)
	}
	for i, d := range n.disks {
		for name := range must(disk.List(d)) {
			_ = must(0, h(d, name))
		}
		n.startPeer(i)
	}
}

// fileOf returns an item, and the removal of its file.
func (n *network) fileOf(kind string, key item.Key) (item.Key, harm) {
	return key, removal(fmt.Sprintf("%s-%06x.", kind, item.Sharding(n.shardBits).Of(key)))
}

// codeOf returns a bundle, and the removal of a contract that it loads. Peers then list their files afresh, as a scrub has them do.
func (n *network) codeOf(block uint64) (item.Key, harm) {
	parts := must(n.archive.Items(n.tb.Context(), block))[0].Parts
	packed := parts[slices.IndexFunc(parts, func(p item.Part) bool { return len(p.Blobs) > 0 })].Blobs[0].Pack().Packed
	return item.BundleKey(block), func(d disk.FS, name string) error {
		if strings.HasSuffix(name, ".index") {
			return d.Remove(name)
		}
		return d.WriteAt(name, bytes.ReplaceAll(must(disk.ReadFile(d, name)), packed, make([]byte, len(packed))), 0)
	}
}

// A mode is the bridges that load the blocks from first to last, and are run again as the cure.
type mode struct {
	bridges     func(first, last uint64) []setup
	emptyFolder bool
}

func alone(to func(last uint64) uint64) func(first, last uint64) []setup {
	return func(first, last uint64) []setup { return []setup{{From: first, To: to(last)}} }
}

var modes = map[string]mode{
	"following":               {bridges: alone(func(uint64) uint64 { return 0 })},
	"to a block":              {bridges: alone(func(last uint64) uint64 { return last })},
	"to a block, from afresh": {bridges: alone(func(last uint64) uint64 { return last }), emptyFolder: true},
	"following a backfill": {bridges: func(first, _ uint64) []setup {
		return []setup{{From: first, To: first}, {From: first + 1}}
	}},
	"in slices": {bridges: func(first, last uint64) []setup {
		return []setup{{From: first, To: last, Slice: bridge.Slice{Index: 0, Count: 2}}, {From: first, To: last, Slice: bridge.Slice{Index: 1, Count: 2}}}
	}},
}

// runAll runs some bridges until those with a last block have ended, and the others for some time.
func (n *network) runAll(configs []setup, following time.Duration) {
	var ending []*run
	for _, cfg := range configs {
		if r := n.bridge(cfg); cfg.To != 0 {
			ending = append(ending, r)
		} else {
			time.Sleep(following)
			r.stop()
		}
	}
	n.await(ending, 3*time.Minute)
}

func TestEachLostItemFailsTheCheckUntilABridgeHasRun(t *testing.T) {
	// With so many shards, a file has one item.
	short := layout{peers: item.Copies, blocks: 5, index: true, shardBits: index.TileBits}
	// This network begins inside an epoch, so its peers cannot put that together from their bundles.
	long := layout{peers: item.Quorum, blocks: history.EpochSize + 72, blockScale: 0.01, shardBits: 2}
	for kind, loss := range map[string]struct {
		layout
		first uint64
		of    func(*network) (item.Key, harm)
	}{
		"bundle":  {short, 1, func(n *network) (item.Key, harm) { return n.fileOf("bundles", item.BundleKey(3)) }},
		"locator": {short, 1, func(n *network) (item.Key, harm) { return n.fileOf("locators", n.keys(3)[1]) }},
		"code":    {short, 1, func(n *network) (item.Key, harm) { return n.codeOf(3) }},
		"page": {short, 1, func(n *network) (item.Key, harm) {
			return n.fileOf("pages", index.PageID{Table: index.Table{Number: 3}}.Key())
		}},
		"newest page": {short, 1, func(n *network) (item.Key, harm) {
			return n.fileOf("pages", index.PageID{Table: index.Table{Number: 5}}.Key())
		}},
		"tile": {short, 1, func(n *network) (item.Key, harm) { return n.fileOf("tiles", index.Tile(7).Key()) }},
		"epoch hashes": {long, history.EpochSize + 68, func(*network) (item.Key, harm) {
			return item.BundleKey(history.EpochSize + 70), removal("history.1", "epochs-")
		}},
	} {
		for name, m := range modes {
			t.Run(kind+"/"+name, func(t *testing.T) {
				simulate(t, loss.layout, func(t *testing.T, n *network) {
					configs, limits := m.bridges(loss.first, uint64(n.blocks)), census.Limits{From: loss.first, Grace: 2 * time.Second, NoIndex: !loss.index}
					for i := range configs {
						if configs[i].Index = n.archive; !m.emptyFolder {
							configs[i].FS = disktest.NewMem()
						}
					}
					n.runAll(configs, 20*time.Second)
					if loss.first > 1 { // The first blocks need their epoch's hashes once it has ended.
						_ = must(0, n.archive.Mine(3*history.EpochSize))
						for i, longer := range m.bridges(loss.first, n.archive.Final()) {
							configs[i].To = longer.To
						}
						n.runAll(configs, 20*time.Second)
						time.Sleep(2 * time.Minute)
					}
					if found := n.problems(limits); len(found) > 0 {
						t.Fatalf("before the loss: %v", found)
					}
					key, h := loss.of(n)
					n.harmAll(h)
					time.Sleep(20 * time.Second)
					if n.read(key) == nil {
						t.Fatal("the item is not lost")
					}
					if len(n.problems(limits)) == 0 {
						t.Error("the check passes")
					}
					n.runAll(configs, 70*time.Second)
					if err := n.read(key); err != nil {
						t.Errorf("after the cure: %v", err)
					}
					if found := n.problems(limits); len(found) > 0 {
						t.Errorf("after the cure: %v", found)
					}
				})
			})
		}
	}
}

func TestABridgeThatFollowsFromALaterBlockGivesTheEarlierOnesTheirIndex(t *testing.T) {
	simulate(t, layout{peers: 9, blocks: 70, index: true}, func(_ *testing.T, n *network) {
		n.runAll([]setup{{To: 65}, {From: 66, Index: n.archive}}, 90*time.Second)
		n.wantIndex("copies", n.copies())
	})
}

func TestBlocksBeforeALateStartThatNobodyStoredNeedNoIndex(t *testing.T) {
	simulate(t, layout{peers: 9, blocks: 70, index: true}, func(t *testing.T, n *network) {
		n.runAll([]setup{{To: 5}, {From: 66, Index: n.archive}}, 90*time.Second)
		if page := (index.PageID{Table: index.Table{Number: 30}}); len(n.copies()[page.Key()]) > 0 {
			t.Errorf("%v was placed", page)
		}
		if found := n.problems(census.Limits{From: 66}); len(found) > 0 {
			t.Error(found)
		}
	})
}

func TestAnIndexThatIsWhollyLostFailsTheCheck(t *testing.T) {
	simulate(t, layout{peers: 8, blocks: 5, index: true}, func(t *testing.T, n *network) {
		n.runAll([]setup{{To: 5, Index: n.archive}}, 0)
		n.harmAll(func(d disk.FS, name string) error {
			return errors.Join(removal("pages-")(d, name), removal("tiles-")(d, name))
		})
		time.Sleep(20 * time.Second)
		if len(n.problems(census.Limits{})) == 0 {
			t.Error("the check passes")
		}
		if found := n.problems(census.Limits{NoIndex: true, Final: n.archive.Final() + 1}); len(found) > 0 {
			t.Errorf("with no index expected, the check finds %v", found)
		}
		n.runAll([]setup{{To: 5, Index: n.archive}}, 0)
		if found := n.problems(census.Limits{}); len(found) > 0 {
			t.Errorf("after a bridge has run, the check finds %v", found)
		}
	})
}
