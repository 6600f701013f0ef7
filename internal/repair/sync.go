package repair

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/disk"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
)

const (
	// Many small shards are copied at once, since each takes several round
	// trips. Large ones go three at a time, so that the order means something.
	maxSyncs     = 12
	leastSyncs   = 3
	maxSyncBytes = 8 << 20
	// leastRoom is what a sync needs free, besides room for its first batch.
	leastRoom = 32 << 10
	// maxNarrowSyncs is how many of them may hang on one partner alone, or on two.
	maxNarrowSyncs = 2
	// A peer waits its turn for a scarce shard for turnPatience after those
	// ahead of it last grew, and for longestTurn in all.
	turnPatience = 20 * time.Second
	longestTurn  = 3 * time.Minute
	// fillingPatience is the longest that a sync waits for a bridge to finish.
	fillingPatience = 45 * time.Second
	// After a sync has failed, its source or else its shard rests this long.
	// A source that brings nothing of a shard rests from it twice as long each
	// time, so many times.
	syncRest     = 5 * time.Second
	syncBackoffs = 7
	// failingRest is for a source that fails audits, and was the only one.
	failingRest = 2 * time.Minute
)

// A syncLoad is the syncs that are running, and about how much they will pull.
// Those of scarce shards count apart. They wait on a few busy lines, and would
// keep this peer from passing on what has already come over those.
type syncLoad struct {
	running, scarce    int
	bytes, scarceBytes int64
}

// add counts a sync in or out.
func (l *syncLoad) add(y *runningSync, by int) {
	if y.copies <= scarceCopies {
		l.scarce, l.scarceBytes = l.scarce+by, l.scarceBytes+int64(by)*y.bytes
	} else {
		l.running, l.bytes = l.running+by, l.bytes+int64(by)*y.bytes
	}
	if n := len(y.sources); n <= scarceCopies {
		for _, c := range y.sources {
			c.narrowSyncs[n] += by
		}
	}
}

// loaded reports whether a shard with so many copies must wait for other syncs to end.
func (r *Repairer) loaded(copies int, sources []claimant) bool {
	n := len(sources)
	if n <= scarceCopies && !slices.ContainsFunc(sources, func(c claimant) bool { return c.narrowSyncs[n] < maxNarrowSyncs }) {
		return true
	}
	if copies <= scarceCopies {
		return r.syncs.scarce >= max(r.atOnce(2*maxSyncs), 2*leastSyncs)
	}
	return r.syncs.running >= r.atOnce(maxSyncs) || r.syncs.running >= leastSyncs && r.syncs.bytes >= maxSyncBytes
}

// A runningSync is what a plan knows of a transfer, which keeps the sources and
// the urgency that it began with.
type runningSync struct {
	stop    context.CancelFunc
	sources []claimant
	copies  int
	bytes   int64
}

// outdated reports whether the sync should begin again: because a source has
// died, on which its pulls would wait for half a minute, or doubts this peer; or because the shard has become scarce.
func (y *runningSync) outdated(s *shard) bool {
	return y.copies > scarceCopies && s.elsewhere() <= scarceCopies ||
		slices.ContainsFunc(y.sources, func(c claimant) bool { return c.silent || s.heeds(c) })
}

// startSyncs pulls what partners have and this peer lacks, fewest copies first.
func (r *Repairer) startSyncs(ctx context.Context, shards []*shard, filling map[item.Shard]time.Time) {
	stats := r.cfg.Store.Stats()
	damaged := stats.Damaged
	var behind []*shard
	lastHolders := map[*partner]bool{}
	var owed float64
	var backlog int64
	for _, s := range shards {
		sources := s.sources(damaged)
		if since(&s.behindSince, len(sources) > 0, r.now); !s.behindSince.IsZero() {
			if behind = append(behind, s); len(sources) == 1 && s.elsewhere() <= 1 {
				lastHolders[sources[0].partner] = true
			}
			s.mostLacked = max(s.mostLacked, s.size-s.held.Bytes())
			backlog += s.mostLacked
			owed += owedFor(s.size-s.held.Bytes(), s.elsewhere(), r.now.Sub(s.behindSince))
		} else {
			s.mostLacked = 0
		}
	}
	r.pace.owe(owed, backlog)
	// Peers that lack the same shards start on different ones, and then have more to offer each other.
	rand.Shuffle(len(behind), func(i, j int) { behind[i], behind[j] = behind[j], behind[i] })
	slices.SortStableFunc(behind, func(a, b *shard) int { return cmp.Compare(a.rank(), b.rank()) })
	for _, s := range behind {
		sources := s.sources(damaged)
		_, written := filling[s.id]
		written = written || slices.ContainsFunc(sources, func(c claimant) bool { return c.claim.Filling })
		sources = r.rested(s, sources)
		// Among few claims a part may pass for the whole.
		if (!s.whole || s.copies < item.Copies) && !r.due(r.resumedUntil) {
			continue
		}
		if len(sources) == 0 || s.busy || !r.due(later(s.rest, r.pace.next(s.elsewhere()))) ||
			written && !r.due(s.behindSince.Add(fillingPatience)) {
			continue
		}
		sources = fullest(sources)
		if asked := sparing(sources, lastHolders); r.hasRoomToPull(asked[0], stats.Free) && !r.loaded(s.elsewhere(), asked) && !r.waitsTurn(s, sources) {
			r.sync(ctx, s, asked, damaged)
		}
	}
}

// rested keeps a shard's sources as partners, and returns those that may be asked now.
func (r *Repairer) rested(s *shard, sources []claimant) []claimant {
	for _, c := range sources {
		c.needed, c.guestUntil = r.now, later(c.guestUntil, r.now.Add(syncRest))
	}
	return slices.DeleteFunc(sources, func(c claimant) bool { return !r.due(later(c.restUntil, c.tie(s.id).restUntil)) })
}

// hasRoomToPull reports whether a first batch fits. What does not would be pulled, checked and thrown away.
func (r *Repairer) hasRoomToPull(source claimant, free int64) bool {
	batch := min(source.lacking(), holdings.PullSize)
	return free >= batch+batch/4+leastRoom+min(r.syncs.bytes+r.syncs.scarceBytes, maxPulls*holdings.PullSize)
}

// rank orders shards by their copies. Of the scarce, those that are begun go
// first, since other new holders wait their turn for them.
func (s *shard) rank() int {
	if s.elsewhere() <= scarceCopies && s.held.Count() > 0 {
		return 2*s.elsewhere() - 1
	}
	return 2 * s.elsewhere()
}

// fullest returns the source that has most, and all that have the same, in random order.
func fullest(sources []claimant) []claimant {
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	best := slices.MaxFunc(sources, func(a, b claimant) int {
		return cmp.Or(cmp.Compare(a.claim.Contents[0].Count, b.claim.Contents[0].Count),
			cmp.Compare(a.claim.Contents[1].Count, b.claim.Contents[1].Count))
	})
	return slices.DeleteFunc(sources, func(c claimant) bool { return !c.claim.Contents.Same(best.claim.Contents) })
}

// sparing leaves out the last holders of other shards, if any source remains. Their lines are needed for those.
func sparing(sources []claimant, lastHolders map[*partner]bool) []claimant {
	if others := slices.DeleteFunc(slices.Clone(sources), func(c claimant) bool { return lastHolders[c.partner] }); len(others) > 0 {
		return others
	}
	return sources
}

// waitsTurn reports whether other new holders should copy a scarce shard
// first. Seven that all pull from a last holder would each get a seventh of
// its line, when the first of them could be passing the shard on.
func (r *Repairer) waitsTurn(s *shard, sources []claimant) bool {
	if sources[0].lacking() < holdings.PullSize/2 || r.due(s.behindSince.Add(longestTurn)) {
		return false
	}
	chosen, ahead := len(s.holders) < item.Copies, 0
	for _, p := range s.holders {
		c, ok := s.claimant(p)
		before := !chosen || placement.Before(s.id, uint64(p.contact.ID), uint64(r.self.ID))
		if begun := ok && c.claim.Contents.Count() > 0; begun != (s.held.Count() > 0) {
			before = begun // whoever has begun goes on, though others have been recruited since
		}
		if before && p.live && (!ok || !c.whole) && !r.due(later(s.behindSince, p.grewAt).Add(turnPatience)) {
			ahead++
		}
	}
	return ahead >= placement.Pullers(len(sources))
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// sources returns the sound claimants that may have items which this peer lacks.
// One that has fewer is left to pull from this peer first, unless it never will.
func (s *shard) sources(damaged uint64) []claimant {
	var sources []claimant
	for _, c := range s.claimants {
		// One pull that ran out of time must not leave it waiting behind a salvage from a liar.
		passedOver := s.stopSalvage != nil && !c.salvaging && !c.slow()
		if c.record.Sound() && (passedOver || !s.isLastResort(c)) && s.mayGain(c, c.claim.Surplus, damaged) {
			sources = append(sources, c)
		}
	}
	return sources
}

// mayGain reports whether a claim is worth comparing with this peer's copy.
func (s *shard) mayGain(c claimant, evenIfFewer bool, damaged uint64) bool {
	ahead := false
	for k, theirs := range c.claim.Contents {
		ahead = ahead || theirs.Count > 0 && !theirs.Same(c.ours[k]) && (theirs.Count >= c.ours[k].Count || evenIfFewer)
	}
	if !s.taken || !ahead || s.heeds(c) {
		return false
	}
	t := c.tie(s.id)
	return t.damaged != damaged || !t.absorbed.Same(c.claim.Contents)
}

// sync pulls from sources that all have the same.
func (r *Repairer) sync(ctx context.Context, s *shard, sources []claimant, damaged uint64) {
	job := r.newTransfer(s, sources, s.elsewhere())
	running, stop := context.WithCancel(ctx)
	s.busy, s.sync = true, &runningSync{stop, sources, s.elsewhere(), sources[0].lacking()}
	r.syncs.add(s.sync, 1)
	r.start(ctx, func() func() {
		defer stop()
		err := job.run(running)
		paused := errors.Is(err, errNoTime) || running.Err() != nil
		return func() {
			r.syncs.add(s.sync, -1)
			if s.busy, s.sync = false, nil; err == nil || !paused && job.items.Load() == 0 {
				s.behindSince = time.Time{}
			}
			r.conclude(s, job, sources, damaged, err, paused)
		}
	})
}

func (r *Repairer) newTransfer(s *shard, sources []claimant, copies int) *transfer {
	best := sources[0]
	job := &transfer{r: r, shard: s.id, below: best.below, theirs: best.claim.Contents, copies: uint8(min(copies, item.Copies))}
	for _, c := range sources {
		job.sources = append(job.sources, &source{remote: r.remote(c.partner), line: &c.line})
	}
	return job
}

// conclude notes what a transfer has shown of its sources. One that was paused is not held against them.
func (r *Repairer) conclude(s *shard, job *transfer, sources []claimant, damaged uint64, err error, paused bool) {
	r.stats.Listings += uint64(job.listings)
	r.stats.ItemsPulled += job.items.Load()
	r.stats.BytesPulled += job.bytes.Load()
	local := err != nil && !paused && !errors.Is(err, errNoSource)
	for i, c := range sources {
		t := c.tie(s.id)
		if err == nil || job.items.Load() > 0 {
			t.letdowns = 0
		} else if !local && !paused {
			t.restUntil, t.letdowns = time.Now().Add(syncRest<<min(t.letdowns, syncBackoffs)), t.letdowns+1
		}
		if job.sources[i].outlasted && !s.isLastResort(c) {
			s.outlasted = append(s.outlasted, c.partner)
		}
		// Another source's word is not taken for what this one has.
		if err == nil && job.sources[i].listed == len(holdings.Kinds) {
			t.absorbed, t.damaged = job.theirs, damaged
		}
		if r.blame(c.partner, job.sources[i].err); job.sources[i].short {
			r.blame(c.partner, holdings.ErrShort)
		}
	}
	if local {
		s.rest = time.Now().Add(syncRest)
		if !errors.Is(err, disk.ErrFull) {
			r.cfg.Logger.Warn("cannot store a repaired shard", "shard", s.id, "err", err)
		}
	}
}

// blame notes that a source has not delivered what it claimed, if err says so.
// It has most likely changed since its last summary, so only an invalid item
// counts against it; an audit decides the rest.
func (r *Repairer) blame(p *partner, err error) {
	if err == nil {
		return
	}
	now := time.Now()
	p.stale, p.restUntil = true, now.Add(syncRest)
	if p.record.Failing() {
		p.restUntil = now.Add(failingRest)
	}
	if audit.IsLie(err) {
		r.judge(p, err)
	} else if !audit.IsExcuse(err) {
		p.suspectedAt = now
	}
}
