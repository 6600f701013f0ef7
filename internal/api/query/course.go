package query

import (
	"errors"
	"hash/maphash"
	"slices"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

const (
	// A course has at most maxWords words, of wordBytes each.
	maxWords, wordBytes = 1 << 21, 8
	// A shortcut skips a call that has lost at least endlessGas with ample gas, since it may loop until any amount is gone.
	endlessGas = 100_000
)

var courseSeed = maphash.MakeSeed()

// A word is a digest of a value, with its role in the lowest bits.
type word uint64

// A role is what a value was to the run.
type role word

const (
	effect  role = iota // written, paid, logged or returned, or a modulus, or the result of a comparison
	reading             // of the gas left
	operand             // of arithmetic
	result              // of arithmetic, after its two operands
	roles
)

func (w word) role() role  { return role(w) % roles }
func (w word) value() word { return w - word(w.role()) }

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
	// words begins with the first look at the gas.
	words []word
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
	if g.work += w.work; errors.Is(err, vm.ErrStrayed) {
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
	// looked says that the run has looked at its gas.
	looked bool
	last   lastSteps
}

// lastSteps is what a [courseWriter] remembers of the instructions since a call began or ended.
type lastSteps struct {
	op vm.Op
	// operands are op's, if it is arithmetic. pushed says that one of them is a constant from the instruction before.
	operands [2]uint256.Int
	pushed   bool
	// rounded is the dividend of the last remainder, less that remainder.
	rounded uint256.Int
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
	w.note(effect, &call.Value)
	w.open, w.last = append(w.open, mark{w.path, len(w.words), w.looked}), lastSteps{}
	if w.short.skip[w.path] && !call.Type.Creates() {
		return vm.ErrSkip
	}
	return nil
}

func (w *courseWriter) exit(result *vm.Result) error {
	began, end := w.open[len(w.open)-1], endingOf(result)
	if w.open, w.last = w.open[:len(w.open)-1], (lastSteps{}); end == burnt {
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
	w.pass(uint64(s.PC))
	if w.looked = w.looked || s.Op == vm.GAS; w.looked && s.Err == nil {
		w.noteStep(s)
	}
	return nil
}

// noteStep notes the result of the last instruction, and what this one writes.
func (w *courseWriter) noteStep(s *vm.Step) {
	top := len(s.Stack) - 1
	switch op := w.last.op; {
	case op == vm.GAS:
		w.note(reading, &s.Stack[top])
	case compares(op):
		w.note(effect, &s.Stack[top])
	case combines(op):
		w.noteArithmetic(s.Stack[top])
	}
	switch op := s.Op; {
	case op == vm.SSTORE || op == vm.MSTORE || op == vm.MSTORE8:
		w.note(effect, &s.Stack[top])
		w.note(effect, &s.Stack[top-1])
	case combines(op):
		if op == vm.ADDMOD || op == vm.MULMOD {
			w.note(effect, &s.Stack[top-2])
		}
		w.last.operands, w.last.pushed = [2]uint256.Int{s.Stack[top], s.Stack[top-1]}, vm.PUSH0 <= w.last.op && w.last.op <= vm.PUSH32
	}
	w.last.op = s.Op
}

func compares(op vm.Op) bool { return vm.LT <= op && op <= vm.ISZERO }

// combines reports whether op is arithmetic on two words or more.
func combines(op vm.Op) bool {
	return vm.ADD <= op && op <= vm.SIGNEXTEND || vm.AND <= op && op <= vm.SAR && op != vm.NOT
}

// noteArithmetic notes the last instruction's operands and its result, unless an operand is a constant.
// A sum or a difference is noted less the last rounded dividend. So g - g%100 is the same in each run, and its remainder is no choice.
func (w *courseWriter) noteArithmetic(value uint256.Int) {
	a, b := &w.last.operands[0], &w.last.operands[1]
	switch op := w.last.op; {
	case op == vm.ADD || op == vm.SUB:
		value.Sub(&value, &w.last.rounded)
	case op == vm.AND && a.Lt(b): // as compilers take the remainder by a power of two
		w.last.rounded.Sub(b, &value)
	case op == vm.AND || op == vm.MOD:
		w.last.rounded.Sub(a, &value)
	}
	if !w.last.pushed {
		w.note(operand, a)
		w.note(operand, b)
		w.note(result, &value)
	}
}

func (w *courseWriter) log(l larchain.Log) error {
	for _, topic := range l.Topics {
		w.noteBytes(topic[:])
	}
	w.noteBytes(l.Data)
	return nil
}

func (w *courseWriter) noteBytes(data []byte) {
	w.pass(uint64(len(data)))
	for chunk := range slices.Chunk(data, 32) {
		w.note(effect, new(uint256.Int).SetBytes(chunk))
	}
}

func (w *courseWriter) note(r role, value *uint256.Int) {
	if w.looked && len(w.words) < maxWords {
		w.words = append(w.words, word(maphash.Comparable(courseSeed, *value)).value()+word(r))
	}
}
