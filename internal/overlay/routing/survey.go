package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

const (
	// SurveyBits is the length of the slices in which a whole table is copied.
	// Each comes from another peer, so one liar spoils a sixteenth at most.
	SurveyBits = 4
	maxSources = 3
	// loners is how many of a slice's peers that stand apart from any crowd a copy is checked against.
	loners = 8
)

// CopyEntries fetches what a slice holds now, from up to three of sources in order.
// It stops at one that confirms most of what the table has; otherwise it
// takes all that they say, since leaving a peer out does more harm than naming
// one that is not there. It reports false if nobody answered, and does not
// change the table. Hints need a second opinion too: see opinion.go.
func (t *Table) CopyEntries(ctx context.Context, c Caller, s wire.Slice, sources []transport.Contact) ([]hint.Entry, bool) {
	return t.copyVetted(ctx, c, s, sources, func([]hint.Entry) bool { return true })
}

// copyVetted is CopyEntries, where an answer that vet refuses counts as none.
func (t *Table) copyVetted(ctx context.Context, c Caller, s wire.Slice, sources []transport.Contact, vet func([]hint.Entry) bool) ([]hint.Entry, bool) {
	var answers [][]hint.Entry
	var confirmed []hint.Entry
	sources = sources[:min(len(sources), maxSources)]
	for i, source := range sources {
		call, cancel := context.WithTimeout(ctx, listTimeout)
		entries, err := AskSliceEntries(call, c, source, s)
		cancel()
		if err != nil || !vet(entries) {
			continue
		}
		// A crowd that names only itself would confirm most of what the table has.
		believed := t.EntriesIn(s)
		if confirmed == nil && len(entries) > 0 && confirms(entries, believed) && confirms(entries, loneliest(believed, loners)) {
			confirmed = entries
		}
		answers = append(answers, entries)
		if confirmed != nil && t.borneOut(ctx, c, entries, believed, answers[:len(answers)-1], sources[i+1:]) {
			break
		}
	}
	if confirmed == nil {
		confirmed = slices.Concat(answers...)
	}
	if len(answers) > 1 {
		confirmed = outvote(confirmed, answers, t.EntriesIn(s))
	}
	return confirmed, len(answers) > 0
}

// confirms reports whether an answer has three quarters of what was believed. Churn explains the rest.
func confirms(answer, believed []hint.Entry) bool {
	return 4*shared(answer, believed) >= 3*len(believed)
}

// shared counts the contacts that are in both lists. It sorts them.
func shared(a, b []hint.Entry) (n int) {
	pairs(a, b, func(_, _ hint.Hint) { n++ })
	return n
}

// pairs calls f with the hints of each contact that is in both lists. It sorts them.
func pairs(a, b []hint.Entry, f func(a, b hint.Hint)) {
	sortEntries(a, 0)
	sortEntries(b, 0)
	for len(a) > 0 && len(b) > 0 {
		switch order := compare(a[0].Contact, b[0].Contact, 0); {
		case order == 0:
			f(a[0].Hint, b[0].Hint)
			a, b = a[1:], b[1:]
		case order < 0:
			a = a[1:]
		default:
			b = b[1:]
		}
	}
}

// Sources returns peers to copy a slice from: its own members, who know it
// best, and then others. Members are drawn by place, so identities that were
// ground to crowd one spot gain no weight.
func (t *Table) Sources(s wire.Slice) []transport.Contact {
	var sources []transport.Contact
	for range maxSources - 1 {
		for _, e := range t.Walk(s.Prefix|rand.Uint64()>>s.Bits, 3) {
			if s.Contains(e.ID) && !e.Failing && !slices.Contains(sources, e.Contact) {
				sources = append(sources, e.Contact)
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
	entries, ok := t.CopyEntries(ctx, c, s, t.Sources(s))
	if ok {
		t.ReplaceEntries(s, entries)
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
