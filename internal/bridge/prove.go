package bridge

import (
	"context"
	"errors"
	"fmt"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// ErrWhole is for the tally of a bridge with no slice. Its progress does not count locators, so their loss could not be seen.
var ErrWhole = errors.New("a bridge with no --slice is not tallied: run it again, and it checks its own blocks")

// Prove returns the blocks that are stored now: of those that every slice has finished with, the ones whose every item is on five
// hosts that have just passed an audit of its shard. A block of which it cannot tell is left out. It calls nobody while there are none to ask about.
func (t Tally) Prove(ctx context.Context, root *history.Root, e *transport.Endpoint, verifier item.Verifier) (stored blockset.Set, err error) {
	if t.network != root.Network() {
		return nil, fmt.Errorf("the progress is of %q, and the root file of %q", t.network, root.Network())
	} else if t.Slices == 1 {
		return nil, ErrWhole
	}
	var spans []Run
	for _, r := range t.sums {
		if last := len(spans) - 1; t.Unchecked.Overlaps(blockset.Set{r.Blocks}) {
			continue
		} else if last < 0 || spans[last].Blocks.To != r.Blocks.From {
			spans = append(spans, r)
		} else {
			spans[last].add(r)
			spans[last].Blocks.To = r.Blocks.To
		}
	}
	if len(spans) == 0 {
		return nil, nil
	}
	table := routing.NewTable(0, root.Hosts)
	table.Survey(ctx, routing.Native{Caller: e, Network: root.Mark()}, root.Bootstrap, nil)
	table.VetRivals(ctx, e)
	var peers []auditee
	for _, c := range table.Counted() {
		peers = append(peers, auditee{Contact: c})
	}
	fetcher := fetch.New(fetch.Config{Root: root, Endpoint: e, Verifier: verifier, Table: table})
	defer fetcher.Close()
	for _, span := range spans {
		s := newReconciliation(root, e, fetcher, expected.Indexed(span.Blocks.From, span.Blocks.To-1))
		for shard := range item.Shard(s.sharding.Count()) {
			s.add(shard, 0, false, t.indexed.Covers(blockset.Set{s.blocks}))
		}
		s.ask(ctx, peers)
		// Hosts that have lost a bundle have lost locators too, which could be any block's.
		if short := s.list(ctx); short.stored >= span.Locators && len(short.bundles)+len(short.index) == 0 {
			stored.Add(span.Blocks)
		}
	}
	return stored, ctx.Err()
}
