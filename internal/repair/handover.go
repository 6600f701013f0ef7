package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
)

const (
	maxProofs = 4
	// A proof that fails is made again after proofRest, and then twice as late each time.
	proofRest     = 5 * time.Second
	proofBackoffs = 3
	// Surplus is dropped until this share of the capacity is free, beyond what
	// the shards that this peer answers for still need.
	freePercent = 15
	// Of fewer bundles than this, eight whole ones would be over half. A spot
	// check of one is still a greater share than a whole one is of a full-sized shard.
	fewBundles = 2 * item.Copies
)

var errNotCovered = errors.New("a holder lacks items that this peer has")

// startProofs has the holders of surplus shards prove their copies: of the
// farthest if room is short, and then drops them; of all if this peer is retiring.
func (r *Repairer) startProofs(ctx context.Context, shards []*shard, full bool) {
	disk := r.cfg.Store.Stats()
	shortBy := disk.Capacity/100*freePercent - disk.Free
	var surplus []*shard
	for _, s := range shards {
		switch {
		case s.taken:
			shortBy += s.size - s.held.Bytes()
		case s.busy:
			shortBy -= s.held.Bytes()
		case s.held.Count() > 0 && s.spared && !s.handedOver.Same(s.held):
			surplus = append(surplus, s)
		}
	}
	if full {
		shortBy = max(shortBy, 1)
	}
	distance := func(s *shard) uint64 { return r.cfg.Sharding.Point(s.id) ^ uint64(r.self.ID) }
	slices.SortFunc(surplus, func(a, b *shard) int { return cmp.Compare(distance(b), distance(a)) })
	for _, s := range surplus {
		if (shortBy > 0 || r.retiring) && r.proofs < maxProofs && r.due(s.rest) {
			shortBy -= s.held.Bytes()
			r.handOver(ctx, s)
		}
	}
}

// handOver gives a shard up once each of its holders has proved, just now,
// that it answers for the shard and has all that this peer has.
//
// This peer has already said that its own copy is surplus. So of two peers
// that leave a shard together, at least one sees that the other is leaving,
// and does not count it.
func (r *Repairer) handOver(ctx context.Context, s *shard) {
	holders, held, id := slices.Clone(s.holders), s.held, s.id
	remotes := make([]holdings.Remote, len(holders))
	for i, p := range holders {
		remotes[i] = r.remote(p)
	}
	s.busy = true
	r.proofs++
	r.start(ctx, func() func() {
		errs := make([]error, len(remotes))
		ofAll := func(step func(context.Context, holdings.Remote, holdings.Claim) error) error {
			var steps errgroup.Group
			for i, remote := range remotes {
				steps.Go(func() error {
					errs[i] = step(ctx, remote, holdings.Claim{Shard: id, Contents: held})
					return errs[i]
				})
			}
			return steps.Wait()
		}
		// The reads may weigh more than the shard, so they wait until nothing else can fail.
		err := ofAll(r.covers)
		if err == nil {
			err = ofAll(r.serves)
		}
		return func() {
			s.busy, s.rest = false, time.Now().Add(proofRest<<min(s.unproved, proofBackoffs))
			if s.unproved++; err == nil || r.retiring {
				s.unproved = 0
			}
			r.proofs--
			for i, p := range holders {
				if errors.Is(errs[i], errNotCovered) {
					p.stale, p.tie(id).told = true, holdings.Contents{}
				} else {
					r.blame(p, errs[i])
				}
			}
			if err == nil && !s.taken {
				r.release(s, held)
			}
		}
	})
}

func (r *Repairer) release(s *shard, proved holdings.Contents) {
	if r.retiring {
		s.handedOver = proved
		return
	}
	switch dropped, err := r.desk.drop(s.id, proved); {
	case err != nil:
		r.cfg.Logger.Warn("cannot drop a shard", "shard", s.id, "err", err)
	case dropped:
		r.stats.ShardsDropped++
	}
}

// covers checks that a peer answers for a shard, and lists all of ours.
func (r *Repairer) covers(ctx context.Context, remote holdings.Remote, ours holdings.Claim) error {
	summary, err := remote.Summary(ctx, holdings.SummaryRequest{Below: everything, Limit: 1, Near: ours.Shard})
	if err != nil {
		return err
	}
	theirs, ok := summary.Claim(ours.Shard)
	if !ok || theirs.Surplus {
		return errNotCovered
	}
	for k, kind := range holdings.Kinds {
		c := holdings.Comparison{Store: r.cfg.Store, Remote: remote}
		if covered, err := c.Covered(ctx, r.whole(ours.Shard, kind), theirs.Contents[k]); !covered {
			return cmp.Or(err, errNotCovered)
		}
	}
	return nil
}

// serves checks that a peer serves an item of each kind that this peer draws from ours.
func (r *Repairer) serves(ctx context.Context, remote holdings.Remote, ours holdings.Claim) error {
	var a audit.Audit
	for k, kind := range holdings.Kinds {
		probe := audit.Probe{Slice: r.whole(ours.Shard, kind), Claim: ours.Contents[k], Own: r.cfg.Store}
		if kind != item.Bundle || probe.Claim.Count == 0 || probe.Claim.Count >= fewBundles {
			a.Probes[k] = probe
		} else if err := r.spotCheck(ctx, remote, probe.Slice); err != nil {
			return err
		}
	}
	return a.Run(ctx, r.cfg.Fetcher, remote)
}

// spotCheck checks that a peer serves a random piece of a random item of ours.
func (r *Repairer) spotCheck(ctx context.Context, remote holdings.Remote, ours holdings.Slice) error {
	entry, err := r.cfg.Store.Random(ours.Shard, ours.Kind, ours.Blocks, rand.Uint64())
	if err != nil {
		return err
	}
	rec, err := r.cfg.Store.Get(entry.Key)
	if err != nil {
		return err
	}
	spot, err := audit.DrawSpot(r.cfg.Log, rec)
	if err != nil {
		return err
	}
	return spot.Check(ctx, remote.Endpoint, remote.Peer)
}

func (r *Repairer) whole(shard item.Shard, kind item.Kind) holdings.Slice {
	return holdings.Slice{Shard: shard, Kind: kind, Blocks: store.Range{To: r.cfg.Log.Size()}}
}
