package fetch

import (
	"context"
	"errors"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A path that misses the client's checkpoint has no signatures, so it may be a lie, or the truth about a second
// history. Its sender gets one hearing: the same read, from a client that knows no checkpoint. An honest peer then
// sends its own, and the attesters' signatures on that clear it. Anything else, silence too, gets it banned.

// HearingTime is the longest that the sender of such a path goes unbanned.
const HearingTime = routing.ShortWait

// mayBeOfSecondHistory reports whether a client's failed check calls for a hearing.
func (a *assembly) mayBeOfSecondHistory(err error) bool {
	return errors.Is(err, history.ErrMissed) && a.f.cfg.Log == nil && a.anchor.Advances()
}

// hear gives a sender its hearing. A search that others serve does not wait for it, so a
// liar gains no time by stalling. [Fetcher.Close] does wait, so no verdict is lost.
func (r *run) hear(suspect sender, why error) {
	f, anchor, q := r.f, r.anchor, r.request(0, 1, nil)
	q.Known = 0
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), HearingTime)
	opened := f.openHearing(ctx, suspect, q, func(stream *transport.Stream) {
		defer cancel()
		defer stream.Close()
		_, _, err := anchor.VerifyAt(f.cfg.Root.Anchor(), 0, f.proofIn(stream))
		if !errors.Is(err, history.ErrConflict) {
			err = nil
			_ = r.blame(ctx, suspect, why)
		}
		r.post(func() error {
			r.appeals--
			return err
		})
	})
	if opened {
		r.appeals++
	} else {
		cancel()
		_ = r.blame(r.ctx, suspect, why)
	}
}

// openHearing makes the call, and has judge read it in the background. It reports false if the suspect is banned already, or the Fetcher closed.
func (f *Fetcher) openHearing(ctx context.Context, suspect sender, q wire.Read, judge func(*transport.Stream)) bool {
	b := f.bans
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, banned := b.find(suspect.key); banned || b.ctx.Err() != nil {
		return false
	}
	f.cfg.Observer.Doubted(ctx, suspect.Contact)
	f.cfg.Observer.Asked(ctx, suspect.Contact)
	// An honest peer that said "busy" would be banned, so the call is one that is not turned away.
	stream := f.cfg.Endpoint.Open(ctx, suspect.Contact, transport.Ask{Body: q.Encode(), Class: transport.Urgent, Expect: expectLocator, Key: suspect.key})
	b.appeals.Go(func() { judge(stream) })
	return true
}

// proofIn returns the history proof that a reply begins with, or nothing.
func (f *Fetcher) proofIn(stream *transport.Stream) []byte {
	r := &reply{stream: stream}
	if answer, err := r.answer(f); err != nil || answer.Status != wire.StatusParts {
		return nil
	}
	proof, _ := wire.ReadFrameWithin(r.in, proofRoom) // a part of one verifies as none does
	return proof
}
