package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/overlay/routing"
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

// longItem is the mean size from which a routine audit is a spot check: it then reads a third as much at most.
const longItem = 48 << 10

var (
	errLacking   = errors.New("the holder lacks items that this peer has")
	errUnwritten = errors.New("this peer's disk has refused")
	errTurnOver  = errors.New("the sync has had its turn")
)

func (r *Repairer) do(ctx context.Context, job planner.Job, run *running) (result planner.Result) {
	var err error
	switch j := job.(type) {
	case *planner.Ping:
		err = routing.Ping(ctx, r.cfg.Endpoint, j.Peer)
	case *planner.Poll:
		result, err = r.poll(ctx, j)
	case *planner.Nudge:
		err = r.remote(j.Peer).Nudge(ctx, j.Shards)
	case *planner.Audit:
		if err = r.audit(ctx, j); err == nil && !j.Mirrors {
			r.cfg.Member.Count(j.Peer)
		}
	case *planner.Sync:
		result.Items, err = r.sync(ctx, j, run)
	case *planner.Proof:
		result.Culprit, err = r.prove(ctx, j)
	case *planner.Drop:
		if err = r.service.drop(j.Held); err != nil && !errors.Is(err, errChanged) {
			r.cfg.Logger.Warn("cannot drop a shard", "shard", j.Held.Shard, "err", err)
		}
	}
	result.Outcome = outcome(err)
	return result
}

func outcome(err error) planner.Outcome {
	switch {
	case err == nil:
		return planner.Done
	case audit.IsLie(err):
		return planner.Lied
	case errors.Is(err, errUnwritten):
		return planner.Unwritten
	case errors.Is(err, errTurnOver):
		return planner.Paused
	case errors.Is(err, errLacking):
		return planner.Lacking
	case audit.IsExcuse(err):
		return planner.Busy
	case errors.Is(err, transport.ErrTimeout):
		return planner.Unanswered
	case audit.IsLate(err):
		return planner.Late
	}
	return planner.Failed
}

func (r *Repairer) remote(peer transport.Contact) holdings.Remote {
	return holdings.Remote{Endpoint: r.cfg.Endpoint, Sharding: r.cfg.Sharding, Peer: peer}
}

func (r *Repairer) poll(ctx context.Context, j *planner.Poll) (result planner.Result, err error) {
	var arrivals holdings.Arrivals
	r.service.withArrivals(func(a *holdings.Arrivals) { arrivals = *a })
	q, now := j.Request, time.Now()
	q.Fresh = arrivals.Fresh(now, q.Below)
	if result.Summary, err = r.remote(j.Peer).Summary(ctx, q); err == nil {
		result.Baselines = arrivals.Baselines(now, q, result.Summary)
		r.cfg.HeardOfLog(j.Peer, result.Summary.LogSize)
	}
	return result, err
}

// audit draws from this peer's own disk where the tallies match, which saves a listing.
func (r *Repairer) audit(ctx context.Context, j *planner.Audit) error {
	a := audit.Draw(j.Claims, j.Below)
	if j.Mirrors {
		a.Parts = audit.HeadAndOnePart
	}
	for k, probe := range a.Probes {
		ours, err := r.cfg.Store.Summary(probe.Section.Shard, holdings.Kinds[k], probe.Section.Blocks)
		if err == nil && probe.Claim.Same(holdings.Tally(ours)) {
			a.Probes[k].Own = r.cfg.Store
		}
	}
	for k, probe := range a.Probes {
		if !j.Routine || probe.Own == nil || probe.Claim.Bytes < longItem*int64(max(probe.Claim.Count, 1)) {
			continue
		}
		// A fault of this peer's own disk leaves the whole read to be made.
		if spot, err := r.drawSpot(probe.Section); err == nil {
			if err := spot.Check(ctx, r.cfg.Endpoint, j.Peer); err != nil {
				return err
			}
			a.Probes[k] = audit.Probe{}
		}
	}
	return a.Run(ctx, r.cfg.Fetcher, r.remote(j.Peer))
}

// prove returns the first holder that fails. The reads may weigh more than the
// shard, so they wait until nothing else can fail.
func (r *Repairer) prove(ctx context.Context, j *planner.Proof) (transport.ID, error) {
	for _, step := range []func(context.Context, holdings.Remote, holdings.Claim) error{r.covers, r.reachable, r.serves} {
		errs := make([]error, len(j.Holders))
		var steps sync.WaitGroup
		for i, holder := range j.Holders {
			steps.Go(func() { errs[i] = step(ctx, r.remote(holder), j.Held) })
		}
		steps.Wait()
		for i, err := range errs {
			if err != nil {
				return j.Holders[i].ID, err
			}
		}
	}
	return 0, nil
}

// covers checks that a peer owns a shard, and lists all of ours.
func (r *Repairer) covers(ctx context.Context, remote holdings.Remote, ours holdings.Claim) error {
	summary, err := remote.Summary(ctx, holdings.SummaryRequest{Below: everything, Limit: 1, Near: ours.Shard})
	if err != nil {
		return err
	}
	theirs, ok := summary.Claim(ours.Shard)
	if !ok || theirs.Surplus {
		return errLacking
	}
	for k, kind := range holdings.Kinds {
		c := holdings.Comparison{Store: r.cfg.Store, Remote: remote}
		if covered, err := c.Covered(ctx, r.whole(ours.Shard, kind), theirs.Contents[k]); !covered {
			return cmp.Or(err, errLacking)
		}
	}
	return nil
}

// reachable checks that strangers can reach a peer.
func (r *Repairer) reachable(ctx context.Context, remote holdings.Remote, _ holdings.Claim) error {
	return r.cfg.Member.CheckReach(ctx, remote.Endpoint, remote.Peer)
}

// serves checks that a peer serves an item of each kind that this peer draws from ours.
func (r *Repairer) serves(ctx context.Context, remote holdings.Remote, ours holdings.Claim) error {
	var a audit.Audit
	for k, kind := range holdings.Kinds {
		probe := audit.Probe{Section: r.whole(ours.Shard, kind), Claim: ours.Contents[k], Own: r.cfg.Store}
		if kind != item.Bundle || probe.Claim.Count == 0 || probe.Claim.Count >= fewBundles {
			a.Probes[k] = probe
		} else if err := r.spotCheck(ctx, remote, probe.Section); err != nil {
			return err
		}
	}
	return a.Run(ctx, r.cfg.Fetcher, remote)
}

// spotCheck checks that a peer serves a random piece of a random item of ours.
func (r *Repairer) spotCheck(ctx context.Context, remote holdings.Remote, ours holdings.Section) error {
	spot, err := r.drawSpot(ours)
	if err != nil {
		return err
	}
	return spot.Check(ctx, remote.Endpoint, remote.Peer)
}

func (r *Repairer) drawSpot(ours holdings.Section) (audit.Spot, error) {
	entry, err := r.cfg.Store.Random(ours.Shard, ours.Kind, ours.Blocks, rand.Uint64())
	if err != nil {
		return audit.Spot{}, err
	}
	rec, err := r.cfg.Store.Get(entry.Key)
	if err != nil {
		return audit.Spot{}, err
	}
	return audit.DrawSpot(r.cfg.Log, rec)
}

func (r *Repairer) whole(shard item.Shard, kind item.Kind) holdings.Section {
	return holdings.Section{Shard: shard, Kind: kind, Blocks: store.Range{To: r.cfg.Log.Size()}}
}
