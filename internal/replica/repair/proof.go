package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/store"
)

// For a shard of under fewBundles bundles, a proof makes spot checks. A whole
// bundle from each of eight holders would be over half as much as the drop
// frees.
const fewBundles = 2 * item.Copies

// samplingBytes bounds the memory of the samples that all running proofs are
// reading, since a retiring peer may be asking 256 holders at once. A read
// takes at least leastSampleBytes, with its stack.
const samplingBytes, leastSampleBytes = 2 << 20, 32 << 10

// A holderSet is the holders that a proof or a release asks, and their results
// so far. A holder that has failed is asked nothing more.
type holderSet struct {
	verdicts []planner.Verdict
	errs     []error
}

func newHolderSet(holders []planner.Holder) *holderSet {
	p := &holderSet{errs: make([]error, len(holders))}
	for _, h := range holders {
		p.verdicts = append(p.verdicts, planner.Verdict{Holder: h})
	}
	return p
}

// ask runs a step for each holder that has not failed, and reports whether any is left.
func (p *holderSet) ask(step func(*planner.Holder) error) bool {
	var steps errgroup.Group
	steps.SetLimit(item.Copies)
	for i := range p.verdicts {
		if p.errs[i] == nil {
			steps.Go(func() error {
				p.errs[i] = step(&p.verdicts[i].Holder)
				p.verdicts[i].Outcome = outcome(p.errs[i])
				return nil
			})
		}
	}
	_ = steps.Wait()
	return slices.Contains(p.errs, nil)
}

func (p *holderSet) result() ([]planner.Verdict, error) { return p.verdicts, cmp.Or(p.errs...) }

// prove checks that each holder has all of a shard, cheapest step first: it
// claims the shard, clients can reach it, it answers a storage challenge for
// every item, and it serves a sample. There are no verdicts if this peer's own
// copy fails or changes meanwhile.
func (r worker) prove(ctx context.Context, j *planner.Proof) ([]planner.Verdict, error) {
	p := newHolderSet(j.Holders)
	if !p.ask(func(h *planner.Holder) error { return r.checkClaim(ctx, r.remote(h.Contact), j.Held) }) ||
		!p.ask(func(h *planner.Holder) error { return r.checkReach(ctx, h.Contact) }) {
		return p.result()
	}
	var showing []transport.ID
	for i, v := range p.verdicts {
		if p.errs[i] == nil {
			showing = append(showing, v.ID)
			defer r.readBlocks.add(readBlock{r.cfg.Table.Host(v.Contact), r.grain, j.Held.Shard})()
		}
	}
	var shown holdings.Contents
	var missing []store.MissingItem
	if !j.Abandon {
		missing = holdings.MissingDataOf(r.groups().MissingData(), j.Held.Shard).Items
	}
	for page, err := range holdings.ChallengeSets(r.groups(), j.Held.Shard, missing, showing) {
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errUnwritten, err)
		}
		if shown = shown.Plus(page.Contents); !p.ask(func(h *planner.Holder) error { return r.remote(h.Contact).Challenge(ctx, page) }) {
			return p.result()
		}
	}
	if !shown.Same(j.Held.Contents) {
		return nil, store.ErrChanged
	}
	p.ask(func(h *planner.Holder) error { return r.checkServes(ctx, h, j.Held) })
	return p.result()
}

// checkReach has other peers test that clients can reach a holder. Concurrent
// proofs share one test, since those peers answer only a few requests.
func (r worker) checkReach(ctx context.Context, holder transport.Contact) error {
	for {
		_, err, _ := r.reachChecks.Do(fmt.Sprint(holder.ID, holder.Addr), func() (any, error) {
			return nil, r.cfg.Member.CheckReach(ctx, r.cfg.Endpoint, holder)
		})
		if !errors.Is(err, context.Canceled) || ctx.Err() != nil { // Otherwise the proof that ran the shared test was stopped, so try again.
			return err
		}
	}
}

// checkOwned returns nil if a summary's sender owns a shard, and claims at
// least as many items as ours.
func checkOwned(summary *holdings.Summary, ours holdings.Claim) error {
	if theirs, ok := summary.Claim(ours.Shard); !ok || theirs.Surplus || theirs.Contents.Fewer(ours.Contents) {
		return errLacking
	}
	return nil
}

// checkClaim asks a peer for its claim to a shard, and applies [checkOwned]. A
// peer that is still copying is thus spared the costly steps.
func (r worker) checkClaim(ctx context.Context, remote holdings.Remote, ours holdings.Claim) error {
	summary, err := remote.Summary(ctx, holdings.SummaryRequest{Horizon: noHorizon, Limit: 1, Near: ours.Shard})
	if err != nil {
		return err
	}
	return checkOwned(summary, ours)
}

// checkServes checks that a holder sends a random item of each kind, as it
// would to a client. Each item stays in h.Unserved until the holder has sent
// it, so retrying gives no luckier draw. This is the last step, and no other
// returns [audit.ErrShed], so a holder with that verdict has proved and sent
// everything.
func (r worker) checkServes(ctx context.Context, h *planner.Holder, ours holdings.Claim) error {
	h.Unserved = slices.DeleteFunc(slices.Clone(h.Unserved), func(e store.Entry) bool { return !r.cfg.Store.Has(e.Key) })
	for _, kind := range holdings.Kinds {
		if slices.ContainsFunc(h.Unserved, func(e store.Entry) bool { return e.Key.Kind == kind }) {
			continue
		}
		entry, err := r.draw(holdings.Section{Shard: ours.Shard, Kind: kind, Blocks: store.All})
		if err == nil {
			h.Unserved = append(h.Unserved, entry)
		} else if !errors.Is(err, store.ErrNotFound) {
			return fmt.Errorf("%w: %w", errUnwritten, err)
		}
	}
	var shed []store.Entry
	for i, e := range h.Unserved {
		if err := r.sample(ctx, h.Contact, e, ours.Contents[0].Count < fewBundles); !audit.Delivered(err) {
			h.Unserved = slices.Concat(shed, h.Unserved[i:])
			return err
		} else if err != nil {
			shed = append(shed, e)
		}
	}
	if h.Unserved = shed; shed != nil {
		return audit.ErrShed
	}
	return nil
}

// sample reads an item of ours from a peer. If a spot check is enough and this peer can make one, it reads a piece of a bundle.
func (r worker) sample(ctx context.Context, peer transport.Contact, ours store.Entry, spotCheck bool) error {
	// One proof's holders are always read together, so that a slow one delays no other.
	bytes := int64(min(max(ours.Size, leastSampleBytes), samplingBytes/item.Copies))
	if spotCheck = spotCheck && ours.Key.Kind == item.Bundle; spotCheck {
		bytes = leastSampleBytes
	}
	if err := r.sampling.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer r.sampling.Release(bytes)
	if spotCheck {
		if spot, err := r.spotOf(ours.Key); err == nil {
			return spot.Check(ctx, r.cfg.Endpoint, peer)
		}
	}
	return audit.Read(ctx, r.cfg.Fetcher, peer, ours)
}
