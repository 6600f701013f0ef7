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
	copyTimeout = 4 * time.Second
	maxSources  = 3
)

// Copy fetches what a slice holds now, from up to three of sources in order.
// It stops at one that confirms most of what is already believed; otherwise it
// takes all that they say, since leaving a peer out does more harm than naming
// one that is not there. It reports false if nobody answered.
func Copy(ctx context.Context, c Caller, s wire.Slice, sources, believed []transport.Contact) ([]transport.Contact, bool) {
	var all []transport.Contact
	answered := false
	for _, source := range sources[:min(len(sources), maxSources)] {
		call, cancel := context.WithTimeout(ctx, copyTimeout)
		contacts, err := AskSlice(call, c, source, s)
		cancel()
		if err != nil {
			continue
		}
		if len(contacts) > 0 && 4*shared(contacts, believed) >= 3*len(believed) {
			return contacts, true
		}
		all, answered = append(all, contacts...), true
	}
	return all, answered
}

func shared(a, b []transport.Contact) (n int) {
	in := make(map[transport.Contact]bool, len(b))
	for _, c := range b {
		in[c] = true
	}
	for _, c := range a {
		if in[c] {
			delete(in, c)
			n++
		}
	}
	return n
}

// Sources returns peers to copy a slice from: its own members, who know it
// best, and then others.
func (t *Table) Sources(s wire.Slice) []transport.Contact {
	sources := t.In(s)
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	sources = sources[:min(len(sources), maxSources-1)]
	for range maxSources - len(sources) {
		if c, ok := t.Random(); ok && !slices.Contains(sources, c) {
			sources = append(sources, c)
		}
	}
	return sources
}

// Refresh copies one slice into the table, and reports whether anyone answered.
func (t *Table) Refresh(ctx context.Context, c Caller, s wire.Slice) bool {
	contacts, ok := Copy(ctx, c, s, t.Sources(s), t.In(s))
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
