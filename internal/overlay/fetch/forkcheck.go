package fetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/proof/history"
)

// A path that misses the client's checkpoint has no signatures, so it may be a lie, or the truth about a second
// history. Its sender gets one fork check: the same read, from a client that knows no checkpoint. An honest peer then
// sends its own, and the attesters' signatures on that clear it. Any other proof gets it banned. No proof
// at all settles nothing, so the sender is dropped, but only for this run, and until anyone proves a second history.

// ForkCheckTime is the longest that the sender of such a path goes unbanned.
const ForkCheckTime = routing.ShortWait

// ErrUnproved in the reason for a [Fetcher.Ban] says that an honest peer of a second history
// could have sent the same. Such a ban is not saved, and the proof of a second history lifts it.
var ErrUnproved = errors.New("and its sender has shown no signed checkpoint")

var errInForkCheck = errors.New("the peer has yet to account for a path that misses the checkpoint")

// mayBeOfSecondHistory reports whether a client's failed check calls for a fork check.
func (a *assembly) mayBeOfSecondHistory(err error) bool {
	return errors.Is(err, history.ErrMissed) && a.f.cfg.Log == nil && a.anchor.Advances()
}

// hear gives a sender its fork check. A search that others serve does not wait for it, so a
// liar gains no time by stalling. [Fetcher.Close] does wait, so no verdict is lost.
func (r *run) hear(suspect sender, why error) {
	f, anchor, q := r.f, r.anchor, r.request(0, 1, nil)
	q.Known = 0
	unproved := fmt.Errorf("%w, %w", why, ErrUnproved)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.ctx), ForkCheckTime)
	opened := f.openForkCheck(ctx, suspect, q, func(stream *transport.Stream) {
		defer cancel()
		defer stream.Close()
		var conflict error
		if proof, err := f.proofIn(stream); err != nil && !IsLie(err) {
			_ = r.blame(ctx, suspect, unproved)
			conflict = f.bans.provedConflict()
		} else if _, _, err := anchor.VerifyAt(f.cfg.Root.Anchor(), 0, proof); errors.Is(err, history.ErrConflict) {
			f.bans.acquit(err)
			conflict = err
		} else {
			_ = r.blame(ctx, suspect, why)
		}
		f.bans.endForkCheck(suspect.Addr)
		r.post(func() error {
			r.appeals--
			return conflict
		})
	})
	if opened {
		r.appeals++
	} else {
		cancel()
		_ = r.blame(r.ctx, suspect, unproved)
	}
}

// openForkCheck makes the call, and has judge read it in the background. It reports false if the suspect is banned already, or the Fetcher closed.
func (f *Fetcher) openForkCheck(ctx context.Context, suspect sender, q wire.Read, judge func(*transport.Stream)) bool {
	b := f.bans
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, banned := b.find(suspect.key); banned || b.ctx.Err() != nil {
		return false
	}
	b.forkChecks[suspect.Addr]++
	f.cfg.Observer.Disputed(ctx, suspect.Contact)
	// An honest peer that said "busy" would be dropped, so the call is one that is not turned away.
	stream := f.cfg.Endpoint.Open(ctx, suspect.Contact, transport.Ask{Body: q.Encode(), Class: transport.Urgent, Expect: expectLocator, Key: suspect.key})
	b.appeals.Go(func() { judge(stream) })
	return true
}

func (b *bans) endForkCheck(at netip.AddrPort) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.forkChecks[at]--; b.forkChecks[at] == 0 {
		delete(b.forkChecks, at)
	}
}

// acquit notes a signed conflict, and lifts the unproved bans. That spares no liar, which could have shown the same signatures.
func (b *bans) acquit(conflict error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.secondHistory != nil {
		return
	}
	b.secondHistory = conflict
	for id, list := range b.keys {
		if b.keys[id] = slices.DeleteFunc(list, func(entry ban) bool { return entry.unproved }); len(b.keys[id]) == 0 {
			delete(b.keys, id)
		}
	}
	for addr, o := range b.addrs.All {
		if o.scope == ThisRoot && len(b.keys[o.id]) == 0 {
			b.addrs.Delete(addr)
		}
	}
}

func (b *bans) provedConflict() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.secondHistory
}

// proofIn returns the history proof that a reply begins with, or why there is none.
func (f *Fetcher) proofIn(stream *transport.Stream) ([]byte, error) {
	r := &reply{stream: stream}
	if answer, err := r.answer(f); err != nil {
		return nil, err
	} else if answer.Status != wire.StatusParts {
		return nil, ErrNotFound
	}
	proof, err := wire.ReadFrameWithin(r.in, proofRoom)
	if errors.Is(err, io.EOF) {
		return nil, errEndsEarly
	}
	return proof, err
}
