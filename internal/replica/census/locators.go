package census

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// A census reads sampledHeads, and sampledLocators of those that they name: some 500 KB.
	sampledHeads, sampledLocators = 64, 256
	// maxAgain bounds the blocks of an earlier census that are checked again.
	maxAgain = 4
	// searchTimeout is a client's deadline, by which a search has been everywhere.
	searchTimeout = 10 * time.Second
)

// lostLocators returns the locators that a sample of heads name, and that no peer delivers.
func (t inquiry) lostLocators(ctx context.Context, shards map[item.Shard][]copyOf, found blockset.Set, again []uint64) (lost []item.Item) {
	if t.maker == nil {
		return nil
	}
	again = again[:min(len(again), maxAgain)]
	blocks := slices.Compact(slices.Sorted(slices.Values(append(sample(found), again...))))
	named := make([][]item.Item, len(blocks))
	each(len(blocks), func(i int) {
		// A block that is claimed and not delivered is for the audits to show.
		if head, err := t.read(ctx, item.BundleKey(blocks[i]), shards); err == nil {
			named[i] = t.maker.Locators(head.Check)
		}
	})
	locators := t.choose(slices.Concat(named...), shards, again)
	errs := make([]error, len(locators))
	each(len(locators), func(i int) { _, errs[i] = t.read(ctx, locators[i].Key, shards) })
	for i, err := range errs {
		if err != nil {
			lost = append(lost, locators[i])
		}
	}
	return lost
}

// sample draws [sampledHeads] of the blocks that were found.
func sample(found blockset.Set) (blocks []uint64) {
	seen := 0
	for block := range found.Values() {
		if seen++; len(blocks) < sampledHeads {
			blocks = append(blocks, block)
		} else if i := rand.IntN(seen); i < sampledHeads {
			blocks[i] = block
		}
	}
	return blocks
}

// choose returns the locators to read: all those of some blocks, and [sampledLocators] more.
// These are from as many shards as can be, and first from those that have fewest.
// One will do for a shard that nobody claims, since each search that fails takes its whole time.
func (t *Taker) choose(locators []item.Item, shards map[item.Shard][]copyOf, blocks []uint64) (chosen []item.Item) {
	type ranked struct {
		item.Item
		turn, count int
	}
	var rest []ranked
	turns := map[item.Shard]int{}
	for _, i := range rand.Perm(len(locators)) {
		if it, shard := locators[i], t.sharding.Of(locators[i].Key); slices.Contains(blocks, it.Block) {
			chosen = append(chosen, it)
		} else if len(shards[shard]) > 0 || turns[shard] == 0 {
			rest = append(rest, ranked{it, turns[shard], usualLocators(shards[shard])})
			turns[shard]++
		}
	}
	slices.SortStableFunc(rest, func(a, b ranked) int { return cmp.Or(a.turn-b.turn, a.count-b.count) })
	for _, r := range rest[:min(len(rest), sampledLocators)] {
		chosen = append(chosen, r.Item)
	}
	return chosen
}

// read returns the first part of an item, from a peer that claims its shard or else from any.
func (t inquiry) read(ctx context.Context, key item.Key, shards map[item.Shard][]copyOf) (result fetch.Result, err error) {
	err = t.line.ask(ctx, func() error {
		result, err = t.readOnce(ctx, key, shards[t.sharding.Of(key)])
		return err
	})
	return result, err
}

func (t *Taker) readOnce(ctx context.Context, key item.Key, copies []copyOf) (fetch.Result, error) {
	want := fetch.Want{Key: key, Parts: 1, Upkeep: true}
	if len(copies) > 0 {
		ctx, cancel := context.WithTimeout(ctx, helloTimeout)
		defer cancel()
		if result, err := t.fetcher.From(ctx, copies[rand.IntN(len(copies))].remote.Peer, want); err == nil {
			return result, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	return t.fetcher.Get(ctx, want)
}
