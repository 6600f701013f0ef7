package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/admit"
	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// Each priority may have maxOffers open, and offersPerPeer with one peer.
	maxOffers     = 256
	offersPerPeer = 2
	// An offer is late after lateFactor times the usual time, and at least
	// minPatience, in which a peer can give up on a source and fall back. Its
	// lots then go to others too, but its receipt still counts.
	minPatience = 4 * time.Second
	lateFactor  = 4
	// A backfill waits longer for a peer that has not failed before. Each lot
	// that goes past it leaves a hole in a shard, and holes cost repair far more
	// than whole shards do.
	longPatience = 20 * time.Second
	// checkOneIn is how often a vetted peer's receipt is spot-checked.
	checkOneIn = 16
)

// An offer is one batch on its way to one peer.
type offer struct {
	peer     *peer
	priority priority
	lots     []*lot
	size     int // of the lots
	began    time.Time
	// patient says that the peer is worth a long wait.
	patient, late bool
	// first says that it is a backfill's, to a peer that has yet to pass or fail.
	first bool
	// load is zero once the offer no longer keeps others from being opened.
	load load
}

func (pl *placer) enqueue(t *lot, p *peer, s stage) {
	t.move(p, s)
	p.queues[t.priority] = append(p.queues[t.priority], t)
	pl.list(p, t.priority)
}

func (pl *placer) list(p *peer, pr priority) {
	if !p.listed[pr] && len(p.queues[pr]) > 0 && p.open[pr] < offersPerPeer {
		p.listed[pr], pl.ready[pr] = true, append(pl.ready[pr], p)
	}
}

// dispatch opens offers to the peers that have waited longest. Lots pile up at
// a peer meanwhile, so the busier the bridge is, the larger its batches are.
func (pl *placer) dispatch(ctx context.Context) {
	pl.ready[backfill] = append(pl.ready[backfill], pl.lull.release()...)
	for pr := range priorities {
		for len(pl.ready[pr]) > 0 && pl.hasRoom(pr) {
			p := pl.ready[pr][0]
			pl.ready[pr] = pl.ready[pr][1:]
			if c := pl.hosts[p.host]; pr == backfill && (pl.lull.holds(p) || c != nil && !c.lets(p)) {
				continue
			}
			p.listed[pr] = false
			pl.open(ctx, p, pr)
			pl.list(p, pr)
		}
	}
}

func (pl *placer) hasRoom(pr priority) bool {
	l := pl.loads[pr]
	return l.offers < maxOffers && (pr == urgent || l.fullOffers() < pl.throttle.limit() && l.direct < int(pl.window))
}

// unload makes room for other offers, once one is answered or slow.
func (pl *placer) unload(o *offer) {
	if o.priority == backfill {
		pl.window.observe(o.load.direct, time.Since(o.began))
	}
	pl.loads[o.priority].add(o.load, -1)
	o.load = load{}
}

// open offers a peer as much of its queue as fits a batch.
func (pl *placer) open(ctx context.Context, p *peer, pr priority) {
	var (
		o       = &offer{peer: p, priority: pr, began: time.Now(), patient: pr == backfill && p.strikes == 0, load: load{offers: 1}}
		batch   = admit.Batch{Urgent: pr == urgent}
		sources []*peer
		keys    int
	)
	p.queues[pr] = slices.DeleteFunc(p.queues[pr], func(t *lot) bool { return t.settled })
	for _, t := range p.queues[pr] {
		keys += len(t.records)
		if len(o.lots) > 0 && (keys > admit.MaxKeys || o.size+t.size > admit.BatchBytes || len(sources) == admit.MaxSources) {
			break
		}
		next := admit.Lot{Records: t.records}
		if source := pl.lags.source(t, sources, o.began); source != nil {
			if next.Source = source.Contact; !slices.Contains(sources, source) {
				sources = append(sources, source)
			}
		} else {
			o.load.direct += t.size
		}
		o.size += t.size
		o.lots, batch.Lots = append(o.lots, t), append(batch.Lots, next)
	}
	if len(o.lots) == 0 {
		return
	}
	p.queues[pr] = slices.Delete(p.queues[pr], 0, len(o.lots))
	o.load.size = o.size
	p.open[pr]++
	if o.first = o.patient && !p.vetted; o.first {
		pl.lull.firsts++
	}
	pl.loads[pr].add(o.load, +1)
	pl.offers[o] = struct{}{}
	check := p.vetted && rand.IntN(checkOneIn) == 0 || !p.vetted && !o.began.Before(p.restUntil)
	untimed := p.onBundle != passed
	awaitsBundle := untimed && p.vetted
	pl.couriers.Go(func() {
		result := pl.deliver(ctx, p.Contact, batch)
		rec := result.sample(batch, untimed)
		result.ofBundle = rec != nil && rec.Key.Kind == item.Bundle
		if check && rec != nil || awaitsBundle && result.ofBundle {
			select {
			case pl.answered <- o:
				result.verdict = pl.check(ctx, p.Contact, rec)
			case <-ctx.Done():
			}
		}
		select {
		case pl.outcomes <- outcome{o, result}:
		case <-ctx.Done():
		}
	})
}

func (pl *placer) markLate(ctx context.Context) {
	patience := max(minPatience, lateFactor*pl.usual)
	for o := range pl.offers {
		age := time.Since(o.began)
		if age >= patience {
			pl.unload(o)
		}
		if o.late || age < patience || o.patient && age < longPatience {
			continue
		}
		o.late = true
		o.peer.late++
		pl.withdraw(ctx, o.peer)
		for _, t := range o.lots {
			t.move(o.peer, unlikely)
			pl.plan(ctx, t)
		}
	}
}

// withdraw finds other peers for the lots that are queued at an unreliable one.
func (pl *placer) withdraw(ctx context.Context, p *peer) {
	lots := slices.Concat(p.queues[:]...)
	p.queues = [priorities][]*lot{}
	for _, t := range lots {
		t.move(p, 0)
		pl.plan(ctx, t)
	}
}

// An outcome is how an offer ended.
type outcome struct {
	*offer
	delivery
}

func (pl *placer) conclude(ctx context.Context, o outcome) {
	p, now := o.peer, time.Now()
	delete(pl.offers, o.offer)
	p.open[o.priority]--
	pl.unload(o.offer)
	if o.first {
		pl.lull.firsts--
	}
	if o.late {
		p.late--
	}
	if o.priority == backfill {
		if o.busy() {
			pl.observe(p, slowestReaction)
		} else if o.Reaction > 0 {
			pl.observe(p, delay(o.Reaction, o.took, o.size))
		}
		if pl.postpone(ctx, o, now) {
			return
		}
	}
	wasReliable := p.strikes == 0
	p.full = errors.Is(o.err, admit.ErrFull) || slices.Contains(o.Held, false)
	pl.judge(o, now)
	if wasReliable && p.strikes > 0 || o.err != nil {
		pl.withdraw(ctx, p)
	}
	for i, t := range o.lots {
		switch {
		case errors.Is(o.err, admit.ErrFull):
			t.move(p, noRoom)
		case o.err != nil:
			t.move(p, 0)
		case !o.Held[i]:
			t.move(p, declined)
		case p.vetted:
			t.move(p, sound)
		default:
			t.move(p, doubtful)
		}
		pl.plan(ctx, t)
	}
	pl.list(p, o.priority)
}

// observe notes the queues that a backfill's offer met at a peer.
func (pl *placer) observe(p *peer, queue time.Duration) {
	pl.throttle.observe(queue)
	pl.lags.observe(p.host, queue)
}

// judge updates what the placer thinks of a peer, and of the sources that it used.
func (pl *placer) judge(o outcome, now time.Time) {
	p := o.peer
	for _, c := range o.Poor {
		pl.peer(c, now).letDown(now)
	}
	if o.ofBundle && o.verdict != unchecked {
		p.onBundle = o.verdict
	}
	switch {
	case o.err != nil:
		p.doubted = false
		p.strike(now)
		if errors.Is(o.err, transport.ErrWrongPeer) {
			pl.table.Remove(p.Contact)
		}
		return
	case o.verdict == unanswered, o.verdict == tooSlow, o.verdict == refuted:
		p.vetted, p.doubted = false, true
		if p.strike(now); o.verdict == refuted {
			p.restUntil = now.Add(maxDoubtedRest)
		}
		return
	case o.verdict == passed && !p.owesBundle(o.priority):
		p.vetted, p.doubted = true, false
	case !p.vetted:
		return
	}
	p.strikes = 0
	// A late answer counts for no more than patience, so that a few slow peers
	// cannot stretch it, and a network that is slow all over still does.
	pl.usual += (min(now.Sub(o.began), max(minPatience, lateFactor*pl.usual)) - pl.usual) / 32
}
