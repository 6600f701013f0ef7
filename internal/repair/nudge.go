package repair

import (
	"context"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// inviteFor is how long a nudge makes a shard and its sender of interest.
	inviteFor = time.Minute
	// maxGuests bounds the senders that are partners for that reason alone, and
	// maxInvited the shards. Past them a nudge is ignored, and comes again.
	maxGuests  = 96
	maxInvited = 8192
	// A nudge that has had no effect is repeated after nudgeGap, then after
	// twice as long, and so on up to about 40 minutes.
	nudgeGap      = 10 * time.Second
	nudgeBackoffs = 8
	// Each nudge costs its receiver a poll and a plan, so those for one partner
	// are gathered for nudgePause, and one that has grown within busyFor is not hurried.
	nudgePause = 3 * time.Second
	busyFor    = 20 * time.Second
)

// A nudge is one that has come in, from a proved address.
type nudge struct {
	from   transport.Contact
	shards []item.Shard
}

// readNudges takes an interest in what other peers have pointed out.
func (r *Repairer) readNudges(nudges []nudge) {
	guests, invited := 0, 0
	for _, p := range r.partners {
		if p.guestUntil.After(r.now) {
			guests++
		}
	}
	for _, s := range r.shards {
		if s.held.Count() == 0 {
			invited++
		}
	}
	for _, n := range nudges {
		known := r.partners[n.from.ID]
		if n.from.ID == r.self.ID || known == nil && guests >= maxGuests || known != nil && known.live && known.contact != n.from {
			continue
		}
		if known == nil {
			guests++
		}
		p := r.partner(n.from)
		p.guestUntil, p.stale = r.now.Add(inviteFor), true
		for _, id := range n.shards {
			if r.shards[id] == nil {
				if uint32(id) >= r.cfg.Sharding.Count() || invited >= maxInvited || !r.desk.isNear(id) {
					continue
				}
				invited++
			}
			r.shard(id).invitedUntil = p.guestUntil
		}
	}
}

// startNudges tells partners of the shards that they should look at.
func (r *Repairer) startNudges(ctx context.Context, shards []*shard, filling map[item.Shard]time.Time) {
	pending := map[*partner][]*shard{}
	for _, s := range shards {
		if _, written := filling[s.id]; s.held.Count() == 0 || written {
			continue
		}
		for _, p := range s.met {
			if !p.live || p.summary == nil || p.nudging || p.record.Failing() {
				continue
			}
			switch t := p.tie(s.id); {
			case len(pending[p]) == holdings.MaxNudged, s.isPremature(p):
			case s.isNewSource(p, t):
				pending[p] = append(pending[p], s)
			case !r.needsNudge(s, p, t):
				t.nudges = 0
			case t.nudges == 0 || r.due(t.nudgedAt.Add(nudgeGap<<min(t.nudges-1, nudgeBackoffs))):
				pending[p] = append(pending[p], s)
			}
		}
	}
	for p, shards := range pending {
		if r.due(p.lastNudge.Add(nudgePause)) {
			r.nudge(ctx, p, shards)
		}
	}
}

// isPremature reports whether it is too soon to ask a partner to take a shard.
func (s *shard) isPremature(p *partner) bool {
	if !slices.Contains(s.premature, p.contact) {
		return false
	}
	_, claims := s.claimant(p)
	return !claims
}

// isNewSource reports whether a partner that lacks an endangered shard has yet
// to be told that this peer has all of it. It may be waiting its turn for that.
func (s *shard) isNewSource(p *partner, t *tie) bool {
	if !s.whole || t.toldWhole || s.likely >= safeCopies {
		return false
	}
	c, ok := s.claimant(p)
	return ok && !c.whole && !c.claim.Filling || !ok && p.hasRoom(s)
}

// needsNudge reports whether a partner should take a shard, or may be unaware
// of items that this peer has. Holders watch each other, but not a peer that
// a partition or a flood of joins has left with a copy, so that one speaks up.
func (r *Repairer) needsNudge(s *shard, p *partner, t *tie) bool {
	c, ok := s.claimant(p)
	switch {
	case ok && c.claim.Filling:
		return false
	case !ok || c.claim.Surplus:
		return p.hasRoom(s)
	case c.claim.Contents.Same(c.ours):
		return false
	}
	return !s.taken && !t.told.Same(s.held) || c.claim.Contents.Fewer(c.ours) && r.due(p.grewAt.Add(busyFor))
}

func (r *Repairer) nudge(ctx context.Context, p *partner, shards []*shard) {
	ids := make([]item.Shard, len(shards))
	held := make([]holdings.Contents, len(shards))
	for i, s := range shards {
		t := p.tie(s.id)
		t.nudges, t.nudgedAt, t.toldWhole = t.nudges+1, r.now, s.whole
		ids[i], held[i] = s.id, s.held
	}
	remote := r.remote(p)
	p.nudging, p.lastNudge = true, r.now
	r.start(ctx, func() func() {
		err := remote.Nudge(ctx, ids)
		return func() {
			if p.nudging = false; err == nil {
				for i, id := range ids {
					p.tie(id).told = held[i]
				}
			}
		}
	})
}
