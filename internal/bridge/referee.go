package bridge

import (
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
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
	// worksSlowly has passed its check too, and was then late with a batch.
	worksSlowly
	// failsOnThisLine has failed while the referee's own line may have held it up. Partners are told unknownPeer, and test it themselves.
	failsOnThisLine
)

const (
	// rulingLife lets one test answer every builder of a load. A peer that a bridge has passed over gets a trial as often.
	rulingLife = longestRest
	// refereeSeats is how many partners will test one peer: enough to step over a team, and two more that have failed.
	refereeSeats = 5
	// parallelSupplies bounds a builder's open offers to peers that were wrongly passed over.
	parallelSupplies = 16
	// parallelTimings bounds the batches that a referee has in hand.
	parallelTimings = 8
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

// known returns the ruling on a peer, if there is one by now.
func (r *rulings) known(id transport.ID) (ruling, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if e := r.entries[id]; e != nil && !time.Now().After(e.expires) {
		select {
		case <-e.decided:
			return e.ruling, true
		default:
		}
	}
	return unknownPeer, false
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
	r := s.referred.of(id, func() ruling {
		if referee := s.refereeOf(id, t); referee != s.cfg.Self {
			call, cancel := context.WithTimeout(ctx, partnerPatience/2)
			defer cancel()
			ask := transport.Ask{Body: binary.BigEndian.AppendUint64([]byte{byte(admit.TypeReferral)}, uint64(id)), Class: transport.Urgent, Limit: 1, Slow: true}
			for {
				reply, err := s.endpoint.Do(call, transport.Contact{Addr: s.cfg.Partners[referee]}, ask)
				if len(reply.Body) == 1 && worksWell <= ruling(reply.Body[0]) && ruling(reply.Body[0]) <= worksSlowly {
					return ruling(reply.Body[0])
				} else if !errors.Is(err, transport.ErrTimeout) && !errors.Is(err, transport.ErrBusy) || beat.Sleep(call, rand.N(minPatience)) != nil {
					break
				}
			}
		}
		if own := s.rule(ctx, id); own != failsOnThisLine {
			return own
		}
		return fails // a lone bridge would go past it too
	})
	return s.late.amend(id, r)
}

// referUntilLate is refer for a caller to whom worksSlowly is of use. It returns that as soon as this bridge has found
// the peer late, since a referee's test waits for the same full line. The referral goes on, for later callers.
func (s *shuffler) referUntilLate(ctx context.Context, id transport.ID, t team) ruling {
	if r, decided := s.referred.known(id); decided {
		return s.late.amend(id, r)
	}
	ruled := make(chan ruling, 1)
	s.tasks.Go(func() { ruled <- s.refer(ctx, id, t) })
	select {
	case r := <-ruled:
		return r
	case <-s.late.found(id):
		return worksSlowly
	}
}

// answerReferral takes the request after its type. The test outlasts its first caller, since others wait for it too.
func (s *shuffler) answerReferral(running context.Context, body []byte) transport.Response {
	if len(body) != idBytes {
		return transport.Response{}
	}
	id, n, found := binary.BigEndian.Uint64(body), uint64(len(s.partners)), unknownPeer
	if (uint64(s.cfg.Self)+n-id%n)%n < refereeSeats {
		if found = s.rule(running, transport.ID(id)); found == failsOnThisLine {
			found = unknownPeer
		}
	}
	return transport.Response{Body: []byte{byte(found)}, Class: transport.Urgent}
}

// referStrangers passes over the absent peers that the deputy has had no dealings with, and that fail their referees.
// It may never have any: a shard at the edge of a team's stretch has peers of its own.
func (h *handover) referStrangers(ctx context.Context, hearings []hearing, opinions map[transport.ID]opinion) {
	var held []hearing
	for _, c := range hearings {
		if h.final {
			held = append(held, c)
		} else if !c.counted && !c.early() {
			held = append(held, c.forStoring())
		}
	}
	for id, r := range h.referAbsent(ctx, held, func(id transport.ID) bool { o, asked := opinions[id]; return asked && o&^pending == 0 }) {
		if *r == fails {
			opinions[id] = passedOver
		}
	}
}

// referLaggards takes lots that would now count, and returns those that must wait for a peer which only the team calls slow.
func (h *handover) referLaggards(ctx context.Context, due []hearing, opinions map[transport.ID]opinion) (waiting map[*claim]bool) {
	needy := make([]hearing, len(due))
	for i, c := range due {
		needy[i] = c.forStoring()
	}
	found := h.referAbsent(ctx, needy, func(id transport.ID) bool { return !opinions[id].is(passedOver) })
	waiting = map[*claim]bool{}
	for _, c := range needy {
		waiting[c.claim] = slices.ContainsFunc(c.absent, func(peer transport.Contact) bool {
			return found[peer.ID] != nil && !c.storesWithout(*found[peer.ID])
		})
	}
	return waiting
}

// storesWithout reports whether a ruling lets the lot be stored without a place. A lone bridge does not wait for a late peer in the core either.
// But in a heavy load most are late, so that is no reason to count hosts that have no place.
func (c hearing) storesWithout(r ruling) bool { return r == fails || r == worksSlowly && c.quorate }

func (hearing) settlesWithout(r ruling) bool { return r == fails }

// referAbsent returns the rulings on some of the peers that lots lack.
func (h *handover) referAbsent(ctx context.Context, hearings []hearing, match func(transport.ID) bool) map[transport.ID]*ruling {
	var referrals sync.WaitGroup
	defer referrals.Wait()
	found, refer := map[transport.ID]*ruling{}, h.referUntilLate
	if h.final { // what is left may go to the deputy, so there is no next round in which to learn that a peer fails
		refer = h.refer
	}
	for _, c := range hearings {
		for _, peer := range c.absent {
			if match(peer.ID) && found[peer.ID] == nil {
				r := new(ruling)
				found[peer.ID] = r
				referrals.Go(func() { *r = refer(ctx, peer.ID, h.to) })
			}
		}
	}
	return found
}

// checkExcuses returns once every peer that some lots lack has a ruling that excuses it, or has been offered them by this bridge.
// It waits for one that is slow or busy over that for up to patience.
func (h *handover) checkExcuses(ctx context.Context, due []hearing, excuses func(hearing, ruling) bool, patience time.Duration) {
	lacking := map[transport.Contact][]hearing{}
	for _, c := range due {
		for _, peer := range c.absent {
			lacking[peer] = append(lacking[peer], c)
		}
	}
	var checks sync.WaitGroup
	defer checks.Wait()
	for peer, hearings := range lacking {
		checks.Go(func() {
			var lots []admit.Lot
			refer := h.referUntilLate
			if slices.ContainsFunc(hearings, func(c hearing) bool { return !excuses(c, worksSlowly) }) {
				refer = h.refer
			}
			r := refer(ctx, peer.ID, h.to)
			for _, c := range hearings {
				if !excuses(c, r) {
					lots = append(lots, c.offered())
				}
			}
			if len(lots) > 0 {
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
