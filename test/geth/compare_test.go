package geth

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// everyOption has each tracer with each of its options, but for the struct
// logger's limit, which has a test of its own.
var everyOption = []string{
	`{"tracer":"callTracer"}`,
	`{"tracer":"callTracer","tracerConfig":{"withLog":true}}`,
	`{"tracer":"callTracer","tracerConfig":{"onlyTopCall":true}}`,
	`{"tracer":"callTracer","tracerConfig":{"onlyTopCall":true,"withLog":true}}`,
	`{"tracer":"flatCallTracer"}`,
	`{"tracer":"flatCallTracer","tracerConfig":{"convertParityErrors":true,"includePrecompiles":true}}`,
	`{"tracer":"4byteTracer"}`,
	`{"tracer":"prestateTracer"}`,
	`{"tracer":"prestateTracer","tracerConfig":{"includeEmpty":true}}`,
	`{"tracer":"prestateTracer","tracerConfig":{"disableCode":true}}`,
	`{"tracer":"prestateTracer","tracerConfig":{"disableStorage":true}}`,
	`{"tracer":"prestateTracer","tracerConfig":{"diffMode":true}}`,
	`{"tracer":"prestateTracer","tracerConfig":{"diffMode":true,"disableCode":true}}`,
	`{"tracer":"prestateTracer","tracerConfig":{"diffMode":true,"disableStorage":true}}`,
	`{}`,
	`{"enableMemory":true,"enableReturnData":true,"disableStack":true,"disableStorage":true}`,
}

// A pair is one block, run by both.
type pair struct {
	geth       *Geth
	block      *vm.Block
	executions []*vm.Execution
}

func runBoth(t *testing.T, env vm.Env, before vm.Reader, txs []*larchain.Transaction) pair {
	t.Helper()
	p := pair{geth: NewGeth(env, before, txs), block: vm.NewBlock(env, before)}
	for i, tx := range txs {
		x, err := p.block.Apply(tx)
		if err != nil {
			t.Fatalf("transaction %d: %v", i, err)
		}
		p.executions = append(p.executions, x)
	}
	return p
}

// compare checks every trace byte for byte, and the block's gas, state and logs.
func (p pair) compare(t *testing.T, options []string) {
	t.Helper()
	for i := range p.executions {
		for _, o := range options {
			if ours, theirs := p.traces(t, i, o); ours != theirs {
				t.Fatalf("transaction %d, %s:\n%s", i, o, firstDifference(ours, theirs))
			}
		}
	}
	after, gasUsed, err := p.geth.State(len(p.executions))
	if err != nil {
		t.Fatal(err)
	}
	for i, x := range p.executions {
		// Ethereum charges at least this for input, under EIP-7623.
		zeros := bytes.Count(x.Tx.Input, []byte{0})
		least := uint64(21_000 + 10*zeros + 40*(len(x.Tx.Input)-zeros))
		if max(x.Receipt.GasUsed, least) != gasUsed[i] {
			t.Errorf("transaction %d used %d gas; in geth, %d before its refund", i, x.Receipt.GasUsed, gasUsed[i])
		}
	}
	p.compareWrites(t, after)
	p.compareLogs(t, after)
}

func (p pair) compareWrites(t *testing.T, after *state.StateDB) {
	t.Helper()
	for _, w := range p.block.Writes() {
		address := common.Address(w.Key.Address)
		want := larchain.SlotValue(larchain.Hash(after.GetState(address, common.Hash(w.Key.Slot))))
		if !w.Key.IsSlot {
			a := larchain.Account{Nonce: after.GetNonce(address), Balance: *after.GetBalance(address)}
			if code := after.GetCode(address); len(code) > 0 {
				a.CodeHash = larchain.CodeHash(code)
			}
			want = a.Value()
		}
		if !bytes.Equal(w.Value, want) {
			t.Errorf("%v = %x; geth has %x", w.Key, w.Value, want)
		}
	}
}

func (p pair) compareLogs(t *testing.T, after *state.StateDB) {
	t.Helper()
	var ours, theirs []string
	for _, x := range p.executions {
		for _, l := range x.Receipt.Logs {
			ours = append(ours, fmt.Sprintf("%d %x %v %x", x.Index, l.Address[:], l.Topics, l.Data))
		}
	}
	for i, tx := range p.geth.block.Transactions() {
		for _, l := range after.GetLogs(tx.Hash()) {
			theirs = append(theirs, fmt.Sprintf("%d %x %v %x", i, l.Address[:], l.Topics, l.Data))
		}
	}
	if !reflect.DeepEqual(ours, theirs) {
		t.Errorf("logs = %v; geth has %v", ours, theirs)
	}
}

// These, and those of steps_test.go, are all the differences that the comparison allows. docs/tracers.md explains them.
var (
	refunds      = regexp.MustCompile(`,"refund":\d+`)
	coinbase     = `"` + strings.ToLower(Coinbase.Hex()) + `":\{[^}]*\}`
	feeRecipient = regexp.MustCompile(`,` + coinbase + `|` + coinbase + `,?`)
	// Only the first match is the transaction's own, which refunds change.
	totalGas = regexp.MustCompile(`^\{"gas":\d+|^\[?\{"(from|action)":[^\[]*?"gasUsed":"\w+"`)
	lastWord = regexp.MustCompile(`\w+"?$`)
)

func (p pair) traces(t *testing.T, index int, options string) (ours, theirs string) {
	t.Helper()
	x := p.executions[index]
	blockHash, txHash := p.geth.Hashes(index)
	tr, err := tracer.FromRPC(json.RawMessage(options))
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := tr.Write(t.Context(), &out, blockHash, x); err != nil {
		t.Fatal(err)
	}
	raw, err := p.geth.Trace(t.Context(), index, options)
	if err != nil {
		t.Fatalf("geth, transaction %d, %s: %v", index, options, err)
	}
	return withoutAllowed(strings.ReplaceAll(withGethsSteps(t, out.String(), x), x.Tx.Hash().String(), txHash.String()), string(raw), options)
}

func withoutAllowed(ours, theirs, options string) (string, string) {
	if strings.Contains(options, "prestate") {
		return ours, feeRecipient.ReplaceAllString(theirs, "")
	}
	ours = strings.ReplaceAll(ours, `"op":"DIFFICULTY"`, `"op":"PREVRANDAO"`)
	return withoutTotalGas(ours), withoutTotalGas(refunds.ReplaceAllString(theirs, ""))
}

func withoutTotalGas(trace string) string {
	head := totalGas.FindString(trace)
	return lastWord.ReplaceAllString(head, "") + trace[len(head):]
}

func firstDifference(ours, theirs string) string {
	at := 0
	for at < min(len(ours), len(theirs)) && ours[at] == theirs[at] {
		at++
	}
	from := max(0, at-300)
	return fmt.Sprintf("at byte %d, after %s\nours: %.200s\ngeth: %.200s", at, ours[from:at], ours[at:], theirs[at:])
}
