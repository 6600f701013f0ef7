package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/custody"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/store"
)

// release is the check before any copy goes: see [planner.Release].
func (r worker) release(ctx context.Context, j *planner.Release) ([]planner.Verdict, error) {
	var holders []planner.Holder
	proved := map[transport.Contact][]holdings.Claim{}
	for _, s := range j.Shards {
		for _, c := range s.Provers {
			if proved[c] == nil {
				holders = append(holders, planner.Holder{Contact: c})
			}
			proved[c] = append(proved[c], holdings.Claim{Shard: s.Shard, Contents: s.Case.Owed()})
		}
	}
	p, q := newPanel(holders), j.Request
	q.Below = everything
	p.ask(func(h *planner.Verdict) error {
		summary, err := r.remote(h.Contact).Summary(ctx, q)
		if err != nil {
			return err
		}
		for _, ours := range proved[h.Contact] {
			if lack := checkOwned(summary, ours); lack != nil {
				h.Lacks, err = append(h.Lacks, ours.Shard), lack
			}
		}
		return err
	})
	verdicts, err := p.result()
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return verdicts, err
	}
	if j.Retire {
		return verdicts, r.service.retire(r.grain, j.Shards)
	}
	if err = r.service.drop(r.grain, j.Shards[0]); err != nil && !errors.Is(err, store.ErrChanged) {
		r.cfg.Logger.Warn("cannot drop a shard", "shard", j.Shards[0].Shard, "err", err)
	}
	return verdicts, err
}

// mayGo decides a case again, for the copy as it is now.
func mayGo(c custody.Case, now custody.Copy) bool {
	c.Copy = now
	_, obstacle := custody.MayGo(c)
	return obstacle == 0
}

// drop removes a shard, unless it has changed since others proved that they
// have it. So an item that was confirmed meanwhile is never lost.
func (sv *Service) drop(grain item.Grain, proved planner.Proved) error {
	sv.mu.Lock()
	shards := slices.Collect(grain.Shards(proved.Shard))
	idle := !slices.ContainsFunc(shards, func(shard item.Shard) bool { return sv.writers[shard] > 0 })
	for _, shard := range shards {
		sv.dropping[shard] = idle
	}
	sv.mu.Unlock()
	defer func() {
		sv.mu.Lock()
		defer sv.mu.Unlock()
		for _, shard := range shards {
			delete(sv.dropping, shard)
		}
	}()
	groups := sv.store.At(grain)
	suspectedLosses := groups.SuspectedLosses()
	h, _ := holdingOf(groups, suspectedLosses, proved.Shard, everything)
	if !idle || !mayGo(proved.Case, h.Copy(false)) {
		return store.ErrChanged
	}
	return sv.store.DropProved(store.Proof{
		Shard: h.Shard, Grain: grain, Bundles: store.Summary(h.All[0]), Locators: store.Summary(h.All[1]), Shown: holdings.SuspectedLossOf(suspectedLosses, h.Shard).Items,
		Pages: store.Summary(h.All[2]), Tiles: store.Summary(h.All[3]), Epochs: store.Summary(h.All[4]),
	})
}

// retire ends a retirement if every copy may go. The shards that others have proved are in order.
func (sv *Service) retire(grain item.Grain, proved []planner.Proved) error {
	sv.mu.Lock()
	writers, abandon := len(sv.writers), sv.abandon // no more can begin
	sv.mu.Unlock()
	if err := sv.store.Recount(); err != nil && abandon { // Otherwise others must have shown what is unread.
		return fmt.Errorf("%w: %w", errUnwritten, err)
	}
	version, ours := sv.store.Version(), sv.provable(grain)
	if abandon && len(ours.lost) > 0 && sv.mayYetProve() {
		return errUnwritten
	}
	held, complete := takeStock(ours, nil, everything)
	held = slices.DeleteFunc(held, func(h planner.Holding) bool { return h.Copy(false) == custody.Copy{} }) // as with block 0's bundle alone
	var abandoned []string
	if abandon {
		abandoned = unreadable(provable{sv.store.At(0), ours.lost})
	}
	same := func(h planner.Holding, p planner.Proved) bool {
		return h.Shard == p.Shard && mayGo(p.Case, h.Copy(abandon))
	}
	// A folder that cannot be read at all is not abandoned, since nothing could say what that would lose.
	if writers > 0 || !complete || !slices.EqualFunc(held, proved, same) || version != sv.store.Version() {
		return store.ErrChanged
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if sv.retired.Err() == nil {
		sv.abandoned = abandoned
	}
	sv.endRetirement()
	return nil
}

// unreadable describes all that the folder should have and cannot serve, with a line for each kind.
func unreadable(ours provable) (lines []string) {
	held, _ := takeStock(ours, nil, everything)
	var shards blockset.Set
	var blocks [len(holdings.Kinds)]blockset.Set
	for _, h := range held {
		if h.Unknown {
			shards.Add(blockset.One(uint64(h.Shard)))
		}
	}
	var files []string
	for _, d := range ours.SuspectedLosses() {
		files = append(files, d.Files...)
		for _, m := range d.Items {
			blocks[slices.Index(holdings.Kinds[:], m.Kind)].Add(blockset.One(m.Block))
		}
	}
	list := func(what string, set blockset.Set) {
		if len(set) > 0 {
			lines = append(lines, what+" "+set.String())
		}
	}
	for k, what := range [len(blocks)]string{"the bundles", "some locators", "some pages", "some tiles", "the epochs"} {
		list(what+" of blocks", blocks[k])
	}
	list("whatever the peer could neither read nor name, in shards", shards)
	if slices.Sort(files); len(files) > 0 {
		lines = append(lines, "what is missing or unreadable of the files "+strings.Join(slices.Compact(files), ", "))
	}
	return lines
}

// Retire makes the peer refuse new items, for good, and returns once others
// have proved that they hold all that it has. Nothing is removed.
func (sv *Service) Retire(ctx context.Context) error {
	sv.mu.Lock()
	sv.retiring = true
	sv.mu.Unlock()
	sv.Changed()
	select {
	case <-sv.retired.Done():
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%d shards are not yet handed over: %w", sv.Stats().Shards, context.Cause(ctx))
	}
}

// SetAbandon says whether a retirement may end although items are missing or unreadable, and others have not shown them.
func (sv *Service) SetAbandon(abandon bool) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if sv.abandon != abandon {
		sv.abandon = abandon
		sv.Changed()
	}
}

// Abandoned describes what was given up, once [Service.Retire] has returned nil.
func (sv *Service) Abandoned() []string {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	return sv.abandoned
}
