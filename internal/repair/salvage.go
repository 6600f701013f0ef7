package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
)

const (
	// slowLine is the speed, in bytes a second, under which a peer calls itself slow. Only a limit takes its estimate so low.
	slowLine = 100_000
	// maxSalvagePulls bounds the pulls of all salvages together.
	maxSalvagePulls = 4
	// salvageSpeed is the fewest bytes a second that keep a pull going. It is a
	// twelfth of the lowest upload limit, since audits share the line.
	salvageSpeed = 1 << 10
	// salvageTime lets the largest item come at a fifth of that limit.
	salvageTime = 2 * time.Hour
	// salvagePause is a salvage's busyPause: even refusals weigh on such a line.
	salvagePause = 2 * time.Second
	// salvageTurn is how long each new holder has for one pull, before the next tries.
	salvageTurn = 2 * time.Minute
	// salvagedFor is how long a salvage that brought items marks its shard.
	salvagedFor = 30 * time.Minute
)

var errOvertaken = errors.New("another holder has brought the items")

// A salvage is a transfer from last resorts: partners that fail audits, say that
// they are slow, or have let a pull run out of time. One may be honest, with the
// last copy, so a salvage goes on for as long as bytes come. One may be stalling,
// so a salvage runs beside syncs, in slots of its own.
type salvage struct {
	// ahead counts the holders that have their turns first. A slow line has no time to send anything twice.
	ahead atomic.Int32
}

// A salvaging is what a peer remembers of a shard's last resorts.
type salvaging struct {
	// stopSalvage ends the salvage that is running, or is nil.
	stopSalvage context.CancelFunc
	// salvagedAt is when one last brought items. overtaken says that another holder has since.
	salvagedAt time.Time
	overtaken  bool
	// outlasted are the partners whose pulls have run out of time.
	outlasted []*partner
}

func (s *salvaging) salvaged() bool { return time.Since(s.salvagedAt) < salvagedFor }

func (s *salvaging) isLastResort(c claimant) bool {
	return c.record.Failing() || c.slow() || slices.Contains(s.outlasted, c.partner)
}

// lastResorts returns those that may have items which this peer lacks. Once they
// have had what no other had, one with fewer items may too: it will not catch up soon.
func (s *shard) lastResorts(damaged uint64) []claimant {
	var sources []claimant
	for _, c := range s.claimants {
		if s.isLastResort(c) && s.mayGain(c, c.claim.Surplus || s.salvaged(), damaged) {
			sources = append(sources, c)
		}
	}
	return sources
}

// hasBetterSource reports whether a sound source offers something, and has not let this peer down.
func (s *shard) hasBetterSource(damaged uint64) bool {
	return slices.ContainsFunc(s.sources(damaged), func(c claimant) bool { return c.tie(s.id).letdowns == 0 })
}

// sizeByLastResorts gives a size to a shard that only failing partners claim, so that it
// can be taken. Their word gets it room for one pull. It keeps that if a ping is lost meanwhile.
func (s *shard) sizeByLastResorts() {
	if s.size > 0 || s.likely > 0 && !s.taken {
		return
	}
	if s.stopSalvage != nil {
		s.size = holdings.PullSize
	}
	for _, c := range s.claimants {
		if c.record.Failing() {
			s.size = max(s.size, min(c.claim.Contents.Bytes(), holdings.PullSize))
		}
	}
}

// startSalvages pulls what only last resorts have.
func (r *Repairer) startSalvages(ctx context.Context, shards []*shard) {
	stats := r.cfg.Store.Stats()
	for _, s := range shards {
		if s.stopSalvage != nil && !s.taken {
			s.stopSalvage()
		}
		all := s.lastResorts(stats.Damaged)
		if len(all) == 0 {
			s.outlasted = nil
			continue
		}
		if s.hasBetterSource(stats.Damaged) {
			continue
		}
		sources := slices.DeleteFunc(r.rested(s, slices.Clone(all)), func(c claimant) bool { return c.salvaging })
		if len(sources) == 0 || s.stopSalvage != nil || !r.due(later(s.rest, r.resumedUntil)) {
			continue
		}
		sources = fullest(leastTried(s, sources))
		copies := len(slices.DeleteFunc(all, func(c claimant) bool { return !c.claim.Contents.Same(sources[0].claim.Contents) }))
		if r.due(r.pace.next(copies)) && r.hasRoomToPull(sources[0], stats.Free) {
			r.salvage(ctx, s, sources, copies, stats.Damaged)
		}
	}
}

// leastTried returns the sources that have let this peer down least often, so
// that a few who claim much and send nothing cannot take every turn.
func leastTried(s *shard, sources []claimant) []claimant {
	letdowns := func(c claimant) int { return c.tie(s.id).letdowns }
	least := letdowns(slices.MinFunc(sources, func(a, b claimant) int { return cmp.Compare(letdowns(a), letdowns(b)) }))
	return slices.DeleteFunc(sources, func(c claimant) bool { return letdowns(c) > least })
}

// turnsAhead returns how many turns this peer leaves to nearer ones that lack what a
// source has, of which there are so many copies. Whoever is salvaging goes on. One
// that was overtaken, or would pass items on slowly, counts one more before it.
func (r *Repairer) turnsAhead(s *shard, source claimant, copies int) int32 {
	if s.salvaged() && !s.overtaken {
		return 0
	}
	point, nearer := r.cfg.Sharding.Point(s.id), 0
	for _, p := range s.met {
		c, ok := s.claimant(p)
		lacks := ok && !c.claim.Surplus && c.claim.Contents.Fewer(source.claim.Contents) || !ok && slices.Contains(s.holders, p)
		if lacks && p.live && !p.record.Failing() && !p.slow() && point^uint64(p.contact.ID) < point^uint64(r.self.ID) {
			nearer++
		}
	}
	if s.overtaken || r.desk.slow {
		nearer++
	}
	return int32(nearer / copies)
}

// salvage pulls from last resorts that all have the same, of which there are so many copies.
func (r *Repairer) salvage(ctx context.Context, s *shard, sources []claimant, copies int, damaged uint64) {
	job := r.newTransfer(s, sources, copies)
	job.salvage = &salvage{}
	job.salvage.ahead.Store(r.turnsAhead(s, sources[0], copies))
	running, stop := context.WithCancel(ctx)
	s.stopSalvage = stop
	for _, c := range sources {
		c.salvaging = true
	}
	r.start(ctx, func() func() {
		defer stop()
		err := job.run(running)
		overtaken := errors.Is(err, errOvertaken)
		paused := overtaken || errors.Is(err, errNoTime) || running.Err() != nil
		return func() {
			s.stopSalvage = nil
			for _, c := range sources {
				c.salvaging = false
			}
			if job.items.Load() > 0 {
				s.salvagedAt, s.overtaken = time.Now(), false
			}
			s.overtaken = s.overtaken || overtaken
			r.conclude(s, job, sources, damaged, err, paused)
		}
	})
}

// fillInTurn pulls one batch of a salvage, unless some of it comes from the
// holders ahead while they have their turns. Then the error is errOvertaken.
func (t *transfer) fillInTurn(ctx context.Context, kind item.Kind, batch holdings.Batch) error {
	const lookEvery = 5 * time.Second
	turn := salvageTurn * time.Duration(min(max(batch.Bytes, holdings.PullSize), item.MaxSize)) / holdings.PullSize
	began, before, own := time.Now(), t.held(kind, batch.Blocks), t.items.Load()
	overtaken := func() bool { return t.held(kind, batch.Blocks) > before+int(t.items.Load()-own) }
	for time.Since(began) < min(time.Duration(t.salvage.ahead.Load())*turn, salvageTime/2) {
		if err := beat.Sleep(ctx, lookEvery); err != nil {
			return err
		}
		if overtaken() {
			return errOvertaken
		}
	}
	t.salvage.ahead.Store(0)
	err := t.insist(ctx, kind, batch)
	if overtaken() {
		return errOvertaken
	}
	return err
}
