package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/overlay/fetch/plan"
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// troubledWorld has one holder that serves from some time on. Until then any peer may do anything but lie, and the
// others may never recover. Whoever must show the way to the holder does so throughout.
func troubledWorld(seed uint64) (w *world, from time.Duration, story string) {
	w = newWorld(seed)
	r := w.random
	from = time.Duration(r.IntN(4)*r.IntN(4000)) * time.Millisecond
	w.region(w.add(16, denies))
	holder, finder, found := oneOf(r, w.members...), (*node)(nil), oneOf(r, "in the table", "by a pointer", "from the root file")
	switch found {
	case "by a pointer":
		holder, finder = w.add(1, serves)[0], w.shortlist[0]
		w.keepers, finder.pointers = append(w.keepers, finder), append(w.add(r.IntN(8), dead), holder)
	case "from the root file":
		w.entries = w.add(oneOf(r, 4, 16), denies)
		finder = oneOf(r, w.entries...)
	}
	before := oneOf(r, []behaviour{dead}, []behaviour{sheds}, []behaviour{dead, sheds}, []behaviour{dead, sheds, refuses, stalls, reneges, denies})
	after := oneOf(r, []behaviour{dead}, []behaviour{sheds}, []behaviour{denies}, []behaviour{dead, dead, sheds, denies})
	for _, n := range slices.Concat(w.guides, w.keepers, w.members, w.entries, []*node{holder}) {
		if n != finder {
			n.atFirst, n.spell, n.does = oneOf(r, before...), from, oneOf(r, after...)
		}
	}
	w.exists, w.gracePeriod, w.deadline = r.IntN(2) == 0, from+deadline, from+deadline
	if holder.does = serves; holder.atFirst == denies && !w.exists {
		holder.atFirst = dead
	}
	w.line.Sharers, w.line.Load = oneOf(r, 1, 1, 30, 1500), oneOf(r, plan.Normal, plan.Normal, plan.Overloaded)
	w.delay, w.wait = oneOf(r, 0, 150*time.Millisecond), oneOf(r, 0, 0, 200*time.Millisecond)
	return w, from, fmt.Sprintf("the holder is found %s and at first %v; others %v, and then %v; exists %t, line %+v, delay %v, wait %v",
		found, holder.atFirst, before, after, w.exists, w.line, w.delay, w.wait)
}

func TestAReadEndsWithinFiveSecondsOfAHolderServing(t *testing.T) {
	for seed := range uint64(3000) {
		w, from, story := troubledWorld(seed)
		if got, took := w.fetch(); !got || took > from+5*time.Second {
			t.Errorf("seed %d: got %t at %v, served from %v: %s", seed, got, took, from, story)
		}
	}
}

// Nobody shows the way until the spell is over.
func TestAReadEndsWithinFiveSecondsOfASpellThatHoldsUpAll(t *testing.T) {
	for seed := range uint64(1000) {
		w := newWorld(seed)
		r := w.random
		w.region(w.add(15, oneOf(r, dead, denies)), w.add(1, serves))
		w.entries = slices.Concat(w.add(oneOf(r, 0, 3, 31), oneOf(r, dead, denies)), w.add(1, denies))
		spell, does := time.Duration(r.IntN(8000))*time.Millisecond, oneOf(r, dead, sheds)
		for _, n := range w.nodes {
			if n.does != dead {
				n.atFirst, n.spell = does, spell
			}
		}
		w.exists, w.gracePeriod, w.deadline = r.IntN(2) == 0, spell+deadline, spell+deadline
		if got, took := w.fetch(); !got || took > spell+5*time.Second {
			t.Errorf("seed %d: got %t at %v, where every peer %v for %v", seed, got, took, does, spell)
		}
	}
}

func TestAPatientSearchWaitsForASlowHolder(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(seed)
		w.region(w.add(16, denies))
		holder := oneOf(w.random, w.members...)
		if seed%2 == 0 {
			holder = w.add(1, serves)[0]
			oneOf(w.random, w.keepers...).pointers = []*node{holder}
		}
		holder.does, holder.rtt, w.gracePeriod = serves, 1500*time.Millisecond, deadline*2/5
		if got, took := w.fetch(); !got {
			t.Errorf("seed %d: verdict %d after %v", seed, w.planner.Verdict(), took)
		}
	}
}

// Nobody answers in time, so the window stays shut. The holders have had no cache to name when they were first asked.
func TestACacheIsAskedThoughItsHolderNamesItLate(t *testing.T) {
	for seed := range uint64(seeds) {
		w := newWorld(seed)
		cache := w.add(1, serves)
		w.entries, w.exists, w.now = w.add(12, refuses), true, epoch
		w.region(w.add(14, dead), w.entries)
		w.after(2*time.Second, func() {
			for _, n := range w.entries {
				n.caches = cache
			}
		})
		if got, took := w.fetch(); !got || took > 4*time.Second {
			t.Errorf("seed %d: got it: %t, after %v", seed, got, took)
		}
	}
}

// Pages, tiles, rows and all else that need not exist are searched for in this way.
func TestADenierIsAskedAgainWhateverKeepsTheSearchGoing(t *testing.T) {
	for seed := range uint64(1000) {
		w := newWorld(seed)
		r := w.random
		other, holder := oneOf(r, dead, stalls, drips, refuses, reneges), w.add(1, serves)[0]
		members := slices.Concat(w.add(14, denies), w.add(1, other), []*node{holder})
		r.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		w.region(members)
		holder.atFirst, holder.spell = denies, time.Duration(r.IntN(12_000))*time.Millisecond
		if w.deadline = holder.spell + deadline; other == dead || other == stalls { // which is silent too, if it is read unseen
			w.gracePeriod = w.deadline
		}
		if got, took := w.fetch(); !got || took > holder.spell+5*time.Second {
			t.Errorf("seed %d: got %t at %v, stored at %v, beside a peer that %v", seed, got, took, holder.spell, other)
		}
	}
}
