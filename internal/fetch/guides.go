package fetch

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/routing"
	"github.com/larchain/tracewell/internal/transport"
)

const (
	maxGuides = 12
	// maxEntries bootstrap entries are asked a question that any peer can answer.
	maxEntries = 6
)

// guides are the peers with the shortest round trips. Any peer's table can
// stand in for ours, so these are the cheapest to ask the way.
type guides struct {
	mu   sync.Mutex
	list []guide // nearest first
}

type guide struct {
	transport.Contact
	rtt time.Duration
}

func (g *guides) add(c transport.Contact, rtt time.Duration) {
	if g.drop(c.Addr); rtt == 0 {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	at, _ := slices.BinarySearchFunc(g.list, rtt, func(e guide, rtt time.Duration) int { return cmp.Compare(e.rtt, rtt) })
	g.list = slices.Insert(g.list, at, guide{c, rtt})
	g.list = g.list[:min(len(g.list), maxGuides)]
}

func (g *guides) drop(addr netip.AddrPort) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.list = slices.DeleteFunc(g.list, func(e guide) bool { return e.Addr == addr })
}

// pick returns n of the 2n nearest. Each falls back in the list until it
// answers and is added again, so the dead drop out by themselves.
func (g *guides) pick(n int) []transport.Contact {
	g.mu.Lock()
	defer g.mu.Unlock()
	var picked []transport.Contact
	for _, i := range rand.Perm(min(2*n, len(g.list)))[:min(n, len(g.list))] {
		picked = append(picked, g.list[i].Contact)
		g.list[i].rtt += g.list[i].rtt / 2
	}
	slices.SortFunc(g.list, func(a, b guide) int { return cmp.Compare(a.rtt, b.rtt) })
	return picked
}

// byPlace draws up to n distinct contacts, each the nearest to a random point.
// So identities that were ground to crowd one spot count as one.
func byPlace(contacts []transport.Contact, n int) (drawn []transport.Contact) {
	for contacts = slices.Clone(contacts); len(drawn) < n && len(contacts) > 0; {
		point := transport.ID(rand.Uint64())
		next := slices.MinFunc(contacts, func(a, b transport.Contact) int { return cmp.Compare(a.ID^point, b.ID^point) })
		drawn, contacts = append(drawn, next), slices.DeleteFunc(contacts, func(c transport.Contact) bool { return c == next })
	}
	return drawn
}

// entries returns the root file's bootstrap peers, in random order.
func (f *Fetcher) entries(ctx context.Context) []transport.Contact {
	entries := routing.Resolve(ctx, f.cfg.Root.Bootstrap)
	rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	return entries
}

// Peers returns peers for a question that any can answer: up to n that are
// near, up to n from the table, and bootstrap entries if those are too few or
// if the caller has already tried them in vain.
func (f *Fetcher) Peers(ctx context.Context, n int, again bool) []transport.Contact {
	peers := f.guides.pick(n)
	for range n {
		if c, ok := f.table.Random(); ok && !slices.Contains(peers, c) {
			peers = append(peers, c)
		}
	}
	if len(peers) < n || again {
		entries := f.entries(ctx)
		peers = append(peers, entries[:min(len(entries), maxEntries)]...)
	}
	return slices.DeleteFunc(peers, f.Banned)
}

func (g *guides) all() []transport.Contact {
	g.mu.Lock()
	defer g.mu.Unlock()
	contacts := make([]transport.Contact, len(g.list))
	for i, e := range g.list {
		contacts[i] = e.Contact
	}
	return contacts
}
