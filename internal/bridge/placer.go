package bridge

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/routing"
)

// roundEvents is how many may wait for a round: one of every open offer, and of its checks and pings.
const roundEvents = 4 * maxOffers

// A placer runs a [planner]: it feeds it events, and carries out its actions.
type placer struct {
	*Bridge
	directory atomic.Pointer[directory]
	surveyed  chan struct{}
	arrivals  chan []*lot
	events    chan event
	ended     chan struct{} // is closed once no more events are taken
	// copied is [planner.copied], heldAt is [yielding.heldAt], and awaitsOwn is [planner.awaitsOwnQuorums], as of the last round.
	copied    atomic.Int64
	heldAt    atomic.Int64 // in Unix milliseconds
	awaitsOwn atomic.Bool
}

// An event is something that the planner is told or asked.
type event struct {
	// at is when it happened. A peer is not late because its answer has waited here.
	at    time.Time
	apply func(pl *planner, at time.Time)
}

func newPlacer(b *Bridge) *placer {
	p := &placer{Bridge: b, surveyed: make(chan struct{}, 1), arrivals: make(chan []*lot), events: make(chan event, roundEvents), ended: make(chan struct{})}
	p.directory.Store(newDirectory(nil, 0))
	return p
}

// meet has the placer use the peers that are in the table now.
func (p *placer) meet() {
	d, old := newDirectory(p.table.Counted(), p.table.Size()), p.directory.Load()
	d.hosts = p.table.HostRule()
	if d.radius != old.radius || !slices.Equal(d.contacts, old.contacts) { // a new one has every lot's region worked out again
		p.directory.Store(d)
		beat.Signal(p.surveyed)
	}
}

// tell queues an event. It reports false if ctx has ended.
func (p *placer) tell(ctx context.Context, apply func(pl *planner, now time.Time)) bool {
	return beat.Send(ctx, p.events, event{time.Now(), apply})
}

// do returns once the placer has run a function, which may read the planner and its lots.
func (p *placer) do(ctx context.Context, errand func(*planner)) error {
	done := make(chan struct{})
	if !p.tell(ctx, func(pl *planner, now time.Time) {
		pl.now = now
		errand(pl)
		close(done)
	}) {
		return ctx.Err()
	}
	select {
	case <-done:
		return nil
	case <-p.ended:
		return context.Canceled
	}
}

func (o *offer) eachSpooled(do func(*spooled)) {
	for _, l := range o.lots {
		do(l.spooled)
	}
}

// run works in rounds: the events that wait, a tick if one is due, and then the actions. Finding those takes a pass over
// the peers' queues. With one for each event, a bridge that is short of processor time would fall ever further behind.
func (p *placer) run(ctx context.Context) error {
	var (
		deliveries sync.WaitGroup
		line       uplink
		tick       <-chan time.Time
		pl         = newPlanner(p.cfg.Root.Hosts, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	)
	pl.takesStock, pl.yielding.enabled = p.cfg.To != 0, !p.cfg.Slice.whole()
	defer deliveries.Wait()
	defer close(p.ended)
	meet := func() {
		if d := p.directory.Load(); d != pl.directory {
			pl.meet(d, time.Now())
		}
	}
	for {
		ticked := false
		select {
		case <-p.surveyed:
			meet()
		case lots := <-p.arrivals:
			meet()
			pl.add(lots, time.Now())
		case e := <-p.events:
			e.apply(pl, e.at)
		case <-tick:
			tick, ticked = nil, true
		case <-ctx.Done():
			return ctx.Err()
		}
		began := time.Now()
		for range len(p.events) {
			e := <-p.events
			e.apply(pl, e.at)
		}
		if ticked { // only now, since a peer whose answer was waiting here is not late
			p.tick(pl, &line, began)
		}
		speed, _ := p.endpoint.Load()
		pl.now = time.Now()
		do := pl.take(line.budget(speed, p.endpoint.Stats().Sent, pl.now))
		pl.lag(time.Since(began), do.offers, time.Now())
		p.copied.Store(pl.copied)
		p.heldAt.Store(pl.yielding.heldAt.UnixMilli())
		p.awaitsOwn.Store(pl.awaitsOwnQuorums())
		for _, o := range do.offers {
			o.eachSpooled((*spooled).retain) // an offer may outlast its lots
			deliveries.Go(func() {
				defer o.eachSpooled((*spooled).release)
				out := p.deliver(ctx, o)
				p.tell(ctx, func(pl *planner, now time.Time) { pl.conclude(out, now) })
			})
		}
		for _, c := range do.pings {
			deliveries.Go(func() {
				err := routing.Ping(ctx, p.endpoint, c.peer.Contact)
				p.tell(ctx, func(pl *planner, _ time.Time) { pl.pinged(c, err == nil) })
			})
		}
		for _, r := range do.decided {
			r.done(!r.failed)
		}
		for _, l := range do.stored {
			l.countStored()
		}
		for _, l := range do.settled {
			l.countSettled()
		}
		if tick == nil && pl.busy() {
			tick = time.After(minBackoff) // the shortest time that the planner waits
		}
	}
}

// tick tells the planner of the line, the room, and the time up to which it has had all events.
func (p *placer) tick(pl *planner, line *uplink, now time.Time) {
	waiting, congested := p.endpoint.Waiting(), p.endpoint.Congested()
	line.observe(len(waiting) > 0, p.endpoint.Stats().Sent, time.Now())
	line.adjust(len(waiting) > 0, len(pl.awaitingUplink[backfill]) > 0, p.endpoint.Stats().Sent)
	pl.excuse(waiting, congested)
	for pr := range priorities {
		pl.press(pr, p.cramped[pr].Load() > 0)
	}
	pl.tick(now)
	p.report(pl.shortage())
}

// report says why storing has stopped, if it has.
func (p *placer) report(stuck shortage) {
	p.vitals.update(func(v *vitals) { v.stuck = stuck })
	if stuck.state != "" {
		p.logLimiter.warn("waiting for peers to take an item", "why", stuck.advice)
	}
}
