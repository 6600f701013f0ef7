package membership

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A peer that starts learns of earlier outages from its own folder, and from its home slice.

const (
	// It asks tellers peers at a time, after pauses that double from firstTelling to lastTelling.
	// By then they have missed whoever died as it came, and other newcomers have been told too.
	tellers                   = 4
	firstTelling, lastTelling = time.Second, homeSweep
)

// Past returns the stays of this peer and of its home slice, for [Config.Past].
func (m *Member) Past() []wire.Stay {
	home := m.home()
	m.mu.Lock()
	defer m.mu.Unlock()
	stays := m.stays(home.Contains)
	sortStays(stays, uint64(m.table.Self()))
	return stays[:min(len(stays), wire.MaxStays)]
}

// remember takes in a stay that this run has not seen. Until that peer answers, it went when it was last heard. It needs m.mu.
func (m *Member) remember(s wire.Stay) {
	if s.Gone.IsZero() {
		s.Gone = s.Heard
	}
	held, _ := m.table.Get(s.ID)
	known, departed := m.departed[s.ID]
	switch p := m.alive(held.Contact); {
	case s.ID == m.table.Self():
		m.firstStarted, m.away = earlier(m.firstStarted, s.Met), m.departed.graver(m.away, s.Away)
	case p != nil:
		p.met, p.away = earlier(p.met, s.Met), m.departed.graver(p.away, s.Away)
	case departed:
		if known.Gone.Before(m.started) && s.Heard.After(known.Gone) { // it outlasted this peer's last run
			known.Heard, known.Gone = s.Heard, s.Gone
		}
		known.Met, known.Away = earlier(known.Met, s.Met), m.departed.graver(known.Away, s.Away)
		m.departed[s.ID] = known
	case len(m.departed) < maxDeparted && time.Since(s.Gone) < mourning:
		m.departed[s.ID] = s
	}
}

// tellPast answers a request for stays. It has none to tell unless there has been an outage.
func (m *Member) tellPast(req transport.Request) transport.Response {
	m.mu.Lock()
	mourns := len(m.departed.outages()) > 0
	m.mu.Unlock()
	var stays []wire.Stay
	if mourns {
		if !req.Proved {
			return transport.Response{NeedProof: true}
		}
		stays = m.Past()
		stays[0].Addr = m.Addr()
	}
	return transport.Response{Body: wire.AppendStays(nil, stays, time.Now()), Class: transport.Urgent}
}

// learnPast asks for stays, and takes in those that two hosts have told.
func (m *Member) learnPast(ctx context.Context, c routing.Caller) {
	told := map[transport.ID]netip.Prefix{} // by whom first; guarded by m.mu
	for pause := firstTelling; pause < lastTelling && beat.Sleep(ctx, beat.Align(pause)) == nil; {
		home := m.home()
		asked := m.inState(live, m.table.In(home))
		if len(asked) == 0 || m.Reach() != wire.Reachable {
			pause = min(2*pause, round)
			continue
		}
		rand.Shuffle(len(asked), func(i, j int) { asked[i], asked[j] = asked[j], asked[i] })
		var calls sync.WaitGroup
		for _, teller := range asked[:min(len(asked), tellers)] {
			calls.Go(func() {
				stays, host := askStays(ctx, c, teller.Contact), m.table.Host(teller.Contact)
				m.mu.Lock()
				defer m.mu.Unlock()
				for _, s := range stays {
					switch first, again := told[s.ID]; {
					case !home.Contains(s.ID) || !routing.MayBelieve(teller.Addr, s.Contact):
					case !again:
						told[s.ID] = host
					case first != host:
						m.remember(s)
					}
				}
			})
		}
		calls.Wait()
		pause *= 2
	}
}

// askStays returns nothing if the call fails, as it does with a peer of an earlier release.
func askStays(ctx context.Context, c routing.Caller, to transport.Contact) (stays []wire.Stay) {
	ctx, cancel := context.WithTimeout(ctx, round)
	defer cancel()
	if reply, err := c.Do(ctx, to, transport.Ask{Body: []byte{byte(wire.TypeStays)}, Class: transport.Urgent, Limit: wire.MaxStaysSize}); err == nil {
		stays, _ = wire.DecodeStays(reply.Body, time.Now())
	}
	return stays
}
