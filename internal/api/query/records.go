package query

import (
	"errors"
	"hash/maphash"
	"slices"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A course has at most maxWords words, of wordBytes each. They cost at least 2 million gas, and several times that in compiled code.
const maxWords, wordBytes = 1 << 20, 8

var courseSeed = maphash.MakeSeed()

// gasRecords tells a transaction's records of the gas left, which no estimate can keep the same, from its tests of the gas left.
//
// A record has another value for each amount of gas, if the amounts are far apart. A test has two outcomes, however it is
// computed. So of three runs, a word that is the same in just two is a test that has come out in both ways.
// One that differs only in its last byte is a choice among a few outcomes.
type gasRecords struct {
	runner *runner
	ample  *vm.Execution
	course *course // of the ample run, once it is needed
}

// aloneDiffer reports whether, with less gas, the transaction runs the same instructions to the same words, but for records.
func (g *gasRecords) aloneDiffer(gas uint64) (alone bool, err error) {
	if g.course == nil {
		if g.course, err = g.courseWith(g.ample.Tx.Gas); err != nil {
			return false, err
		}
	}
	if !g.course.whole {
		return false, nil
	}
	task := budget.From(g.runner.ctx)
	trial, err := g.courseWith(gas)
	defer task.Give(trial.size())
	if err != nil || !trial.follows(g.course) {
		return false, err
	}
	between, err := g.courseWith(min(2*gas, (gas+g.ample.Tx.Gas)/2))
	defer task.Give(between.size())
	if err != nil || !between.follows(g.course) {
		return false, err
	}
	for i, high := range g.course.words {
		low, middle := trial.words[i], between.words[i]
		if same, record := low == middle && middle == high, low != middle && middle != high && low>>8 != high>>8; !same && !record {
			return false, nil
		}
	}
	return true, nil
}

// A course is the way that a run has taken. It leaves out calls that have lost all their gas, since those leave nothing behind.
type course struct {
	// whole is false if the run has strayed, or has too many words.
	whole bool
	// path is a digest of the instructions and calls.
	path uint64
	// words has a digest of each word that was computed, logged or returned, from the first look at the gas on.
	// A computed word keeps its last byte.
	words []uint64
}

func (c *course) size() int { return cap(c.words) * wordBytes }

func (c *course) follows(other *course) bool {
	return c.whole && c.path == other.path && len(c.words) == len(other.words)
}

// courseWith runs the transaction again with some gas. The course's size stays taken from the budget.
func (g *gasRecords) courseWith(gas uint64) (*course, error) {
	w := new(courseWriter)
	_, err := g.runner.withGas(g.ample, gas, vm.Hooks{
		Enter: w.enter, Exit: w.exit, Step: w.step, Log: w.log,
		Tick: func(work, bytes int) error { return g.runner.tick(work, bytes+w.size()) },
	})
	if errors.Is(err, vm.ErrStrayed) {
		return new(course), nil
	} else if err != nil {
		return new(course), err
	}
	w.whole = len(w.words) < maxWords
	return &w.course, budget.From(g.runner.ctx).Take(w.size())
}

// A courseWriter has the hooks that fill a course.
type courseWriter struct {
	course
	open []mark // as it was when each call began
	// looked says that the run has looked at its gas, and computed that the last instruction has left a new word.
	looked, computed bool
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
	w.open, w.computed = append(w.open, mark{w.path, len(w.words), w.looked}), false
	return nil
}

func (w *courseWriter) exit(result *vm.Result) error {
	began, end := w.open[len(w.open)-1], endingOf(result)
	if w.open, w.computed = w.open[:len(w.open)-1], false; end == burnt {
		w.path, w.words, w.looked = began.path, w.words[:began.words], began.looked
	}
	w.pass(uint64(end))
	w.noteBytes(result.Output)
	return nil
}

func (w *courseWriter) step(s *vm.Step) error {
	if w.computed {
		word := s.Stack[len(s.Stack)-1]
		last := word[0] & 0xff
		word[0] -= last
		w.note(maphash.Comparable(courseSeed, word)<<8 | last)
	}
	w.pass(uint64(s.PC))
	w.looked, w.computed = w.looked || s.Op == vm.GAS, s.Op.Computes()
	return nil
}

func (w *courseWriter) log(l larchain.Log) error {
	w.noteBytes(l.Data)
	return nil
}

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
