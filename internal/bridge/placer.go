package bridge

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
)

// A placer runs a [planner]: it feeds it events, and carries out its actions.
type placer struct {
	*Bridge
	directory atomic.Pointer[directory]
	surveyed  chan struct{}
	arrivals  chan []*lot
	answered  chan *offer // have their receipts, and wait for a spot check
	readBack  chan step   // have been read back, and begin a further step of it
	outcomes  chan outcome
	errands   chan func(*planner)
}

func newPlacer(b *Bridge) *placer {
	p := &placer{
		Bridge: b, surveyed: make(chan struct{}, 1), arrivals: make(chan []*lot),
		answered: make(chan *offer), readBack: make(chan step), outcomes: make(chan outcome, maxOffers), errands: make(chan func(*planner)),
	}
	p.directory.Store(newDirectory(nil, 0))
	return p
}

// meet has the placer use the peers that are in the table now.
func (p *placer) meet() {
	p.directory.Store(newDirectory(p.table.Counted(), p.table.Size()))
	beat.Signal(p.surveyed)
}

// do returns once the placer has run a function, which may read the planner and its lots.
func (p *placer) do(ctx context.Context, errand func(*planner)) error {
	done := make(chan struct{})
	if !beat.Send(ctx, p.errands, func(pl *planner) { errand(pl); close(done) }) {
		return ctx.Err()
	}
	<-done
	return nil
}

func (o *offer) eachSpooled(do func(*spooled)) {
	for _, l := range o.lots {
		do(l.spooled)
	}
}

func (p *placer) run(ctx context.Context) error {
	var (
		deliveries sync.WaitGroup
		line       uplink
		tick       <-chan time.Time
		pl         = newPlanner(p.cfg.Root.Hosts, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	)
	defer deliveries.Wait()
	meet := func() {
		if d := p.directory.Load(); d != pl.directory {
			pl.meet(d, time.Now())
		}
	}
	for {
		select {
		case <-p.surveyed:
			meet()
		case lots := <-p.arrivals:
			meet()
			pl.add(lots, time.Now())
		case o := <-p.answered:
			pl.answered(o, time.Now())
		case s := <-p.readBack:
			pl.readBack(s, time.Now())
		case o := <-p.outcomes:
			pl.conclude(o, time.Now())
		case errand := <-p.errands:
			pl.now = time.Now()
			if errand(pl); len(pl.out.stored)+len(pl.out.settled)+len(pl.ready[backfill]) == 0 {
				continue
			}
		case <-tick:
			tick = nil
			waiting := p.endpoint.Waiting()
			line.observe(len(waiting) > 0, p.endpoint.Stats().Sent, time.Now())
			line.adjust(len(waiting) > 0, len(pl.awaitingUplink[backfill]) > 0, p.endpoint.Stats().Sent)
			pl.excuse(waiting, p.endpoint.Congested())
			for pr := range priorities {
				pl.press(pr, p.cramped[pr].Load() > 0)
			}
			if p.shuffler != nil {
				_, unstored := p.journal.durable.Load().count(&p.cfg)
				pl.yields = (unstored > 0 || pl.unstored[backfill] > 0) && !pl.pressed[backfill]
			}
			pl.tick(time.Now())
			p.report(pl.shortage())
		case <-ctx.Done():
			return ctx.Err()
		}
		speed, _ := p.endpoint.Load()
		do := pl.take(line.budget(speed, p.endpoint.Stats().Sent, time.Now()))
		for _, o := range do.offers {
			o.eachSpooled((*spooled).retain) // an offer may outlast its lots
			deliveries.Go(func() {
				defer o.eachSpooled((*spooled).release)
				beat.Send(ctx, p.outcomes, p.deliver(ctx, o))
			})
		}
		if len(do.stored) > 0 && p.shuffler != nil {
			p.shuffler.placed.Store(int64(time.Since(p.shuffler.started)))
		}
		for _, l := range do.stored {
			if l.countStored(); l.stray {
				p.shuffler.strays.Release(1)
			}
		}
		for _, l := range do.settled {
			l.countSettled()
		}
		for _, parcel := range do.news {
			beat.Signal(parcel.news)
		}
		if tick == nil && pl.busy() {
			tick = time.After(firstRest) // the shortest time that the planner waits
		}
	}
}

// report says why storing has stopped, if it has.
func (p *placer) report(stuck shortage) {
	p.vitals.update(func(v *vitals) { v.stuck = stuck })
	if stuck.state != "" {
		if p.warner.warn("waiting for peers to take an item", "why", stuck.advice); p.shuffler != nil {
			p.shuffler.excuse()
		}
	}
}
