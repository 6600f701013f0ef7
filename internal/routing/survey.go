package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/larchain/tracewell/internal/transport"
	"github.com/larchain/tracewell/internal/wire"
)

const (
	// SurveyBits is the length of the slices in which a whole table is copied.
	// Each comes from another peer, so one liar spoils a sixteenth at most.
	SurveyBits = 4
	// copyTimeout bounds the wait for one slice from one peer.
	copyTimeout = 7 * time.Second
	maxSources  = 3
	// loners is how many of a slice's peers that stand apart from any crowd a copy is checked against.
	loners = 8
)

// Copy fetches what a slice holds now, from up to three of sources in order.
// It stops at one that confirms most of what the table has; otherwise it
// takes all that they say, since leaving a peer out does more harm than naming
// one that is not there. It reports false if nobody answered, and does not
// change the table.
func (t *Table) Copy(ctx context.Context, c Caller, s wire.Slice, sources []transport.Contact) ([]transport.Contact, bool) {
	return t.copyVetted(ctx, c, s, sources, func([]transport.Contact) bool { return true })
}

// copyVetted is Copy, where an answer that vet refuses counts as none.
func (t *Table) copyVetted(ctx context.Context, c Caller, s wire.Slice, sources []transport.Contact, vet func([]transport.Contact) bool) ([]transport.Contact, bool) {
	var all []transport.Contact
	answered := false
	for _, source := range sources[:min(len(sources), maxSources)] {
		call, cancel := context.WithTimeout(ctx, copyTimeout)
		contacts, err := AskSlice(call, c, source, s)
		cancel()
		if err != nil || !vet(contacts) {
			continue
		}
		// A crowd that names only itself would confirm most of what the table has.
		if believed := t.In(s); len(contacts) > 0 && confirms(contacts, believed) && confirms(contacts, loneliest(believed, loners)) {
			return contacts, true
		}
		all, answered = append(all, contacts...), true
	}
	return all, answered
}

// confirms reports whether an answer has three quarters of what was believed. Churn explains the rest.
func confirms(answer, believed []transport.Contact) bool {
	return 4*shared(answer, believed) >= 3*len(believed)
}

// shared counts the contacts that are in both lists. It sorts them.
func shared(a, b []transport.Contact) (n int) {
	SortByDistance(a, 0)
	SortByDistance(b, 0)
	for len(a) > 0 && len(b) > 0 {
		switch {
		case a[0] == b[0]:
			n, a, b = n+1, a[1:], b[1:]
		case a[0].ID <= b[0].ID:
			a = a[1:]
		default:
			b = b[1:]
		}
	}
	return n
}

// Sources returns peers to copy a slice from: its own members, who know it
// best, and then others. Members are drawn by place, so identities that were
// ground to crowd one spot gain no weight.
func (t *Table) Sources(s wire.Slice) []transport.Contact {
	var sources []transport.Contact
	for range maxSources - 1 {
		for _, c := range t.Nearest(s.Prefix|rand.Uint64()>>s.Bits, 2) {
			if s.Contains(c.ID) && !slices.Contains(sources, c) {
				sources = append(sources, c)
				break
			}
		}
	}
	for range maxSources - len(sources) {
		if c, ok := t.Random(); ok && !slices.Contains(sources, c) {
			sources = append(sources, c)
		}
	}
	return sources
}

// Refresh copies one slice into the table, and reports whether anyone answered.
func (t *Table) Refresh(ctx context.Context, c Caller, s wire.Slice) bool {
	contacts, ok := t.Copy(ctx, c, s, t.Sources(s))
	if ok {
		t.Replace(s, contacts)
	}
	return ok
}

// Survey refreshes the whole table, for a node that is not a [Member]. An
// empty table starts from the bootstrap entries.
func (t *Table) Survey(ctx context.Context, c Caller, bootstrap []string) {
	t.Merge(wire.Slice{}, Lookup(ctx, c, t, bootstrap, rand.Uint64(), 32))
	var wg sync.WaitGroup
	for i := range uint64(1 << SurveyBits) {
		wg.Go(func() { t.Refresh(ctx, c, wire.SliceOf(i<<(64-SurveyBits), SurveyBits)) })
	}
	wg.Wait()
}
