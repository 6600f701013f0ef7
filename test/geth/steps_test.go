package geth

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	gethvm "github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/params"

	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Larchain's steps have the form of geth 1.17.10's. Later versions give a step that fails in any way its error and no
// cost, and no name to an opcode of another fork. This file rewrites ours to that form, from what our own VM says.

var (
	stepHead = regexp.MustCompile(`\{"pc":\d+,"op":"[^"]*","gas":\d+,"gasCost":\d+,"depth":\d+`)
	stepName = regexp.MustCompile(`"op":"[^"]*"`)
	stepCost = regexp.MustCompile(`("gasCost":(?:"0x)?)\w+`)
	osaka, _ = gethvm.LookupInstructionSet(params.MergedTestChainConfig.Rules(params.MergedTestChainConfig.LondonBlock, true, 0))
)

func withoutCost(step string) string { return stepCost.ReplaceAllString(step, "${1}0") }

// withGethsSteps rewrites the steps in a struct logger's trace of x. It leaves other traces as they are.
func withGethsSteps(t *testing.T, trace string, x *vm.Execution) string {
	if !strings.Contains(trace, `"structLogs":`) {
		return trace
	}
	type step struct {
		op             vm.Op
		refused, fault error
	}
	var steps []step
	if err := x.Rerun(vm.Hooks{
		Step:  func(s *vm.Step) error { steps = append(steps, step{op: s.Op, refused: s.Err}); return nil },
		Fault: func(s *vm.Step) error { steps[len(steps)-1].fault = s.Err; return nil },
	}); err != nil {
		t.Fatal(err)
	}
	return stepHead.ReplaceAllStringFunc(trace, func(head string) string {
		s := steps[0]
		if steps = steps[1:]; osaka[s.op].Undefined() {
			head = stepName.ReplaceAllString(head, fmt.Sprintf(`"op":"opcode %#x not defined"`, byte(s.op)))
		}
		if s.refused != nil {
			return withoutCost(head)
		} else if s.fault != nil && !errors.Is(s.fault, vm.ErrReverted) {
			text, _ := json.Marshal(s.fault.Error())
			return withoutCost(head) + `,"error":` + string(text)
		}
		return head
	})
}

// withGethsLines does the same to the lines of EIP-3155, in which we repeat a step that fails after it is paid for.
func withGethsLines(trace string) string {
	var lines []string
	for line := range strings.Lines(trace) {
		pc, _, _ := strings.Cut(line, `"gas":`)
		_, failure, failed := strings.Cut(line, `,"error":`)
		last := len(lines) - 1
		switch {
		case !failed || !strings.HasPrefix(line, `{"pc":`):
			lines = append(lines, line)
		case last < 0 || !strings.HasPrefix(lines[last], pc):
			lines = append(lines, withoutCost(line))
		case !strings.Contains(failure, vm.ErrReverted.Error()):
			lines[last] = strings.TrimSuffix(withoutCost(lines[last]), "}\n") + `,"error":` + failure
		}
	}
	return strings.Join(lines, "")
}
