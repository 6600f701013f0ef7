package execution_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/chain/calltree"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

var tour = sync.OnceValue(NewTour)

// settings has every tracer, and every option that changes what one reads.
var settings = []string{
	`{"limit":2000000}`,
	`{"enableMemory":true,"enableReturnData":true,"disableStack":true,"limit":200000}`,
	`{"tracer":"callTracer"}`,
	`{"tracer":"callTracer","tracerConfig":{"withLog":true}}`,
	`{"tracer":"flatCallTracer","tracerConfig":{"includePrecompiles":true}}`,
	`{"tracer":"prestateTracer"}`,
	`{"tracer":"prestateTracer","tracerConfig":{"diffMode":true}}`,
	`{"tracer":"erc7562Tracer","tracerConfig":{"withLog":true}}`,
	`{"tracer":"muxTracer","tracerConfig":{"4byteTracer":{},"keccak256PreimageTracer":{},"noopTracer":{},"callTracer":{"onlyTopCall":true}}}`,
}

// read verifies a bundle's parts as a client does.
func read(c chain.Chain, o chain.Options, leaf history.Proven, parts []item.Part) (chain.Block, error) {
	check, err := c.Reader(o).Open(item.BundleKey(leaf.Number()), leaf, parts[0])
	for i := 1; err == nil && i < len(parts); i++ {
		err = check.Feed(parts[i])
	}
	b, _ := c.Replayed(check)
	return b, err
}

func whole(n *Node, number uint64) chain.Block {
	return Must(read(execution.New(n.Rules), chain.Options{}, n.Proven(number), n.Blocks[number].Bundle.Parts))
}

func trace(ctx context.Context, c chain.Chain, options string, x *chain.Execution) ([]byte, error) {
	var out bytes.Buffer
	err := Must(c.Tracer([]byte(options))).Trace(ctx, &out, x)
	return out.Bytes(), err
}

// compareWithGeth traces a block from its bundle in every setting, and returns how many traces were equal, and how many refused.
func compareWithGeth(t *testing.T, n *Node, number uint64) (equal, refused int) {
	t.Helper()
	b := whole(n, number)
	for _, options := range settings {
		for i, want := range n.Traces(common.Hash(b.Header.Hash), options) {
			readsMore := strings.Contains(options, "prestate") || strings.Contains(options, "erc7562")
			switch got, err := trace(t.Context(), execution.New(n.Rules), options, b.Executions[i]); {
			case errors.Is(err, item.ErrUnsupported) && readsMore && len(got) == 0, errors.Is(err, chain.ErrTraceTooLarge):
				refused++
				t.Logf("%d:%d with %s: %v", number, i, options, err)
			case err != nil || !bytes.Equal(got, want):
				t.Errorf("%d:%d with %s gives %v,\n%.2000s\nand geth\n%.2000s", number, i, options, err, got, want)
			default:
				equal++
			}
		}
	}
	for i, want := range n.Traces(common.Hash(b.Header.Hash), settings[3]) {
		checkHooks(t, b.Executions[i])
		checkCallTree(t, b.Executions[i], want)
	}
	return equal, refused
}

// checkCallTree holds the tree that the readable view is made from against geth's callTracer.
func checkCallTree(t *testing.T, x *chain.Execution, trace []byte) {
	t.Helper()
	type frame struct {
		Type, Error   string
		From          chain.Address
		Input, Output chain.Bytes
		Logs          []struct{ Index chain.Quantity }
		Calls         []frame
	}
	var same func(got *calltree.Frame, want frame) bool
	same = func(got *calltree.Frame, want frame) bool {
		return got.Type.String() == want.Type && got.Error == want.Error && got.From == want.From && bytes.Equal(got.Input, want.Input) &&
			bytes.Equal(got.Output, want.Output) && slices.EqualFunc(got.Calls, want.Calls, same) &&
			slices.EqualFunc(got.Logs, want.Logs, func(l calltree.Log, want struct{ Index chain.Quantity }) bool { return l.Index == int(want.Index) })
	}
	var want frame
	Must(0, json.Unmarshal(trace, &want))
	if got := Must(calltree.Of(t.Context(), x)); !same(got, want) {
		t.Errorf("%d:%d has the tree %.2000s, and in geth %.2000s", x.Number, x.Index, Must(json.Marshal(got)), trace)
	}
}

// checkHooks holds what the hooks see against the execution's own fields.
func checkHooks(t *testing.T, x *chain.Execution) {
	t.Helper()
	var logs []chain.Log
	var open []int // the logs before each call
	var failure error
	calls, work := 0, 0
	Must(0, x.Rerun(chain.Hooks{
		Enter: func(*chain.Call) error { open, calls = append(open, len(logs)), calls+1; return nil },
		Exit: func(r *chain.Result) error {
			if failure = r.Err; r.Err != nil {
				logs = logs[:open[len(open)-1]]
			}
			open = open[:len(open)-1]
			return nil
		},
		Log:  func(l chain.Log) error { logs = append(logs, l); return nil },
		Tick: func(w, _ int) error { work += w; return nil },
	}))
	if calls == 0 || calls != x.Calls || work != x.Work || fmt.Sprint(logs) != fmt.Sprint(x.Receipt.Logs) || fmt.Sprint(failure) != fmt.Sprint(x.Err) {
		t.Errorf("%d:%d has %d calls, %d logs, work %d and the failure %v; want %+v, %d logs, %v", x.Number, x.Index, calls, len(logs), work, failure, x.Cost, len(x.Receipt.Logs), x.Err)
	}
}

func TestTracesEqualGethsUnderEveryFork(t *testing.T) {
	longtest.Skip(t)
	n, all := tour(), 0
	for number := range uint64(len(n.Blocks) - 1) {
		equal, refused := compareWithGeth(t, n, number+1)
		if all += equal; refused > 0 {
			t.Errorf("block %d has %d traces refused", number+1, refused)
		}
	}
	if all < 1000 {
		t.Errorf("only %d traces were compared", all)
	}
}

func TestAnExecutionHasTheStateBeforeAndAfterIt(t *testing.T) {
	n := tour()
	for _, x := range slices.Concat(whole(n, 1).Executions, whole(n, Osaka).Executions, whole(n, Amsterdam).Executions) {
		type account struct {
			Balance chain.Amount
			Nonce   uint64
			Code    chain.Bytes
			Storage map[chain.Hash]chain.Hash
		}
		var pre map[chain.Address]account
		var diff struct{ Post map[chain.Address]account }
		Must(0, json.Unmarshal(n.Traces(common.Hash(x.BlockHash), settings[5])[x.Index], &pre))
		Must(0, json.Unmarshal(n.Traces(common.Hash(x.BlockHash), settings[6])[x.Index], &diff))
		for _, a := range x.Accounts {
			before, after := pre[a.Address], diff.Post[a.Address]
			if chain.Amount(a.Before.Balance) != before.Balance || a.Before.Nonce != before.Nonce || !bytes.Equal(a.Before.Code, before.Code) ||
				after.Balance != (chain.Amount{}) && after.Balance != chain.Amount(a.After.Balance) || len(after.Code) > 0 && !bytes.Equal(a.After.Code, after.Code) {
				t.Errorf("%d:%d has %+v, and geth %+v and %+v", x.Number, x.Index, a, before, after)
			}
		}
		for _, s := range x.Slots {
			if after := diff.Post[s.Address].Storage[s.Slot]; s.Before != pre[s.Address].Storage[s.Slot] || s.After != s.Before && s.After != after {
				t.Errorf("%d:%d has %+v, and geth leaves %v", x.Number, x.Index, s, after)
			}
			delete(pre[s.Address].Storage, s.Slot)
		}
		for address, a := range pre {
			if len(a.Storage) > 0 || !slices.ContainsFunc(x.Accounts, func(a chain.AccountAccess) bool { return a.Address == address }) {
				t.Errorf("%d:%d lacks %v, or its slots %v", x.Number, x.Index, address, a.Storage)
			}
		}
	}
}

func TestAPrefixOfABundleTracesItsLastTransaction(t *testing.T) {
	const index, options = 8, `{"tracer":"callTracer","tracerConfig":{"withLog":true}}`
	n, passed := tour(), 0
	c, o := execution.New(n.Rules), chain.Options{TraceFrom: index, Passed: func(_ history.Proven, p chain.Progress) { passed = p.Ran }}
	b := Must(read(c, o, n.Proven(Osaka), n.Blocks[Osaka].Bundle.Parts[:index+2]))
	if b.Executions[index-1] != nil || passed != index+1 || b.Stored != len(b.TxHashes) || b.Parent.Leaf != n.Blocks[Osaka-1].Leaf || b.Header.Leaf != n.Blocks[Osaka].Leaf {
		t.Errorf("%d passed, of %+v", passed, b)
	}
	want := n.Traces(common.Hash(b.Header.Hash), options)[index]
	var tracers sync.WaitGroup
	for range 4 {
		tracers.Go(func() {
			if got, err := trace(t.Context(), c, options, b.Executions[index]); !bytes.Equal(got, want) {
				t.Errorf("it gives %s, %v; want %s", got, err, want)
			}
		})
	}
	tracers.Wait()
}

// alone returns a chain, and the execution of its one transaction, which runs some code.
func alone(t *testing.T, gas uint64, code *program.Program) (chain.Chain, *chain.Execution) {
	n := NewNode(Genesis(true))
	t.Cleanup(n.Close)
	n.Mine(func(m Miner) { m.Send(nil, gas, code.Bytes()) })
	return execution.New(n.Rules), whole(n, 1).Executions[0]
}

func TestACreationThatCannotPayForItsCodeReturnsNothing(t *testing.T) {
	c, x := alone(t, 100_000, program.New().Return(0, 1000))
	checkCallTree(t, x, Must(trace(t.Context(), c, settings[3], x)))
	if x.Err == nil {
		t.Error("it has paid")
	}
}

// A creation that lacks the funds never reads its address, and prestateTracer does.
func TestATracerThatReadsMoreThanTheTransactionIsRefused(t *testing.T) {
	c, x := alone(t, 200_000, program.New().Push(0).Push(0).Push(1000).Op(vm.CREATE))
	got, err := trace(t.Context(), c, `{"tracer":"prestateTracer"}`, x)
	if !errors.Is(err, item.ErrUnsupported) || errors.Is(err, item.ErrInvalid) || len(got) > 0 {
		t.Errorf("it gives %s, %v", got, err)
	}
	Must(trace(t.Context(), c, `{"tracer":"callTracer"}`, x))
}

func TestATraceIsStoppedBeforeItHoldsTooMuch(t *testing.T) {
	longtest.Skip(t)
	// It passes a megabyte of memory to an empty account, for about 150 gas each time.
	code, loop := program.New().Push(1).Push(1 << 20).Op(vm.MSTORE).Jumpdest()
	c, x := alone(t, 3_000_000, code.Call(nil, Sender, 0, 0, 1<<20, 0, 0).Op(vm.POP).Jump(loop))
	if x.CallBytes < 1<<30 || x.Memory < 1<<20 {
		t.Fatalf("it costs only %+v", x.Cost)
	}
	for _, options := range []string{`{"tracer":"callTracer"}`, `{"enableMemory":true}`, `{"tracer":"muxTracer","tracerConfig":{"flatCallTracer":{}}}`} {
		if got, err := trace(t.Context(), c, options, x); !errors.Is(err, chain.ErrTraceTooLarge) || len(got) > 0 {
			t.Errorf("%s gives %d bytes, and %v", options, len(got), err)
		}
		ctx, task := budget.New(1, 32<<20).Start(t.Context(), "", time.Time{})
		err := task.Run(0, func() error { return Must(c.Tracer([]byte(options))).Trace(ctx, io.Discard, x) })
		if task.End(); budget.Refusal(err) == nil {
			t.Errorf("%s within a small budget gives %v", options, err)
		}
	}
	for _, options := range []string{`{"tracer":"callTracer","tracerConfig":{"onlyTopCall":true}}`, `{"enableMemory":true,"limit":1000}`} {
		Must(trace(t.Context(), c, options, x))
	}
}

func TestACheckThatItsBudgetRefusesBlamesNobody(t *testing.T) {
	n := NewNode(Genesis(true))
	defer n.Close()
	n.Mine(func(m Miner) {
		m.Send(nil, 9_000_000, program.New().Push(1).Push(2_000_000).Op(vm.MSTORE, vm.STOP).Bytes())
	})
	for memory, fits := range map[int]bool{1 << 20: false, 64 << 20: true} {
		ctx, task := budget.New(1, memory).Start(t.Context(), "", time.Time{})
		_, err := read(execution.New(n.Rules), chain.Within(ctx), n.Proven(1), n.Blocks[1].Bundle.Parts)
		if task.End(); fits && err != nil || !fits && (budget.Refusal(err) == nil || errors.Is(err, item.ErrInvalid)) {
			t.Errorf("with %d bytes it gives %v", memory, err)
		}
	}
}

func TestARunEndsWithItsCaller(t *testing.T) {
	c, x := alone(t, 500_000, program.New().Op(vm.JUMPDEST).Jump(0))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if got, err := trace(ended, c, `{"tracer":"callTracer"}`, x); !errors.Is(err, context.Canceled) || len(got) > 0 {
		t.Errorf("after a cancel it gives %s, %v", got, err)
	}
	if got, err := trace(t.Context(), c, `{"tracer":"callTracer","timeout":"1ns"}`, x); !errors.Is(err, chain.ErrTimeout) || len(got) > 0 {
		t.Errorf("past its timeout it gives %s, %v", got, err)
	}
	var ops []chain.Op
	err := x.Rerun(chain.Hooks{
		Step: func(s *chain.Step) error {
			if ops = append(ops, s.Op); len(ops) == 2 {
				return io.ErrClosedPipe
			}
			return nil
		},
		Exit: func(*chain.Result) error { panic("a hook has heard of a stopped run") },
	})
	if !errors.Is(err, io.ErrClosedPipe) || !slices.Equal(ops, []chain.Op{chain.Op(vm.JUMPDEST), chain.Op(vm.PUSH1)}) {
		t.Errorf("a hook's error gives %v after %v", err, ops)
	}
}

func TestWrongOptionsAreRefusedBeforeAnyRun(t *testing.T) {
	c := execution.New(tour().Rules)
	for options, want := range map[string]string{
		`{"tracer":"{result: function() {}}"}`:                       "none in JavaScript",
		`{"tracer":"muxTracer","tracerConfig":{"opcountTracer":{}}}`: "none in JavaScript",
		`{"tracer":"muxTracer","tracerConfig":{"muxTracer":{}}}`:     "cannot hold another",
		`{"tracer":"callTracer","tracerConfig":{"withLog":1}}`:       "withLog",
		`{"timeout":"soon"}`: "not a time",
		`[]`:                 "tracer options",
	} {
		if _, err := c.Tracer([]byte(options)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v, want %q", options, err, want)
		}
	}
	for _, name := range execution.Tracers {
		if got := Must(c.Tracer(fmt.Appendf(nil, `{"tracer":%q}`, strings.ToUpper(name)))).Name(); got != name {
			t.Errorf("%s is called %s", name, got)
		}
	}
}

func FuzzTracerOptions(f *testing.F) {
	c, x := execution.New(tour().Rules), whole(tour(), Osaka).Executions[8]
	for _, options := range settings {
		f.Add(options)
	}
	f.Fuzz(func(t *testing.T, options string) {
		var out bytes.Buffer
		if tracer, err := c.Tracer([]byte(options)); err == nil {
			if err := tracer.Trace(t.Context(), &out, x); !errors.Is(err, chain.ErrTimeout) && (err != nil || !json.Valid(out.Bytes())) {
				t.Errorf("it gives %s, %v", &out, err)
			}
		}
	})
}

func TestShapesAgreeWithGethsOwnTypes(t *testing.T) {
	n := tour()
	for number := uint64(1); number < uint64(len(n.Blocks)); number++ {
		b, block := whole(n, number), n.Chain.GetBlockByNumber(number)
		var header types.Header
		var body struct{ Transactions types.Transactions }
		text := Must(json.Marshal(Must(b.Shapes.Block(true))))
		if Must(0, errors.Join(json.Unmarshal(text, &header), json.Unmarshal(text, &body))); header.Hash() != block.Hash() || len(body.Transactions) != len(b.TxHashes) {
			t.Fatalf("block %d is %s", number, text)
		}
		for i, want := range n.Chain.GetReceiptsByHash(block.Hash()) {
			var got types.Receipt
			Must(0, json.Unmarshal(Must(json.Marshal(b.Shapes.Receipt(b.Executions[i]))), &got))
			if a, b := Must(json.Marshal(got)), Must(json.Marshal(want)); !bytes.Equal(a, b) || body.Transactions[i].Hash() != want.TxHash {
				t.Errorf("%d:%d has the receipt %s, want %s", number, i, a, b)
			}
		}
	}
}
