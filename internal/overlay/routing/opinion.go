package routing

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// Whoever sends a slice can lie about all the hints in it. So a copy must agree
// with another opinion, and where copies differ, the majority counts.

const (
	// spotSize is how many entries are asked of a second peer, to try a copy against.
	spotSize = 24
)

// compareHints counts the contacts in both lists whose hints agree, and those of
// which both know something and they do not. It sorts the lists.
func compareHints(a, b []hint.Entry) (agree, differ int) {
	pairs(a, b, func(a, b hint.Hint) {
		if a.Agrees(b) {
			agree++
		} else if a != (hint.Hint{}) && b != (hint.Hint{}) {
			differ++
		}
	})
	return agree, differ
}

// borneOut reports whether an answer's hints need no further opinion. They do not if
// all but an eighth agree with an earlier answer, or with what is believed. A member
// passes its table on, so from what it believes none may differ. If it believes too
// little to tell, it asks the next of some others about a random spot.
func (t *Table) borneOut(ctx context.Context, c Caller, answer, believed []hint.Entry, earlier [][]hint.Entry, others []transport.Contact) bool {
	if len(others) == 0 || !slices.ContainsFunc(answer, func(e hint.Entry) bool { return e.Place.Known() }) {
		return true
	}
	if len(earlier) > 0 {
		return slices.ContainsFunc(earlier, func(opinion []hint.Entry) bool {
			agree, differ := compareHints(answer, opinion)
			return 7*differ <= agree
		})
	}
	if agree, differ := compareHints(answer, believed); 2*(agree+differ) >= len(answer) {
		return differ == 0 || t.self == 0 && 7*differ <= agree
	}
	ctx, cancel := context.WithTimeout(ctx, shortWait)
	defer cancel()
	_, spot, _ := AskNearestEntries(ctx, c, others[0], uint64(answer[rand.N(len(answer))].ID), spotSize)
	agree, differ := compareHints(answer, spot)
	return 7*differ <= agree
}

// outvote gives each entry the hint that agrees with most others in some answers
// and what was believed. In a tie, the earliest answer has it.
func outvote(entries []hint.Entry, answers [][]hint.Entry, believed []hint.Entry) []hint.Entry {
	said := map[transport.Contact][]hint.Hint{}
	for _, e := range slices.Concat(slices.Concat(answers...), believed) {
		if e.Hint != (hint.Hint{}) {
			said[e.Contact] = append(said[e.Contact], e.Hint)
		}
	}
	for i, e := range entries {
		most := 0
		for _, h := range said[e.Contact] {
			votes := 0
			for _, other := range said[e.Contact] {
				if h.Agrees(other) {
					votes++
				}
			}
			if votes > most {
				entries[i].Hint, most = h, votes
			}
		}
	}
	return entries
}
