package bridge

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// maxUnfetched bounds the bytes of parcels that their owners have been told of and have yet to fetch, each for up to
	// [grace]. Otherwise all owners would come to wait at the slowest bridge, and give up. A small parcel counts for leastParcel.
	maxUnfetched, leastParcel = 16 * admit.BatchBytes, admit.BatchBytes / 2
	// partnerPatience is how long a parcel is waited for while nothing else is
	// stored. Machines start apart and differ in speed, so no partner is late while some work.
	partnerPatience = 3 * time.Minute
	// A bridge asks again for all its parcels together so many times a second, if their owners are silent. An
	// owner that has one in hand calls back, and is asked a tenth as often, in case it has started again since.
	repeatedAsks = 50
)

// A shuffler shares a backfill with other bridges. Alone, each would have a sliver
// for every peer. So each owns an equal part of the key space, and is handed
// the others' items for it. Its batches are then large, and go to few peers.
//
// An owner is not trusted. Its receipts are checked, and whatever they do not
// cover is placed by the bridge that read it. That bridge replays only the bundles that it places.
type shuffler struct {
	*Bridge
	started   time.Time
	unfetched *semaphore.Weighted
	// unsent is the blocks of the range that may yet give parcels.
	unsent   *countdown
	partners []partner
	parcels  atomic.Int64 // that are out
	// answered is when a parcel last came back, and placed when this bridge last stored anything itself, as times since started.
	answered, placed atomic.Int64
	replays          chan struct{} // has a value for each bundle that is being replayed here
	wrong            chan error    // has the first fault that is found in the source's bundles
	tasks            sync.WaitGroup
	// proofs has the [proof] of each signer that has passed its last spot check.
	proofs   sync.Map
	checking singleflight.Group
	checks   chan struct{} // has a value for each signer that is being checked
}

// A partner is one of the bridges, as an owner.
type partner struct {
	failed atomic.Bool // it is handed nothing more
	// parcels counts those that it has yet to answer.
	parcels sync.WaitGroup
}

func newShuffler(b *Bridge) *shuffler {
	return &shuffler{
		Bridge: b, started: time.Now(), unfetched: semaphore.NewWeighted(maxUnfetched), partners: make([]partner, len(b.cfg.Partners)),
		replays: make(chan struct{}, runtime.GOMAXPROCS(0)), wrong: make(chan error), checks: make(chan struct{}, maxOffers),
		unsent: newCountdown(b.Progress().Settled, b.cfg.From, b.cfg.To),
	}
}

// A parcel is lots for one owner that fit a batch.
type parcel struct {
	owner      int
	lots       []*lot
	size, keys int
}

// deal hands a wave's lots to their owners. It does not wait for them.
func (s *shuffler) deal(ctx context.Context, lots []*lot) {
	var (
		parcels []*parcel
		filling = map[int]*parcel{}
	)
	for _, l := range lots {
		owner, _ := bits.Mul64(l.point, uint64(len(s.cfg.Partners)))
		if l.size > admit.BatchBytes {
			owner = uint64(s.cfg.Self)
		}
		p := filling[int(owner)]
		if p == nil || p.size+l.size > admit.BatchBytes || p.keys+len(l.records) > admit.MaxKeys {
			p = &parcel{owner: int(owner)}
			filling[p.owner], parcels = p, append(parcels, p)
		}
		p.lots, p.size, p.keys = append(p.lots, l), p.size+l.size, p.keys+len(l.records)
	}
	rand.Shuffle(len(parcels), func(i, j int) { parcels[i], parcels[j] = parcels[j], parcels[i] })
	for _, p := range parcels {
		s.partners[p.owner].parcels.Add(1)
		s.tasks.Go(func() {
			if p.owner != s.cfg.Self {
				p.lots = s.handOver(ctx, p)
			}
			s.partners[p.owner].parcels.Done()
			s.place(ctx, p.lots)
		})
	}
}

// place replays the bundles among some lots, and has this bridge place them all.
func (s *shuffler) place(ctx context.Context, lots []*lot) {
	for _, l := range lots {
		if rec := l.records[0]; rec.Key.Kind == item.Bundle {
			if err := s.replay(ctx, rec); err != nil {
				beat.Send(ctx, s.wrong, err)
				return
			}
		}
	}
	if len(lots) > 0 {
		beat.Send(ctx, s.depot.arrivals, lots)
	}
}

// run ends if the source has given a wrong bundle.
func (s *shuffler) run(ctx context.Context) error {
	select {
	case err := <-s.wrong:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// handOver has a parcel stored by its owner, and returns the lots that are not.
// The owner goes on to eight copies by itself, so the rest count as settled.
func (s *shuffler) handOver(ctx context.Context, p *parcel) (left []*lot) {
	receipts, err := s.ask(ctx, p)
	if err != nil {
		if ctx.Err() == nil && !s.partners[p.owner].failed.Swap(true) {
			s.warner.warn("placing a partner's share without it", "partner", s.cfg.Partners[p.owner], "err", err)
		}
		return p.lots
	}
	stored, left := s.audit(ctx, p, receipts)
	for i := range receipts {
		s.journal.record(ctx, entry{receipt: &receipts[i]})
	}
	for _, l := range stored {
		for _, t := range l.tickets {
			t.stored()
			t.settled()
		}
	}
	return left
}

var (
	errPartnerFailed = errors.New("it has failed before")
	errUnanswered    = errors.New("it has kept a parcel waiting too long")
)

// ask hands a parcel over, and returns its receipts.
func (s *shuffler) ask(ctx context.Context, p *parcel) ([]admit.Receipt, error) {
	records := make([]*item.Record, 0, p.keys)
	for _, l := range p.lots {
		records = append(records, l.records...)
	}
	s.parcels.Add(1)
	defer s.parcels.Add(-1)
	out := s.sender.Wrap(s.endpoint, s.cfg.Partners[p.owner], records)
	defer func() { out.Close() }()
	began := time.Now()
	for heard, inHand := (time.Time{}), false; ; {
		receipts, err := s.call(ctx, p, out, inHand)
		if heard.IsZero() { // its turn may have been long in coming
			heard = time.Now()
		}
		pause := time.Second + time.Duration(s.parcels.Load())*time.Second/repeatedAsks
		switch {
		case err == nil:
			s.answered.Store(int64(time.Since(s.started)))
			return receipts, nil
		case errors.Is(err, admit.ErrBusy):
			heard, pause, inHand = time.Now(), 10*pause, true
		case errors.Is(err, admit.ErrUnreachable): // it has tried, and may do better with a new ticket
			out.Close()
			heard, inHand, out = time.Now(), false, s.sender.Wrap(s.endpoint, s.cfg.Partners[p.owner], records)
		case errors.Is(err, admit.ErrRejected), errors.Is(err, admit.ErrFull), errors.Is(err, errPartnerFailed), time.Since(heard) >= partnerPatience+10*pause:
			return nil, err
		}
		for due := time.Now().Add(pause/2 + rand.N(pause)); time.Now().Before(due); {
			left := s.patience(began)
			if left <= 0 {
				return nil, errUnanswered
			}
			select {
			case <-out.Ready:
				due = time.Time{}
			case <-time.After(min(time.Until(due), left)):
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
}

// call asks an owner once. Only a parcel that it has yet to take in hand waits its turn: an answer is not kept for long.
func (s *shuffler) call(ctx context.Context, p *parcel, out *admit.Parcel, inHand bool) ([]admit.Receipt, error) {
	if s.partners[p.owner].failed.Load() {
		return nil, errPartnerFailed
	}
	if size := int64(max(p.size, leastParcel)); !inHand {
		if err := s.unfetched.Acquire(ctx, size); err != nil {
			return nil, err
		}
		defer s.unfetched.Release(size)
	}
	ctx, cancel := context.WithTimeout(ctx, maxPatience)
	defer cancel()
	receipts, err := out.HandOver(ctx)
	if !inHand && errors.Is(err, admit.ErrBusy) {
		select {
		case <-out.Fetched:
		case <-time.After(grace):
		case <-ctx.Done():
		}
	}
	return receipts, err
}

// patience returns how much longer to go on with a wait, if nothing is stored meanwhile. An owner stores a
// wave's parcels all at once, so this bridge's own placing counts too, but not for more than a few long waves.
func (s *shuffler) patience(began time.Time) time.Duration {
	now := time.Since(s.started)
	unanswered := min(time.Since(began), now-time.Duration(s.answered.Load()))
	return min(partnerPatience-min(unanswered, now-time.Duration(s.placed.Load())), 4*partnerPatience-unanswered)
}
