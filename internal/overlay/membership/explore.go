package membership

import (
	"cmp"
	"context"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/reach"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// districtSize is the least number of peers in a member's district, the slice
	// round it that it keeps freshest. It holds the peers with which it may share a mirror.
	districtSize = hint.Depth
	// lookupEvery is the time between lookups of a settled member's own ID. They find only what pings
	// and copies have missed, such as the other side of a healed partition, so they can be rare.
	lookupEvery = 2 * time.Minute
	// bootstrapOdds is how many of them go by for each that asks a bootstrap entry too.
	bootstrapOdds = 4
)

// explore finds the peers that this one does not know of, in rounds that a [cadence] paces, until ctx ends.
func (m *Member) explore(ctx context.Context, c routing.Caller) {
	pace := cadence{whole: m.table.Len() < largeTable, wait: firstRound}
	turns := rotation{rand.Uint64(), rand.Uint64()}
	for lookedUp := time.Now(); ; {
		before, heardHome := m.table.Len(), wire.Slice{}
		if pace.whole || time.Since(lookedUp) > lookupEvery {
			heardHome, lookedUp = m.lookUpSelf(ctx, c), time.Now()
		}
		if pace.whole {
			m.size.Store(0)
			fresh, postponed := m.copyAll(ctx, c, cmp.Or(m.home(), heardHome))
			pace.copied(before, fresh, postponed)
			m.filledAt.Store(new(time.Now()))
		} else {
			m.size.Store(int64(m.table.Size()))
			pace.copied(before, m.copyNext(ctx, c, &turns), false)
		}
		select {
		case <-ctx.Done():
			return
		case <-m.recopy:
			pace.wait = 2 * firstRound
			if beat.Sleep(ctx, beat.Align(2*passGap)) != nil { // for the others to move too
				return
			}
		case <-time.After(beat.Align(pace.wait/2 + rand.N(pace.wait))):
		}
		// A peer that is unreachable, or may have become so, must leave its router time to forget.
		for (m.Reach() == wire.Unreachable || m.checker.NeedsStrangers()) && pace.wait == round && time.Since(lookedUp) < 3*reach.RouterMemory {
			if beat.Sleep(ctx, beat.Align(time.Second)) != nil {
				return
			}
		}
		m.mu.Lock()
		joined := m.joined
		m.joined = 0
		m.mu.Unlock()
		pace.next(m.table.Len(), joined)
		if m.growing.Swap(pace.growing) && !pace.growing {
			beat.Signal(m.remeasure)
		}
	}
}

// lookUpSelf meets the peers around this one, and returns a newcomer's home slice if that has shown a large network.
func (m *Member) lookUpSelf(ctx context.Context, c routing.Caller) wire.Slice {
	bootstrap := m.cfg.Bootstrap
	if _, joined := m.anyLive(transport.Contact{}); joined && m.table.Len() >= homeSize && rand.N(bootstrapOdds) > 0 {
		bootstrap = nil
	}
	heard, depth := routing.LookupDepth(ctx, c, m.table, bootstrap, uint64(m.table.Self()), homeSize)
	heard = heard[:min(len(heard), 4*homeSize)]
	// A newcomer's table says nothing of where its home ends, and it would ping all that it hears of.
	home := m.home()
	if home.Bits == 0 {
		home = m.homeAmong(heard)
	}
	// Peers invented right next to this one must not shrink its home, and so enter the table unheard.
	home = wire.SliceOf(uint64(m.table.Self()), min(home.Bits, depth))
	m.learn(home, wire.Slice{}, routing.IndexOf(nil), routing.Entries(heard), aLookup)
	// Nor must they pass a small network off as large: the copies of its slices would then be believed unheard.
	named := slices.DeleteFunc(routing.Entries(heard), func(e hint.Entry) bool { return !home.Contains(e.ID) })
	if m.home().Bits > 0 || !isNarrow(home) || !m.pingSample(ctx, c, named, sampled) {
		return wire.Slice{}
	}
	return home
}

// isNarrow reports whether a home slice is that of a large network, which it shows long before the table does.
func isNarrow(home wire.Slice) bool { return home.Bits >= bits.Len(largeTable/homeSize-1) }

func (m *Member) isLarge(home wire.Slice) bool { return m.table.Len() >= largeTable || isNarrow(home) }

// A source is a kind of list that others have given.
type source uint8

const (
	// aLookup has some peers from many answers. Any liar among those has put its inventions first.
	aLookup source = iota
	// aCopy has all of a slice.
	aCopy
)

// learn takes in gossip about a slice, and puts what it believes of that into the table.
// A peer in the home slice, or one that has been dropped, is believed only once it has answered a ping.
// held is what the table has there, as far as the caller knows. The contacts are overwritten.
func (m *Member) learn(home, s wire.Slice, held *routing.Index, contacts []hint.Entry, from source) {
	var (
		unheard   []transport.Contact
		answering []hint.Entry
	)
	m.mu.Lock()
	defer m.mu.Unlock()
	believed := contacts[:0]
	for _, e := range contacts {
		if !home.Contains(e.ID) {
			if was := held.Find(e.Contact); was != nil && was.Hint == e.Hint { // as nearly all are
				believed = append(believed, e)
				continue
			}
		}
		e.Hint = m.preferFirstHand(home, e)
		known := m.alive(e.Contact) != nil
		if !known && home.Contains(e.ID) {
			unheard = append(unheard, e.Contact)
			known = m.table.Has(e.Contact)
		}
		if known || !home.Contains(e.ID) && !m.tombstoned(e.Contact) {
			believed = append(believed, e)
		}
	}
	for c, p := range m.peers {
		if p.state == live && s.Contains(c.ID) {
			answering = append(answering, hint.Entry{Contact: c})
		}
	}
	// Only its own pings take a peer out of the home slice.
	if home.Prefix <= s.Last() && s.Prefix <= home.Last() {
		believed = append(believed, routing.Entries(m.table.In(home))...)
	}
	routing.SortByDistance(unheard, uint64(m.table.Self()))
	if unheard = unheard[:min(len(unheard), 4*homeSize)]; from == aCopy {
		unheard = m.worthMeeting(unheard)
	}
	m.heardOf(unheard)
	if believed = slices.Insert(believed, 0, answering...); from == aCopy {
		m.table.ReplaceEntries(s, believed)
	} else {
		m.table.MergeEntries(s, believed)
	}
}

// worthMeeting returns those of some peers that will be in the home slice if they answer.
// A newcomer's home is far wider than that. The caller holds m.mu.
func (m *Member) worthMeeting(unheard []transport.Contact) []transport.Contact {
	if len(unheard) == 0 || m.size.Load() > 0 {
		return unheard
	}
	likely := slices.DeleteFunc(slices.Clone(unheard), func(c transport.Contact) bool { return m.peers[c] != nil && !m.peers[c].pinged.IsZero() })
	for c, p := range m.peers {
		if p.state == live {
			likely = append(likely, c)
		}
	}
	routing.SortByDistance(likely, uint64(m.table.Self()))
	home := m.homeAmong(likely)
	if home.Bits < 2 { // all who are pinged learn of this peer at once, and here that is everyone
		return unheard
	}
	return slices.DeleteFunc(unheard, func(c transport.Contact) bool { return !home.Contains(c.ID) })
}

// copySlice refreshes one slice. filling says that the round copies them all.
func (m *Member) copySlice(ctx context.Context, c routing.Caller, filling bool, home, s wire.Slice) news {
	// A liar can say that nothing has changed, which costs a filling table a round. Only a large one saves enough for that.
	standard := routing.ForUpkeep
	if filling && (!m.isLarge(home) || m.table.LenIn(s) < homeSize) {
		standard = routing.ForMember
	}
	// The third source has answered a ping, in case all that the table has there is false.
	sources := m.table.Sources(s, 2)
	if live, ok := m.anyLive(transport.Contact{}); ok {
		sources = append(sources, live)
	}
	var disputed []transport.Contact
	contacts, proof := routing.Copier{
		Table: m.table, Caller: c, Standard: standard,
		Sources: func(round int) []transport.Contact {
			if round < 2 {
				return sources
			}
			return slices.Concat(sources, m.table.Sources(s, 2))
		},
		Vet: func(copied []hint.Entry) bool {
			disputed = append(disputed, m.disputed(home, copied)...)
			return m.vet(ctx, c, home, s, copied)
		},
	}.Copy(ctx, s)
	if proof == routing.NoCopy {
		return news{}
	}
	version := m.table.HintsVersion()
	believed := m.table.EntriesIn(s)
	if contacts = append(contacts, m.overlooked(ctx, c, filling || m.filledLately(), home, contacts, believed)...); ctx.Err() != nil {
		return news{}
	}
	m.learn(home, s, routing.IndexOf(believed), contacts, aCopy)
	m.inquire(ctx, c, disputed)
	if m.table.HintsVersion() == version {
		return news{same: len(believed)}
	}
	now := m.table.EntriesIn(s)
	known := routing.OverlapOf(now, believed)
	return news{fresh: len(now) - known.Contacts, changed: known.Contacts - known.Agree, same: known.Agree}
}

// filledLately reports whether a large table was filling so lately that others' may still lack the last peers to join.
func (m *Member) filledLately() bool {
	at := m.filledAt.Load()
	return at != nil && time.Since(*at) < homeSweep && m.table.Len() >= largeTable
}

// anyLive returns some live peer other than but.
func (m *Member) anyLive(but transport.Contact) (transport.Contact, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for c, p := range m.peers {
		if p.state == live && c != but {
			return c, true
		}
	}
	return transport.Contact{}, false
}

// copyAll refreshes every slice, each from one of its own members: the near ones
// halving toward home, and the far ones in sixteenths. While this peer's own
// sixteenth still grows, so do the others, and in a large network it is too soon
// to copy them. It returns how many unknown peers it brought, and whether it left those out.
func (m *Member) copyAll(ctx context.Context, c routing.Caller, home wire.Slice) (fresh int, postponed bool) {
	self := uint64(m.table.Self())
	top := min(home.Bits, routing.SurveyBits)
	own := wire.SliceOf(self, top)
	var copies sync.WaitGroup
	var mu sync.Mutex
	// A liar holds its slice up for seconds. Meanwhile a small table's other slices are copied again, if they are still filling.
	var again sync.WaitGroup
	defer again.Wait()
	lasts, end := context.WithCancel(ctx)
	defer end()
	start := func(s wire.Slice) {
		copies.Go(func() {
			brought := m.copySlice(ctx, c, true, home, s)
			mu.Lock()
			defer mu.Unlock()
			if fresh += brought.fresh; brought.fresh > 0 && !m.isLarge(home) {
				again.Go(func() {
					for beat.Sleep(lasts, beat.Align(routing.ShortWait)) == nil {
						m.copySlice(lasts, c, true, home, s)
					}
				})
			}
		})
	}

	before := m.table.LenIn(own)
	start(home)
	for depth := top + 1; depth <= home.Bits; depth++ {
		start(wire.SliceOf(self^1<<(64-depth), depth))
	}
	if m.isLarge(home) {
		if copies.Wait(); m.table.LenIn(own) > before+before/32 {
			return fresh, true
		}
	}
	for i := range uint64(1) << top {
		if s := wire.SliceOf(i<<(64-top), top); s != own {
			start(s)
		}
	}
	copies.Wait()
	return fresh, false
}

// A rotation numbers the slices that were copied last: one within a member's district, and one district.
type rotation struct{ near, far uint64 }

// copyNext refreshes three kinds of slice, and returns how many unknown peers the surprising ones brought.
//
//   - A slice of this peer's district that is as large as a home slice, so that its source knows it at first hand.
//   - A whole district elsewhere.
//   - The home slice. Each of its members audits only a few of the others, and so they pool what they have found.
//
// Of the first two kinds it takes one each, and then the next for as long as that pays. So the work follows what has changed.
func (m *Member) copyNext(ctx context.Context, c routing.Caller, turns *rotation) (surprising int) {
	home, size := m.home(), m.size.Load()
	narrow, wide := bits.Len(uint(size/(2*homeSize))), bits.Len(uint(size/(2*districtSize)))
	district := wire.SliceOf(uint64(m.table.Self()), wide)
	worthMore := func(s wire.Slice) bool {
		brought := m.copySlice(ctx, c, false, home, s)
		if brought.surprising() {
			surprising += brought.fresh
		}
		return brought.worthMore() && surprising == 0
	}
	// sweep goes once round the slices of some length within another, at most. It leaves one of them out.
	sweep := func(turn *uint64, within wire.Slice, length int, but wire.Slice) {
		for i := range 1 << (length - within.Bits) {
			*turn++
			s := wire.SliceOf(within.Prefix|*turn<<(64-length)<<within.Bits>>within.Bits, length)
			if s == but && i > 0 {
				continue
			}
			if s == but || !worthMore(s) || !m.mayCopyMore() {
				return
			}
		}
	}
	sweep(&turns.near, district, narrow, home)
	sweep(&turns.far, wire.Slice{}, wide, district)
	worthMore(home)
	return surprising
}
