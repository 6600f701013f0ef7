package routing_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/routing"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
)

// tellers answer every request with a list of their own, after 50 ms. One that has no list is silent.
type tellers struct {
	lists map[transport.Contact][]hint.Entry
	calls atomic.Int32
}

func (ts *tellers) Do(ctx context.Context, to transport.Contact, _ transport.Ask) (transport.Reply, error) {
	ts.calls.Add(1)
	list, ok := ts.lists[to]
	if !ok {
		<-ctx.Done()
		return transport.Reply{}, ctx.Err()
	}
	time.Sleep(50 * time.Millisecond)
	return transport.Reply{From: to, Body: wire.AppendEntries(nil, list)}, nil
}

// copyFrom copies a slice from the first of some peers, who tell the lists in order, and then all tell the last.
// It returns the table that results, and how many calls that took.
func copyFrom(t *testing.T, standard routing.Standard, believed []hint.Entry, sources []transport.Contact, lists ...[]hint.Entry) (*routing.Table, routing.Proof, int) {
	ts, table := &tellers{lists: map[transport.Contact][]hint.Entry{}}, tableOf()
	for i, c := range sources {
		if list := lists[min(i, len(lists)-1)]; list != nil {
			ts.lists[c] = list
		}
	}
	table.MergeEntries(wire.Slice{}, believed)
	copier := routing.Copier{Table: table, Caller: ts, Standard: standard, Sources: func(int) []transport.Contact { return sources }}
	entries, proof := copier.Copy(t.Context(), wire.Slice{})
	table.ReplaceEntries(wire.Slice{}, entries)
	return table, proof, int(ts.calls.Load())
}

// allAt returns contacts with hints that put them all at one place.
func allAt(contacts []transport.Contact, x byte) []hint.Entry {
	entries := routing.Entries(contacts)
	for i := range entries {
		entries[i].Hint = hint.From([hint.Size]byte{x, 0, 0, 9, 0})
	}
	return entries
}

func TestEachStandardAsksNoMoreThanItNeeds(t *testing.T) {
	t.Parallel()
	rng := rand.New(rand.NewPCG(7, 7))
	peers := scatter(rng, 100, 0, math.MaxUint64, 0)
	truth, invented := allAt(peers, 0), allAt(scatter(rng, 100, 0, math.MaxUint64, 1000), 0)
	for _, c := range []struct {
		name     string
		standard routing.Standard
		believed []hint.Entry
		lists    [][]hint.Entry
		calls    int
	}{
		{"a client", routing.ForClient, nil, [][]hint.Entry{truth}, 2},
		{"a client, after a liar", routing.ForClient, nil, [][]hint.Entry{invented, truth}, 4},
		{"a client, after a dead peer", routing.ForClient, nil, [][]hint.Entry{nil, truth}, 4},
		{"a renewal", routing.ForRenewal, truth[10:], [][]hint.Entry{truth}, 1},
		{"a renewal, after a liar", routing.ForRenewal, truth[10:], [][]hint.Entry{invented, truth}, 3},
		{"a member", routing.ForMember, truth[10:], [][]hint.Entry{truth}, 1},
		{"a member that joins", routing.ForMember, nil, [][]hint.Entry{truth}, 2},
		{"a member, after one that hides half", routing.ForMember, truth, [][]hint.Entry{truth[:50], truth}, 2},
		{"a survey", routing.ForSurvey, nil, [][]hint.Entry{truth}, 2},
		{"a survey, after one that hides a twentieth", routing.ForSurvey, nil, [][]hint.Entry{truth[:95], truth}, 4},
		{"a survey, after one that repeats its inventions", routing.ForSurvey, nil, [][]hint.Entry{slices.Concat(invented, invented), truth}, 4},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			table, proof, calls := copyFrom(t, c.standard, c.believed, peers[:12], c.lists...)
			if table.Len() != len(peers) || slices.ContainsFunc(peers, func(p transport.Contact) bool { return !table.Has(p) }) {
				t.Errorf("%s: the table has %d contacts, and not just the true ones", c.name, table.Len())
			}
			if proof != routing.Confirmed || calls != c.calls || time.Since(began) > time.Second {
				t.Errorf("%s: proof %d after %d calls and %v, want it confirmed after %d", c.name, proof, calls, time.Since(began), c.calls)
			}
		})
	}
}

func TestACopyEndsWhenNobodyAnswers(t *testing.T) {
	t.Parallel()
	peers := scatter(rand.New(rand.NewPCG(8, 8)), 20, 0, math.MaxUint64, 0)
	for i, standard := range []routing.Standard{routing.ForClient, routing.ForRenewal, routing.ForMember, routing.ForSurvey} {
		synctest.Test(t, func(t *testing.T) {
			if _, proof, calls := copyFrom(t, standard, nil, peers, nil); proof != routing.NoCopy || calls > 12 {
				t.Errorf("standard %d: proof %d after %d calls", i, proof, calls)
			}
		})
	}
}

func TestASybilClusterThatNamesOnlyItselfIsNotBelieved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		rng := rand.New(rand.NewPCG(6, 6))
		honest, ground := scatter(rng, 30, 0, 1<<60, 0), scatter(rng, 300, 1<<58, 1<<50, 100)
		all := routing.Entries(slices.Concat(honest, ground))
		table, _, _ := copyFrom(t, routing.ForMember, all, []transport.Contact{ground[0], honest[0]}, routing.Entries(ground), all)
		for _, h := range honest {
			if !table.Has(h) {
				t.Fatalf("the copy lacks %v", h)
			}
		}
	})
}

func TestACopyWithFalseHintsIsOutvoted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		peers := scatter(rand.New(rand.NewPCG(1, 1)), 100, 0, math.MaxUint64, 0)
		truth, lies, old := allAt(peers, 0), allAt(peers, 40), allAt(peers, 80)
		for name, believed := range map[string][]hint.Entry{"nothing": nil, "the truth": truth, "an older frame": old} {
			for liar := range 4 { // three copies and a sample
				lists := [][]hint.Entry{truth, truth, truth, truth}
				lists[liar] = lies
				table, _, _ := copyFrom(t, routing.ForMember, believed, peers[:4], lists...)
				if i := slices.IndexFunc(truth, func(e hint.Entry) bool { return table.Hint(e.Contact) != e.Hint }); i >= 0 {
					t.Errorf("believing %s, with source %d lying, a hint is %v", name, liar, table.Hint(peers[i]))
				}
			}
		}
	})
}

func TestASurveyDoesNotWaitOutASilentSourceOutsideItsSlice(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		rng, slice := rand.New(rand.NewPCG(9, 9)), wire.SliceOf(0, 1)
		inside, outside := scatter(rng, 2, 0, slice.Last(), 0), scatter(rng, 3, slice.Last()+1, slice.Last(), 100)
		ts, sources := &tellers{lists: map[transport.Contact][]hint.Entry{}}, slices.Concat(inside, outside)
		for _, c := range slices.Concat(inside, outside[1:]) {
			ts.lists[c] = allAt(inside, 0)
		}
		copier := routing.Copier{Table: tableOf(), Caller: ts, Standard: routing.ForSurvey, Sources: func(int) []transport.Contact { return sources }}
		began := time.Now()
		if _, proof := copier.Copy(t.Context(), slice); proof != routing.Confirmed || time.Since(began) > routing.ShortWait+time.Second/2 {
			t.Errorf("proof %d after %v", proof, time.Since(began))
		}
	})
}

// honest answers every request from one table, at once.
type honest struct{ *routing.Table }

func (h honest) Do(_ context.Context, to transport.Contact, ask transport.Ask) (transport.Reply, error) {
	return transport.Reply{From: to, Body: h.Answer(transport.Request{Proved: true, Body: ask.Body}, hint.Entry{}).Body}, nil
}

// BenchmarkCopyTable times the copying of a whole table, with the work of those that send it.
func BenchmarkCopyTable(b *testing.B) {
	for _, size := range []int{2000, 10_000, 20_000} {
		peers, truth := scatter(rand.New(rand.NewPCG(1, 1)), size, 0, math.MaxUint64, 0), tableOf()
		truth.MergeEntries(wire.Slice{}, allAt(peers, 0))
		copyAll := func(table *routing.Table, standard routing.Standard) {
			for i := range uint64(1 << routing.SurveyBits) {
				s := wire.SliceOf(i<<(64-routing.SurveyBits), routing.SurveyBits)
				copier := routing.Copier{Table: table, Caller: honest{truth}, Standard: standard, Sources: func(int) []transport.Contact { return peers[:6] }}
				entries, _ := copier.Copy(b.Context(), s)
				table.ReplaceEntries(s, entries)
			}
		}
		b.Run(fmt.Sprint("a new client/", size), func(b *testing.B) {
			for b.ReportAllocs(); b.Loop(); {
				copyAll(tableOf(), routing.ForClient)
			}
		})
		b.Run(fmt.Sprint("a member that has it/", size), func(b *testing.B) {
			table := tableOf()
			table.MergeEntries(wire.Slice{}, allAt(peers, 0))
			for b.ReportAllocs(); b.Loop(); {
				copyAll(table, routing.ForUpkeep)
			}
		})
	}
}
