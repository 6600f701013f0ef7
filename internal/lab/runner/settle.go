package runner

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/lab/fleet"
	"github.com/larchain/tracewell/internal/lab/record"
	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	minHosts    = 5
	poll        = time.Second
	reportEvery = 10 * time.Second
	forever     = time.Duration(math.MaxInt64)
	// joinTimeout bounds the wait for tables of peers to fill.
	joinTimeout = 2 * time.Minute
	// loadTimeout is how long the load may go without progress before it has failed.
	loadTimeout = 2 * time.Minute
	// copyTimeout is how long it may go without a new copy before it is over.
	copyTimeout = 45 * time.Second
	// placeTime is how long peers may take to measure their places and choose their first mirrors.
	placeTime = 100 * time.Second
	// mirrorTimeout outlasts the 45 s for which a peer waits before it begins a mirror.
	mirrorTimeout = time.Minute
)

func (r *run) load(ctx context.Context) error {
	if r.plan.HeadStart {
		return r.headStart(ctx)
	}
	if err := r.fleet.Start(r.fleet.All()[:r.plan.Peers], r.root().Marshal()); err != nil {
		return err
	}
	if err := r.awaitJoins(ctx); err != nil {
		return err
	}
	if err := r.publisher.start(); err != nil {
		return err
	}
	if err := r.awaitStored(ctx); err != nil {
		return err
	}
	if err := r.awaitIndex(ctx); err != nil {
		return err
	}
	if _, err := r.awaitCopies(ctx, 0, cmp.Or(r.plan.LoadSettle.Duration(), forever), copyTimeout); err != nil {
		return err
	}
	if r.plan.BlockInterval() == 0 {
		r.publisher.stop()
	}
	_, err := r.awaitMirrors(ctx)
	return err
}

// awaitMirrors applies the scenario's delays without its rate limits, so that peers can measure each
// other and make mirrors. It reports whether hardly any is due, and gives up if they have stopped making any.
func (r *run) awaitMirrors(ctx context.Context) (filled bool, _ error) {
	if r.plan.Network == workload.LAN {
		return true, nil
	}
	r.setConditions(unlimited)
	limit := cmp.Or(r.plan.LoadSettle.Duration(), forever)
	var least int64
	for began, fell := time.Now(), time.Now(); time.Since(began) < limit && time.Since(fell) < mirrorTimeout; {
		// To measure more often would take a twentieth of the peers' time.
		if err := beat.Sleep(ctx, min(reportEvery, limit-time.Since(began))); err != nil {
			return false, err
		}
		// A growing chain adds items for ever, and hints wobble, so progress is a hundredth of the mirrors less to fill.
		now := r.fleet.Measure()
		if time.Since(began) < placeTime || now.MirrorsDue < least-now.Mirrors/100 {
			least, fell = now.MirrorsDue, time.Now()
		}
		r.log.Info("waiting for mirrors", "due", now.MirrorsDue, "copies", now.Items)
		if time.Since(began) >= placeTime && 100*now.MirrorsDue <= now.Mirrors { // a few hints are always moving
			return true, nil
		}
	}
	r.log.Info("going on without every mirror")
	return false, nil
}

// awaitJoins waits until honest peers know, on average, nearly as many peers as there are.
func (r *run) awaitJoins(ctx context.Context) error {
	const enough = 0.95
	want := enough * float64(len(r.fleet.Serving())) * float64(len(r.plan.Reachable())-1)
	began := time.Now()
	for float64(r.fleet.Measure().Known) < want && time.Since(began) < joinTimeout {
		if err := beat.Sleep(ctx, poll); err != nil {
			return err
		}
	}
	r.log.Info("peers have joined", "peers", r.plan.Peers, "took", time.Since(began).Round(time.Second))
	return nil
}

func (r *run) awaitStored(ctx context.Context) error {
	var stored uint64
	for grew, reported := time.Now(), time.Now(); stored < r.plan.Blocks; {
		if err := beat.Sleep(ctx, poll); err != nil {
			return err
		}
		if err := r.publisher.failure(); err != nil {
			return err
		}
		if now := uint64(len(r.publisher.storedBlocks())); now > stored {
			stored, grew = now, time.Now()
		} else if time.Since(grew) > loadTimeout {
			return fmt.Errorf("the load is stuck at %d of %d blocks: have the peers room for them?", stored, r.plan.Blocks)
		}
		if time.Since(reported) >= reportEvery || stored == r.plan.Blocks {
			r.log.Info("storing blocks", "stored", stored, "of", r.plan.Blocks)
			reported = time.Now()
		}
	}
	return nil
}

// awaitCopies returns a census once every published item has all its copies, so many
// of them on honest hosts, or limit has passed, or no peer has gained an item for the timeout. A census
// reads every disk, so one is taken only when the peers' own counts stand still.
func (r *run) awaitCopies(ctx context.Context, honest int, limit, timeout time.Duration) (*fleet.Census, error) {
	const shortestLull = 2 * time.Second
	began := time.Now()
	var items int64
	for changed, lull := began, shortestLull; time.Since(began) < limit && time.Since(changed) < timeout; {
		if now := r.fleet.Measure().Items; now != items {
			items, changed, lull = now, time.Now(), shortestLull
		}
		want := min(item.Copies, r.fleet.Hosts(r.fleet.Serving()))
		if time.Since(changed) >= lull && items >= int64(want*r.truth.Len()) {
			census, err := r.fleet.Census(r.truth)
			if err != nil || slices.Min(census.Served) >= want && slices.Min(census.Hosts) >= min(honest, r.fleet.Hosts(r.fleet.Honest())) {
				return census, err
			}
			lull = 2 * time.Since(changed)
		}
		if err := beat.Sleep(ctx, min(poll, limit-time.Since(began))); err != nil {
			return nil, err
		}
	}
	return r.fleet.Census(r.truth)
}

func (r *run) settleAndSweep(ctx context.Context) error {
	r.enter(record.Settle)
	began := time.Now()
	if err := r.awaitTip(ctx); err != nil {
		return err
	}
	stored := r.publisher.storedBlocks()
	// Misrouters may hold eight copies while honest holders still wait out a silence, and the sweep counts only honest ones.
	census, err := r.awaitCopies(ctx, minHosts, r.plan.Settle.Duration()-time.Since(began), forever)
	if err != nil {
		return err
	}
	r.publisher.stop()
	r.stopWatching()
	if err := r.publisher.failure(); err != nil {
		return err
	}

	r.enter(record.Sweep)
	if now := r.publisher.storedBlocks(); len(now) > len(stored) {
		if census, err = r.fleet.Census(r.truth); err != nil {
			return err
		}
		stored = now
	}
	for _, block := range stored {
		r.history.Add(record.Entry{Copies: new(census.Copies(r.truth, block))})
	}
	if r.indexed {
		r.history.Add(record.Entry{IndexCopies: r.indexCopies(census)})
	}
	for _, foreign := range census.Foreign {
		r.history.Add(record.Entry{Foreign: &foreign})
	}
	for _, peer := range r.fleet.Ahead(r.archive.Final() + 1) {
		r.history.Add(record.Entry{Foreign: &record.Foreign{Peer: peer, Item: "checkpoint"}})
	}
	const sampled = 32
	sample := r.named
	for _, i := range r.plan.Random("sweep", 0).Perm(len(stored))[:min(sampled, len(stored))] {
		sample = append(sample, stored[i])
	}
	return r.clients.sweep(ctx, sample)
}
