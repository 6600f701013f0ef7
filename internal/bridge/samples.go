package bridge

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/audit"
)

// These are all the calls that a builder makes to its owners' peers. Their number follows its parcels and items, and not the peers.
const (
	// An owner's samples have passed once those that came back lead the refuted ones by passLead,
	// and it is dropped once they trail by failLead. One round takes maxSamples at most.
	passLead, failLead, maxSamples = 2, 3, 6
	// strangerTries is how often a peer is tried that does not answer in time. The first packet on a new path may take seconds.
	strangerTries = 2
	// A builder may examine firstExams signers, and one more for each itemsPerExam items.
	firstExams, itemsPerExam = 256, 256
)

// A trial is Wald's sequential test of a partner: the samples that have borne it out, less those that have refuted it.
type trial int

func (t trial) passed() bool { return t >= passLead }

// run takes samples until the partner has passed, or the round is over, or there is none to take. It returns
// [errFalse] if the partner has failed. A sample whose peer does not answer says nothing of the partner.
func (t *trial) run(sample func() verdict) error {
	for i := 0; i < maxSamples && !t.passed(); i++ {
		switch sample() {
		case unchecked:
			return nil
		case passed:
			*t++
		case refuted:
			if *t--; *t <= -failLead {
				return errFalse
			}
		}
	}
	return nil
}

// sample reports whether some lots may count as stored. Only refutations carry over from other lots' samples.
func (h *handover) sample(ctx context.Context, due []hearing, opinions map[transport.ID]opinion) (borneOut bool, err error) {
	h.signersTrial, h.excusesTrial = min(h.signersTrial, 0), min(h.excusesTrial, 0)
	t := h.turnout
	if excused, err := h.sampleExcuses(ctx, due, opinions, &t); !excused {
		return false, err
	}
	if err = h.sampleSigners(ctx, due); h.signersTrial.passed() {
		h.turnout = t
	}
	return h.signersTrial.passed(), err
}

// A turnout counts the places of some lots, and those that had not signed when the lots were counted. It runs on
// through a parcel, or the few lots whose cores happen to be on slow machines would each wait for those.
type turnout struct{ places, passedOver, core, absentCore, laggingCore int }

// sampleSigners reads random items back from random signers. That finds out an owner whose deputy lies too.
func (h *handover) sampleSigners(ctx context.Context, hearings []hearing) error {
	return h.signersTrial.run(func() verdict {
		it, from := h.draw(hearings)
		if from == nil {
			return unchecked
		}
		v := h.callPeer(ctx, it, func(rec *item.Record) verdict { return h.readBack(ctx, from.Contact, rec) })
		if from.refuted = v == refuted; v == refuted || v == unreachable && !h.cutOff(ctx) {
			from.proof = noProof
			h.lapse(ctx, from.Contact)
		}
		return v
	})
}

// sampleExcuses reports whether the places that have not signed may be done without. If they are most of all, or of
// the inner core, it offers items to random ones that the deputy has passed over. That finds out a team which leaves everything
// to accomplices who pass every check. No offer can refute that a peer is slow, so at most half of the core may lag.
func (h *handover) sampleExcuses(ctx context.Context, hearings []hearing, opinions map[transport.ID]opinion, t *turnout) (excused bool, err error) {
	var (
		peers []transport.Contact // each may refute once, or one honest mistake would fail a team
		items = map[transport.Contact]held{}
	)
	for _, c := range hearings {
		t.places, t.core = t.places+c.places, t.core+c.corePlaces
		for _, peer := range c.absent {
			if c.inCore(peer) {
				t.absentCore++
			}
			if opinions[peer.ID].is(passedOver) {
				if t.passedOver++; items[peer].record == nil && !slices.Contains(h.refuters, peer) {
					peers, items[peer] = append(peers, peer), c.held(0)
				}
			} else if c.inCore(peer) {
				t.laggingCore++
			}
		}
	}
	switch {
	case 2*t.laggingCore > t.core:
		return false, nil
	case len(peers)+len(h.refuters) == 0, 2*t.passedOver <= t.places && 2*t.absentCore <= t.core:
		return true, nil
	}
	if err = h.excusesTrial.run(func() verdict {
		if len(peers) == 0 {
			return unchecked
		}
		i := rand.IntN(len(peers))
		v := h.callPeer(ctx, items[peers[i]], func(rec *item.Record) verdict { return h.refuteExcuse(ctx, peers[i], rec) })
		if v == refuted {
			h.refuters = append(h.refuters, peers[i])
			peers = slices.Delete(peers, i, i+1)
		}
		return v
	}); err != nil {
		h.partners[h.to.deputy].dropped.Store(true)
	}
	return h.excusesTrial.passed(), err
}

// refuteExcuse returns refuted if a peer takes an item and passes its check, and otherwise passed.
func (b *Bridge) refuteExcuse(ctx context.Context, peer transport.Contact, rec *item.Record) verdict {
	if b.tryPeer(ctx, peer, rec) == passed {
		return refuted
	}
	return passed
}

// draw returns a random item and a signer of it that counts, or nil. Each lot is as likely as any other.
func (h *handover) draw(hearings []hearing) (held, *signer) {
	for _, i := range rand.Perm(len(hearings)) {
		c := hearings[i]
		at := rand.IntN(len(c.records))
		for _, j := range rand.Perm(len(c.signed[at])) {
			if s := h.signers[c.signed[at][j]]; c.near(s) && c.counts(s) {
				return c.held(at), s
			}
		}
	}
	return held{}, nil
}

// readBack is the first step of [Bridge.check] alone.
func (b *Bridge) readBack(ctx context.Context, from transport.Contact, rec *item.Record) verdict {
	spot, err := audit.DrawSpot(b.log, rec)
	if err == nil {
		err = spot.Check(ctx, b.stranger, from)
	}
	switch {
	case audit.Delivered(err):
		return passed
	case errors.Is(err, audit.ErrRefuted):
		return refuted
	}
	return unreachable
}

// callPeer makes a check of an item in its turn, and again if that decides nothing.
func (s *shuffler) callPeer(ctx context.Context, it held, check func(*item.Record) verdict) (v verdict) {
	if !beat.Send(ctx, s.checks, struct{}{}) {
		return unchecked
	}
	defer func() { <-s.checks }()
	rec, err := it.load()
	for try := 0; try < strangerTries && err == nil && v != passed && v != refuted; try++ {
		v = check(rec)
	}
	return v
}

// examine checks the signers that have lapsed or with which the deputy has no dealings, for the lots that need them, as far as the
// allowance goes. It returns the signers that may yet count: those of which the deputy will soon know more.
func (h *handover) examine(ctx context.Context, hearings []hearing, opinions map[transport.ID]opinion) (doubted map[*signer]bool) {
	doubted = map[*signer]bool{}
	due := map[*signer]held{}
	for _, c := range hearings {
		if c.hosts(h.signers, c.counts) >= item.Quorum {
			continue
		}
		for s := range c.uncounted(h.signers) {
			o, needed := opinions[s.ID], proofFor(c.records[0].Key)
			if s.proof = max(s.proof, h.proofOf(s.Contact)); s.proof >= needed || o.is(passedOver) && o.proof() == noProof {
				continue
			} else if o.is(pending) && s.by != h.to.deputy && !h.lapsed(s.Contact) {
				doubted[s] = true
				continue
			}
			if it, ok := due[s]; !ok || needed > proofFor(it.record.Key) {
				due[s] = c.held(slices.IndexFunc(c.signed, func(list []uint16) bool {
					return slices.ContainsFunc(list, func(i uint16) bool { return h.signers[i] == s })
				}))
			}
		}
	}
	var exams sync.WaitGroup
	defer exams.Wait()
	for s, it := range due {
		exams.Go(func() {
			// Parcels come back together, and share most of their signers.
			needed := proofFor(it.record.Key)
			v, _, _ := h.checking.Do(fmt.Sprint(s.Contact, needed), func() (any, error) { return h.examineOne(ctx, s.Contact, it), nil })
			if v == passed {
				s.proof = needed
			} else if v != unchecked {
				s.refuted = true
			}
		})
	}
	return doubted
}

func (s *shuffler) proofOf(c transport.Contact) proof {
	shown, _ := s.proofs.Load(c)
	had, _ := shown.(proof)
	return had
}

// lapse forgets what a signer has shown, so that this bridge's own offers check it afresh too.
func (s *shuffler) lapse(ctx context.Context, c transport.Contact) {
	s.proofs.Store(c, noProof)
	_ = s.placer.do(ctx, func(pl *planner) { // it fails only when the run ends
		if p := pl.peers[c]; p != nil {
			p.proof = noProof
		}
	})
}

// lapsed reports whether a signer has failed a sample, and has not been examined since. No partner's word makes up for that.
func (s *shuffler) lapsed(c transport.Contact) bool {
	shown, tried := s.proofs.Load(c)
	return tried && shown == noProof
}

// examineOne makes all of a signer's check, and remembers a pass.
func (s *shuffler) examineOne(ctx context.Context, c transport.Contact, it held) verdict {
	if s.allowance.Add(-itemsPerExam) < 0 {
		s.allowance.Add(itemsPerExam)
		return unchecked
	}
	v := s.callPeer(ctx, it, func(rec *item.Record) verdict { return s.check(ctx, c, rec, func(time.Duration) {}) })
	if v == passed {
		s.proofs.Store(c, max(s.proofOf(c), proofFor(it.record.Key)))
	}
	return v
}
