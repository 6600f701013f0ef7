package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/base/panics"
	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// A key check finds out whether a contact that shares a liar's address or ID
// has a key of its own. A search starts key checks once other peers have failed
// it, so an honest holder is at worst asked last.

const (
	// keyCheckAfter is how long a search runs before it starts key checks. All
	// but one search in a thousand have ended by then.
	keyCheckAfter = time.Second
	// keyCheckPause is the least time between two checks of one contact, so
	// that a real liar does not cost every search a check.
	keyCheckPause = 5 * routing.ShortWait
	// maxKeyChecks bounds the checks that one search has in progress.
	maxKeyChecks = 32
	// referees are asked for a contact's key, drawn from twice as many around its ID. All lie once in 600 times.
	referees = 4
)

// claimKeyCheck records that a barred contact is about to be checked. It
// reports false if the contact was checked too recently, or its address has
// lied too often. The caller holds b.mu.
func (b *bans) claimKeyCheck(c transport.Contact) bool {
	if o, _ := b.addrs.Get(c.Addr); !o.allowsKeyCheck() {
		return false
	}
	if last, _ := b.checkedAt.Get(c); time.Since(last) < keyCheckPause {
		return false
	}
	b.checkedAt.Put(c, time.Now())
	return true
}

// startKeyCheck checks a barred contact's key in the background, if a check is
// due. The caller holds f.bans.mu.
func (f *Fetcher) startKeyCheck(c transport.Contact) {
	if b := f.bans; b.ctx.Err() == nil && b.claimKeyCheck(c) {
		b.keyChecks.Go(func() { f.checkKey(b.ctx, c, nil) })
	}
}

// clearedOrClaimKeyCheck reports true if a contact is no longer barred.
// Otherwise it returns the result of [bans.claimKeyCheck].
func (f *Fetcher) clearedOrClaimKeyCheck(c transport.Contact) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	return !f.bans.bars(c) || f.bans.claimKeyCheck(c)
}

// checkKey runs a key check, and reports whether the contact may be asked.
// known are peers that the table may lack.
//
// The very contact that has lied is sent nothing. Its neighbours are asked for
// its key instead. They need not be trusted, since a second key with the same
// ID is its own proof. Any other contact is pinged.
func (f *Fetcher) checkKey(ctx context.Context, c transport.Contact, known []transport.Contact) bool {
	ctx, cancel := context.WithTimeout(ctx, routing.ShortWait)
	defer cancel()
	b := f.bans
	b.mu.Lock()
	barred := b.bars(c)
	o, offended := b.addrs.Get(c.Addr)
	b.mu.Unlock()
	shown := c
	switch {
	case !barred:
		return true
	case offended && o.id == c.ID:
		if !f.hasNamesake(ctx, c, known) {
			return false
		}
	default:
		reply, err := f.cfg.Endpoint.Do(ctx, c, transport.Ask{Body: wire.Ping{}.Encode(), Expect: 1 + wire.MaxStatus, Limit: 1})
		if err != nil || f.ShunIfBanned(reply.Key, c.Addr) {
			return false
		}
		shown = reply.From // a bootstrap entry goes by its ID from now on
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.cleared.Put(c, struct{}{})
	b.cleared.Put(shown, struct{}{})
	return true
}

// hasNamesake reports whether a peer near a liar's ID knows another key that has it.
func (f *Fetcher) hasNamesake(ctx context.Context, liar transport.Contact, known []transport.Contact) bool {
	near := slices.DeleteFunc(routing.Contacts(f.table.EntriesAround(uint64(liar.ID), 2*referees)), f.Banned)
	if len(near) < 2*referees { // the table's are better, since they stand apart from any crowd
		known = slices.DeleteFunc(known, func(c transport.Contact) bool { return f.Banned(c) || slices.Contains(near, c) })
		routing.SortByDistance(known, uint64(liar.ID))
		near = append(near, known[:min(len(known), 2*referees-len(near))]...)
	}
	rand.Shuffle(len(near), func(i, j int) { near[i], near[j] = near[j], near[i] })

	var calls panics.Group
	var found bool // guarded by f.bans.mu
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, referee := range near[:min(len(near), referees)] {
		calls.Go(func() {
			key, err := routing.AskKey(ctx, f.cfg.Endpoint, referee, liar.ID)
			f.bans.mu.Lock()
			defer f.bans.mu.Unlock()
			if _, banned := f.bans.find(key); err == nil && !banned {
				found = true
				cancel()
			}
		})
	}
	calls.Wait()
	return found
}

// checkKeys starts key checks for the barred peers that the search has passed
// over, if the search is late or about to give up. Peers that pass are handed
// to the planner. The search does not give up until the checks have ended.
func (r *run) checkKeys(next *plan.Actions) {
	n := r.finding
	if due := r.start.Add(keyCheckAfter); !next.Absent && time.Now().Before(due) {
		if len(n.barred) > 0 && due.Before(next.Wake) {
			next.Wake = due
		}
		return
	}
	defer func() { next.Absent = next.Absent && r.keyChecks == 0 }()
	n.barred = slices.DeleteFunc(n.barred, func(c transport.Contact) bool {
		if r.keyChecks == maxKeyChecks || !r.f.clearedOrClaimKeyCheck(c) {
			return false
		}
		known := slices.Concat(n.met.answered, n.met.entries)
		r.keyChecks++
		r.tasks.Go(func() {
			won := r.f.checkKey(r.ctx, c, known)
			r.post(func() error {
				if r.keyChecks--; won {
					r.planner.AddBeyond(n.peers([]transport.Contact{c}))
				}
				return nil
			})
		})
		return true
	})
}
