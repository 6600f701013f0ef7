package query

import (
	"math/rand/v2"
	"slices"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

const (
	// maxRecords bounds the words of a course that may differ, and the readings of the gas that are known again.
	maxRecords = 1 << 15
	// A record has another value for each of so many amounts of gas. None is looked for behind more than probeWork, since time would run out.
	probes, probeWork = 64, 1 << 21
	// probeRounds bounds how often the amounts are tried in a narrower range.
	probeRounds = 5
	// maxTracedWork bounds all the courses of one estimate. After that nothing is excused, so the estimate is high, but in time.
	maxTracedWork = 3 * probes * probeWork / 2
)

// gasRecords finds a transaction's records of the gas left, which no estimate can keep the same.
// A word that has one value for two of the amounts tried is no record, but a choice that the estimate must keep.
type gasRecords struct {
	runner *runner
	ample  *vm.Execution
	course *course // of the ample run, once it is needed
	// places has the records' places in a course. It is nil until they have been looked for.
	places map[int]bool
	work   int // of all courses so far
}

// aloneDiffer reports whether, with less gas, the transaction runs the same instructions to the same words, but for records.
func (g *gasRecords) aloneDiffer(gas uint64) (alone bool, err error) {
	if g.course == nil {
		if g.course, err = g.courseWith(g.ample.Tx.Gas, shortcut{}); err != nil {
			return false, err
		}
	}
	if !g.course.whole || g.places != nil && len(g.places) == 0 || g.work > maxTracedWork {
		return false, nil
	}
	differing, doubtful, follows, err := g.differences(gas)
	if len(doubtful) > 0 && g.places == nil {
		g.places, err = g.find(gas, differing)
	}
	for _, place := range doubtful {
		follows = follows && g.places[place]
	}
	return follows, err
}

// differences returns the words that a run has in place of the ample run's, if it follows that one's path.
// A word that is the same reading of the gas in both runs is plainly a record. The places of the others are doubtful.
func (g *gasRecords) differences(gas uint64) (words map[int]word, doubtful []int, follows bool, err error) {
	c, err := g.courseWith(gas, shortcut{})
	defer budget.From(g.runner.ctx).Give(c.size())
	if err != nil || !c.whole || c.path != g.course.path || len(c.words) != len(g.course.words) {
		return nil, nil, false, err
	}
	words = map[int]word{}
	readings := map[[2]word]bool{}
	differs := func(place int) bool { return c.words[place] != g.course.words[place] }
	values := func(place int) [2]word { return [2]word{c.words[place].value(), g.course.words[place].value()} }
	var joined []int // operands that no doubtful effect has followed yet
	for place, w := range c.words {
		switch role := w.role(); {
		case !differs(place):
		case role == reading && len(readings) < maxRecords:
			readings[values(place)] = true
		// What is computed from one choice alone is a choice, and is judged where it has an effect. Beside a record it would pass for one.
		case role == result && differs(place-2) && differs(place-1):
			for _, place := range []int{place - 2, place - 1} {
				if !readings[values(place)] {
					joined = append(joined, place)
				}
			}
		case role == effect && readings[values(place)]:
			words[place] = w // it may be a rounded record that meets its reading just this once
		case role == effect:
			for _, place := range append(joined, place) {
				words[place], doubtful = c.words[place], append(doubtful, place)
			}
			joined = nil
		}
		if len(words)+len(joined) > maxRecords {
			return nil, nil, false, nil
		}
	}
	return words, doubtful, true, nil
}

// find returns the places of those words of a run with low gas that are records.
// Behind an inner call's fixed limit a record changes only below some amount, so such words are tried again below that.
func (g *gasRecords) find(low uint64, words map[int]word) (map[int]bool, error) {
	task, size := budget.From(g.runner.ctx), len(words)*(probes+1)*wordBytes
	if err := task.Take(size); err != nil {
		return nil, err
	}
	defer task.Give(size)
	places, high := map[int]bool{}, g.ample.Tx.Gas
	for round := 0; round < probeRounds && len(words) > 0; round++ {
		amounts, values, err := g.probe(low, high, words)
		if err != nil {
			return nil, err
		}
		limited := map[int]word{}
		high = low
		for place, seen := range values {
			changing := len(seen)
			for changing > 0 && seen[changing-1] == g.course.words[place] {
				changing--
			}
			switch distinct := len(slices.Compact(slices.Sorted(slices.Values(seen[:changing])))) == changing; {
			case distinct && 4*changing >= 3*len(seen):
				places[place] = true
			case distinct:
				limited[place], high = words[place], max(high, amounts[changing])
			}
		}
		words = limited
	}
	return places, nil
}

// probe returns rising amounts of gas from low on, and what each gives in the places of low's words.
func (g *gasRecords) probe(low, high uint64, words map[int]word) (amounts []uint64, values map[int][]word, err error) {
	amounts, values = []uint64{low}, map[int][]word{}
	short := shortcut{skip: g.course.endless}
	for place, w := range words {
		if values[place] = append(make([]word, 0, probes), w); !g.course.undone {
			short.words = max(short.words, place+1)
		}
	}
	c, err := g.courseWith(low, short)
	if budget.From(g.runner.ctx).Give(c.size()); err != nil || c.work > probeWork || g.work+probes*c.work > maxTracedWork {
		return nil, nil, err
	}
	// Even steps could keep pace with a choice that repeats.
	stride, uneven := (high-low)/probes, rand.NewPCG(0, 0)
	for i := uint64(1); i < probes; i++ {
		amounts = append(amounts, low+i*stride+uneven.Uint64()%(stride/2+1))
		c, err := g.courseWith(amounts[i], short)
		if budget.From(g.runner.ctx).Give(c.size()); err != nil {
			return nil, nil, err
		}
		for place := range values {
			if place < len(c.words) {
				values[place] = append(values[place], c.words[place])
			} else {
				delete(values, place)
			}
		}
	}
	return amounts, values, nil
}
