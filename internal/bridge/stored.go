package bridge

import (
	"context"
	"slices"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
)

// A demand is all that some blocks call for in the shards of one slice. No peer has a say in it.
type demand struct {
	blocks blockset.Range
	// ledger has counted exactly those blocks.
	ledger *ledger
	// index has the blocks whose pages and tiles are due.
	index blockset.Range
	// final is the newest signed block. If that has closed the last epoch of the blocks, they call for its item too.
	final uint64
}

// A shortfall is what the peers have not shown to be on five hosts.
type shortfall struct {
	// bundles has the blocks whose bundles are short, and located those with a locator that is.
	bundles, located blockset.Set
	// locators has the shards that are short of locators.
	locators map[item.Shard]bool
	// unlisted says that nobody lists some locators. Only reading every block finds those.
	unlisted bool
	// index has the pages, tiles and epochs.
	index expected.Set
	// shards has each shard that is short of anything, with the peers that have proved a whole copy.
	shards map[item.Shard][]transport.ID
}

func (f shortfall) empty() bool { return len(f.shards) == 0 }

// An auditor asks peers to prove their copies.
type auditor struct {
	root     *history.Root
	sharding item.Sharding
	endpoint *transport.Endpoint
	fetcher  *fetch.Fetcher
	// auditees returns the peers to ask about the open shards.
	auditees func(context.Context, *reconciliation) []auditee
	// persist makes a call, and repeats it if its failure may not be the peer's.
	persist func(ctx context.Context, call func() (heard bool))
	// patient has it hear every peer's claims, since five liars may be the first to answer.
	patient bool
	audits  chan struct{} // has a value for each that is under way
}

// newAuditor leaves [auditor.auditees] to the caller.
func newAuditor(root *history.Root, e *transport.Endpoint, f *fetch.Fetcher) *auditor {
	return &auditor{
		root: root, sharding: item.Sharding(root.ShardBits), endpoint: e, fetcher: f,
		persist: func(_ context.Context, call func() bool) { call() }, audits: make(chan struct{}, maxAudits), patient: true,
	}
}

// shortfall is the one answer to whether blocks are stored, for a bridge's end, a rerun and a tally. An item is short until
// five hosts have proved that they have it, so a peer that is silent, or a call that is cut off, can only add to the answer.
func (a *auditor) shortfall(ctx context.Context, d demand) shortfall {
	short := shortfall{locators: map[item.Shard]bool{}, index: expected.Set{}, shards: map[item.Shard][]transport.ID{}}
	own, last := expected.Indexed(d.blocks.From, d.blocks.To-1), item.EpochEnd((d.blocks.To-1)/history.EpochSize)
	// Peers sum up their items by the blocks that prove them, so each range of blocks takes a reconciliation.
	kinds := map[blockset.Range][]item.Kind{own: {item.Bundle, item.Locator, item.Epoch}}
	if d.index.Len() > 0 {
		kinds[d.index] = append(kinds[d.index], item.Page, item.Tile)
	}
	if !own.Has(last) && last <= d.final && a.root.Anchor().Advances() { // or no pin will be newer
		kinds[blockset.One(last)] = []item.Kind{item.Epoch}
	}
	for blocks, due := range kinds {
		t := &reconciliation{
			auditor: a, blocks: blocks, open: map[item.Shard]*stock{}, proved: map[item.Shard]*stock{},
			struck: map[transport.ID]bool{}, mute: map[transport.ID]bool{},
		}
		for at, locators := range d.ledger.counts() {
			s := stock{shard: d.ledger.first + item.Shard(at)}
			for k, kind := range holdings.Kinds {
				if !slices.Contains(due, kind) {
					continue
				} else if s.want[k] = int(locators); kind != item.Locator {
					s.want[k] = int(t.expected(s.shard, kind).Of(blocks).Len())
				}
			}
			if s.want != (counts{}) {
				t.open[s.shard] = new(s)
			}
		}
		for again := len(t.open) > 0; again; again = t.crossExamine(ctx) {
			t.ask(ctx, a.auditees(ctx, t))
		}
		t.list(ctx, &short)
	}
	return short
}
