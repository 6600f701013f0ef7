package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/fetch"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/expected"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// headTimeout is three times a client's deadline, by which a search has been everywhere.
const headTimeout = 30 * time.Second

// ErrWhole is for the tally of a bridge with no slice, which answers for its own blocks.
var ErrWhole = errors.New("a bridge with no --slice is not tallied: run it again, and it checks its own blocks")

// Prove returns the blocks that are stored now: of those that every slice has finished with, the ones whose every item is on five
// hosts that have just passed an audit of its shard. A block of which it cannot tell is left out. It calls nobody while there are none to ask about.
func (t Tally) Prove(ctx context.Context, root *history.Root, e *transport.Endpoint, verifier item.LocatorMaker) (stored blockset.Set, err error) {
	if t.network != root.Network() {
		return nil, fmt.Errorf("the progress is of %q, and the root file of %q", t.network, root.Network())
	} else if t.Slices == 1 {
		return nil, ErrWhole
	}
	spans := t.Placed.Union(t.Unsummed).Minus(t.Unchecked)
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
	a := newAuditor(root, e, fetch.New(fetch.Config{Root: root, Endpoint: e, Verifier: verifier, Table: table}))
	defer a.fetcher.Close()
	a.auditees = func(context.Context, *reconciliation) []auditee { return peers }
	for _, span := range spans {
		counts := t.countLocators(ctx, a, verifier, span, t.ledgers)
		if counts == nil && len(t.ledgers) > 0 {
			counts = t.countLocators(ctx, a, verifier, span, nil)
		}
		if counts == nil {
			continue
		}
		owner := t.sliceOf(a.sharding, item.EpochKey((span.To-1)/history.EpochSize))
		d := demand{blocks: span, ledger: counts, index: t.indexed.Within(expected.Indexed(span.From, span.To-1)).Span(), final: t.finals[owner]}
		if a.shortfall(ctx, d).empty() {
			stored.Add(span)
		}
	}
	return stored, ctx.Err()
}

func (t Tally) sliceOf(sharding item.Sharding, key item.Key) int {
	return sliceOfShard(sharding, t.Slices, sharding.Of(key))
}

// A correction is what sets one slice's sum of ledgers right: the blocks that none has, and those that each has in excess.
type correction struct {
	lacking blockset.Set
	excess  []blockset.Set
}

// weight returns how often a block is to be added.
func (c correction) weight(block uint64) (n int32) {
	if c.lacking.Has(block) {
		n++
	}
	for _, blocks := range c.excess {
		if blocks.Has(block) {
			n--
		}
	}
	return n
}

// countLocators returns exactly what a span calls for in every shard, or nil. It adds up the slices' ledgers. Where those differ from
// the span, it makes the blocks' locators from their heads, which the peers prove. No ledger counts too many, so if all together
// have as many as their bundles call for, no source has left one out.
func (t Tally) countLocators(ctx context.Context, a *auditor, maker item.LocatorMaker, span blockset.Range, ledgers map[int][]savedLedger) *ledger {
	all, corrections, heads := newLedger(a.sharding, Slice{Count: 1}), make([]correction, t.Slices), blockset.Set{}
	for i := range corrections {
		c := correction{lacking: blockset.Of(span)}
		for _, saved := range longestFirst(ledgers[i]) {
			has := fromRuns(saved.Blocks)
			if excess := has.Minus(c.lacking); 2*excess.Len() < has.Len() && all.add(saved) {
				c.lacking, c.excess, heads = c.lacking.Minus(has), append(c.excess, excess), heads.Union(excess)
			}
		}
		corrections[i], heads = c, heads.Union(c.lacking)
	}
	var mu sync.Mutex
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(maxAudits)
	for block := range heads.Values() {
		if reading.Err() != nil {
			break
		}
		reads.Go(func() error {
			ctx, cancel := context.WithTimeout(reading, headTimeout)
			defer cancel()
			head, err := a.fetcher.Get(ctx, fetch.Want{Key: item.BundleKey(block), Parts: 1, Upkeep: true})
			if err != nil {
				return err
			}
			locators := maker.Locators(head.Check)
			mu.Lock()
			defer mu.Unlock()
			all.calledFor += int64(len(locators)) * int64(corrections[t.sliceOf(a.sharding, item.BundleKey(block))].weight(block))
			for _, it := range locators {
				all.locators[a.sharding.Of(it.Key)] += corrections[t.sliceOf(a.sharding, it.Key)].weight(block)
			}
			return nil
		})
	}
	if reads.Wait() != nil || ctx.Err() != nil || slices.Min(all.locators) < 0 {
		return nil
	}
	var sum int64
	for _, n := range all.locators {
		sum += int64(n)
	}
	if sum != all.calledFor {
		return nil
	}
	all.blocks = blockset.Of(span)
	return all
}
