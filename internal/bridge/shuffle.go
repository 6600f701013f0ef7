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
// for every peer. So each pair has an equal part of the key space, and is handed
// the others' items for it. Their batches are then large, and go to few peers.
//
// A primary is not trusted. Whatever its receipts do not bear out goes to its deputy, and only
// then is placed by the bridge that read it, its builder. That replays only the bundles for which it is the primary, or which come back.
type shuffler struct {
	*Bridge
	started  time.Time
	outbox   *outbox
	partners []partner
	made     map[team]int // counts the parcels for each stretch, by the team of its first. Only deal touches it
	parcels  atomic.Int64 // that are out
	overdue  atomic.Int64 // those of them whose receipts have left some lot unstored
	// answered is when partners were last excused, and placed when this bridge last stored anything itself, as times since started.
	answered, placed atomic.Int64
	replays          chan struct{}       // has a value for each bundle that is being replayed here
	strays           *semaphore.Weighted // counts up to maxStrays
	tasks            sync.WaitGroup
	// dealt is closed, by noteDealt, once the first wave has been read and dealt, or if there is none.
	dealt     chan struct{}
	noteDealt func()
	// holdups has the [holdup] of each [handover] under way.
	holdups sync.Map

	// proofs has the [proof] of each signer that this bridge has examined, and that has passed.
	proofs   sync.Map
	checking singleflight.Group
	checks   chan struct{} // has a value for each peer that is being called
	// allowance is the items that have been dealt, less [itemsPerExam] for each examination.
	allowance atomic.Int64

	// referred has the rulings that this bridge has asked for, and ruled those that it has made.
	referred, ruled rulings
	supplies        chan struct{} // has a value for each offer that makes up for a team
}

// A partner is one of the bridges, as a primary or a deputy.
type partner struct {
	// A partner that is dropped is handed nothing more, and nor is one that is absent, until it calls.
	dropped, absent atomic.Bool
	// straggled is the last wave of which a parcel was moved from it.
	straggled atomic.Pointer[stragglers]
}

func (p *partner) hear()        { p.absent.Store(false) }
func (p *partner) usable() bool { return !p.dropped.Load() && !p.absent.Load() }

func newShuffler(b *Bridge) *shuffler {
	s := &shuffler{
		Bridge: b, started: time.Now(), outbox: newOutbox(), partners: make([]partner, len(b.cfg.Partners)),
		replays: make(chan struct{}, runtime.GOMAXPROCS(0)), strays: semaphore.NewWeighted(maxStrays), checks: make(chan struct{}, maxOffers),
		supplies: make(chan struct{}, parallelSupplies), made: map[team]int{}, dealt: make(chan struct{}),
	}
	s.noteDealt = sync.OnceFunc(func() { close(s.dealt) })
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

	wave     *stragglers
	begun    atomic.Bool
	unstored atomic.Int32 // lots
	// moves counts the teams that it was moved to, and turn those that were considered. The last has it until stay is closed.
	moves, turn int
	stay        chan struct{}
}

// fits reports whether a parcel, which may be nil, has room for a lot.
func (p *parcel) fits(l *lot) bool {
	return p != nil && p.size+l.size <= admit.BatchBytes && p.keys+len(l.records) <= admit.MaxKeys
}

func (p *parcel) add(l *lot) {
	p.claims, p.size, p.keys = append(p.claims, &claim{lot: l}), p.size+l.size, p.keys+len(l.records)
}

// deal hands a wave's lots to their primaries. It does not wait for them.
func (s *shuffler) deal(ctx context.Context, lots []*lot) {
	var (
		parcels []*parcel
		filling = map[team]*parcel{}
	)
	for _, l := range lots {
		first := teamOf(s.sharding, l.point, len(s.partners), s.cfg.Self, 0)
		p := filling[first]
		switch {
		case l.size > admit.BatchBytes:
			p = &parcel{team: team{s.cfg.Self, s.cfg.Self}}
			parcels = append(parcels, p)
		case !p.fits(l):
			p = &parcel{team: teamOf(s.sharding, l.point, len(s.partners), s.cfg.Self, s.made[first])}
			filling[first], parcels = p, append(parcels, p)
			s.made[first]++
		}
		p.add(l)
		s.allowance.Add(int64(len(l.records)))
	}
	rand.Shuffle(len(parcels), func(i, j int) { parcels[i], parcels[j] = parcels[j], parcels[i] })
	watchStragglers(parcels)
	s.noteDealt()
	for _, p := range parcels {
		s.tasks.Go(func() { s.place(ctx, p) })
	}
}

// place has a parcel placed by one team after another, for as long as it straggles, and what is left by this bridge.
func (s *shuffler) place(ctx context.Context, p *parcel) {
	for {
		if p.primary == s.cfg.Self && p.moves == 0 && !s.replayAll(ctx, p) {
			return
		}
		straggles := s.entrust(ctx, p, p.team)
		if !s.replayAll(ctx, p) {
			return
		}
		if !straggles && !s.entrust(ctx, p, team{primary: p.deputy, deputy: p.primary}) {
			break
		}
		s.move(p)
	}
	for lots := range slices.Chunk(p.lots(), maxStrays) {
		for _, l := range lots {
			l.stray = true
		}
		if s.strays.Acquire(ctx, int64(len(lots))) != nil || !beat.Send(ctx, s.placer.arrivals, lots) {
			return
		}
	}
}

// entrust has a primary, which may be this bridge, place a parcel's lots. It returns once that can do no more for those that are left, or they straggle.
func (s *shuffler) entrust(ctx context.Context, p *parcel, to team) (straggles bool) {
	switch {
	case len(p.claims) == 0, ctx.Err() != nil:
		return false
	case to.primary == s.cfg.Self:
		return s.placeOwn(ctx, p)
	}
	return s.handOver(ctx, p, to)
}

// placeOwn gives this bridge's depot proxies of a parcel's lots, since it takes lots apart, and the parcel may move on.
func (s *shuffler) placeOwn(ctx context.Context, p *parcel) (straggles bool) {
	type end struct {
		*claim
		letGo bool
	}
	ends, proxies := make(chan end, len(p.claims)), make([]*lot, len(p.claims))
	for i, c := range p.claims {
		proxies[i] = c.proxy(func(letGo bool) { ends <- end{c, letGo} })
	}
	s.depot.add(ctx, arrival{lots: proxies})
	for len(p.claims) > 0 && !closed(p.deadline()) {
		select {
		case e := <-ends:
			e.lot.letGo, p.claims = e.letGo, slices.DeleteFunc(p.claims, func(c *claim) bool { return c == e.claim })
			e.countSettled()
		case <-p.deadline():
		case <-ctx.Done():
			return false
		}
	}
	return len(p.claims) > 0
}

// replayAll reports whether a parcel's bundles are right, and else ends the run. One that
// a primary has not placed may be wrong, and would have the next to offer it shunned too.
func (s *shuffler) replayAll(ctx context.Context, p *parcel) bool {
	for _, c := range p.claims {
		if c.records[0].Key.Kind == item.Bundle {
			if err := s.replay(ctx, c.held(0)); err != nil {
				s.fail(err)
				return false
			}
		}
	}
	return true
}

func (p *parcel) lots() (lots []*lot) {
	for _, c := range p.claims {
		lots = append(lots, c.lot)
	}
	return lots
}
