package bridge

import (
	"cmp"
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// openParcels is how many parcels a bridge has out at once, and so about how many
	// an owner has in hand. At half a megabyte each, they fill a batch for each of its peers.
	openParcels = 48
	// partnerPatience is how long a parcel is waited for while no other comes
	// back. Machines start apart and differ in speed, so no partner is late while some work.
	partnerPatience = 3 * time.Minute
	// busyAsks is how many times a second all partners together ask an owner that is busy.
	busyAsks = 50
)

// A shuffler shares a backfill with other bridges. Alone, each would have a sliver
// for every peer. So each owns an equal part of the key space, and is handed
// the others' items for it. Its batches are then large, and go to few peers.
//
// An owner is not trusted. Its receipts are checked, and whatever they do not
// cover is placed by the bridge that read it. Whoever places a bundle replays it first, so that happens once.
type shuffler struct {
	*Bridge
	started  time.Time
	slots    chan struct{} // has a value for each parcel that is out
	partners []partner
	// answered is when a parcel last came back, as the time since started.
	answered atomic.Int64
	replays  chan struct{} // has a value for each parcel that is being replayed here
	wrong    chan error    // has the first fault that is found in the source's bundles
	tasks    sync.WaitGroup
	// proofs has the [proof] of each signer that has passed its last spot check.
	proofs sync.Map
}

// A partner is one of the bridges, as an owner.
type partner struct {
	turns  chan struct{} // has a value for each parcel that is out to it, or waits to go again
	failed atomic.Bool   // it is handed nothing more
	// doubted says that a signer whose receipt it brought has failed a spot check.
	doubted atomic.Bool
}

func newShuffler(b *Bridge) *shuffler {
	s := &shuffler{
		Bridge: b, started: time.Now(), slots: make(chan struct{}, openParcels), partners: make([]partner, len(b.cfg.Partners)),
		replays: make(chan struct{}, runtime.GOMAXPROCS(0)), wrong: make(chan error),
	}
	for i := range s.partners {
		s.partners[i].turns = make(chan struct{}, 1+openParcels/(len(s.partners)-1))
	}
	return s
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
		s.tasks.Go(func() {
			if p.owner != s.cfg.Self {
				p.lots = s.handOver(ctx, p)
			}
			s.place(ctx, p.lots)
		})
	}
}

// place replays the bundles among some lots, and has this bridge place them all.
func (s *shuffler) place(ctx context.Context, lots []*lot) {
	if len(lots) == 0 || !beat.Send(ctx, s.replays, struct{}{}) {
		return
	}
	defer func() { <-s.replays }()
	for _, l := range lots {
		if rec := l.records[0]; rec.Key.Kind == item.Bundle {
			it, err := rec.Unpack()
			header, unproved := s.log.Check(rec.Block, rec.Stub)
			if err = errors.Join(err, unproved); err == nil {
				err = s.verify(it, header)
			}
			if err != nil {
				beat.Send(ctx, s.wrong, err)
				return
			}
		}
	}
	beat.Send(ctx, s.depot.arrivals, lots)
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

// ask sends a parcel, and again while the owner is busy or silent. Others go out meanwhile.
func (s *shuffler) ask(ctx context.Context, p *parcel) ([]admit.Receipt, error) {
	var (
		records []*item.Record
		began   time.Time
	)
	for _, l := range p.lots {
		records = append(records, l.records...)
	}
	turns := s.partners[p.owner].turns
	if !beat.Send(ctx, turns, struct{}{}) {
		return nil, ctx.Err()
	}
	defer func() { <-turns }()
	for beat.Send(ctx, s.slots, struct{}{}) {
		began = cmp.Or(began, time.Now())
		receipts, err := s.call(ctx, p.owner, records)
		switch <-s.slots; {
		case err == nil:
			s.answered.Store(int64(time.Since(s.started)))
			return receipts, nil
		case errors.Is(err, context.Canceled):
			return nil, errUnanswered
		case errors.Is(err, admit.ErrRejected), errors.Is(err, errPartnerFailed), s.patience(began) <= 0:
			return nil, err
		}
		pause := time.Second + time.Duration(len(s.cfg.Partners))*time.Second/busyAsks
		_ = beat.Sleep(ctx, pause/2+rand.N(pause)) // the loop ends with ctx
	}
	return nil, ctx.Err()
}

// call makes one handover, and cancels it when patience runs out.
func (s *shuffler) call(ctx context.Context, owner int, records []*item.Record) ([]admit.Receipt, error) {
	if s.partners[owner].failed.Load() {
		return nil, errPartnerFailed
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	s.tasks.Go(func() {
		defer cancel()
		for left := partnerPatience; left > 0 && beat.Sleep(ctx, left) == nil; {
			left = s.patience(began)
		}
	})
	return s.sender.HandOver(ctx, s.endpoint, s.cfg.Partners[owner], records)
}

// patience returns how much longer to go on with a wait, if no parcel comes back.
func (s *shuffler) patience(began time.Time) time.Duration {
	return partnerPatience - min(time.Since(began), time.Since(s.started)-time.Duration(s.answered.Load()))
}

// farewell tells the partners that this bridge will hand over no more.
func (s *shuffler) farewell(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for i, partner := range s.cfg.Partners {
		if i != s.cfg.Self && !s.partners[i].failed.Load() && beat.Send(ctx, s.slots, struct{}{}) {
			calls.Go(func() {
				defer func() { <-s.slots }()
				// A partner that misses this only waits longer before it exits.
				_, _ = s.endpoint.Do(ctx, transport.Contact{Addr: partner}, transport.Ask{Body: []byte{byte(admit.TypeFarewell)}})
			})
		}
	}
}
