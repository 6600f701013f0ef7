package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/store"
)

// fewBundles is the number under which a proof makes spot checks, since eight
// whole bundles would be over half of what it lets go.
const fewBundles = 2 * item.Copies

// samplingBytes bounds the samples that all proofs are reading, since a retiring peer may be asking
// hundreds of holders at once. A read counts for minSampleBytes at least.
const samplingBytes, minSampleBytes = 2 << 20, 32 << 10

// A holder that has not served its samples is next asked so many more times for each, while it says "not now".
// One that is short of processor time serves a few clients by chance, and a whole proof is too rare a chance.
const sampleRetries = 20

// A panel is the holders that a proof or a release asks. One that has failed is asked nothing more.
type panel struct {
	verdicts []planner.Verdict
	errs     []error
}

func newPanel(holders []planner.Holder) *panel {
	p := &panel{errs: make([]error, len(holders))}
	for _, h := range holders {
		p.verdicts = append(p.verdicts, planner.Verdict{Holder: h})
	}
	return p
}

// ask runs a step for each holder that has not failed, and reports whether any is left.
func (p *panel) ask(step func(*planner.Verdict) error) bool {
	var steps errgroup.Group
	steps.SetLimit(item.Copies)
	for i := range p.verdicts {
		if p.errs[i] == nil {
			steps.Go(func() error {
				p.errs[i] = step(&p.verdicts[i])
				p.verdicts[i].Outcome = outcome(p.errs[i])
				return nil
			})
		}
	}
	_ = steps.Wait()
	return slices.Contains(p.errs, nil)
}

func (p *panel) result() ([]planner.Verdict, error) { return p.verdicts, cmp.Or(p.errs...) }

// prove makes the cheap steps first. It gives no verdicts if this peer's own copy has failed or changed.
func (r worker) prove(ctx context.Context, j *planner.Proof) ([]planner.Verdict, error) {
	p := newPanel(j.Holders)
	if !p.ask(func(h *planner.Verdict) error { return r.covers(ctx, r.remote(h.Contact), j.Held) }) ||
		!p.ask(func(h *planner.Verdict) error { return r.checkReach(ctx, h.Contact) }) {
		return p.result()
	}
	var showing []transport.ID
	for i, v := range p.verdicts {
		if p.errs[i] == nil {
			showing = append(showing, v.ID)
			defer r.embargoes.impose(embargo{r.cfg.Table.Host(v.Contact), r.grain, j.Held.Shard})()
		}
	}
	var shown holdings.Contents
	var missing []store.Missing
	ours := r.service.provable(r.grain)
	if !j.Abandon {
		missing = holdings.SuspectedLossOf(ours.SuspectedLosses(), j.Held.Shard).Items
	}
	for page, err := range holdings.Pages(ours, j.Held.Shard, missing, showing) {
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errUnwritten, err)
		}
		if shown = shown.Plus(page.Contents); !p.ask(func(h *planner.Verdict) error { return r.remote(h.Contact).Show(ctx, page) }) {
			return p.result()
		}
	}
	if !shown.Same(j.Held.Contents) {
		return nil, store.ErrChanged
	}
	p.ask(func(h *planner.Verdict) error { return r.serves(ctx, &h.Holder, ours, j.Held) })
	return p.result()
}

// checkReach has dialers test a holder. Proofs that run together share one test, since a dialer answers only a few requests.
func (r worker) checkReach(ctx context.Context, holder transport.Contact) error {
	for {
		_, err, _ := r.reachChecks.Do(fmt.Sprint(holder.ID, holder.Addr), func() (any, error) {
			return nil, r.cfg.Member.CheckReach(ctx, r.cfg.Endpoint, holder)
		})
		if !errors.Is(err, context.Canceled) || ctx.Err() != nil { // or it was another proof that was stopped
			return err
		}
	}
}

// checkOwned returns nil if a summary's sender answers for a shard, and has no less of it than ours.
func checkOwned(summary *holdings.Summary, ours holdings.Claim) error {
	if theirs, ok := summary.Claim(ours.Shard); !ok || theirs.Surplus || theirs.Contents.Fewer(ours.Contents) {
		return errLacking
	}
	return nil
}

// covers checks that a peer claims enough of a shard. One that does not is still copying, and is spared the rest.
func (r worker) covers(ctx context.Context, remote holdings.Remote, ours holdings.Claim) error {
	summary, err := remote.Summary(ctx, holdings.SummaryRequest{Below: everything, Limit: 1, Near: ours.Shard})
	if err != nil {
		return err
	}
	return checkOwned(summary, ours)
}

// serves checks that a holder sends an item of each kind as it would to a client. It
// leaves those in h.Owed until it has, so that no later draw can be luckier.
// No other step gives [audit.ErrShed], so a holder with that verdict has shown and sent everything.
func (r worker) serves(ctx context.Context, h *planner.Holder, from provable, ours holdings.Claim) error {
	h.Owed = slices.DeleteFunc(slices.Clone(h.Owed), func(e store.Entry) bool { return !r.cfg.Store.Has(e.Key) || from.lost.Has(e.Block) })
	var asker audit.Asker
	if len(h.Owed) > 0 {
		asker.Retries = sampleRetries
	}
	for _, kind := range holdings.Kinds {
		if slices.ContainsFunc(h.Owed, func(e store.Entry) bool { return e.Key.Kind == kind }) {
			continue
		}
		entry, err := from.Random(ours.Shard, kind, store.All, rand.Uint64())
		if err == nil {
			h.Owed = append(h.Owed, entry)
		} else if !errors.Is(err, store.ErrNotFound) {
			return fmt.Errorf("%w: %w", errUnwritten, err)
		}
	}
	var shed []store.Entry
	for i, e := range h.Owed {
		if err := r.sample(ctx, asker, h.Contact, e, ours.Contents[0].Count < fewBundles); !audit.Delivered(err) {
			h.Owed = slices.Concat(shed, h.Owed[i:])
			return err
		} else if err != nil {
			shed = append(shed, e)
		}
	}
	if h.Owed = shed; shed != nil {
		return audit.ErrShed
	}
	return nil
}

// sample reads an item of ours from a peer. If a spot check is enough and this peer can make one, it reads a piece of a bundle.
func (r worker) sample(ctx context.Context, asker audit.Asker, peer transport.Contact, ours store.Entry, spotCheck bool) error {
	ours = audit.WithCode(r.stock(), ours)
	bytes, read := int64(ours.Size), func() error { return asker.Read(ctx, r.cfg.Fetcher, peer, ours) }
	if spotCheck && ours.Key.Kind == item.Bundle {
		if spot, err := r.spotOf(ours.Key); err == nil {
			bytes, read = 0, func() error { return asker.Check(ctx, spot, r.cfg.Endpoint, peer) }
		}
	}
	// So large an item is read alone, as this peer has one in hand at a time. Retries cost less than to read it twice.
	if bytes = min(max(bytes, minSampleBytes), samplingBytes*3/4); bytes > samplingBytes/2 {
		asker.Retries = sampleRetries
	}
	if err := r.sampling.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer r.sampling.Release(bytes)
	return read()
}
