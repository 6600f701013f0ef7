package bridge

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

const (
	// partnerPatience is how long a parcel is waited for while nothing else is
	// stored. Machines start apart and differ in speed, so no partner is late while some work.
	partnerPatience = 3 * time.Minute
	// longestPatience is how long it is waited for at most, with no headway.
	longestPatience = 4 * partnerPatience
	// A bridge asks again for all its parcels together so many times a second, if their owners are silent. An
	// owner that has one in hand calls back, and is asked [seldom] times less often, in case it has started again since.
	repeatedAsks, seldom = 50, 10
)

var (
	errUnusable   = errors.New("it has failed before")
	errUnanswered = errors.New("it has kept a parcel waiting too long")
	errSilent     = errors.New("it does not answer")
	errFalse      = errors.New("its samples have failed")
)

// A handover is one parcel's stay with one owner.
type handover struct {
	*shuffler
	*parcel
	to  team
	out *admit.Parcel

	// inHand says that the owner has answered for this ticket, reported that it has ever brought receipts, and final that it has no more.
	inHand, reported, final bool
	// fresh says that its last answer had a new receipt for some item.
	fresh bool
	// dragged says that a fetch has shrunk the [outbox]. One owner that keeps failing does so only once for a parcel.
	dragged bool
	// silent and deputySilent are since when those have failed to answer, or zero.
	silent, deputySilent time.Time
	// advanced is when a lot was last stored or settled.
	advanced time.Time

	signersTrial, excusesTrial trial
	turnout                    turnout
	// refuters are the peers that the deputy has passed over, and that have taken a sample.
	refuters []transport.Contact
}

// handOver has an owner place a parcel's lots, and returns once it can do no more for those that are left.
func (s *shuffler) handOver(ctx context.Context, p *parcel, to team) {
	if len(p.claims) == 0 {
		return
	}
	s.parcels.Add(1)
	defer s.parcels.Add(-1)
	h := &handover{shuffler: s, parcel: p, to: to, advanced: time.Now()}
	h.wrap()
	defer func() { h.out.Close() }()
	err := h.run(ctx)
	for _, c := range p.claims {
		s.vitals.update(func(v *vitals) { v.returned += uint64(len(c.records)) })
	}
	if err == nil || ctx.Err() != nil || errors.Is(err, errUnusable) {
		return
	}
	mark := &s.partners[to.owner].dropped
	if errors.Is(err, errSilent) {
		mark = &s.partners[to.owner].absent
	}
	if !mark.Swap(true) {
		s.warner.warn("placing a partner's share without it", "partner", s.cfg.Partners[to.owner], "err", err)
	}
}

// wrap serves the lots that are left under a new ticket.
func (h *handover) wrap() {
	lots := make([]admit.Lot, len(h.claims))
	for i, c := range h.claims {
		lots[i] = c.offered()
	}
	h.out, h.inHand = h.sender.Wrap(h.endpoint, h.cfg.Partners[h.to.owner], lots), false
}

// run returns an error if the owner should be handed nothing more.
func (h *handover) run(ctx context.Context) error {
	var left outlook
	count := func(times int64) {
		if left.overdue() {
			h.overdue.Add(times)
		}
	}
	defer count(-1)
	for backoff := time.Duration(1); ; {
		pause := time.Second + time.Duration(h.parcels.Load())*time.Second/repeatedAsks
		answered, err := h.poll(ctx)
		if err != nil {
			return err
		}
		if h.reported && answered {
			found, err := h.judge(ctx)
			count(-1)
			left = found
			if count(+1); err != nil || len(h.claims) == 0 || h.final && left.hopeless() {
				return err
			} else if h.want() && h.fresh && !h.final {
				continue
			}
		} else if h.inHand && time.Since(h.started)-time.Duration(h.answered.Load()) > partnerPatience/3 {
			_, _ = h.inquire(ctx, h.to.deputy, nil) // or it might exit just before it is needed
		}
		switch {
		case !answered:
		case left.overdue(): // blocks wait for it, so it has a share of the asks whatever other parcels are out
			pause = min(pause*backoff, time.Second+time.Duration(h.overdue.Load())*time.Second*seldom/repeatedAsks)
			backoff = min(2*backoff, seldom)
		case h.final:
			pause, backoff = pause*backoff, min(2*backoff, seldom)
		case h.inHand:
			pause *= seldom
		}
		for due := time.Now().Add(pause/2 + rand.N(pause)); time.Now().Before(due); {
			patience := h.patience(left.awaitsSlow() || h.reported && !h.final && !left.unstored)
			if patience <= 0 {
				return h.blame()
			}
			select {
			case <-h.out.Ready:
				due = time.Time{}
			case <-time.After(min(time.Until(due), patience)):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
}

// want has the owner told of the lots that it has a quorum for and that do not count, and reports whether there are any.
func (h *handover) want() bool {
	var shards []item.Shard
	for _, c := range h.claims {
		if shard := h.sharding.Of(c.records[0].Key); !c.counted && !c.early() && !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	h.out.Want(shards)
	return len(shards) > 0
}

// blame returns the owner's fault in a parcel that has waited too long, if it is sure to have one.
func (h *handover) blame() error {
	switch {
	case !h.silent.IsZero():
		return errSilent
	case !h.reported:
		return errUnanswered
	}
	return nil
}

// poll takes the owner's news, and reports whether it has answered.
func (h *handover) poll(ctx context.Context) (answered bool, err error) {
	switch {
	case h.partners[h.to.owner].dropped.Load(), !h.final && h.partners[h.to.owner].absent.Load():
		return false, errUnusable
	case h.final:
		return true, nil
	}
	call := h.announce
	if h.inHand { // it waits for no turn, since an answer is not kept for long
		call = h.ask
	}
	receipts, final, err := call(ctx)
	switch h.fresh = false; {
	case err == nil:
		if !h.reported {
			h.advance()
		}
		h.inHand, h.reported, h.final = true, true, final
		h.absorb(ctx, receipts)
	case errors.Is(err, admit.ErrBusy):
		h.inHand = true
	case errors.Is(err, admit.ErrUnreachable): // it may do better with a new ticket
		h.out.Close()
		h.wrap()
	case errors.Is(err, admit.ErrRejected), errors.Is(err, admit.ErrFull), errors.Is(err, errUnusable):
		return true, err
	case h.silent.IsZero():
		h.silent = time.Now()
		return false, nil
	case time.Since(h.silent) >= partnerPatience:
		return false, errSilent
	default:
		return false, nil
	}
	h.silent = time.Time{}
	return true, nil
}

// ask calls the owner once.
func (h *handover) ask(ctx context.Context) (receipts []admit.Receipt, final bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, maxPatience)
	defer cancel()
	for range partnerTries {
		if receipts, final, err = h.out.HandOver(ctx); !errors.Is(err, transport.ErrTimeout) {
			break
		}
	}
	return receipts, final, err
}

// advance notes headway.
func (h *handover) advance() {
	h.advanced = time.Now()
	h.excuse()
}

// patience returns how much longer to wait for headway. An owner stores a wave's parcels all at once, so this bridge's
// own placing counts too, but not for more than a few long waves. Peers that are slow would be as slow for anybody else.
func (h *handover) patience(awaitsSlow bool) time.Duration {
	now := time.Since(h.started)
	still := min(time.Since(h.advanced), now-time.Duration(h.answered.Load()))
	if awaitsSlow {
		return longestPatience - still
	}
	return min(partnerPatience-min(still, now-time.Duration(h.placed.Load())), longestPatience-still)
}
