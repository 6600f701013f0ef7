package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// SurveyBits is the length of the slices in which a whole table is copied.
// Each comes from other peers, so one liar spoils a sixteenth at most.
const SurveyBits = 4

// Survey refreshes the whole table of a node that must know every peer and is no peer, such
// as a bridge. It reports whether anyone answered. The bootstrap entries and the known peers
// are only asked the way: they enter the table when others name them.
//
// If none of those that it knows answers, they may all have moved. It then starts
// afresh: from the bootstrap entries, and failing that from whoever is at the old addresses.
func (t *Table) Survey(ctx context.Context, c Caller, bootstrap []string, known []transport.Contact) bool {
	known = append(t.In(wire.Slice{}), known...)
	if answered := t.surveyFrom(ctx, c, bootstrap, known); answered || len(known) == 0 {
		return answered
	}
	var addresses []string
	for _, i := range rand.Perm(len(known))[:min(len(known), maxEntries)] {
		addresses = append(addresses, known[i].Addr.String())
	}
	return t.surveyFrom(ctx, c, bootstrap, nil) || t.surveyFrom(ctx, c, addresses, nil)
}

func (t *Table) surveyFrom(ctx context.Context, c Caller, bootstrap []string, known []transport.Contact) bool {
	guides := NewTable(0, t.hosts) // unlike t, it has hearsay
	guides.Merge(wire.Slice{}, known)
	guides.Merge(wire.Slice{}, Lookup(ctx, c, guides, bootstrap, rand.Uint64(), 32))
	var (
		copies   sync.WaitGroup
		answered atomic.Bool
	)
	for i := range uint64(1 << SurveyBits) {
		s := wire.SliceOf(i<<(64-SurveyBits), SurveyBits)
		sources := func(round int) []transport.Contact {
			drawn := append(guides.Sources(s, 2), guides.Sample(surveyCopies)...)
			if round > 0 { // the slice's guides may all be invented, and by now t has peers from other slices
				return append(t.Sources(s, 1), drawn...)
			}
			return drawn
		}
		copies.Go(func() {
			if entries, proof := (Copier{Table: t, Caller: c, Standard: forSurvey, Sources: sources}).Copy(ctx, s); proof != NoCopy {
				t.ReplaceEntries(s, entries)
				guides.ReplaceEntries(s, entries)
				answered.Store(true)
			}
		})
	}
	copies.Wait()
	return answered.Load()
}

// Sources returns up to n peers to copy a slice from: its own members, who know it
// best, or failing that others. Members are drawn by position, so identities that were
// ground to crowd one spot gain no weight.
func (t *Table) Sources(s wire.Slice, n int) (sources []transport.Contact) {
	for range n {
		for _, e := range t.Walk(s.Prefix|rand.Uint64()>>s.Bits, n+1) {
			if s.Contains(e.ID) && !e.Failing && !slices.Contains(sources, e.Contact) {
				sources = append(sources, e.Contact)
				break
			}
		}
	}
	return append(sources, t.Sample(n-len(sources))...)
}
