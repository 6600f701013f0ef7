package execution_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/client/compare"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
)

func TestComparingInfersTheOptionsThatOnlyGethHas(t *testing.T) {
	b := whole(tour(), Osaka)
	block := &query.Block{Chain: execution.New(tour().Rules), Header: b.Header, TxHashes: b.TxHashes, Executions: b.Executions}
	for name, config := range map[string]string{"flatCallTracer": `{"includePrecompiles":true}`, "structLogger": `{"limit":700}`} {
		changed := 0
		for index := query.WholeBlock; index < len(block.Executions); index++ {
			r := &query.Result{Block: block, Index: index}
			trace := func(config string) string {
				var text strings.Builder
				if err := r.WriteTrace(t.Context(), &text, Must(chain.TracerNamed(block.Chain, name, json.RawMessage(config)))); err != nil {
					t.Fatal(err)
				}
				return text.String()
			}
			plain, optioned := trace("{}"), trace(config)
			if plain != optioned {
				changed++
			}
			for _, text := range []string{plain, optioned} {
				label, report, err := Must(compare.Parse([]byte(text))).CompareByShape(t.Context(), r)
				if err != nil || report.Difference != nil {
					t.Errorf("transaction %d, as %s: %+v, %v", index, label, report.Difference, err)
				} else if cut := name == "structLogger" && text != plain; strings.Contains(strings.Join(report.NotCompared, ""), "the other trace is cut short") != cut {
					t.Errorf("transaction %d, as %s, does not vouch for %v", index, label, report.NotCompared)
				}
			}
		}
		if changed == 0 {
			t.Errorf("%s changes no trace", config)
		}
	}
}

func TestATraceThatIsCutShortCannotSayThatItIsWhole(t *testing.T) {
	b := whole(tour(), Osaka)
	block := &query.Block{Chain: execution.New(tour().Rules), Header: b.Header, TxHashes: b.TxHashes, Executions: b.Executions}
	cut := 0
	for index := range block.Executions {
		r := &query.Result{Block: block, Index: index}
		var text strings.Builder
		if err := r.WriteTrace(t.Context(), &text, Must(chain.TracerNamed(block.Chain, "structLogger", json.RawMessage(`{"limit":700}`)))); err != nil {
			t.Fatal(err)
		}
		if label, _, _ := Must(compare.Parse([]byte(text.String()))).CompareByShape(t.Context(), r); !strings.Contains(label, "limit") {
			continue
		}
		cut++
		label, report, err := Must(compare.Parse([]byte(`{"truncated":false,`+text.String()[1:]))).CompareByShape(t.Context(), r)
		if err != nil || report.Difference == nil {
			t.Errorf("transaction %d passes as %s: %v", index, label, err)
		}
	}
	if cut == 0 {
		t.Error("the limit cuts no trace")
	}
}
