package membership

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A peer finds its place from the round trips to some landmarks. They are drawn from
// the whole table: by neighbours alone, each small group would settle on axes of its own.

const (
	// FarLandmarks are drawn at random.
	FarLandmarks = 24
	// NearLandmarks are the nearest that have been timed. Without them, a small site could not be told from a slow line.
	NearLandmarks = 8
	// A pass times the landmarks. While places move, passes are passGap apart, which lets the landmarks move in between.
	// The place is at rest after calmPasses with no change, which is as many samples as a longer round trip needs to count.
	passGap    = time.Second
	calmPasses = 3
	// All peers' places come to rest in some 15 passes. Beyond a burst of passBurst, nothing can cause more than one in three rounds.
	passBurst = 48
)

type landmark struct {
	transport.Contact
	place  hint.Place
	rtt    hint.RoundTrip
	misses int // in a row
	// answers are those that it has given since there was last cause to measure.
	answers int
}

func (l *landmark) delay() time.Duration {
	rtt, _ := l.rtt.Get()
	return cmp.Or(rtt, overdue)
}

// landmarks is the state of a peer's measuring. Only [Member.measure] changes it.
type landmarks struct {
	hint.Tracker
	far, near []*landmark // the far ones oldest first
	// drawnFrom is the table's length when the far ones were drawn.
	drawnFrom int
	// passes is how many more are due.
	passes int
}

// calm reports whether this peer's place is at rest.
func (ls *landmarks) calm() bool { return ls.passes == 0 }

func (ls *landmarks) all() []*landmark { return slices.Concat(ls.far, ls.near) }

// measure keeps this peer's place and publishes its hint, until ctx ends.
func (m *Member) measure(ctx context.Context, c routing.Caller) {
	random, budget := rand.New(rand.NewPCG(rand.Uint64(), 0)), rate.NewLimiter(rate.Every(3*round), passBurst)
	ls := &m.landmarks
	m.mu.Lock()
	if ls.Tracker = hint.At(m.own.Place); m.own.Place.Known() {
		ls.drawnFrom = m.table.Len()
	}
	m.mu.Unlock()
	for turn, checked := 0, time.Now(); ; turn++ {
		member := m.Reach() == wire.Reachable && m.table.Len() > 0
		m.mu.Lock()
		if !ls.Place().Known() || m.changeShare > maxChangeShare || m.table.Len() > 2*ls.drawnFrom {
			ls.passes, m.changeShare = calmPasses, 0
			for _, l := range ls.all() {
				l.answers = 0
			}
		}
		pass := member && !ls.calm() && !m.growing.Load() && !m.strained() && budget.Allow()
		m.mu.Unlock()

		if pass {
			m.pass(ctx, c, random, dueIn(turn, m.drawLandmarks()))
		} else if member && time.Since(checked) >= 2*round && len(ls.far) > 0 {
			// At rest it times one landmark now and then, to notice a change.
			checked = time.Now()
			all := m.drawLandmarks()
			if len(all) > 0 {
				all = all[turn%len(all):][:1]
			}
			m.pass(ctx, c, random, all)
		}
		resting := member && (ls.calm() || !pass)
		if resting {
			m.publish()
		}
		if beat.Sleep(ctx, beat.Align(passGap)) != nil {
			return
		}
		if resting || m.Reach() == wire.Unreachable {
			select {
			case <-ctx.Done():
			case <-m.remeasure:
			case <-time.After(beat.Align(round)):
			}
		}
	}
}

// dueIn returns the landmarks to time in a pass. Once a landmark's round trip is known, only its place is news, and
// that may as well be a pass or two old. So it is timed in one pass of calmPasses.
func dueIn(pass int, all []*landmark) []*landmark {
	return slices.DeleteFunc(all, func(l *landmark) bool {
		known := l.answers >= calmPasses && l.misses == 0 && !l.rtt.Growing() && l.place.Known()
		return known && int(l.ID%calmPasses) != pass%calmPasses
	})
}

// drawLandmarks replaces the landmarks that are gone, tries some that seem nearer, and returns them all.
func (m *Member) drawLandmarks() []*landmark {
	ls := &m.landmarks
	gone := func(l *landmark) bool { return l.misses > 1 }
	ls.far, ls.near = slices.DeleteFunc(ls.far, gone), slices.DeleteFunc(ls.near, gone)
	// Those that were drawn from a much smaller table are mostly neighbours.
	if size := m.table.Len(); size > 2*ls.drawnFrom {
		ls.far, ls.drawnFrom = nil, size
	}
	isNew := func(c transport.Contact) bool {
		is := func(l *landmark) bool { return l.ID == c.ID }
		return !slices.ContainsFunc(ls.far, is) && !slices.ContainsFunc(ls.near, is)
	}
	for _, c := range m.table.Sample(FarLandmarks - len(ls.far)) {
		if isNew(c) {
			ls.far = append(ls.far, &landmark{Contact: c})
		}
	}

	slices.SortFunc(ls.near, func(a, b *landmark) int { return cmp.Compare(a.delay(), b.delay()) })
	ls.near = ls.near[:min(len(ls.near), NearLandmarks)]
	if ls.calm() {
		return ls.all()
	}
	// The best of so many is at the same site, if that has a twentieth of the peers.
	type candidate struct {
		transport.Contact
		rtt time.Duration
	}
	var candidates []candidate
	for _, e := range m.table.Walk(rand.Uint64(), 2*homeSize) {
		candidates = append(candidates, candidate{e.Contact, ls.Place().RTT(e.Place)})
	}
	m.mu.Lock()
	for c, p := range m.peers {
		if rtt, _ := p.rtt.Get(); p.state == live {
			candidates = append(candidates, candidate{c, rtt})
		}
	}
	m.mu.Unlock()
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rtt, b.rtt) })
	for _, c := range candidates {
		if c.rtt > 0 && len(ls.near) < NearLandmarks+2 && isNew(c.Contact) {
			ls.near = append(ls.near, &landmark{Contact: c.Contact})
		}
	}
	return ls.all()
}

// pass times some landmarks, and moves this peer if all that is known calls for that.
func (m *Member) pass(ctx context.Context, c routing.Caller, random *rand.Rand, due []*landmark) {
	var pings sync.WaitGroup
	var news atomic.Int32
	for _, l := range due {
		pings.Go(func() {
			m.pace(ctx, l.Contact)
			if l.time(ctx, c) {
				news.Add(1)
			}
		})
	}
	pings.Wait()
	ls, changed := &m.landmarks, int(news.Load())
	var samples []hint.Sample
	for _, l := range ls.all() {
		if rtt, _ := l.rtt.Get(); rtt > 0 {
			samples = append(samples, hint.Sample{Place: l.place, RTT: rtt})
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if ls.calm() && len(due) == 1 {
		ls.Freeze()
		m.noteChange(changed > 0)
		return
	}
	if ls.passes = max(ls.passes-1, 0); ls.Step(samples, random) || 3*changed > len(due) {
		ls.passes = calmPasses
	}
	m.own.Place, m.changeShare = ls.Place(), 0
}

// time pings a landmark, and reports whether it has moved or its path has changed.
func (l *landmark) time(ctx context.Context, c routing.Caller) (news bool) {
	ctx, cancel := context.WithTimeout(ctx, overdue)
	defer cancel()
	start := time.Now()
	_, pong, err := routing.AskPing(ctx, c, l.Contact, wire.Ping{})
	if l.misses++; err != nil || pong.Reach != wire.Reachable {
		return false
	}
	news = l.rtt.Add(max(time.Since(start), time.Microsecond)) || l.place.Known() && l.place != pong.Hint.Place
	l.place, l.misses, l.answers = pong.Hint.Place, 0, l.answers+1
	return news
}
