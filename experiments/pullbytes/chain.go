package main

import (
	"context"
	"errors"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/bundle"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
	"github.com/larchain/tracewell/internal/storage/historydisk"
	"github.com/larchain/tracewell/internal/storage/store"
)

const capacity = 20 << 30

// The wrapper keeps peers from making the locators of the shards that a share leaves out.
var verifier = struct{ item.Verifier }{bundle.Verifier{NoTraces: true}}

// A share is the first shards of a chain of the default ledger.
type share struct {
	past  *history.Builder
	root  *history.Root
	items []item.Verified
}

func drawShare(seed, blocks uint64, sharding item.Sharding, shards item.Shard) share {
	ctx, l := context.Background(), must(ledger.New(ledger.Config{Seed: seed}))
	state := l.State()
	genesis := ledger.Genesis(state)
	s := share{past: historytest.NewBuilder(genesis.Header.Hash())}
	deployed := map[larchain.Hash]*vm.Code{}
	code := func(hash larchain.Hash) (*vm.Code, error) {
		if c := deployed[hash]; c != nil {
			return c, nil
		}
		return state.Code(hash)
	}
	var items []item.Item
	must(l.Run(ctx, genesis, state, blocks, func(run []*ledger.Block) error {
		for _, b := range run {
			s.past.Append(b.Header.Hash())
			for _, c := range b.Deployed {
				deployed[c.Hash()] = c
			}
			if sharding.Of(item.BundleKey(b.Header.Number)) < shards {
				items = append(items, must(bundle.Build(larchain.DefaultChainID, b.Parent.Header, &b.Block, b.Parent.Tree, code)))
			}
			items = append(items, slices.DeleteFunc(bundle.Locators(b.Header, b.TxHashes), func(it item.Item) bool { return sharding.Of(it.Key) >= shards })...)
		}
		return nil
	}))
	s.root = s.past.Root(uint8(sharding))
	s.root.Hosts = history.ByAddress
	log := history.NewLog(s.root)
	check(log.Pull(ctx, s.past))
	for _, it := range items {
		check(log.Fill(ctx, s.past, it.Block/history.EpochSize))
		s.items = append(s.items, must(item.Verify(verifier, it.Key, must(log.Header(it.Block)), it.Parts)))
	}
	return s
}

// split returns the items of the shards below one, and the others.
func (s share) split(at item.Shard) (below, rest []item.Verified) {
	for _, v := range s.items {
		if item.Sharding(s.root.ShardBits).Of(v.Item().Key) < at {
			below = append(below, v)
		} else {
			rest = append(rest, v)
		}
	}
	return below, rest
}

// folder returns a peer's disk with the history and some items.
func (s share) folder(items []item.Verified) *disktest.Mem {
	mem := disktest.NewMem()
	log := historydisk.Open(s.root, mem)
	check(errors.Join(log.Pull(context.Background(), s.past), log.Sync()))
	st := must(store.Open(must(disk.NewQuota(mem, capacity)), store.Config{Sharding: item.Sharding(s.root.ShardBits), Network: s.root.Network()}))
	check(errors.Join(st.Put(items), st.Close()))
	return mem
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
