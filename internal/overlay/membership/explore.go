package membership

import (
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
	for turn, lookedUp := rand.Uint64(), time.Now(); ; {
		before := m.table.Len()
		if pace.whole || time.Since(lookedUp) > lookupEvery {
			m.lookUpSelf(ctx, c)
			lookedUp = time.Now()
		}
		if pace.whole {
			m.size.Store(0)
			brought, postponed := m.copyAll(ctx, c)
			pace.copied(before, brought, postponed)
		} else {
			turn++
			m.size.Store(int64(m.table.Size()))
			pace.copied(before, m.copyNext(ctx, c, turn), false)
		}
		select {
		case <-ctx.Done():
			return
		case <-m.recopy:
			pace.staleHints, pace.wait = true, 2*firstRound
			if beat.Sleep(ctx, beat.Align(2*passGap)) != nil { // for the others to move too
				return
			}
		case <-time.After(beat.Align(pace.wait/2 + rand.N(pace.wait))):
		}
		// An unreachable peer has little use for its table, and must leave its router time to forget.
		for m.Reach() == wire.Unreachable && pace.wait == round && time.Since(lookedUp) < 3*reach.RouterMemory {
			if beat.Sleep(ctx, beat.Align(time.Second)) != nil {
				return
			}
		}
		m.mu.Lock()
		joined := m.joined
		m.joined = 0
		m.mu.Unlock()
		pace.next(m.table.Len(), joined, m.spendOnHints)
	}
}

// lookUpSelf meets the peers around this one.
func (m *Member) lookUpSelf(ctx context.Context, c routing.Caller) {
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
	m.learn(home, wire.Slice{}, routing.IndexOf(nil), routing.Entries(heard), m.table.MergeEntries)
}

// learn takes in gossip about a slice, and has apply put what it believes of that into the table.
// A peer in the home slice, or one that has been dropped, is believed only once it has answered a ping.
// held is what the table has there, as far as the caller knows. The contacts are overwritten.
func (m *Member) learn(home, s wire.Slice, held *routing.Index, contacts []hint.Entry, apply func(wire.Slice, []hint.Entry)) {
	var unheard, answering []hint.Entry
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
			unheard = append(unheard, e)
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
	routing.SortEntries(unheard, uint64(m.table.Self()))
	m.heardOf(routing.Contacts(unheard[:min(len(unheard), 4*homeSize)]))
	apply(s, slices.Insert(believed, 0, answering...))
}

// copySlice refreshes one slice.
func (m *Member) copySlice(ctx context.Context, c routing.Caller, standard routing.Standard, home, s wire.Slice) news {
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
	believed := m.table.EntriesIn(s)
	if contacts = append(contacts, m.overlooked(ctx, c, home, contacts, believed)...); ctx.Err() != nil {
		return news{}
	}
	m.learn(home, s, routing.IndexOf(believed), contacts, m.table.ReplaceEntries)
	m.inquire(ctx, c, disputed)
	now := m.table.EntriesIn(s)
	known := routing.OverlapOf(now, believed)
	return news{fresh: len(now) - known.Contacts, changed: known.Contacts - known.Agree, same: known.Agree}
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
// to copy them. It returns what it brought, and whether it left those out.
func (m *Member) copyAll(ctx context.Context, c routing.Caller) (sum news, postponed bool) {
	home, self := m.home(), uint64(m.table.Self())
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
			brought := m.copySlice(ctx, c, routing.ForMember, home, s)
			mu.Lock()
			defer mu.Unlock()
			if sum.add(brought); brought.fresh > 0 && m.table.Len() < largeTable {
				again.Go(func() {
					for beat.Sleep(lasts, beat.Align(routing.ShortWait)) == nil {
						m.copySlice(lasts, c, routing.ForMember, home, s)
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
	if m.table.Len() >= largeTable {
		if copies.Wait(); m.table.LenIn(own) > before+before/32 {
			return sum, true
		}
	}
	for i := range uint64(1) << top {
		if s := wire.SliceOf(i<<(64-top), top); s != own {
			start(s)
		}
	}
	copies.Wait()
	return sum, false
}

// copyNext refreshes three slices, and returns what was brought by those that were largely news.
//
//   - A slice of this peer's district that is as large as a home slice, so that its source knows it at first hand.
//   - A whole district elsewhere.
//   - The home slice. Each of its members audits only a few of the others, and so they pool what they have found.
func (m *Member) copyNext(ctx context.Context, c routing.Caller, turn uint64) (surprising news) {
	home, size := m.home(), m.size.Load()
	narrow, wide := bits.Len(uint(size/(2*homeSize))), bits.Len(uint(size/(2*districtSize)))
	district := wire.SliceOf(uint64(m.table.Self()), wide)
	due := []wire.Slice{wire.SliceOf(district.Prefix|turn<<(64-narrow)<<wide>>wide, narrow)}
	if far := wire.SliceOf(turn<<(64-wide), wide); far != district {
		due = append(due, far)
	}
	if due[0] != home {
		due = append(due, home)
	}
	for _, s := range due {
		if brought := m.copySlice(ctx, c, routing.ForUpkeep, home, s); brought.fresh > (brought.same+brought.changed)/2+4 {
			surprising.fresh += brought.fresh
		} else if brought.fresh+brought.changed > brought.same/2+4 {
			surprising.changed += brought.changed
		}
	}
	return surprising
}
