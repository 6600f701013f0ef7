package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
)

// A shard is one that this peer holds, or has been invited to.
type shard struct {
	id item.Shard
	// taken says that this peer answers for the shard, and short that it
	// should but has no room.
	taken, short bool
	invitedUntil time.Time
	// busy says that a sync or a proof is running; neither starts before rest.
	busy bool
	rest time.Time
	// sync is the one that is running, or nil.
	sync *runningSync
	// behindSince is when a partner was first seen to have more, or zero.
	behindSince time.Time
	// mostLacked is the most bytes that it has lacked since.
	mostLacked int64
	// unproved counts the proofs in a row that have failed.
	unproved int
	// handedOver is what a retiring peer has proved that others hold.
	handedOver holdings.Contents

	survey
	salvaging
}

// plan looks at everything afresh, and starts the jobs that are needed.
func (r *Repairer) plan(ctx context.Context) {
	r.now = time.Now()
	r.wake = r.now.Add(longestPause)
	r.contents.refresh(r.cfg.Store)
	r.advanceHorizon()
	mail := r.desk.collect()
	r.retiring = mail.retiring
	r.readNudges(mail.nudges)
	r.checkPartners()
	r.expectClaims(mail.pullers)
	r.checkCutOff()

	shards := r.interests()
	r.findClaimants()
	radius := placement.Radius(r.size.Observe(r.cfg.Table.Len()+1, r.now), item.Copies)
	for _, s := range shards {
		r.survey(s, radius)
	}
	notice := r.allot(shards)
	r.watchPartners()

	r.startPolls(ctx)
	r.startAudits(ctx)
	r.startNudges(ctx, shards, mail.filling)
	r.startSyncs(ctx, shards, mail.filling)
	r.startSalvages(ctx, shards)
	r.inspect(ctx, shards)
	// What a proof reads from others must be newer than what they can read here.
	notice.radius, notice.suspects, notice.doubts, notice.stats = radius, r.suspects(), r.doubts(), r.tally(shards)
	r.desk.post(notice, r.horizon.below)
	r.startProofs(ctx, shards, mail.full)
	for _, until := range mail.filling {
		r.due(until)
	}
}

// interests returns the shards that this peer holds or is invited to, in order.
func (r *Repairer) interests() []*shard {
	for _, id := range r.cfg.Store.Shards() {
		r.shard(id)
	}
	shards := make([]*shard, 0, len(r.shards))
	for _, id := range slices.Sorted(maps.Keys(r.shards)) {
		s := r.shards[id]
		if s.held = r.contents.of(id, everything); s.held.Count() > 0 || s.taken || s.busy || s.stopSalvage != nil || !r.due(s.invitedUntil) {
			shards = append(shards, s)
		} else {
			delete(r.shards, id)
		}
	}
	return shards
}

func (r *Repairer) shard(id item.Shard) *shard {
	if r.shards[id] == nil {
		r.shards[id] = &shard{id: id}
	}
	return r.shards[id]
}

// allot decides which shards this peer answers for, given its room.
func (r *Repairer) allot(shards []*shard) notice {
	disk := r.cfg.Store.Stats()
	room := disk.Free
	var needs []placement.Need
	for _, s := range shards {
		room += s.held.Bytes()
		if s.duty != placement.None && s.size > 0 && !r.retiring {
			lacking := s.size - s.held.Bytes()
			needs = append(needs, placement.Need{
				Shard: s.id, Duty: s.duty, Taken: s.taken, Copies: s.copies,
				Distance: r.cfg.Sharding.Point(s.id) ^ uint64(r.self.ID),
				Size:     s.size + lacking/4, // for the blobs that will come with it
			})
		}
	}
	kept, spare := placement.Fit(needs, room, disk.Capacity)
	kept, unpromised := r.affordable(kept, shards, disk.Free)
	if spare = min(spare, unpromised); r.retiring {
		spare = 0
	}
	n := notice{version: r.contents.version, spare: spare, last: map[item.Shard]bool{}, shards: make(map[item.Shard]role, len(needs))}
	for _, need := range needs {
		n.shards[need.Shard] = yielded
	}
	for _, need := range kept {
		n.shards[need.Shard] = answered
	}
	for _, s := range shards {
		if s.whole && s.likely <= 1 {
			n.last[s.id] = true
		}
		short := n.shards[s.id] == yielded
		if short != s.short {
			r.wake = r.now // the survey's choice of holders took the opposite for granted
		}
		if s.taken, s.short = n.shards[s.id] == answered, short; s.sync != nil && (!s.taken || s.sync.outdated(s)) {
			s.sync.stop()
		}
	}
	return n
}

// affordable leaves out the new shards whose room is taken up by surplus that
// cannot go yet. It also returns the room that remains.
func (r *Repairer) affordable(kept []placement.Need, shards []*shard, free int64) ([]placement.Need, int64) {
	for _, s := range shards {
		if s.taken {
			free -= s.size - s.held.Bytes()
		} else if s.spared {
			free += s.held.Bytes()
		}
	}
	kept = slices.DeleteFunc(kept, func(n placement.Need) bool {
		lacking := n.Size - r.shards[n.Shard].held.Bytes()
		if n.Taken || lacking == 0 {
			return false
		}
		if lacking > free {
			return true
		}
		free -= lacking
		return false
	})
	return kept, max(free, 0)
}

// tally brings the statistics up to date.
func (r *Repairer) tally(shards []*shard) Stats {
	stats := r.stats
	stats.Retiring = r.retiring
	for _, s := range shards {
		switch {
		case s.taken:
			stats.Copies[min(s.copies, item.Copies)]++
			if stats.Shards++; stats.Shards == 1 || s.copies < stats.FewestCopies {
				stats.FewestCopies = s.copies
			}
		case s.held.Count() == 0:
		case r.retiring && !s.handedOver.Same(s.held):
			stats.Shards++
		default:
			stats.Surplus++
		}
		if !s.behindSince.IsZero() {
			stats.Behind++
		}
	}
	for _, p := range r.partners {
		if p.needed.Equal(r.now) {
			stats.Partners++
			if p.record.Failing() {
				stats.Failing++
			}
		}
	}
	return stats
}
