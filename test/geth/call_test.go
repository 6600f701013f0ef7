package geth

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/node/archive"
)

// A callPair is one block of the ledger, behind a gateway and behind geth.
type callPair struct {
	node *archive.Archive
	// within has the block's transactions, and after only the state that they leave, as a node reads it from its disk.
	within, after *Geth
	block         uint64
	txs           []*larchain.Transaction
}

// A nodeState shows geth the node's whole state.
type nodeState struct {
	query.State
	codes map[larchain.Hash]*vm.Code
}

func (s nodeState) Value(key larchain.Key) ([]byte, error) {
	value, code, _ := s.Peek(key, !key.IsSlot)
	s.codes[code.Hash()] = code
	return value, nil
}

func (s nodeState) Code(hash larchain.Hash) (*vm.Code, error) { return s.codes[hash], nil }

func newCallPair(t *testing.T, block uint64) callPair {
	node := must(archive.Open(t.Context(), lighttest.SmallChain))
	t.Cleanup(func() { node.Close() })
	p, b := callPair{node: node, block: block}, must(node.Replay(t.Context(), block, query.AllTransactions))
	for _, x := range b.Executions {
		p.txs = append(p.txs, vm.Of(x).Tx)
	}
	stateAfter := func(block uint64) nodeState {
		return nodeState{must(node.State(t.Context(), query.Question{Block: larchain.Quantity(block)})), map[larchain.Hash]*vm.Code{}}
	}
	env := vm.Env{Number: block, Time: b.Header.Time}
	p.within, p.after = NewGeth(env, stateAfter(block-1), p.txs), NewGeth(env, stateAfter(block), nil)
	return p
}

// ask returns the gateway's result, and whether it has one.
func (p callPair) ask(t *testing.T, method, request, options string) (string, bool) {
	var out strings.Builder
	params := fmt.Sprintf(`[%s,"%#x",%s]`, request, p.block, options)
	if failure := gateway.Local(gateway.Config{Backend: p.node}).Call(t.Context(), &out, method, json.RawMessage(params)); failure != nil {
		return failure.Message, false
	}
	return out.String(), true
}

// compare requires the same trace or that both fail, and reports whether there was a trace.
func (p callPair) compare(t *testing.T, request, options string) bool {
	t.Helper()
	ours, ok := p.ask(t, "debug_traceCall", request, options)
	geth := p.after
	if strings.Contains(options, "txIndex") {
		geth = p.within
	}
	raw, err := geth.TraceCall(t.Context(), request, options)
	if ok != (err == nil) {
		t.Fatalf("%s with %s: we give %.200s, and geth %v", request, options, ours, err)
	} else if ours, theirs := withoutAllowed(ours, string(raw), options); ok && ours != theirs {
		t.Fatalf("%s with %s:\n%s", request, options, firstDifference(ours, theirs))
	}
	return ok
}

func requestOf(tx *larchain.Transaction) string { return string(must(json.Marshal(query.CallOf(tx)))) }

// with adds members to a JSON object.
func with(object, members string) string {
	return strings.Replace("{"+members+","+object[1:], ",}", "}", 1)
}

func TestCallsOfTheLedgersTransactions(t *testing.T) {
	t.Parallel()
	traced := 0
	for _, block := range []uint64{3, 7, 12, 18} {
		p := newCallPair(t, block)
		for i, tx := range p.txs {
			for _, options := range everyOption {
				if p.compare(t, requestOf(tx), options) {
					traced++
				}
				if !p.compare(t, requestOf(tx), with(options, fmt.Sprintf(`"txIndex":"%#x"`, i))) {
					t.Fatalf("transaction %d:%d cannot run in its own place", block, i)
				}
			}
		}
	}
	if traced < 20*len(everyOption) {
		t.Errorf("only %d calls ran after their blocks", traced)
	}
}

func TestCallsWithOverrides(t *testing.T) {
	t.Parallel()
	p := newCallPair(t, 7)
	var contract larchain.Address
	var slot larchain.Hash
	for _, x := range must(p.node.Replay(t.Context(), p.block, query.AllTransactions)).Executions {
		for _, s := range x.Slots {
			if s.After != (larchain.Hash{}) {
				contract, slot = s.Address, s.Slot
			}
		}
	}
	probe := larchain.Bytes(vmtest.Asm(
		vm.NUMBER, vm.TIMESTAMP, vm.GASLIMIT, vm.PREVRANDAO, vm.BASEFEE, vm.BLOBBASEFEE, vm.SELFBALANCE, vm.CALLER, vm.BALANCE,
		vm.PUSH32, slot[:], vm.SLOAD, 1, vm.SLOAD, 5, 1, vm.SSTORE, vm.ADDRESS, vm.EXTCODEHASH, 0, 0, 0, vm.CREATE,
	))
	fill := strings.NewReplacer("CONTRACT", contract.String(), "PROBE", probe.String(), "SENDER", p.txs[0].From.String(), "NOBODY", larchain.Address{9}.String(),
		"ONE", vmtest.Word(1).String(), "COINBASE", larchain.Bytes(vmtest.Asm(vm.COINBASE, vm.STOP)).String()).Replace
	for _, c := range []struct {
		request, overrides string
		fails              bool
	}{
		{request: `"to":"CONTRACT"`, overrides: `"stateOverrides":{"CONTRACT":{"code":"PROBE"}}`},
		{request: `"to":"CONTRACT"`, overrides: `"stateOverrides":{"CONTRACT":{"code":"0x"}}`},
		{request: `"to":"CONTRACT"`, overrides: `"stateOverrides":{"CONTRACT":{"code":"PROBE","state":{}}}`},
		{request: `"to":"CONTRACT"`, overrides: `"stateOverrides":{"CONTRACT":{"code":"PROBE","state":{"ONE":"ONE"},"nonce":"0x9"}}`},
		{request: `"to":"CONTRACT"`, overrides: `"stateOverrides":{"CONTRACT":{"code":"PROBE","stateDiff":{"ONE":"ONE"},"balance":"0x77"}},"txIndex":"0x1"`},
		{request: `"to":"CONTRACT"`, overrides: `"stateOverrides":{"CONTRACT":{"state":{},"stateDiff":{}}}`, fails: true},
		{request: `"from":"NOBODY","to":"SENDER","value":"0x5"`, overrides: `"stateOverrides":{"NOBODY":{"balance":"0x5"}}`},
		{request: `"from":"NOBODY","to":"SENDER","value":"0x5"`, overrides: `"stateOverrides":{"NOBODY":{"balance":"0x4"}}`, fails: true},
		{request: `"from":"CONTRACT","nonce":"0x99","data":"PROBE"`, overrides: `"stateOverrides":null`},
		{request: `"from":"SENDER","data":"PROBE","gas":"0xffffffff"`, overrides: `"stateOverrides":{"SENDER":{"nonce":"0x63"}}`},
		{request: `"data":"PROBE","gas":"0x100"`, overrides: `"blockOverrides":{}`, fails: true},
		{request: `"data":"PROBE"`, overrides: `"blockOverrides":{"number":"0x999","time":"0x70000000","gasLimit":"0x5000000","prevRandao":"ONE","baseFeePerGas":"0x3","blobBaseFee":"0x4"}`},
	} {
		for _, options := range []string{`{}`, `{"tracer":"callTracer"}`, `{"tracer":"prestateTracer"}`, `{"tracer":"prestateTracer","tracerConfig":{"diffMode":true}}`} {
			if p.compare(t, fill("{"+c.request+"}"), with(options, fill(c.overrides))) == c.fails {
				t.Errorf("%+v: both did the opposite", c)
			}
		}
	}
	if !p.compare(t, fill(`{"data":"COINBASE"}`), fill(`{"blockOverrides":{"feeRecipient":"NOBODY"}}`)) {
		t.Error("neither overrides the fee recipient")
	}
}

func TestEstimatesAreEnoughAndNearGeths(t *testing.T) {
	t.Parallel()
	compared := 0
	for _, block := range []uint64{3, 7, 12, 18} {
		p := newCallPair(t, block)
		for _, tx := range p.txs {
			text, ok := p.ask(t, "eth_estimateGas", requestOf(tx), "null")
			least, err := p.after.Estimate(t.Context(), tx)
			var gas larchain.Quantity
			if ok != (err == nil) || ok && (json.Unmarshal([]byte(text), &gas) != nil || uint64(gas) < least || uint64(gas) > least+least/63) {
				t.Errorf("%s: we give %s, and geth %d, %v", requestOf(tx), text, least, err)
			} else if ok {
				compared++
			}
		}
	}
	if compared < 20 {
		t.Errorf("only %d estimates were compared", compared)
	}
}
