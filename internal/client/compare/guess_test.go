package compare

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// choices has each tracer's options, but for those of which every trace is the same.
var choices = map[string][]string{
	"callTracer":     {`"withLog":true`, `"onlyTopCall":true`},
	"flatCallTracer": {`"convertParityErrors":true`},
	"prestateTracer": {`"diffMode":true`, `"disableCode":true`, `"disableStorage":true`, `"includeEmpty":true`},
	"structLogger":   {`"enableMemory":true`, `"enableReturnData":true`, `"disableStack":true`, `"disableStorage":true`, `"limit":3000`},
	"erc7562Tracer":  {`"withLog":true`, `"ignoredOpcodes":["0x1","0x54"]`},
	"muxTracer":      {`"callTracer":{"onlyTopCall":true}`, `"prestateTracer":{"diffMode":true}`, `"noopTracer":{}`, `"opcountTracer":{}`},
}

func TestTrueTracesAreEqualUnderEveryTracerAndOption(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(25) {
		state, txs := vmtest.Random(seed)
		running, block := vm.NewBlock(vm.Env{Number: 1}, state), &query.Block{Chain: execution.WithID(1)}
		for _, tx := range txs {
			if x, err := running.Apply(tx); err == nil {
				block.TxHashes, block.Executions = append(block.TxHashes, tx.Hash()), append(block.Executions, x.Plain(chain.Hash{}))
			}
		}
		for _, index := range []int{query.WholeBlock, 0, len(block.Executions) - 1} {
			r := &query.Result{Block: block, Index: index}
			var parity strings.Builder
			if err := tracer.WriteParity(t.Context(), &parity, r.Executions()); err != nil {
				t.Fatal(err)
			}
			if d := first(t, r, parity.String()); d != nil {
				t.Errorf("seed %d, index %d, Parity's list: %+v", seed, index, d)
			}
			for _, name := range tracer.Names {
				for chosen := range 1 << len(choices[name]) {
					var options []string
					for i, option := range choices[name] {
						if chosen>>i&1 == 1 {
							options = append(options, option)
						}
					}
					config := "{" + strings.Join(options, ",") + "}"
					if d := compareWithItself(t, r, name, config); d != nil {
						t.Errorf("seed %d, index %d, %s %s: %+v", seed, index, name, config, d)
					}
				}
			}
		}
	}
}

// compareWithItself names the tracer only for a trace that is empty, and so has no shape.
func compareWithItself(t *testing.T, r *query.Result, name, config string) *Difference {
	t.Helper()
	with, err := tracer.New(name, json.RawMessage(config))
	var text boundedBuffer
	if err != nil || r.WriteTrace(t.Context(), &text, with) != nil || text.Buffer.Len() > 200_000 {
		return nil // options that exclude each other, or an endless loop's steps
	}
	// The space keeps the bytes from being the same, so that the rules are used.
	claim, err := Parse([]byte(strings.Replace(text.Buffer.String(), "{", "{ ", 1)))
	if err != nil {
		t.Fatal(err)
	}
	_, report, err := claim.CompareByShape(t.Context(), r)
	if !strings.ContainsAny(string(encode(claim.traces())), `"0123456789`) {
		report, err = claim.Compare(t.Context(), r, name, json.RawMessage(config))
	}
	if err != nil {
		t.Fatal(err)
	}
	return report.Difference
}
