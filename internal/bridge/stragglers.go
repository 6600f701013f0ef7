package bridge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// Every block has items at dozens of primaries, so the slowest of a thousand would set a load's end. As MapReduce reassigns its
// last tasks, a builder takes back the parcels that are far behind the rest of their wave, and hands them to other teams.
// That needs no diagnosis of the primary or the deputy, and if all are late, nothing moves.
const (
	// stragglersOneIn is the largest share of a wave's bytes that may be moved at each [milestone].
	stragglersOneIn = 8
	// Those first have a straggleOneIn of the time that the others took, since most are about to get there. They have at least
	// leastSlack, which is about what another team needs: it must try the peers, and wait out those that stall.
	straggleOneIn, leastSlack = 6, 3 * grace / 2
	// maxMoves is how often one parcel may be moved.
	maxMoves = 4
)

// errStraggles ends the stay of a parcel that should move to another team.
var errStraggles = errors.New("the parcel is far behind the rest of its wave")

// A milestone is a point that some of a wave's parcels must pass. It is safe for concurrent use.
type milestone struct {
	size int64        // their bytes
	left atomic.Int64 // the bytes of those that have yet to
	// few is closed once they are few enough to move, and expired once their time is up.
	few, expired chan struct{}
}

// Stragglers finds them among the parcels of one wave.
type stragglers struct {
	dealt time.Time
	// A parcel has begun once its primary has brought receipts. Locators are stored first, so for a parcel with some that is an early sign. Others are not counted.
	begun, stored milestone
	log           sync.Once
}

func watchStragglers(parcels []*parcel) {
	w := &stragglers{dealt: time.Now()}
	for _, p := range parcels {
		for _, c := range p.claims {
			c.parcel = p
		}
		p.unstored.Store(int32(len(p.claims)))
		p.wave, w.stored.size = w, w.stored.size+int64(p.size)
		if slices.ContainsFunc(p.claims, func(c *claim) bool { return c.records[0].Key.Kind == item.Locator }) {
			w.begun.size += int64(p.size)
		} else {
			p.begun.Store(true)
		}
	}
	for _, m := range []*milestone{&w.begun, &w.stored} {
		m.few, m.expired = make(chan struct{}), make(chan struct{})
		m.left.Store(m.size)
	}
}

func (w *stragglers) slack() time.Duration { return max(leastSlack, time.Since(w.dealt)/straggleOneIn) }

// late reports whether deputies have had the time to try their peers. Either of a team may be the slow one, so no opinion is waited for then.
func (w *stragglers) late() bool { return closed(w.begun.expired) || closed(w.stored.expired) }

func (p *parcel) pass(m *milestone) {
	most, size := m.size/stragglersOneIn, int64(p.size)
	if left := m.left.Add(-size); left <= most && left+size > most {
		close(m.few)
		time.AfterFunc(p.wave.slack(), func() { close(m.expired) })
	}
}

// noteBegun and noteStored, which takes one of the parcel's lots, are safe for concurrent use.
func (p *parcel) noteBegun() {
	if !p.begun.Swap(true) {
		p.pass(&p.wave.begun)
	}
}

func (p *parcel) noteStored() {
	if p.noteBegun(); p.unstored.Add(-1) == 0 {
		p.pass(&p.wave.stored)
	}
}

// deadline returns a channel that is closed already if the parcel straggles, and else when it may. It is nil if the parcel will stay.
func (p *parcel) deadline() <-chan struct{} {
	switch {
	case p.unstored.Load() == 0, p.moves == maxMoves, p.size > admit.BatchBytes:
		return nil
	case p.moves == 0 && !p.begun.Load():
		return p.wave.begun.expired
	case p.moves == 0, !closed(p.wave.stored.expired):
		return p.wave.stored.expired
	}
	return p.stay
}

// move gives a parcel to its next team, if it can to one from which no parcel has been moved.
func (s *shuffler) move(p *parcel) {
	p.wave.log.Do(func() { s.cfg.Logger.Info("moving the slowest parcels to other partners", "waiting", s.waitsFor()) })
	s.partners[p.primary].straggled.Store(p.wave)
	s.allowance.Add(examsPerMove * itemsPerExam) // its next deputy may know none of the peers
	from := p.team
	for range maxMoves {
		p.team, p.turn = standInFor(p.claims[0].point, len(s.partners), s.cfg.Self, p.turn), p.turn+1
		if s.partners[p.primary].keepsUp(p.wave) && s.partners[p.deputy].keepsUp(p.wave) {
			break
		}
	}
	if p.team == from || !s.partners[p.primary].keepsUp(p.wave) && p.deputy != from.primary {
		p.team = team{p.deputy, p.primary}
	}
	stay := make(chan struct{})
	time.AfterFunc(2*p.wave.slack(), func() { close(stay) })
	p.moves, p.stay = p.moves+1, stay
}

func (p *partner) keepsUp(w *stragglers) bool { return p.usable() && p.straggled.Load() != w }

// withdraw tells a primary that a parcel has moved. One that is short of processor time has its own range to spend it on.
func withdraw(ctx context.Context, out *admit.Parcel) {
	ctx, cancel := context.WithTimeout(ctx, partnerPatience)
	defer cancel()
	for pause := grace; out.Withdraw(ctx) != nil && beat.Sleep(ctx, pause) == nil; {
		pause *= 2
	}
}
