package routing

import (
	"slices"
	"time"

	"github.com/larchain/tracewell/internal/overlay/hint"
	"github.com/larchain/tracewell/internal/overlay/transport"
)

// A Standard says how much proof a copy of a slice needs. Each kind of node has
// its own, since a false entry costs each something else.
type Standard struct {
	// judge does no I/O, and changes nothing but the order of lists.
	judge func(*evidence) ruling
	// timeout bounds the wait for one copy.
	timeout time.Duration
	// byChanges is the number of rounds in which sources send only what differs from the table.
	byChanges int
}

// A ruling is the best guess at a slice, and either that it is enough or what to ask for next.
type ruling struct {
	entries []hint.Entry
	enough  bool
	next    demand
	// pressing has a lone call raced if it is slow, as those of a larger round are.
	pressing bool
}

var (
	// ForClient wants a copy that a sample from a second peer confirms.
	ForClient = Standard{func(e *evidence) ruling { return judgeForClient(e, false) }, ListTimeout, 0}
	// ForShortCopy is [ForClient] with a second copy in place of the sample, so that it seconds every entry.
	ForShortCopy = Standard{func(e *evidence) ruling {
		r := judgeForClient(e, false)
		r.next = demand{copies: r.next.copies + r.next.samples}
		return r
	}, ListTimeout, 0}
	// ForRenewal is [ForClient], where the table has an earlier copy that can stand in for the sample.
	ForRenewal = Standard{func(e *evidence) ruling { return judgeForClient(e, true) }, ListTimeout, 0}

	// ForMember wants a copy that keeps most of the table, and a second source for any hint that has changed.
	ForMember = Standard{judgeForMember, ListTimeout, 0}
	// ForUpkeep is [ForMember], where the table is nearly right.
	ForUpkeep = Standard{judgeForMember, ListTimeout, memberCopies - 1}
	// A survey waits longer, since it has two copies of every slice on its line at once.
	forSurvey = Standard{judgeForSurvey, 3 * ListTimeout, 0}
)

const (
	// ClientSources is how many peers a client asks, in pairs. With a fifth of them lying, one slice in 5,000 finds no two honest.
	ClientSources = 6
	// memberCopies are enough for two to outvote a liar's hints.
	memberCopies = 3
	// A survey asks up to surveyCopies peers, surveyRound at a time. It stops at surveyCredible, since more would only let shared errors through.
	surveyCopies, surveyRound, surveyCredible = 12, 2, 4
	// isolatedChecked is how many of a slice's peers that stand apart from any Sybil cluster a copy is checked against.
	isolatedChecked = 8
)

// judgeForClient is the quickest. A client asks few peers for an item, so it cannot afford a slice
// of invented ones, but it can afford a few. If no two opinions agree it takes all the copies
// together: leaving a peer out does more harm than naming one that is not there.
func judgeForClient(e *evidence, renewal bool) ruling {
	opinions := slices.Clone(e.samples)
	if renewal {
		opinions = append(opinions, whole(e.believed))
	}
	for i, copied := range e.copies {
		if slices.ContainsFunc(opinions, func(o opinion) bool { return e.confirms(o, copied) }) {
			return ruling{entries: copied, enough: true}
		}
		if i == 0 || e.asked.samples == 0 {
			opinions = append(opinions, whole(copied))
		}
	}
	r := ruling{entries: e.allCopies()}
	if renewal && e.rounds == 0 {
		r.next = demand{copies: 1}
	} else if e.rounds < ClientSources/2 {
		r.next = demand{copies: 1, samples: 1}
	}
	return r
}

// allCopies returns the copies, one after another.
func (e *evidence) allCopies() []hint.Entry {
	if len(e.copies) == 1 {
		return e.copies[0]
	}
	return slices.Concat(e.copies...)
}

// confirms reports whether a copy agrees with an opinion, as far as that goes. Two honest tables
// differ by the peers that came, went or moved of late, so a quarter of all may.
func (e *evidence) confirms(o opinion, copied []hint.Entry) bool {
	beyond := func(c hint.Entry) bool { return !e.slice.Contains(c.ID) || uint64(c.ID)^o.point > o.radius }
	within := func(list []hint.Entry) (found []hint.Entry) {
		if !slices.ContainsFunc(list, beyond) {
			return list
		}
		for _, c := range list {
			if !beyond(c) {
				found = append(found, c)
			}
		}
		return found
	}
	a, b := within(copied), within(o.entries)
	both := OverlapOf(a, b)
	all, agreed := len(a)+len(b)-both.Contacts, both.Contacts-both.moved
	return all-agreed <= max(all/4, min(agreed, 1))
}

// judgeForMember is the cheapest, since members copy all the time. It wants a copy that has most of
// what the table has; the member tries what it adds by pings. Others copy a member's hints, so a changed
// hint needs a second source, and where copies differ the majority counts.
func judgeForMember(e *evidence) (r ruling) {
	keeps := func(copied, believed []hint.Entry) bool {
		return 4*OverlapOf(copied, believed).Contacts >= 3*len(believed)
	}
	// A Sybil cluster that names only itself would keep most of what the table has.
	first := slices.IndexFunc(e.copies, func(copied []hint.Entry) bool {
		return len(copied) > 0 && keeps(copied, e.believed) && keeps(copied, mostIsolated(e.believed, isolatedChecked))
	})
	if e.asked.copies < memberCopies {
		r.next = demand{copies: 1}
	}
	if first < 0 {
		r.entries = e.outvote(e.allCopies())
		return r
	}
	if r.entries = e.copies[first]; len(e.copies) > 1 {
		r.entries = e.outvote(slices.Clone(r.entries))
	}
	last, earlier := e.copies[len(e.copies)-1], e.copies[:len(e.copies)-1]
	// Honest hints differ too, while places move: an eighth may.
	agrees := func(other []hint.Entry) bool {
		both := OverlapOf(last, other)
		return 7*both.differ <= both.Agree
	}
	switch known := OverlapOf(last, e.believed); {
	case !slices.ContainsFunc(last, func(c hint.Entry) bool { return c.Place.Known() }):
		r.enough = true
	case len(earlier) > 0:
		r.enough = slices.ContainsFunc(earlier, agrees)
	case 2*(known.Agree+known.differ) >= len(last):
		r.enough = known.differ == 0
	case e.asked.samples == 0: // the table knows too few hints to tell
		r.next = demand{samples: 1}
	default:
		r.enough = len(e.samples) == 0 || agrees(e.samples[0].entries)
	}
	return r
}

// outvote gives each entry the hint that agrees with most others in the copies
// and the table. In a tie, the earliest copy has it.
func (e *evidence) outvote(entries []hint.Entry) []hint.Entry {
	if len(e.copies) < 2 {
		return entries
	}
	var voters []*Index
	for _, list := range append(slices.Clone(e.copies), e.believed) {
		voters = append(voters, IndexOf(list))
	}
	var said []hint.Hint
	for i := range entries {
		said = said[:0]
		for _, voter := range voters {
			if vote := voter.Find(entries[i].Contact); vote != nil && vote.Hint != (hint.Hint{}) {
				said = append(said, vote.Hint)
			}
		}
		most := 0
		for _, h := range said {
			if votes := count(said, h.Agrees); votes > most {
				entries[i].Hint, most = h, votes
			}
			if most == len(said) {
				break
			}
		}
	}
	return entries
}

// judgeForSurvey is the most exact: it takes the contacts that two peers have named, and no hints.
// A bridge gives a peer that it misses nothing, and waits in vain for one that is invented.
// One owner may have most of a slice, so peers outside it must be among the sources: two, if the copies differ.
func judgeForSurvey(e *evidence) (r ruling) {
	named, longest := map[transport.Contact]int{}, len(e.believed)
	for _, copied := range e.copies {
		longest = max(longest, len(copied))
		for _, c := range copied {
			if named[c.Contact]++; named[c.Contact] == min(2, len(e.copies)) {
				r.entries = append(r.entries, hint.Entry{Contact: c.Contact})
			}
		}
	}
	credible := func(copied []hint.Entry) bool {
		return 2*count(copied, func(c hint.Entry) bool { return named[c.Contact] > 1 }) > len(copied)
	}
	agreed := len(e.copies) > 1 && 100*len(r.entries) >= 99*longest
	r.enough = agreed && len(e.outside) > 0 || count(e.copies, credible) >= surveyCredible && count(e.outside, credible) > 1
	if r.next.copies = min(surveyRound, surveyCopies-e.asked.copies); agreed && e.asked.copies == surveyRound {
		r.next.copies, r.pressing = 1, true // only the one from outside is missing
	}
	return r
}

func count[T any](list []T, is func(T) bool) (n int) {
	for _, v := range list {
		if is(v) {
			n++
		}
	}
	return n
}
