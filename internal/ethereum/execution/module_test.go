package execution_test

import (
	"encoding/json"
	"maps"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"github.com/larchain/tracewell/internal/ethereum"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
	"github.com/larchain/tracewell/internal/ethereum/replay"
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/lab/longtest"
)

// Each case is one transaction, mostly of mainnet, with its state and no block. So it runs on a tape, and there is no
// receipt to prove. The module's two other folders are for tracers in JavaScript.
func TestTheTracerCasesInGethsModule(t *testing.T) {
	longtest.Skip(t)
	module := strings.TrimSpace(string(Must(exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ethereum/go-ethereum").Output())))
	for folder, tracer := range map[string]string{
		"call_tracer": "callTracer", "call_tracer_withLog": "callTracer", "call_tracer_flat": "flatCallTracer", "erc7562_tracer": "erc7562Tracer",
		"prestate_tracer": "prestateTracer", "prestate_tracer_with_diff_mode": "prestateTracer",
	} {
		files := Must(filepath.Glob(filepath.Join(module, "eth/tracers/internal/tracetest/testdata", folder, "*.json")))
		if len(files) == 0 {
			t.Errorf("%s has no cases", folder)
		}
		for _, file := range files {
			t.Run(folder+"/"+filepath.Base(file), func(t *testing.T) { runTracerCase(t, tracer, file) })
		}
	}
}

func runTracerCase(t *testing.T, tracer, file string) {
	var test struct {
		Genesis core.Genesis
		Context struct {
			Number, Timestamp, GasLimit math.HexOrDecimal64
			Difficulty, BaseFeePerGas   *math.HexOrDecimal256
			Miner                       common.Address
		}
		Input        string
		TracerConfig json.RawMessage
		Result       any
	}
	Must(0, json.Unmarshal(Must(os.ReadFile(file)), &test))
	n, tx, c := NewNode(&core.Genesis{Config: params.TestChainConfig, Alloc: test.Genesis.Alloc}), new(types.Transaction), test.Context
	defer n.Close()
	Must(0, tx.UnmarshalBinary(common.FromHex(test.Input)))
	block := types.NewBlockWithHeader(&types.Header{
		Number: new(big.Int).SetUint64(uint64(c.Number)), Time: uint64(c.Timestamp), GasLimit: uint64(c.GasLimit), Coinbase: c.Miner,
		Difficulty: (*big.Int)(c.Difficulty), BaseFee: (*big.Int)(c.BaseFeePerGas), ExcessBlobGas: test.Genesis.ExcessBlobGas,
	}).WithBody(types.Body{Transactions: types.Transactions{tx}})
	rules := &ethereum.Rules{Config: test.Genesis.Config}
	_, x, err := replay.NewBlock(rules, n.Rules.Genesis(), block, witness.NewRecorder(n.Source), nil).Apply(true)
	if err != nil {
		t.Fatal(err)
	}
	options := Must(json.Marshal(map[string]any{"tracer": tracer, "tracerConfig": test.TracerConfig}))
	text, err := trace(t.Context(), execution.New(rules), string(options), execution.Of(x))
	if err != nil {
		t.Fatal(err)
	}
	var got any
	if Must(0, json.Unmarshal(text, &got)); tracer == "flatCallTracer" || tracer == "callTracer" {
		got, test.Result = essential(got), essential(test.Result)
	}
	if !reflect.DeepEqual(got, test.Result) {
		t.Errorf("it gives\n%.3000s\nwant\n%.3000s", Must(json.Marshal(got)), Must(json.Marshal(test.Result)))
	}
}

// essential drops what geth's own tests do not compare in call frames: their block, which
// the cases do not have, and whether a field is zero or absent, in which the files vary.
func essential(v any) any {
	switch v := v.(type) {
	case []any:
		for i := range v {
			v[i] = essential(v[i])
		}
	case map[string]any:
		maps.DeleteFunc(v, func(name string, value any) bool {
			text, isText := value.(string)
			inner, isObject := essential(value).(map[string]any)
			isZero := value == nil || isObject && len(inner) == 0 || isText && slices.Contains([]string{"0x", "0x0", common.Address{}.Hex()}, text)
			return isZero || strings.HasPrefix(name, "block") || strings.HasPrefix(name, "transaction") || name == "time"
		})
	}
	return v
}
