package query

import (
	"errors"
	"hash/maphash"
	"math/rand/v2"
	"slices"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

const (
	// A course has at most maxWords words, of wordBytes each, and maxRecords of them may differ.
	maxWords, maxRecords, wordBytes = 1 << 20, 1 << 15, 8
	// A record has another value for each of so many amounts of gas. None is looked for behind more than probeWork, since time would run out.
	probes, probeWork = 64, 1 << 21
	// probeRounds bounds how often the amounts are tried in a narrower range.
	probeRounds = 5
	// Those runs skip a call that has lost at least endlessGas with ample gas, since it may loop until any amount is gone.
	endlessGas = 100_000
)

var courseSeed = maphash.MakeSeed()

// gasRecords finds a transaction's records of the gas left, which no estimate can keep the same.
// A word that has one value for two of the amounts tried is no record, but a choice that the estimate must keep.
type gasRecords struct {
	runner *runner
	ample  *vm.Execution
	course *course // of the ample run, once it is needed
	// places has the records' places in a course. It is nil until they have been looked for.
	places map[int]bool
}

// aloneDiffer reports whether, with less gas, the transaction runs the same instructions to the same words, but for records.
func (g *gasRecords) aloneDiffer(gas uint64) (alone bool, err error) {
	if g.course == nil {
		if g.course, err = g.courseWith(g.ample.Tx.Gas, shortcut{}); err != nil {
			return false, err
		}
	}
	if !g.course.whole || g.places != nil && len(g.places) == 0 {
		return false, nil
	}
	differing, follows, err := g.differences(gas)
	if len(differing) > 0 && g.places == nil {
		g.places, err = g.find(gas, differing)
	}
	for place := range differing {
		follows = follows && g.places[place]
	}
	return follows, err
}

// differences returns the words that a run has in place of the ample run's, if it follows that one's path.
func (g *gasRecords) differences(gas uint64) (words map[int]uint64, follows bool, err error) {
	c, err := g.courseWith(gas, shortcut{})
	defer budget.From(g.runner.ctx).Give(c.size())
	if err != nil || !c.whole || c.path != g.course.path || len(c.words) != len(g.course.words) {
		return nil, false, err
	}
	words = map[int]uint64{}
	for place, word := range c.words {
		if word != g.course.words[place] {
			if words[place] = word; len(words) > maxRecords {
				return nil, false, nil
			}
		}
	}
	return words, true, nil
}

// find returns the places of those words of a run with low gas that are records.
// Behind an inner call's fixed limit a record changes only below some amount, so such words are tried again below that.
func (g *gasRecords) find(low uint64, words map[int]uint64) (map[int]bool, error) {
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
		limited := map[int]uint64{}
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
func (g *gasRecords) probe(low, high uint64, words map[int]uint64) (amounts []uint64, values map[int][]uint64, err error) {
	amounts, values = []uint64{low}, map[int][]uint64{}
	short := shortcut{skip: g.course.endless}
	for place, word := range words {
		if values[place] = append(make([]uint64, 0, probes), word); !g.course.undone {
			short.words = max(short.words, place+1)
		}
	}
	c, err := g.courseWith(low, short)
	if budget.From(g.runner.ctx).Give(c.size()); err != nil || c.work > probeWork {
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

// A shortcut is what a run may leave out if it only helps to find the records: the calls at some paths, and all after so many words, unless that is zero.
type shortcut struct {
	skip  map[uint64]bool
	words int
}

var errEnoughWords = errors.New("the course has the words that are wanted")

// A course is the way that a run has taken. It leaves out calls that have lost all their gas, since those leave nothing behind.
type course struct {
	// whole is false if the run has strayed, or has too many words.
	whole bool
	// path is a digest of the instructions and calls.
	path uint64
	// words has a digest of each word that was written, paid, logged or returned, from the first look at the gas on.
	// Comparisons' results and the operands of OR and SHL are there too, so that a field that is packed beside a record is judged alone.
	words []uint64
	// endless has the path at the start of each call that has lost endlessGas.
	endless map[uint64]bool
	// undone says that such a call, of any size, has had words.
	undone bool
	work   int
}

func (c *course) size() int { return cap(c.words) * wordBytes }

// courseWith runs the transaction again with some gas. The course's size stays taken from the budget.
func (g *gasRecords) courseWith(gas uint64, short shortcut) (*course, error) {
	w := &courseWriter{course: course{endless: map[uint64]bool{}}, short: short}
	_, err := g.runner.withGas(g.ample, gas, vm.Hooks{
		Enter: w.enter, Exit: w.exit, Step: w.step, Log: w.log,
		Tick: func(work, bytes int) error {
			w.work += work
			return g.runner.tick(work, bytes+w.size())
		},
	})
	if errors.Is(err, vm.ErrStrayed) {
		return new(course), nil
	} else if err != nil && !errors.Is(err, errEnoughWords) {
		return new(course), err
	}
	w.whole = len(w.words) < maxWords
	return &w.course, budget.From(g.runner.ctx).Take(w.size())
}

// A courseWriter has the hooks that fill a course.
type courseWriter struct {
	course
	short shortcut
	open  []mark // as it was when each call began
	// looked says that the run has looked at its gas, and compared that the last instruction was a comparison.
	looked, compared bool
}

type mark struct {
	path   uint64
	words  int
	looked bool
}

func (w *courseWriter) pass(event uint64) {
	w.path = maphash.Comparable(courseSeed, [2]uint64{w.path, event})
}

func (w *courseWriter) enter(call *vm.Call) error {
	w.pass(maphash.Comparable(courseSeed, call.To))
	w.noteWord(call.Value)
	w.open, w.compared = append(w.open, mark{w.path, len(w.words), w.looked}), false
	if w.short.skip[w.path] && !call.Type.Creates() {
		return vm.ErrSkip
	}
	return nil
}

func (w *courseWriter) exit(result *vm.Result) error {
	began, end := w.open[len(w.open)-1], endingOf(result)
	if w.open, w.compared = w.open[:len(w.open)-1], false; end == burnt {
		w.undone = w.undone || len(w.words) > began.words
		w.path, w.words, w.looked = began.path, w.words[:began.words], began.looked
		if result.GasUsed >= endlessGas {
			w.endless[w.path] = true
		}
	}
	w.pass(uint64(end))
	w.noteBytes(result.Output)
	return nil
}

func (w *courseWriter) step(s *vm.Step) error {
	if w.short.words > 0 && len(w.words) >= w.short.words {
		return errEnoughWords
	}
	if w.compared {
		w.noteWord(s.Stack[len(s.Stack)-1])
	}
	if s.Err == nil && len(s.Stack) >= 2 && (s.Op == vm.SSTORE || s.Op == vm.MSTORE || s.Op == vm.MSTORE8 || s.Op == vm.OR || s.Op == vm.SHL) {
		w.noteWord(s.Stack[len(s.Stack)-1])
		w.noteWord(s.Stack[len(s.Stack)-2])
	}
	w.pass(uint64(s.PC))
	w.looked, w.compared = w.looked || s.Op == vm.GAS, vm.LT <= s.Op && s.Op <= vm.ISZERO
	return nil
}

func (w *courseWriter) log(l larchain.Log) error {
	for _, topic := range l.Topics {
		w.noteBytes(topic[:])
	}
	w.noteBytes(l.Data)
	return nil
}

func (w *courseWriter) noteWord(word uint256.Int) { w.note(maphash.Comparable(courseSeed, word)) }

func (w *courseWriter) noteBytes(data []byte) {
	w.pass(uint64(len(data)))
	for word := range slices.Chunk(data, 32) {
		w.note(maphash.Bytes(courseSeed, word))
	}
}

func (w *courseWriter) note(word uint64) {
	if w.looked && len(w.words) < maxWords {
		w.words = append(w.words, word)
	}
}
