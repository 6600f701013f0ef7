package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/base/pipeline"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/index"
	"github.com/larchain/tracewell/internal/proof/item"
)

const (
	// maxTurns is how many sources a lane reads at once, and maxCalled how many it has called. The first packet to each may take seconds.
	maxTurns, maxCalled = 32, 128
	// readAhead bounds the bundles that a lane has read before it has room for them.
	readAhead = 24 << 20
	// lull is how long a lane hears nothing from its sources before it tells its wave so.
	lull = 2 * time.Second
)

// A source is what a bridge knows of a [Node]. It is safe for concurrent use.
type source struct {
	Node
	// alone says that there is no other, so it is asked for every block.
	alone bool
	// blocks is nil until it has said which it has, and again after it has failed.
	blocks atomic.Pointer[blockset.Range]
	// dropped says that it has given something wrong.
	dropped atomic.Bool
	// noIndex says that its last answer on the index was that it keeps none, or was a wrong item.
	noIndex atomic.Bool
}

// has returns the blocks that a source may have.
func (s *source) has() blockset.Range {
	if blocks := s.blocks.Load(); s.dropped.Load() {
		return blockset.Range{}
	} else if blocks != nil {
		return *blocks
	}
	return blockset.All
}

// ask returns the blocks that a source says it has.
func (s *source) ask(ctx context.Context) (blockset.Range, error) {
	if !s.alone && s.blocks.Load() == nil {
		ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
		defer cancel()
		blocks, err := s.Source.(SliceSource).Blocks(ctx)
		if err != nil {
			return blocks, err
		}
		if blocks.From == 1 { // block 0 has tiles, and no bundle
			blocks.From = 0
		}
		s.blocks.Store(&blocks)
	}
	return s.has(), nil
}

// failed returns a source's error with its name, and has it asked again which blocks it has.
func (s *source) failed(err error) error {
	if s.blocks.Store(nil); s.alone {
		return err
	}
	return fmt.Errorf("%s: %w", s.Name, err)
}

// drop gives a source up for the rest of the run. It returns the reason if no other is left, or none would do better.
func (b *Bridge) drop(s *source, why error) error {
	s.dropped.Store(true)
	if errors.Is(why, item.ErrUnsupported) || !slices.ContainsFunc(b.sources, func(s *source) bool { return !s.dropped.Load() }) {
		return why
	}
	b.cfg.Logger.Error("reading no more from a source", "err", why)
	return nil
}

// withSource makes a call to each source that has some of the blocks, until one works. If none does, it returns all their errors.
func (b *Bridge) withSource(ctx context.Context, blocks blockset.Range, call func(*source) error) error {
	var (
		known, unknown []*source
		failures       []error
	)
	for _, s := range b.sources {
		if s.blocks.Load() != nil {
			known = append(known, s)
		} else {
			unknown = append(unknown, s)
		}
	}
	for _, s := range append(known, unknown...) {
		has, err := s.ask(ctx)
		if err == nil && (has.Len() == 0 || !has.Overlaps(blocks)) {
			continue
		} else if err == nil {
			err = call(s)
		}
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		failures = append(failures, s.failed(err))
	}
	return cmp.Or(errors.Join(failures...), fmt.Errorf("no source has blocks %v", blocks))
}

// anySource is the bridge's log as a feed, with the header hashes of every epoch, from the first source that gives the right ones.
type anySource struct {
	history.Feed
	bridge *Bridge
}

func (a anySource) HeaderHashes(ctx context.Context, first uint64, count int) (hashes [][32]byte, err error) {
	err = a.bridge.withSource(ctx, blockset.Range{From: first, To: first + uint64(count)}, func(s *source) error {
		e, err := a.bridge.epochs.of(ctx, s.Source, first)
		if err == nil {
			hashes = e.Hashes()[min(first%history.EpochSize, uint64(len(e.Hashes()))):]
		}
		return err
	})
	return hashes[:min(count, len(hashes))], err
}

// followSources keeps the log up to date. The sources take turns, so one is asked every [pollEvery] however many there are, and
// none waits for another. It calls met each time that the log has caught up with a source and the pin.
func (b *Bridge) followSources(ctx context.Context, met func()) error {
	var (
		polls, polling = errgroup.WithContext(ctx)
		giveUp         = time.Now().Add(firstContact)
		silent         atomic.Int32 // sources that have never answered, on a first start
		recorded       atomic.Uint64
	)
	for i, s := range b.sources {
		polls.Go(func() error {
			r, countSilent := retry{Bridge: b, poll: true}, sync.OnceFunc(func() { silent.Add(1) })
			defer r.clear()
			for pause := time.Duration(i) * pollEvery; beat.Sleep(polling, pause) == nil; {
				pause = time.Duration(len(b.sources)) * pollEvery
				// Past the range's end, the checkpoint only tells a source that is slow over a block from one that is silent.
				if b.cfg.To != 0 && recorded.Load() >= b.cfg.To && (!s.alone || b.reads.Load() == 0) {
					r.clear()
					continue
				}
				began := time.Now()
				err := b.log.Pull(polling, promptFeed{s.Source})
				if err == nil {
					if final := b.log.Size() - 1; recorded.Swap(final) < final {
						b.journal.record(polling, entry{final: final})
					}
					r.clear()
					met()
					continue
				} else if polling.Err() != nil {
					break
				}
				if err = s.failed(err); !errors.Is(err, history.ErrBehind) && !b.log.Pinned() && !time.Now().Before(giveUp) {
					if countSilent(); int(silent.Load()) == len(b.sources) {
						return fmt.Errorf("cannot read the source's checkpoint: %w", err)
					}
				}
				if err := r.failed("read the source's checkpoint", began, err); err != nil {
					countSilent()
					return b.drop(s, err)
				}
				pause = time.Duration(len(b.sources)) * r.pause
			}
			return polling.Err()
		})
	}
	return polls.Wait()
}

// A loader reads one run from a source, once. It may give [item.ErrTooLarge] for a bundle that is not within some bytes.
// What would not fit in memory together, it sends ahead.
type loader func(ctx context.Context, from *source, run blockset.Range, within int, ahead chan<- loaded) loaded

// A reading empties one backlog. Each source has turns, in which it reads all that it has, until it fails.
// A run that fails goes back, for any source to take. So a slow or dead source delays only what it has.
type reading struct {
	*Bridge
	todo *backlog
	load loader
	// window is the runs that one source reads at once.
	window int
	out    chan loaded
	// large is held from the reading of a run with a large bundle until the lane has room for it.
	large chan struct{}
	// turns has a value for each source that is being read.
	turns chan struct{}
}

// A reader is where one source stands in a reading.
type reader struct {
	*source
	retry     retry
	busy      bool
	restUntil time.Time
}

// read yields every run of a backlog, in any order, and tells of each lull.
func (b *Bridge) read(ctx context.Context, todo *backlog, load loader) iter.Seq[loaded] {
	return func(yield func(loaded) bool) {
		r := &reading{Bridge: b, todo: todo, load: load, window: max(readers()/len(b.sources), 1), out: make(chan loaded), large: make(chan struct{}, 1)}
		r.turns = make(chan struct{}, maxTurns)
		var task sync.WaitGroup
		defer task.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		ended := make(chan error, 1)
		task.Go(func() { ended <- r.run(ctx) })
		for {
			select {
			case next := <-r.out:
				if !yield(next) {
					return
				} else if next.large {
					<-r.large
				}
			case <-time.After(lull):
				if !yield(loaded{lull: true}) {
					return
				}
			case err := <-ended:
				if err != nil {
					yield(loaded{err: err})
				}
				return
			}
		}
	}
}

// run gives the sources their turns, one after another, until every block has been read.
func (r *reading) run(ctx context.Context) error {
	type ending struct {
		*reader
		err error
	}
	all, ended, unserved := make([]reader, len(r.sources)), make(chan ending, maxCalled), retry{Bridge: r.Bridge}
	for i, s := range r.sources {
		all[i] = reader{source: s, retry: retry{Bridge: r.Bridge}}
		defer all[i].retry.clear()
	}
	defer unserved.clear()
	var turns sync.WaitGroup
	defer turns.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for next, busy, askedAt := 0, 0, time.Now(); ; {
		left, done := r.todo.left()
		if done {
			return nil
		}
		wake, served := lull, busy > 0
		for i := 0; i < len(all) && busy < maxCalled; i, next = i+1, (next+1)%len(all) {
			s := &all[next]
			if has := s.has(); s.busy || has.Len() == 0 || !left.Overlaps(blockset.Set{has}) {
				continue
			} else if served = true; time.Now().Before(s.restUntil) {
				wake = min(wake, time.Until(s.restUntil))
				continue
			}
			s.busy, busy = true, busy+1
			turns.Go(func() { ended <- ending{s, r.turn(ctx, s)} })
		}
		if served {
			unserved.clear()
		} else if len(left) > 0 {
			_ = unserved.failed("read blocks", time.Now(), fmt.Errorf("no source has blocks %.200v", left)) // it is not fatal
		}
		if busy < maxCalled && time.Since(askedAt) > lull+time.Duration(len(all))*pollEvery && len(unclaimed(left, all)) > 0 { // one may have gained those blocks
			for _, s := range r.sources {
				s.blocks.Store(nil)
			}
			askedAt = time.Now()
		}
		select {
		case e := <-ended:
			if e.busy, busy = false, busy-1; e.err != nil {
				return e.err
			}
		case <-time.After(wake):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// unclaimed returns those of some blocks that no working source is being read for.
func unclaimed(blocks blockset.Set, readers []reader) blockset.Set {
	for i := range readers {
		if has := readers[i].blocks.Load(); has != nil && readers[i].busy {
			blocks = blocks.Minus(blockset.Of(*has))
		}
	}
	return blocks
}

// turn reads from one source. Its error ends the bridge.
func (r *reading) turn(ctx context.Context, s *reader) error {
	began := time.Now()
	has, err := s.ask(ctx)
	what := "learn which blocks it has"
	if err == nil && beat.Send(ctx, r.turns, struct{}{}) {
		defer func() { <-r.turns }()
		runs := func(yield func(blockset.Range) bool) {
			for err == nil {
				if run, ok := r.todo.take(has); !ok || !yield(run) {
					return
				}
			}
		}
		within := readAhead / (r.window * min(len(r.sources), maxTurns))
		for next := range pipeline.Map(ctx, runs, r.window, func(ctx context.Context, run blockset.Range) loaded { return r.load(ctx, s.source, run, within, r.out) }) {
			if errors.Is(next.err, item.ErrTooLarge) && beat.Send(ctx, r.large, struct{}{}) {
				if next = r.load(ctx, s.source, next.blocks, anySize, r.out); next.err != nil {
					<-r.large
				}
				next.large = next.err == nil
			}
			read := next.err == nil && beat.Send(ctx, r.out, next)
			if r.todo.end(next.blocks, read); read && err == nil {
				s.retry.clear()
				began = time.Now()
			} else if err == nil {
				what, err = fmt.Sprintf("read blocks %v", next.blocks), errors.Join(next.err, ctx.Err())
			}
		}
	}
	if err == nil || ctx.Err() != nil {
		if s.retry.clear(); !s.alone && s.OnIdle != nil {
			s.OnIdle()
		}
		return ctx.Err()
	}
	if errors.Is(err, index.ErrNone) {
		return err
	} else if err := s.retry.failed(what, began, s.failed(err)); err != nil {
		return r.drop(s.source, err)
	}
	s.restUntil = time.Now().Add(s.retry.pause)
	return nil
}
