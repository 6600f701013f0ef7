package bridge

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// maxStrays is how many lots a bridge may have unstored outside its own part of the key space. Each is an offer to nine peers.
const maxStrays = 256

// A shuffler shares a backfill with other bridges. Alone, each would have a sliver
// for every peer. So each owns an equal part of the key space, and is handed
// the others' items for it. Its batches are then large, and go to few peers.
//
// An owner is not trusted. Whatever its receipts do not bear out goes to its deputy, and only
// then is placed by the bridge that read it, its builder. That replays only the bundles which it owns, or which come back.
type shuffler struct {
	*Bridge
	started  time.Time
	outbox   *outbox
	partners []partner
	parcels  atomic.Int64 // that are out
	overdue  atomic.Int64 // those of them whose receipts have left some lot unstored
	// answered is when partners were last excused, and placed when this bridge last stored anything itself, as times since started.
	answered, placed atomic.Int64
	replays          chan struct{}       // has a value for each bundle that is being replayed here
	strays           *semaphore.Weighted // counts up to maxStrays
	tasks            sync.WaitGroup

	// proofs has the [proof] of each signer that this bridge has examined with success, and none for one that has since failed a sample.
	proofs   sync.Map
	checking singleflight.Group
	checks   chan struct{} // has a value for each peer that is being called
	// allowance is the items that have been dealt, less [itemsPerExam] for each examination.
	allowance atomic.Int64

	// late has the peers that this bridge, were it alone, would not have waited for. As a referee it
	// speaks for others, whose lines may be faster, so it goes by those of them that its own line has not held up.
	late, lateOnClearLine lateness
	// lineFailedAt is when that line last seemed to be at fault. Only the placer touches it.
	lineFailedAt time.Time
	// referred has the rulings that this bridge has asked for, and ruled those that it has made.
	referred, ruled rulings
	supplies        chan struct{} // has a value for each offer that makes up for a team
	timings         chan struct{} // has one for each that times a peer
}

// A partner is one of the bridges, as an owner or a deputy.
type partner struct {
	// A partner that is dropped is handed nothing more, and nor is one that is absent, until it calls.
	dropped, absent atomic.Bool
}

func (p *partner) hear()        { p.absent.Store(false) }
func (p *partner) usable() bool { return !p.dropped.Load() && !p.absent.Load() }

func newShuffler(b *Bridge) *shuffler {
	s := &shuffler{
		Bridge: b, started: time.Now(), outbox: newOutbox(), partners: make([]partner, len(b.cfg.Partners)),
		replays: make(chan struct{}, runtime.GOMAXPROCS(0)), strays: semaphore.NewWeighted(maxStrays), checks: make(chan struct{}, maxOffers),
		supplies: make(chan struct{}, parallelSupplies), timings: make(chan struct{}, parallelTimings),
	}
	s.allowance.Store(firstExams * itemsPerExam)
	return s
}

// excuse starts every partner's time again: a parcel has made headway, or this bridge can store nothing either.
func (s *shuffler) excuse() { s.answered.Store(int64(time.Since(s.started))) }

// A parcel is lots for one team that fit a batch.
type parcel struct {
	team
	// claims has those that are not settled.
	claims     []*claim
	signers    []*signer
	size, keys int
}

// deal hands a wave's lots to their owners. It does not wait for them.
func (s *shuffler) deal(ctx context.Context, lots []*lot) {
	var (
		parcels []*parcel
		filling = map[team]*parcel{}
	)
	for _, l := range lots {
		t := teamOf(s.sharding, l.point, len(s.partners), s.cfg.Self)
		if l.size > admit.BatchBytes {
			t.owner = s.cfg.Self
		}
		p := filling[t]
		if p == nil || p.size+l.size > admit.BatchBytes || p.keys+len(l.records) > admit.MaxKeys {
			p = &parcel{team: t}
			filling[t], parcels = p, append(parcels, p)
		}
		p.claims, p.size, p.keys = append(p.claims, &claim{lot: l}), p.size+l.size, p.keys+len(l.records)
		s.allowance.Add(int64(len(l.records)))
	}
	rand.Shuffle(len(parcels), func(i, j int) { parcels[i], parcels[j] = parcels[j], parcels[i] })
	for _, p := range parcels {
		s.tasks.Go(func() { s.place(ctx, p) })
	}
}

// place has a parcel placed by its owner, what is left by the deputy, and the rest by this bridge.
func (s *shuffler) place(ctx context.Context, p *parcel) {
	if p.owner != s.cfg.Self {
		s.handOver(ctx, p, p.team)
	}
	// Any of these may be here because it is wrong, and would have the next to offer it shunned.
	for _, c := range p.claims {
		if c.records[0].Key.Kind == item.Bundle {
			if err := s.replay(ctx, c.held(0)); err != nil {
				s.fail(err)
				return
			}
		}
	}
	if p.owner == s.cfg.Self || p.deputy == s.cfg.Self {
		if lots := p.lots(); len(lots) > 0 {
			s.depot.add(ctx, arrival{lots: lots})
		}
		return
	}
	s.handOver(ctx, p, team{owner: p.deputy, deputy: p.owner})
	for lots := range slices.Chunk(p.lots(), maxStrays) {
		for _, l := range lots {
			l.stray = true
		}
		if s.strays.Acquire(ctx, int64(len(lots))) != nil || !beat.Send(ctx, s.placer.arrivals, lots) {
			return
		}
	}
}

func (p *parcel) lots() (lots []*lot) {
	for _, c := range p.claims {
		lots = append(lots, c.lot)
	}
	return lots
}
