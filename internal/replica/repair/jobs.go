package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
	"github.com/larchain/tracewell/internal/storage/store"
)

// longItem is the mean size from which a routine audit is a spot check: it then reads a third as much at most.
const longItem = 48 << 10

// longestPoll brings the claims to 50,000 shards at 100 kbit/s. A peer has few polls in flight, which drippers must not keep.
const longestPoll = time.Minute

var (
	errLacking   = errors.New("the holder lacks items that this peer has")
	errUnwritten = errors.New("this peer's disk has refused")
	errTurnOver  = errors.New("the sync has had its turn")
)

// A worker does one job.
type worker struct {
	*Repairer
	run *running
	// grain is that of the shards that the job names.
	grain item.Grain
}

// stock returns the store, in the groups that the job names.
func (r worker) stock() store.Groups { return r.cfg.Store.At(r.grain) }

func (r worker) do(ctx context.Context, job planner.Job) (result planner.Result) {
	var err error
	switch j := job.(type) {
	case *planner.Ping:
		err = r.cfg.Member.Ping(ctx, r.cfg.Endpoint, j.Peer)
	case *planner.Poll:
		result, err = r.poll(ctx, j)
	case *planner.Nudge:
		err = r.remote(j.Peer).Nudge(ctx, j.Shards, j.Need)
	case *planner.Audit:
		if err = r.audit(ctx, j); err == nil && !j.Mirrors {
			r.cfg.Member.Count(j.Peer)
		}
	case *planner.Sync:
		result.Items, err = r.sync(ctx, j)
		result.Unfinished = r.run.unfinished.Load()
	case *planner.Proof:
		result.Verdicts, err = r.prove(ctx, j)
	case *planner.Release:
		result.Verdicts, err = r.release(ctx, j)
	case *planner.Farewell:
		result.Retired, err = r.remote(j.Peer).Farewell(ctx)
	}
	result.Outcome = outcome(err)
	if _, audited := job.(*planner.Audit); audited && (result.Outcome == planner.Unanswered || result.Outcome == planner.Late) && r.cfg.Member.Overloaded() {
		result.Outcome = planner.Paused
	}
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
	case errors.Is(err, errLacking), errors.Is(err, holdings.ErrUnshown):
		return planner.Lacking
	case errors.Is(err, audit.ErrShed):
		return planner.Shed
	case audit.IsExcuse(err):
		return planner.Busy
	case errors.Is(err, transport.ErrTimeout):
		return planner.Unanswered
	case audit.IsLate(err):
		return planner.Late
	}
	return planner.Failed
}

func (r worker) remote(peer transport.Contact) holdings.Remote {
	return holdings.Remote{Endpoint: r.cfg.Endpoint, Sharding: r.cfg.Sharding, Peer: peer, Grain: r.grain, Class: r.run.class}
}

func (r worker) poll(ctx context.Context, j *planner.Poll) (result planner.Result, err error) {
	ctx, cancel := context.WithTimeout(ctx, longestPoll)
	defer cancel()
	if result.Summary, err = r.remote(j.Peer).Summary(ctx, j.Request); err == nil {
		r.cfg.HeardOfLog(j.Peer, result.Summary.LogSize)
	}
	return result, err
}

// One routine audit in indexAuditOdds reads a page and a tile too. That is about their share of a peer's bytes.
const indexAuditOdds = 16

// audit draws from this peer's own disk where the tallies match, which saves a listing.
func (r worker) audit(ctx context.Context, j *planner.Audit) error {
	a := audit.Draw(j.Claims, j.Below)
	if j.Mirrors {
		a.Parts = audit.HeadAndOnePart
	}
	if (j.Routine || j.Mirrors) && rand.IntN(indexAuditOdds) > 0 {
		a = a.WithoutIndex()
	}
	for k, probe := range a.Probes {
		ours, err := r.stock().Summary(probe.Section.Shard, holdings.Kinds[k], probe.Section.Blocks)
		if err == nil && probe.Claim.Same(holdings.Tally(ours)) {
			a.Probes[k].Own = r.stock()
		}
	}
	var spotted error
	for k, probe := range a.Probes {
		if !j.Routine || probe.Own == nil || probe.Claim.Bytes < longItem*int64(max(probe.Claim.Count, 1)) {
			continue
		}
		// A fault of this peer's own disk leaves the whole read to be made.
		if spot, err := r.drawSpot(probe.Section); err == nil {
			err := spot.Check(ctx, r.cfg.Endpoint, j.Peer)
			if !audit.Delivered(err) {
				return err
			}
			a.Probes[k], spotted = audit.Probe{}, cmp.Or(spotted, err)
		}
	}
	return cmp.Or(a.Run(ctx, r.cfg.Fetcher, r.remote(j.Peer)), spotted)
}

func (r worker) drawSpot(ours holdings.Section) (audit.Spot, error) {
	entry, err := r.draw(ours)
	if err != nil {
		return audit.Spot{}, err
	}
	return r.spotOf(entry.Key)
}

func (r worker) draw(ours holdings.Section) (store.Entry, error) {
	return r.stock().Random(ours.Shard, ours.Kind, ours.Blocks, rand.Uint64())
}

func (r worker) spotOf(key item.Key) (spot audit.Spot, err error) {
	want := store.Want{To: item.MaxParts, Skip: func(item.BlobHash) bool { return key.Kind == item.Bundle }} // whose blobs it only names
	unread := r.cfg.Store.View(key, want, func(rec *item.Record, _ []int) { spot, err = audit.DrawSpot(r.cfg.Log, rec) })
	return spot, errors.Join(unread, err)
}
