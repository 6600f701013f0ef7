package view

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
)

const (
	// pageSize is the most steps in a [Page].
	pageSize = 200
	// stackShown is how many words from the top of the stack a [Step] keeps.
	stackShown = 4
)

// A Step is one instruction, as it found the machine.
type Step struct {
	PC   int    `json:"pc"`
	Op   string `json:"op"`
	Gas  uint64 `json:"gas"`
	Cost uint64 `json:"cost"`
	// Stack is the top of the stack, top first. Below counts the rest.
	Stack []string `json:"stack"`
	Below int      `json:"below"`
	Error string   `json:"error,omitempty"`
}

// A Page is a stretch of one call's own steps.
type Page struct {
	Steps []Step `json:"steps"`
	// More says that the call has steps after these.
	More bool `json:"more"`
}

var errPageDone = errors.New("page is done")

// Steps returns the steps of the call at a [Call.Path], but for the first skip.
func Steps(ctx context.Context, x *chain.Execution, path string, skip int) (Page, error) {
	var want []int
	for index := range strings.SplitSeq(path, ".") {
		i, err := strconv.Atoi(index)
		if err != nil {
			return Page{}, errNoCall
		}
		want = append(want, i)
	}
	var (
		page   = Page{Steps: []Step{}}
		at     []int // the path of the running call
		next   int   // the index of its next call
		inside bool
	)
	err := x.Rerun(chain.Hooks{
		Tick: budget.From(ctx).Tick,
		Enter: func(*chain.Call) error {
			at, next = append(at, next), 0
			inside = slices.Equal(at, want)
			return nil
		},
		Exit: func(*chain.Result) error {
			if inside {
				return errPageDone
			}
			at, next = at[:len(at)-1], at[len(at)-1]+1
			inside = slices.Equal(at, want)
			return nil
		},
		Step: func(s *chain.Step) error {
			switch {
			case !inside:
			case skip > 0:
				skip--
			case len(page.Steps) == pageSize:
				page.More = true
				return errPageDone
			default:
				page.Steps = append(page.Steps, stepOf(s))
			}
			return nil
		},
	})
	if !errors.Is(err, errPageDone) {
		return Page{}, cmp.Or(err, errNoCall)
	}
	return page, nil
}

var errNoCall = errors.New("the transaction has no call with that path")

func stepOf(s *chain.Step) Step {
	step := Step{PC: s.PC, Op: s.Op.String(), Gas: s.Gas, Cost: s.Cost, Stack: []string{}, Below: max(0, len(s.Stack)-stackShown)}
	for _, word := range slices.Backward(s.Stack[step.Below:]) {
		step.Stack = append(step.Stack, word.Hex())
	}
	if s.Err != nil {
		step.Error = s.Err.Error()
	}
	return step
}
