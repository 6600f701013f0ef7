package routing

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/transport"
)

const (
	lookupWidth  = 4 // peers asked in a round
	lookupRounds = 8
	roundTimeout = 2 * time.Second
)

// Lookup asks its way toward a point, and returns the peers that it heard of,
// nearest first: up to n from each peer that it asked. It starts from the
// table and from some bootstrap entries, which lets the halves of a split
// network find each other. The contacts are hearsay, and the table is not changed.
func Lookup(ctx context.Context, c Caller, t *Table, bootstrap []string, point uint64, n int) []transport.Contact {
	entries := Resolve(ctx, bootstrap)
	rand.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
	next := t.Nearest(point, lookupWidth-1)
	next = append(next, entries[:min(len(entries), 2*lookupWidth-2*len(next)-1)]...)

	var heard []transport.Contact
	asked := map[netip.AddrPort]bool{}
	for round := 0; round < lookupRounds && len(next) > 0; round++ {
		answers := askAll(ctx, c, next, point, n)
		for _, to := range next {
			asked[to.Addr] = true
		}
		// Each answer gets its own next step, so a liar's dead ends crowd out nobody else's.
		next = next[:0]
		for _, answer := range answers {
			heard = append(heard, answer...)
			for _, to := range answer[:min(len(answer), 2)] {
				if !asked[to.Addr] && to.ID != t.self && len(next) < lookupWidth && !slices.Contains(next, to) {
					next = append(next, to)
					break
				}
			}
		}
	}
	SortByDistance(heard, point)
	return slices.DeleteFunc(slices.Compact(heard), func(c transport.Contact) bool { return c.ID == t.self })
}

// askAll returns what each peer that answered said, with that peer among it, nearest first.
func askAll(ctx context.Context, c Caller, peers []transport.Contact, point uint64, n int) [][]transport.Contact {
	ctx, cancel := context.WithTimeout(ctx, roundTimeout)
	defer cancel()
	answers := make([][]transport.Contact, len(peers))
	var wg sync.WaitGroup
	for i, to := range peers {
		wg.Go(func() {
			if from, contacts, err := AskNearest(ctx, c, to, point, n); err == nil {
				answers[i] = append(contacts, from)
				SortByDistance(answers[i], point)
			}
		})
	}
	wg.Wait()
	return answers
}
