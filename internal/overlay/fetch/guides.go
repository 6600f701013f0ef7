package fetch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// maxEntries bootstrap entries are asked a question that any peer can answer.
const maxEntries = 6

// byPosition draws up to n distinct contacts, each the nearest to a random point.
// So identities that were ground to crowd one spot count as one.
func byPosition(contacts []transport.Contact, n int) (drawn []transport.Contact) {
	for contacts = slices.Clone(contacts); len(drawn) < n && len(contacts) > 0; {
		point := transport.ID(rand.Uint64())
		next := slices.MinFunc(contacts, func(a, b transport.Contact) int { return cmp.Compare(a.ID^point, b.ID^point) })
		drawn, contacts = append(drawn, next), slices.DeleteFunc(contacts, func(c transport.Contact) bool { return c == next })
	}
	return drawn
}

// shuffled puts bootstrap entries in random order, but those that the user has named first.
func (f *Fetcher) shuffled(entries []transport.Contact) []transport.Contact {
	given := routing.Resolved(f.cfg.Root.Given())
	rest := entries
	for len(rest) > 0 && slices.Contains(given, rest[0]) {
		rest = rest[1:]
	}
	rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
	return entries
}

// addEntries hands the planner the bootstrap entries and some spares: at once those
// whose addresses are known, and the others as their names resolve.
func (r *run) addEntries(spares []transport.Contact) {
	add := func(entries []transport.Contact) {
		r.post(func() error {
			r.planner.AddEntries(r.finding.entryGuides(entries))
			return nil
		})
	}
	known := routing.Resolved(r.f.cfg.Root.Bootstrap)
	if len(known) == 0 && len(spares) == 0 {
		known = routing.Resolve(r.ctx, r.f.cfg.Root.Bootstrap)
	}
	add(slices.Concat(r.f.shuffled(known), spares))
	for more := range routing.Resolving(r.ctx, r.f.cfg.Root.Bootstrap) {
		if more = slices.DeleteFunc(more, func(c transport.Contact) bool { return slices.Contains(known, c) }); len(more) > 0 {
			add(r.f.shuffled(more))
		}
	}
}

// Peers returns 2n peers for a question that any can answer: up to n that are near, and others from the table.
// It adds bootstrap entries if those are too few, or
// if the caller has already tried them in vain. In that case those who are barred get appeals.
func (f *Fetcher) Peers(ctx context.Context, n int, again bool) []transport.Contact {
	peers := byPosition(f.experience.guides(), n)
	others := slices.Concat(f.table.Sample(4*n), f.table.Nearest(rand.Uint64(), 2*n)) // a sample of a small table leaves some out
	for _, c := range others {
		if len(peers) < 2*n && !slices.Contains(peers, c) {
			peers = append(peers, c)
		}
	}
	if len(peers) < 2*n || again {
		entries := routing.Resolved(f.cfg.Root.Bootstrap)
		if len(entries)+len(peers) == 0 {
			entries = routing.Resolve(ctx, f.cfg.Root.Bootstrap)
		}
		for _, entry := range f.nextEntries(entries) {
			// An entry names no key, so on a second try it also reaches a peer that has a new one.
			if again || !slices.ContainsFunc(peers, func(c transport.Contact) bool { return c.Addr == entry.Addr }) {
				peers = append(peers, entry)
			}
		}
	}
	f.bans.mu.Lock()
	defer f.bans.mu.Unlock()
	return slices.DeleteFunc(peers, func(c transport.Contact) bool {
		barred := f.bans.bars(c)
		if barred && again {
			f.startAppeal(c)
		}
		return barred
	})
}

// nextEntries returns those that have been asked least, so that all have their turn. Among equals
// the first goes first, then any others that the user has named, and then the rest in random order.
func (f *Fetcher) nextEntries(entries []transport.Contact) []transport.Contact {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shuffled(entries[min(len(entries), 1):])
	slices.SortStableFunc(entries, func(a, b transport.Contact) int { return f.entryTurns[a.Addr] - f.entryTurns[b.Addr] })
	entries = entries[:min(len(entries), maxEntries)]
	for _, c := range entries {
		f.entryTurns[c.Addr]++
	}
	return entries
}

// Met has a light client remember a peer that has answered a question, for [Fetcher.Peers] and for searches.
func (f *Fetcher) Met(c transport.Contact) {
	if !f.table.Has(c) && !f.Banned(c) {
		f.table.Add(c)
	}
}

// maxSpares is as many peers as a search with a whole table tries on a silent line.
const maxSpares = 32

// spares returns peers of the table to try beside the root file's, if nobody has answered.
// The few guides that a search draws at first may all be gone, and the root file's peers too.
func (n *finding) spares() []transport.Contact {
	if len(n.met.answered) > 0 || n.covered() {
		return nil
	}
	if t := n.f.table; t.Len() > maxSpares {
		return t.Sample(maxSpares)
	}
	return n.f.table.In(wire.Slice{})
}
