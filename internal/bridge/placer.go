package bridge

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/item"
	"github.com/larchain/tracewell/internal/placement"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	// maxSeeds is how many copies are sent one by one, in search of a peer
	// that will pass them on, before the bridge sends all the rest itself.
	maxSeeds = 2

	// tickEvery is how often late offers are looked for, and retryEvery how
	// often lots that ran out of peers are planned again.
	tickEvery  = 250 * time.Millisecond
	retryEvery = time.Second
	// grace is how long such a lot waits for a peer that may recover.
	grace = 10 * time.Second
)

// reaches lists how many of the nearest peers a plan looks at, in turn.
var reaches = [...]int{2 * item.Copies, 16 * item.Copies}

// A placer decides which peers are offered which lots, and counts receipts.
// All of its state belongs to the goroutine of run.
type placer struct {
	*Bridge
	arrivals chan arrival
	answered chan *offer // have their receipts, and wait for a spot check
	outcomes chan outcome
	couriers sync.WaitGroup

	peers  map[transport.Contact]*peer
	hosts  map[netip.Prefix]*crowd // those that have lately had no time for the backfill
	ready  [priorities][]*peer     // have lots queued
	offers map[*offer]struct{}
	loads  [priorities]load
	// usual is a running mean of the time that an offer takes.
	usual    time.Duration
	throttle throttle
	window   window
	lull     lull
	lags     lags

	parked  []*lot
	retried time.Time
}

// An arrival is the lots of one wave.
type arrival struct {
	priority          priority
	bundles, locators []*lot
}

func newPlacer(b *Bridge) *placer {
	return &placer{
		Bridge: b, arrivals: make(chan arrival), answered: make(chan *offer), outcomes: make(chan outcome, 64),
		peers: map[transport.Contact]*peer{}, hosts: map[netip.Prefix]*crowd{}, offers: map[*offer]struct{}{},
		throttle: throttle{offers: firstOffers}, window: minWindow, lags: newLags(),
	}
}

func (pl *placer) run(ctx context.Context) error {
	defer pl.couriers.Wait()
	var tick <-chan time.Time
	for {
		select {
		case a := <-pl.arrivals:
			// The peers that are sent the bundles come first. By the time of
			// the others' turn, one offer can name those as sources too.
			pl.admit(ctx, a.priority, a.bundles)
			pl.admit(ctx, a.priority, a.locators)
		case o := <-pl.answered:
			pl.unload(o)
		case o := <-pl.outcomes:
			pl.conclude(ctx, o)
		case <-tick:
			tick = nil
			pl.markLate(ctx)
			pl.hurry()
			pl.wakeCrowds()
			pl.retry(ctx)
		case <-ctx.Done():
			return ctx.Err()
		}
		pl.dispatch(ctx)
		if tick == nil && len(pl.offers)+len(pl.parked)+len(pl.hosts) > 0 {
			tick = time.After(tickEvery)
		}
	}
}

// admit plans new lots. Their peers take turns in random order, so that bridges
// do not call on the same ones together, and a peer that stands in for a failed
// neighbour has often not had its turn yet.
func (pl *placer) admit(ctx context.Context, pr priority, lots []*lot) {
	before := len(pl.ready[pr])
	for _, t := range lots {
		pl.plan(ctx, t)
	}
	listed := pl.ready[pr][before:]
	rand.Shuffle(len(listed), func(i, j int) { listed[i], listed[j] = listed[j], listed[i] })
}

// plan counts a lot's receipts, and queues it for as many more peers as it needs.
func (pl *placer) plan(ctx context.Context, t *lot) {
	if t.settled {
		return
	}
	holders := len(t.hosts(sound))
	if holders >= Quorum {
		pl.countStored(ctx, t)
	}
	if holders >= item.Copies {
		if len(t.hosts(expected)) == 0 {
			pl.settle(ctx, t)
		}
		return
	}
	want := item.Copies
	seeding := t.fanOut && holders < maxSeeds && pl.lags.source(t, nil, time.Now()) == nil
	if seeding {
		want = holders + 1
	} else if !t.spread {
		pl.spread(t)
	}
	taken := t.hosts(sound | expected)
	if len(taken) >= want {
		return
	}
	s := pl.search(t, taken)
	if seeding && len(s.reliable) > 0 {
		i := max(slices.IndexFunc(s.reliable, func(p *peer) bool { return p.goodSource(time.Now()) }), 0)
		s.reliable, s.trials = s.reliable[i:i+1], nil
	}
	for _, p := range s.reliable {
		pl.enqueue(t, p, expected)
	}
	for _, p := range s.trials {
		pl.enqueue(t, p, unlikely)
	}
	if len(t.hosts(expected)) == 0 {
		pl.makeDo(ctx, t, s)
	}
}

// spread queues a lot for the reliable peers within its radius, however many
// are nearer. Left to repair, they would depend on those for their copies.
func (pl *placer) spread(t *lot) {
	t.spread = true
	now, radius := time.Now(), placement.Radius(pl.table.Len(), item.Copies)
	for _, c := range pl.table.Nearest(t.point, reaches[0]) {
		if t.point^uint64(c.ID) > radius {
			return
		}
		if p := pl.peer(c, now); !t.tried(c.ID) && p.reliable() && !pl.passes(t, p) {
			pl.enqueue(t, p, expected)
		}
	}
}

// A search is the peers that could take a lot, nearest first.
type search struct {
	// reliable has as many as the lot needs, on hosts of their own, or all that there are.
	reliable []*peer
	// These are the unreliable ones that were passed on the way.
	trials, doubted []*peer
	mayRecover      bool
}

// search goes back to the peers that had no room for a lot only for want of
// others. Any receipt makes those reliable again, so it would circle among them.
func (pl *placer) search(t *lot, taken []netip.Prefix) search {
	s := pl.searchUntried(t, taken)
	if len(taken)+len(s.reliable) < item.Copies && t.forget(noRoom) {
		return pl.searchUntried(t, taken)
	}
	return s
}

func (pl *placer) searchUntried(t *lot, taken []netip.Prefix) (s search) {
	now, seen := time.Now(), 0
	for _, reach := range reaches {
		nearest := pl.table.Nearest(t.point, reach)
		for _, c := range nearest[min(seen, len(nearest)):] {
			if t.tried(c.ID) || slices.Contains(taken, pl.table.Host(c)) {
				continue
			}
			switch p := pl.peer(c, now); {
			case p.reliable() && !pl.passes(t, p):
				if s.reliable, taken = append(s.reliable, p), append(taken, p.host); len(taken) == item.Copies {
					return s
				}
			case p.dueTrial(now) && (!p.owesBundle(t.priority) || t.records[0].Key.Kind == item.Bundle):
				s.trials = append(s.trials, p)
			case (p.doubted || p.dueTrial(now)) && p.late == 0:
				s.doubted = append(s.doubted, p)
			default:
				s.mayRecover = s.mayRecover || p.mayRecover()
			}
		}
		seen = reach
	}
	return s
}

func (pl *placer) peer(c transport.Contact, now time.Time) *peer {
	p := pl.peers[c]
	if p == nil {
		if len(pl.peers) > 2*pl.table.Len() {
			maps.DeleteFunc(pl.peers, func(_ transport.Contact, p *peer) bool { return p.idle() && now.Sub(p.used) > forgetAfter })
		}
		p = &peer{Contact: c, host: pl.table.Host(c)}
		pl.peers[c] = p
	}
	p.used = now
	return p
}

// makeDo deals with a lot that has fewer than eight sound copies, and no
// reliable peer left to try. Only now do the receipts of doubted peers count.
func (pl *placer) makeDo(ctx context.Context, t *lot, s search) {
	if t.short.IsZero() {
		t.short = time.Now()
	}
	hope := s.mayRecover || slices.ContainsFunc(t.placings, func(p placing) bool { return p.stage == unlikely && p.peer.mayRecover() })
	if !hope || time.Since(t.short) >= grace {
		signed := t.hosts(sound | doubtful)
		if len(signed) >= Quorum && !pl.crowdedOut(t) {
			pl.countStored(ctx, t)
			pl.settle(ctx, t)
			return
		}
		for _, p := range s.doubted {
			if len(signed) < item.Copies && !slices.Contains(signed, p.host) {
				signed = append(signed, p.host)
				pl.enqueue(t, p, unlikely)
			}
		}
	}
	if !t.parked {
		t.parked, pl.parked = true, append(pl.parked, t)
	}
}

// crowdedOut reports whether only doubted peers have signed for a lot while
// others have no room for it. Liars are sent little, so theirs are the last disks to fill.
func (pl *placer) crowdedOut(t *lot) bool {
	return len(t.hosts(sound)) == 0 && slices.ContainsFunc(pl.table.Nearest(t.point, reaches[len(reaches)-1]), func(c transport.Contact) bool {
		return pl.peers[c] != nil && pl.peers[c].full
	})
}

// retry plans the parked lots again. Those that have waited long go back to
// the peers that declined them, whose duties may have changed; and if they are
// crowded out, to the doubted ones, which may pass a spot check by now.
func (pl *placer) retry(ctx context.Context) {
	if time.Since(pl.retried) < retryEvery {
		return
	}
	lots := pl.parked
	pl.parked = nil
	for _, t := range lots {
		if !t.stored && time.Since(t.short) > 2*grace {
			pl.warner.warn("waiting for more peers to take an item", "item", t.records[0].Key,
				"hosts", len(t.hosts(sound|doubtful)), "needed", Quorum, "peers_known", pl.table.Len())
			again := declined
			if pl.crowdedOut(t) {
				again |= doubtful
			}
			t.forget(again)
			t.short = time.Now().Add(-grace)
		}
		t.parked = false
		pl.plan(ctx, t)
	}
	pl.retried = time.Now()
}

func (pl *placer) countStored(ctx context.Context, t *lot) {
	if t.stored {
		return
	}
	t.stored = true
	for _, b := range t.blocks {
		if b.unstored--; b.unstored == 0 {
			pl.journal.record(ctx, entry{stored: b.number})
		}
	}
}

func (pl *placer) settle(ctx context.Context, t *lot) {
	t.settled = true
	t.memory.Release(t.weight)
	for _, b := range t.blocks {
		if b.unsettled--; b.unsettled == 0 {
			pl.journal.record(ctx, entry{settled: b.number})
		}
	}
}
