package repair

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/recent"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
	"github.com/larchain/tracewell/internal/replica/holdings"
	"github.com/larchain/tracewell/internal/replica/repair/planner"
)

// A partner that resets a request with a grain, as one of an earlier release does, may still hold the last
// copy. So it is polled, audited, nudged and copied from shard by shard. It cannot prove a group.

// longestPoll brings the claims to 50,000 single shards at 100 kbit/s. A peer has few polls in flight, which drippers must not keep.
const longestPoll = time.Minute

// ungrouped holds the partners that did so at their last polls.
type ungrouped struct {
	mu    sync.Mutex
	peers *recent.Map[transport.Contact, bool]
}

func (u *ungrouped) set(c transport.Contact, refused bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.peers.Put(c, refused)
}

// byShard returns a worker for single shards, and whether this job needs one for a partner.
func (r worker) byShard(c transport.Contact) (worker, bool) {
	r.ungrouped.mu.Lock()
	defer r.ungrouped.mu.Unlock()
	refused, _ := r.ungrouped.peers.Get(c)
	return worker{r.Repairer, r.run, 0}, refused && r.grain > 0
}

// summary asks for a partner's claims in the job's groups.
func (r worker) summary(ctx context.Context, c transport.Contact, q holdings.SummaryRequest) (*holdings.Summary, error) {
	ctx, cancel := context.WithTimeout(ctx, longestPoll)
	defer cancel()
	s, err := r.remote(c).Summary(ctx, q)
	refused := errors.Is(err, transport.ErrReset) && r.grain > 0
	if refused {
		single, _ := r.byShard(c)
		q.Near, _ = r.grain.Bounds(q.Near, 0)
		q.Limit = min(q.Limit<<r.grain, holdings.MaxClaims)
		if s, err = single.remote(c).Summary(ctx, q); err == nil {
			s.Group(r.grain)
		}
	}
	if err == nil {
		r.ungrouped.set(c, refused)
	}
	return s, err
}

// claimsIn returns a partner's claims to the shards of a group that have items, in random order.
func (r worker) claimsIn(ctx context.Context, c transport.Contact, group item.Shard, below uint64) ([]holdings.Claim, error) {
	single, _ := r.byShard(c)
	first, _ := r.grain.Bounds(group, 0)
	s, err := single.remote(c).Summary(ctx, holdings.SummaryRequest{Below: below, Limit: min(1<<r.grain, holdings.MaxClaims), Near: first})
	if err != nil {
		return nil, err
	}
	claims := slices.DeleteFunc(s.Claims, func(c holdings.Claim) bool { return r.grain.Group(c.Shard) != group || c.Contents.Count() == 0 })
	if len(claims) == 0 {
		return nil, holdings.ErrShort
	}
	rand.Shuffle(len(claims), func(i, j int) { claims[i], claims[j] = claims[j], claims[i] })
	return claims, nil
}

// syncByShard does a sync one shard after another, for a turn.
func (r worker) syncByShard(ctx context.Context, single worker, j *planner.Sync) (items int, err error) {
	claims, err := r.claimsIn(ctx, j.Peer, j.Claim.Shard, j.Below)
	for began := time.Now(); err == nil && len(claims) > 0; claims = claims[1:] {
		if time.Since(began) > turn {
			return items, errTurnOver
		}
		part := &planner.Sync{Peer: j.Peer, Claim: claims[0], Below: j.Below, Copies: j.Copies, Salvage: j.Salvage, Mirror: j.Mirror}
		var stored int
		if stored, err = single.sync(ctx, part); stored > 0 {
			items += stored
			r.run.checked.Add(listingCredit) // or the round trips would pass for a slow line
		}
	}
	return items, err
}

// auditByShard audits the groups that an audit's draw falls in.
func (r worker) auditByShard(ctx context.Context, single worker, j *planner.Audit) error {
	part := &planner.Audit{Peer: j.Peer, Below: j.Below, Mirrors: j.Mirrors, Routine: j.Routine}
	for k, probe := range audit.Draw(j.Claims, j.Below).Probes {
		if probe.Claim.Count == 0 {
			continue
		}
		claims, err := r.claimsIn(ctx, j.Peer, probe.Section.Shard, j.Below)
		if err != nil {
			return err
		}
		found := 0
		for _, c := range claims {
			var ofKind holdings.Contents
			ofKind[k], found = c.Contents[k], found+c.Contents[k].Count
			part.Claims = append(part.Claims, holdings.Claim{Shard: c.Shard, Contents: ofKind})
		}
		if found < probe.Claim.Count {
			return holdings.ErrShort
		}
	}
	return single.audit(ctx, part)
}

// someShardsOf returns a nudge's worth of those that this peer holds in some groups.
func (r worker) someShardsOf(groups []item.Shard) []item.Shard {
	shards := slices.DeleteFunc(r.cfg.Store.Shards(), func(s item.Shard) bool { return !slices.Contains(groups, r.grain.Group(s)) })
	rand.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	return shards[:min(len(shards), holdings.MaxNudged)]
}
