package bridge

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// An owner and its deputy could agree that a shard's honest holders have failed, and leave its items to accomplices. So a
// lot is settled without a peer only if that peer's referee agrees: a third partner, chosen by the peer's ID, which has
// tried the peer itself. Each bridge is the referee of one machine's worth of peers, however large the network is.

// A ruling is what a referee has found of a peer, and its reply to a referral.
type ruling byte

const (
	// unknownPeer is not in the referee's table.
	unknownPeer ruling = iota
	// worksWell took a bundle, and passed its check.
	worksWell
	fails
)

const (
	// rulingLife lets one test answer every builder of a load. A peer that a bridge has passed over gets a trial as often.
	rulingLife = longestRest
	// refereeSeats is how many partners will test one peer: enough to step over a team, and two more that have failed.
	refereeSeats = 5
	// parallelSupplies bounds a builder's open offers to peers that were wrongly passed over.
	parallelSupplies = 16
)

// rulings remembers one for each peer. It is safe for concurrent use.
type rulings struct {
	mu      sync.Mutex
	entries map[transport.ID]*rulingEntry
}

type rulingEntry struct {
	ruling  ruling
	decided chan struct{}
	expires time.Time
}

// of returns the ruling on a peer, and calls decide if there is none. Callers that come meanwhile wait for it.
func (r *rulings) of(id transport.ID, decide func() ruling) ruling {
	r.mu.Lock()
	e := r.entries[id]
	first := e == nil || time.Now().After(e.expires)
	if first {
		if r.entries == nil {
			r.entries = map[transport.ID]*rulingEntry{}
		}
		e = &rulingEntry{decided: make(chan struct{}), expires: time.Now().Add(rulingLife)}
		r.entries[id] = e
	}
	if r.mu.Unlock(); first {
		e.ruling = decide()
		close(e.decided)
	}
	<-e.decided
	return e.ruling
}

// refereeOf returns the first usable partner outside a team, from a place that the peer's ID picks; or else this bridge.
func (s *shuffler) refereeOf(id transport.ID, t team) int {
	n := len(s.partners)
	for i := range n {
		if at := (int(uint64(id)%uint64(n)) + i) % n; at != t.owner && at != t.deputy && s.partners[at].usable() {
			return at
		}
	}
	return s.cfg.Self
}

// refer returns the referee's ruling on a peer that a team has passed over. Without one, this bridge tries the peer.
func (s *shuffler) refer(ctx context.Context, id transport.ID, t team) ruling {
	return s.referred.of(id, func() ruling {
		if referee := s.refereeOf(id, t); referee != s.cfg.Self {
			call, cancel := context.WithTimeout(ctx, partnerPatience/2)
			defer cancel()
			ask := transport.Ask{Body: binary.BigEndian.AppendUint64([]byte{byte(admit.TypeReferral)}, uint64(id)), Class: transport.Urgent, Limit: 1, Slow: true}
			for {
				reply, err := s.endpoint.Do(call, transport.Contact{Addr: s.cfg.Partners[referee]}, ask)
				if len(reply.Body) == 1 && (ruling(reply.Body[0]) == worksWell || ruling(reply.Body[0]) == fails) {
					return ruling(reply.Body[0])
				} else if !errors.Is(err, transport.ErrTimeout) && !errors.Is(err, transport.ErrBusy) || beat.Sleep(call, rand.N(minPatience)) != nil {
					break
				}
			}
		}
		return s.rule(ctx, id)
	})
}

// answerReferral takes the request after its type. The test outlasts its first caller, since others wait for it too.
func (s *shuffler) answerReferral(running context.Context, body []byte) transport.Response {
	if len(body) != idBytes {
		return transport.Response{}
	}
	id, n, found := binary.BigEndian.Uint64(body), uint64(len(s.partners)), unknownPeer
	if (uint64(s.cfg.Self)+n-id%n)%n < refereeSeats {
		found = s.rule(running, transport.ID(id))
	}
	return transport.Response{Body: []byte{byte(found)}, Class: transport.Urgent}
}

// rule tests a peer with a bundle of this bridge's range: that of the nearest shard, for which a tight disk has room too.
func (s *shuffler) rule(ctx context.Context, id transport.ID) ruling {
	peer, known := s.placer.directory.Load().find(id)
	if !known {
		return unknownPeer
	}
	return s.ruled.of(id, func() ruling {
		distance := func(block uint64) uint64 { return s.sharding.Point(s.sharding.Of(item.BundleKey(block))) ^ uint64(id) }
		nearest := s.cfg.From
		for block := nearest; block <= min(s.last(), s.cfg.From+uint64(s.sharding.Count())); block++ {
			if distance(block) < distance(nearest) {
				nearest = block
			}
		}
		bundle, err := newLane(s.Bridge, backfill, 0).load(ctx, nearest, func(key item.Key) bool { return key.Kind == item.Bundle })
		if err != nil {
			return unknownPeer
		}
		defer bundle[0].spooled.release()
		switch s.callPeer(ctx, bundle[0], func(rec *item.Record) verdict { return s.tryPeer(ctx, peer, rec) }) {
		case unchecked:
			return unknownPeer
		case passed:
			return worksWell
		}
		return fails
	})
}

// tryPeer offers a peer one record, and checks it if it signs. The bridge's own outage fails nobody.
func (b *Bridge) tryPeer(ctx context.Context, peer transport.Contact, rec *item.Record) (v verdict) {
	b.outlast(ctx, func() bool {
		result, err := b.offerTo(ctx, peer, admit.Batch{Lots: []admit.Lot{{Records: []*item.Record{rec}}}}, grace)
		if v = unreachable; err == nil && !result.Held[0] {
			return true
		} else if err == nil {
			v = b.check(ctx, peer, rec, func(time.Duration) {})
		}
		return !outcome{answer: answerFor(err), verdict: v}.unheard()
	})
	return v
}

// referStrangers passes over the absent peers that the deputy has no dealings with, and that fail their referees.
func (h *handover) referStrangers(ctx context.Context, hearings []hearing, opinions map[transport.ID]opinion) {
	for id, r := range h.referAbsent(ctx, hearings, func(id transport.ID) bool { o, asked := opinions[id]; return asked && o == 0 }) {
		if *r == fails {
			opinions[id] = passedOver
		}
	}
}

// referLaggards has lots that would now count wait for the peers that the deputy calls slow, and whose referees find them working.
func (h *handover) referLaggards(ctx context.Context, due []hearing, opinions map[transport.ID]opinion) {
	needy := make([]hearing, len(due))
	for i, c := range due {
		needy[i] = c.forStoring()
	}
	for id, r := range h.referAbsent(ctx, needy, func(id transport.ID) bool { return !opinions[id].is(passedOver) }) {
		if *r != fails {
			opinions[id] = opinions[id]&^lagging | pending
		}
	}
}

// referAbsent returns the rulings on some of the peers that lots lack.
func (h *handover) referAbsent(ctx context.Context, hearings []hearing, match func(transport.ID) bool) map[transport.ID]*ruling {
	var referrals sync.WaitGroup
	defer referrals.Wait()
	found := map[transport.ID]*ruling{}
	for _, c := range hearings {
		for _, peer := range c.absent {
			if match(peer.ID) && found[peer.ID] == nil {
				r := new(ruling)
				found[peer.ID] = r
				referrals.Go(func() { *r = h.refer(ctx, peer.ID, h.to) })
			}
		}
	}
	return found
}

// checkExcuses returns once every peer that some lots lack has failed its referee too, or has been offered them by this bridge.
// It waits for one that is slow or busy over that for up to patience.
func (h *handover) checkExcuses(ctx context.Context, due []hearing, patience time.Duration) {
	lacking := map[transport.Contact][]admit.Lot{}
	for _, c := range due {
		for _, peer := range c.absent {
			lacking[peer] = append(lacking[peer], c.offered())
		}
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	for peer, lots := range lacking {
		checks.Go(func() {
			if h.refer(ctx, peer.ID, h.to) != fails {
				h.outlast(ctx, func() bool { return !outcome{answer: h.supply(ctx, peer, lots, patience)}.unheard() })
			}
		})
	}
}

// supply offers a peer the lots that a team has kept from it, and keeps its receipt. Other builders may keep it busy with theirs.
func (s *shuffler) supply(ctx context.Context, peer transport.Contact, lots []admit.Lot, patience time.Duration) answer {
	for giveUp := time.Now().Add(patience); beat.Send(ctx, s.supplies, struct{}{}); {
		call, cancel := context.WithTimeout(ctx, patience)
		result, err := s.offerTo(call, peer, admit.Batch{Lots: lots}, maxPatience)
		cancel()
		if <-s.supplies; len(result.Receipt.Keys) > 0 {
			s.journal.record(ctx, entry{receipt: &result.Receipt})
			s.vitals.update(func(v *vitals) { v.returned += uint64(len(result.Receipt.Keys)) })
			s.warner.warn("placing items on a peer that partners have passed over", "peer", peer.Addr)
		}
		if pause := rand.N(2 * longestPause); answerFor(err) != tooBusy || time.Until(giveUp) < pause || beat.Sleep(ctx, pause) != nil {
			return answerFor(err)
		}
	}
	return failed
}
