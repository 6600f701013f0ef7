package geth

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// geth 1.17.12 shows no cost for a step that fails, not even to a hook. So the file has what 1.17.10 answered
// to debug_traceTransaction for these programs. journal/review-of-chains.md says how to record it again.
func TestFailedStepsCostWhatAnEarlierGethSaid(t *testing.T) {
	want, err := os.ReadFile("testdata/failed-steps.txt")
	if err != nil {
		t.Fatal(err)
	}
	logger, err := tracer.FromRPC([]byte(bareSteps))
	if err != nil {
		t.Fatal(err)
	}
	got := failedSteps(t, func(p pair, index int) string {
		var out strings.Builder
		if err := logger.Write(t.Context(), &out, larchain.Hash{}, p.executions[index]); err != nil {
			t.Fatal(err)
		}
		return out.String()
	})
	if got != string(want) {
		t.Error(firstDifference(got, string(want)))
	}
}

const bareSteps = `{"disableStack":true,"disableStorage":true}`

var nameAndCost = regexp.MustCompile(`"op":"([^"]*)","gas":\d+,"gasCost":(\d+)`)

// failedSteps returns a line for each of some programs, with the name and the cost that trace gives to each step that fails.
func failedSteps(t *testing.T, trace func(p pair, index int) string) string {
	var out strings.Builder
	add := func(name string, p pair) {
		line := ""
		for i, x := range p.executions {
			var failed []bool
			alike := true
			if err := x.Rerun(vm.Hooks{
				Step: func(s *vm.Step) error {
					alike = alike && !slices.Contains([]string{"COINBASE", "BLOCKHASH", "SELFDESTRUCT"}, s.Op.String())
					failed = append(failed, s.Err != nil)
					return nil
				},
				Fault: func(s *vm.Step) error { failed[len(failed)-1] = s.Op != vm.REVERT; return nil },
			}); err != nil {
				t.Fatal(err)
			} else if !alike {
				return
			}
			for j, step := range nameAndCost.FindAllStringSubmatch(trace(p, i), -1) {
				if failed[j] {
					line += fmt.Sprintf(", %s %s", step[1], step[2])
				}
			}
		}
		if line != "" {
			fmt.Fprintf(&out, "%s%s\n", name, line)
		}
	}
	for op := range 256 {
		for _, operands := range []int{0, 17, 1024} {
			before, sender, contract := vm.NewMemoryState(), vmtest.Address(0), vmtest.Address(1)
			vmtest.Put(before, sender, 1, nil)
			vmtest.Put(before, contract, 0, vmtest.Asm(bytes.Repeat(vmtest.Asm(33), operands), vm.Op(op)))
			add(fmt.Sprintf("%#x on %d", op, operands), runBoth(t, testEnv, before, []*larchain.Transaction{{From: sender, To: &contract, Gas: 1_000_000}}))
		}
	}
	for seed := range uint64(500) {
		before, txs := vmtest.Random(seed)
		add(fmt.Sprint("seed ", seed), runBoth(t, testEnv, before, txs))
	}
	return out.String()
}
