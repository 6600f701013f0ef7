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

// An appeal finds out whether a contact that looks like a liar has a key of its own.
// A search makes them once other peers have failed it, so an honest holder is at worst asked last.

const (
	// appealAfter is when a search starts them. All but one in a thousand have ended by then.
	appealAfter = time.Second
	// appealPause keeps true liars from costing each search an appeal.
	appealPause = 5 * routing.ShortWait
	// maxAppeals bounds those that one search has under way.
	maxAppeals = 32
	// referees are asked for a contact's key, drawn from twice as many around its ID. All lie once in 600 times.
	referees = 4
)

// claimAppeal takes a barred contact's turn for an appeal, and reports false if it has had one too lately, or its address has lied too often. It needs b.mu.
func (b *bans) claimAppeal(c transport.Contact) bool {
	if o, _ := b.addrs.Get(c.Addr); !o.hearsAppeals() {
		return false
	}
	if last, _ := b.appealed.Get(c); time.Since(last) < appealPause {
		return false
	}
	b.appealed.Put(c, time.Now())
	return true
}

// startAppeal gives a contact that is barred an appeal that nobody waits for, if one is due. It needs f.bans.mu.
func (f *Fetcher) startAppeal(c transport.Contact) {
	if b := f.bans; b.ctx.Err() == nil && b.claimAppeal(c) {
		b.appeals.Go(func() { f.appeal(b.ctx, c, nil) })
	}
}

// clearedOrClaimAppeal reports whether a contact is no longer barred, or else is [bans.claimAppeal].
func (f *Fetcher) clearedOrClaimAppeal(c transport.Contact) bool {
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	return !f.bans.bars(c) || f.bans.claimAppeal(c)
}

// appeal reports whether a contact may be asked. known are peers that the table may lack.
//
// The very contact that has lied is sent nothing. Its neighbours are asked for its key in its
// place, and need no trust: a second key with the same ID is its own proof. Any other gets a ping.
func (f *Fetcher) appeal(ctx context.Context, c transport.Contact, known []transport.Contact) bool {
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
	if len(near) < 2*referees { // the table's are better, since they stand apart from any Sybil cluster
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

// appeal gives the peers that the search has passed over their appeals, if it is late or about to
// give up, and hands the planner those who win. It puts off giving up until they have ended.
func (r *run) appeal(next *plan.Actions) {
	n := r.finding
	if due := r.start.Add(appealAfter); !next.Absent && time.Now().Before(due) {
		if len(n.barred) > 0 && due.Before(next.Wake) {
			next.Wake = due
		}
		return
	}
	defer func() { next.Absent = next.Absent && r.appeals == 0 }()
	n.barred = slices.DeleteFunc(n.barred, func(c transport.Contact) bool {
		if r.appeals >= maxAppeals || !r.f.clearedOrClaimAppeal(c) {
			return false
		}
		known := slices.Concat(n.met.answered, n.met.entries)
		r.appeals++
		r.tasks.Go(func() {
			won := r.f.appeal(r.ctx, c, known)
			r.post(func() error {
				if r.appeals--; won {
					r.planner.AddBeyond(n.peers([]transport.Contact{c}))
				}
				return nil
			})
		})
		return true
	})
}
