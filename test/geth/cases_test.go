package geth

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// A build is testdata/Cases.sol as one of solc's pipelines compiles it.
type build struct {
	Init  larchain.Bytes
	Cases []string
}

// run deploys the contract, and calls each case in turn in the same block.
func (b build) run(t *testing.T) pair {
	sender, before := vmtest.Address(0), vm.NewMemoryState()
	vmtest.Put(before, sender, 1000, nil)
	txs := []*larchain.Transaction{{From: sender, Gas: 10_000_000, Value: uint256.Int{100}, Input: b.Init}}
	for _, name := range b.Cases {
		selector := vm.Keccak([]byte(name))
		tx := &larchain.Transaction{From: sender, To: new(vm.CreateAddress(sender, 0)), Nonce: uint64(len(txs)), Gas: 16_000_000, Input: selector[:4]}
		if strings.Contains(name, "WithValue") {
			tx.Value.SetUint64(5)
		}
		txs = append(txs, tx)
	}
	return runBoth(t, testEnv, before, txs)
}

func loadBuilds(t *testing.T) (builds map[string]build) {
	text, err := os.ReadFile("testdata/cases.json")
	if err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(text, &builds); err != nil {
		t.Fatal(err)
	}
	return builds
}

func TestSolidityCases(t *testing.T) {
	failing := []string{"caseRevertAfterSuccess()", "casePanic()", "caseStipendTooSmall()"}
	for name, b := range loadBuilds(t) {
		t.Run(name, func(t *testing.T) {
			p := b.run(t)
			for i, name := range b.Cases {
				if x := p.executions[1+i]; x.Receipt.Failed != slices.Contains(failing, name) {
					t.Errorf("%s ended with error %v", name, x.Err)
				}
			}
			p.compare(t, everyOption)
		})
	}
}

func TestLimitCutsWhereGethDoesAndSaysSo(t *testing.T) {
	p := loadBuilds(t)["optimized"].run(t)
	for _, options := range []string{`{"limit":1}`, `{"limit":1000}`, `{"limit":5000,"enableMemory":true}`} {
		ours, theirs := p.traces(t, 1, options)
		if want := strings.TrimSuffix(theirs, "}") + `,"truncated":true}`; ours != want {
			t.Errorf("%s:\n%s", options, firstDifference(ours, want))
		}
	}
	p.compare(t, []string{`{"limit":1000000000}`})
}
