package node_test

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/lab/node"
	"github.com/larchain/tracewell/internal/lab/plan"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
	"github.com/larchain/tracewell/internal/storage/store"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// holding returns a chain's root file, and a disk with the bundles of some of its blocks.
func holding(t *testing.T, blocks []uint64, bootstrap string) (*history.Root, *disktest.Mem) {
	ctx, last := t.Context(), slices.Max(blocks)
	index := must(archive.BuildIndex(ctx, ledger.Config{Seed: 1, BlockScale: 0.1, StateScale: 0.01}, last, func(uint64) {}))
	root, chain, folder := index.Root(1, history.ByAddress, []string{bootstrap}), must(index.Open(ctx, 0, last)), disktest.NewMem()
	log := historydisk.Open(root, folder)
	if err := errors.Join(log.Pull(ctx, index), log.Fill(ctx, chain, 0), log.Sync()); err != nil {
		t.Fatal(err)
	}
	var bundles []item.Verified
	for _, block := range blocks {
		it := must(chain.Items(ctx, block))[0]
		bundles = append(bundles, must(item.Verify(bundle.Verifier{NoTraces: true}, it.Key, must(log.Header(block)), it.Parts)))
	}
	s := must(store.Open(must(disk.NewQuota(folder, 1<<30)), store.Config{Sharding: item.Sharding(root.ShardBits), Network: root.Network()}))
	if err := errors.Join(s.Put(bundles), s.Close()); err != nil {
		t.Fatal(err)
	}
	return root, folder
}

func TestAListedCopyCountsOnlyWhileItIsServed(t *testing.T) {
	w := &workload.Workload{Scenario: workload.DefaultScenario()}
	w.Peers = 1
	p, blocks := plan.Make(w), []uint64{1, 2, 3, 4, 5, 6, 7, 8}
	root, folder := holding(t, blocks, p.Cast[0].Addr.String())
	synctest.Test(t, func(t *testing.T) {
		spec := node.Spec{Peer: p.Cast[0], Key: p.Key(0), Root: root.Marshal()}
		conn := must(netsim.New(netsim.LAN(), 1).Listen(spec.Addr, netsim.Peer))
		n := must(node.Start(spec, conn, folder, slog.New(slog.DiscardHandler)))
		defer n.Close()
		synctest.Wait()
		if got := must(n.Do(node.Command{Blocks: append(blocks, 9)})).Blocks; !slices.Equal(got, blocks) {
			t.Fatalf("a sound disk has %v, want %v", got, blocks)
		}

		folder.Corrupt(rand.New(rand.NewPCG(1, 1)), 4)
		got := must(n.Do(node.Command{Blocks: blocks})).Blocks
		served := slices.DeleteFunc(slices.Clone(blocks), func(block uint64) bool {
			return !must(n.Do(node.Command{Holds: new(item.BundleKey(block))})).Holds
		})
		if len(served) == len(blocks) || !slices.Equal(got, served) {
			t.Errorf("a damaged disk has %v, and serves %v of %v", got, served, blocks)
		}
	})
}
