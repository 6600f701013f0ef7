package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/audit"
	"github.com/larchain/tracewell/internal/beat"
	"github.com/larchain/tracewell/internal/fetch"
	"github.com/larchain/tracewell/internal/history"
	"github.com/larchain/tracewell/internal/holdings"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/store"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// maxPulls bounds a peer's pulls in flight, and so the memory that they take.
	// maxRescues more are kept for shards with one copy left.
	maxPulls   = 6
	maxRescues = 3
	// One shard may use pullsPerShard of them, and pullsPerSource for each source.
	pullsPerShard  = 4
	pullsPerSource = 2
	// A source that invents differences holds a shard up for no longer than these.
	transferTime = 2 * time.Minute
	listingTime  = 30 * time.Second
	// listingWorth is the most bytes that are pulled again to save a listing,
	// which costs a call, and a read of the disk for each locator.
	listingWorth = 64 << 10
	// listingCost is what a comparison counts for in the pace, in bytes.
	listingCost = 8 << 10
	// pullSlack is how much longer a pull may take than an audit of as many bytes.
	pullSlack = 10 * time.Second
	// While every source is busy, a batch is asked for again after about
	// busyPause, so many times.
	busyPause  = 400 * time.Millisecond
	busyRounds = 25
	// A source that takes tooSlow times as long as another is not asked, even while that one is busy.
	tooSlow = 5
)

var (
	errNoSource = errors.New("no holder delivered")
	errUnasked  = errors.New("holder sent an item that was not asked for")
)

// A transfer copies what a shard lacks from holders that all claim the same.
type transfer struct {
	r      *Repairer
	shard  item.Shard
	below  uint64
	theirs holdings.Contents
	copies uint8
	// salvage is nil unless the sources are last resorts.
	salvage *salvage

	mu      sync.Mutex // guards err, short and outlasted of each source
	sources []*source

	listings     int
	items, bytes atomic.Uint64
	incomplete   atomic.Bool
}

type source struct {
	remote holdings.Remote
	line   *line
	// listed counts the kinds for which its listings were the ones compared.
	listed int
	// err is why it is not asked again in this transfer.
	err error
	// short says that it sent less than it listed.
	short bool
	// outlasted says that a pull from it ran out of time.
	outlasted bool
}

// terms are the limits under which a transfer works.
type terms struct {
	// slots has one for each pull in flight.
	slots            chan struct{}
	perSource        int
	lasts, busyPause time.Duration
	// leastSpeed, if not zero, takes the place of a deadline for each pull.
	leastSpeed int
}

func (t *transfer) terms() terms {
	switch {
	case t.salvage != nil:
		return terms{t.r.salvaging, 1, salvageTime, salvagePause, salvageSpeed}
	case t.copies <= 1:
		return terms{t.r.rescuing, pullsPerSource, transferTime, busyPause, 0}
	}
	return terms{t.r.pulling, pullsPerSource, transferTime, busyPause, 0}
}

// run returns nil once this peer has all that one of the sources lists, and
// errNoSource if the sources have not delivered that in time, or errNoTime. What
// has come stays, so the next transfer goes on from there.
func (t *transfer) run(ctx context.Context) error {
	if err := t.r.pace.spend(ctx, listingCost, int(t.copies)); err != nil {
		return err
	}
	// After a power loss, an item is of use only with the history that proves it.
	if err := t.r.cfg.Log.Sync(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, t.terms().lasts)
	defer cancel()
	// Bundles go first, since locators can be made from them and not the other way round.
	for k := range holdings.Kinds {
		switch err := t.copyKind(ctx, k); {
		case err == nil:
		case ctx.Err() != nil, errors.Is(err, transport.ErrBusy):
			return errNoSource
		default:
			return err
		}
	}
	if t.incomplete.Load() {
		return errNoSource
	}
	return nil
}

func (t *transfer) copyKind(ctx context.Context, k int) error {
	slice := holdings.Slice{Shard: t.shard, Kind: holdings.Kinds[k], Blocks: store.Range{To: t.below}}
	var gaps []holdings.Gap
	err := t.fromAny(ctx, func(s *source) (err error) {
		ctx, cancel := context.WithTimeout(ctx, listingTime)
		defer cancel()
		c := holdings.Comparison{Store: t.r.cfg.Store, Remote: s.remote, Slack: listingWorth}
		gaps, err = c.Gaps(ctx, slice, t.theirs[k])
		if t.listings += c.Listings; err == nil {
			s.listed++
		} else if ctx.Err() != nil && len(gaps) > 0 {
			t.incomplete.Store(true)
			return nil
		}
		return err
	})
	if err != nil {
		return err
	}
	pulls, ctx := errgroup.WithContext(ctx)
	var paused error
	pulls.SetLimit(min(pullsPerShard, t.terms().perSource*len(t.sources)))
	fill := t.fill
	if t.salvage != nil {
		fill = t.fillInTurn
	}
	for _, batch := range holdings.Batches(gaps) {
		if paused = t.r.pace.spend(ctx, batch.Bytes, int(t.copies)); paused != nil {
			break
		}
		pulls.Go(func() error { return fill(ctx, slice.Kind, batch) })
	}
	return cmp.Or(pulls.Wait(), paused)
}

// fromAny asks the source that should answer first, and then others, until one succeeds.
// If some were only busy, the error is [transport.ErrBusy].
func (t *transfer) fromAny(ctx context.Context, ask func(*source) error) error {
	var busy []*source
	for {
		s := t.acquire(busy)
		if s == nil && busy != nil {
			return transport.ErrBusy
		} else if s == nil {
			return errNoSource
		}
		switch err := ask(s); {
		case err == nil:
			t.release(s, nil)
			return nil
		case ctx.Err() != nil:
			t.release(s, nil)
			return ctx.Err()
		case errors.Is(err, transport.ErrBusy):
			t.release(s, nil)
			busy = append(busy, s)
		default:
			t.release(s, err)
		}
	}
}

func (t *transfer) acquire(except []*source) *source {
	t.mu.Lock()
	defer t.mu.Unlock()
	var best *source
	fastest, soonest := time.Duration(math.MaxInt64), time.Duration(math.MaxInt64)
	for _, s := range t.sources {
		if alone, _ := s.line.expect(); s.err == nil {
			fastest = min(fastest, max(alone, usualPull))
		}
	}
	for _, s := range t.sources {
		alone, queued := s.line.expect()
		if s.err == nil && !slices.Contains(except, s) && alone/tooSlow <= fastest && queued < soonest {
			best, soonest = s, queued
		}
	}
	if best != nil {
		best.line.use(1)
	}
	return best
}

func (t *transfer) release(s *source, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.line.use(-1); err != nil {
		s.err = err
	}
}

// fill pulls one batch, or leaves it if its sources stay busy.
func (t *transfer) fill(ctx context.Context, kind item.Kind, batch holdings.Batch) error {
	err := t.insist(ctx, kind, batch)
	if errors.Is(err, transport.ErrBusy) {
		t.incomplete.Store(true)
		return nil
	}
	return err
}

// insist pulls one batch, waiting for a while if its sources are busy.
func (t *transfer) insist(ctx context.Context, kind item.Kind, batch holdings.Batch) error {
	rest, pause := batch, t.terms().busyPause
	for range busyRounds {
		if err := t.try(ctx, kind, batch, &rest); !errors.Is(err, transport.ErrBusy) {
			return err
		}
		select {
		case <-time.After(beat.Align(pause/2 + rand.N(pause))):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return transport.ErrBusy
}

// try pulls a batch and stores it. It keeps what a source that breaks off did
// send, since that may be the only copy, and leaves what remains in rest.
func (t *transfer) try(ctx context.Context, kind item.Kind, batch holdings.Batch, rest *holdings.Batch) error {
	terms := t.terms()
	select {
	case terms.slots <- struct{}{}:
		defer func() { <-terms.slots }()
	case <-ctx.Done():
		return ctx.Err()
	}
	pull := holdings.Pull{Shard: t.shard, Kind: kind, Copies: t.copies}
	var stored error
	err := t.fromAny(ctx, func(s *source) error {
		limit := pullSlack + audit.Allowance(rest.Bytes)
		if terms.leastSpeed > 0 {
			limit = terms.lasts
		}
		ctx, cancel := context.WithTimeout(ctx, limit)
		defer cancel()
		pull.Blocks = rest.Blocks
		began := time.Now()
		items, sent, err := t.pull(ctx, s.remote.Peer, pull)
		s.line.time(int64(size(items)), time.Since(began))
		if errors.Is(err, context.DeadlineExceeded) && time.Since(began) > pullSlack {
			t.ranOut(s)
		}
		if sent == 0 || len(items) == 0 && err != nil {
			return cmp.Or(err, transport.ErrBusy)
		}
		if stored = t.r.desk.put(items); stored != nil {
			return nil
		}
		t.items.Add(uint64(len(items)))
		t.bytes.Add(size(items))
		if err == nil && len(items) < batch.Count && t.held(kind, batch.Blocks) < batch.Count {
			t.fellShort(s)
		}
		if err != nil && !errors.Is(err, history.ErrBehind) {
			*rest = rest.After(items)
		}
		return err
	})
	return cmp.Or(stored, err)
}

// held counts what the store has in some ranges of blocks. A reply cannot show
// that: the items in it that the store has are not checked, and may be any.
func (t *transfer) held(kind item.Kind, ranges []store.Range) (count int) {
	for _, blocks := range ranges {
		sum, _ := t.r.cfg.Store.Summary(t.shard, kind, blocks) // what cannot be read is lacking
		count += sum.Count
	}
	return count
}

// fellShort notes that a source left items out. It may still send the other
// batches, and the next sync will ask another for just what is lacking.
func (t *transfer) fellShort(s *source) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.short = true
	s.line.time(0, pullSlack) // or a quick liar would be asked first every time
	t.incomplete.Store(true)
}

// ranOut notes that a source's pull ran out of time.
func (t *transfer) ranOut(s *source) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.outlasted = true
}

// size returns the bytes in items, without their blobs.
func size(items []item.Verified) (bytes uint64) {
	for _, v := range items {
		bytes += uint64(len(v.Stub()))
		for _, part := range v.Item().Parts {
			bytes += uint64(len(part.Data))
		}
	}
	return bytes
}

// pull returns, once each, the items that a request asks for, a peer sends and
// the store lacks. It also counts them together with those that the store has.
// Any valid item proves itself, but a source must not choose what fills this disk.
func (t *transfer) pull(ctx context.Context, from transport.Contact, pull holdings.Pull) (items []item.Verified, sent int, err error) {
	seen := map[item.Key]bool{}
	err = t.r.cfg.Fetcher.Items(ctx, from, fetch.Batch{
		Request:    pull.Append(nil),
		LeastSpeed: t.terms().leastSpeed,
		Stored:     t.r.cfg.Store.Blob,
		Wanted: func(key item.Key) bool {
			if !seen[key] && t.r.cfg.Store.Has(key) {
				seen[key] = true
			}
			return !seen[key]
		},
		Each: func(v item.Verified) error {
			if !pull.Asks(v.Item(), t.r.cfg.Sharding) {
				return errUnasked
			}
			seen[v.Item().Key], items = true, append(items, v)
			return nil
		},
	})
	return items, len(seen), err
}
