package tracer

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain/calltree"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// The oracle module compares every tracer and option with geth, byte for byte.
// These tests are of what geth has no view on.

var asm = vmtest.Asm

// execute calls the first of some contracts, which are at test addresses from 1.
func execute(t testing.TB, codes ...[]byte) *vm.Execution {
	t.Helper()
	s := vm.NewMemoryState()
	for i, code := range codes {
		vmtest.Put(s, vmtest.Address(1+i), 0, code)
	}
	x, err := vm.NewBlock(vm.Env{}, s).Apply(&larchain.Transaction{To: new(vmtest.Address(1)), Gas: larchain.MaxTransactionGas})
	if err != nil {
		t.Fatal(err)
	}
	return x
}

func write(ctx context.Context, dst io.Writer, options string, x *vm.Execution) error {
	t, err := FromRPC(json.RawMessage(options))
	if err != nil {
		return err
	}
	return t.Write(ctx, dst, larchain.Hash{}, x)
}

// repeat runs body n times, with a counter on the stack.
func repeat(n int, body []byte) []byte {
	return asm(vm.PUSH2, []byte{byte(n >> 8), byte(n)}, vm.JUMPDEST, body, 1, vm.SWAP1, vm.SUB, vm.DUP1, 3, vm.JUMPI)
}

type writerFunc func([]byte) error

func (f writerFunc) Write(b []byte) (int, error) { return len(b), f(b) }

func TestOptions(t *testing.T) {
	x := execute(t, asm(7))
	for options, want := range map[string]string{
		``:                                       `"stack":["0x7"]`,
		`null`:                                   `"stack":["0x7"]`,
		`{"disableStack":true}`:                  `"depth":1}]}`,
		`{"tracerConfig":{"disableStack":true}}`: `"depth":1}]}`,
		`{"tracer":"structLogger","limit":1}`:    `"stack":[]}],"truncated":true}`,
		`{"tracer":"CALLTRACER","tracerConfig":{"no":1}}`:                              `"type":"CALL"`,
		`{"tracer":"callTracer","tracerConfig":null}`:                                  `"type":"CALL"`,
		`{"tracer":"calls"}`:                                                           `unknown tracer "calls": there are callTracer,`,
		`{"tracer":"muxTracer","tracerConfig":{"noopTracer":{},"opcountTracer":null}}`: `{"noopTracer":{},"opcountTracer":2}`,
		`{"tracer":"muxTracer","tracerConfig":{"muxTracer":{}}}`:                       `takes each other tracer once`,
		`{"limit":"9"}`:      `tracer option limit cannot be a JSON string`,
		`{"timeout":"soon"}`: `timeout "soon" is not a time such as "10s"`,
		`"callTracer"`:       `tracer options must be a JSON object, not a JSON string`,
		`{"tracer":"prestateTracer","tracerConfig":{"diffMode":true,"includeEmpty":true}}`: `cannot use diffMode with includeEmpty`,
	} {
		var got strings.Builder
		if err := write(t.Context(), &got, options, x); err != nil {
			got.WriteString(err.Error())
		}
		if !strings.Contains(got.String(), want) {
			t.Errorf("%s gives %s, which lacks %s", options, &got, want)
		}
	}
}

func FuzzTracesAreJSON(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed, `{"tracer":"muxTracer","tracerConfig":{"structLogger":{"limit":900},"callTracer":{},"flatCallTracer":{}}}`)
		for _, name := range Names {
			f.Add(seed, `{"tracer":"`+name+`","enableMemory":true,"tracerConfig":{"withLog":true,"diffMode":true}}`)
		}
	}
	f.Fuzz(func(t *testing.T, seed uint64, options string) {
		if _, err := FromRPC(json.RawMessage(options)); err != nil {
			return
		}
		before, txs := vmtest.Random(seed)
		block := vm.NewBlock(vm.Env{}, before)
		for _, tx := range txs {
			x, err := block.Apply(tx)
			if err != nil {
				t.Fatal(err)
			}
			var got strings.Builder
			if err := write(t.Context(), &got, options, x); err != nil || !json.Valid([]byte(got.String())) {
				t.Fatalf("trace = %.500s, %v", &got, err)
			}
		}
	})
}

func TestCallsKeepsOnlyLogsThatStand(t *testing.T) {
	log := asm(0, 0, vm.LOG0)
	top, err := callsOf(t, execute(t,
		asm(vmtest.Call(vmtest.Address(2), 0), log),
		asm(log, vmtest.Call(vmtest.Address(3), 0), 0, 0, vm.REVERT),
		log))
	if err != nil {
		t.Fatal(err)
	}
	failed := top.Calls[0]
	if undone := failed.Calls[0]; failed.Error != "execution reverted" || undone.Error != "" || failed.Logs != nil || undone.Logs != nil {
		t.Errorf("the failed call is %+v, and its child %+v", failed, undone)
	}
	if len(top.Logs) != 1 || top.Logs[0].Index != 0 || top.Logs[0].Position != 1 {
		t.Errorf("logs = %+v", top.Logs)
	}
}

func TestHugeCallTreeStreams(t *testing.T) {
	x := execute(t, repeat(200, asm(0, 0, 1<<20, 0, vmtest.Address(9), 0, vm.STATICCALL, vm.POP)))
	if _, err := callsOf(t, x); !errors.Is(err, calltree.ErrTooLarge) {
		t.Errorf("holding the tree gives %v", err)
	}
	for _, name := range []string{"callTracer", "flatCallTracer"} {
		// The budget refuses a task that holds over half of it.
		ctx, task := budget.New(1, 16<<20).Start(t.Context(), "", time.Now().Add(time.Hour))
		total := 0
		err := task.Run(x.Work, func() error {
			return write(ctx, writerFunc(func(b []byte) error { total += len(b); return nil }), `{"tracer":"`+name+`"}`, x)
		})
		if task.End(); err != nil || total < 400<<20 {
			t.Errorf("%s wrote %d bytes: %v", name, total, err)
		}
	}
}

func TestLongTextIsCutBetweenCharacters(t *testing.T) {
	for _, unit := range []string{"é", "€", "𝄞", "\x80", "a𝄞\x80\x80<", "\xf0\x9d"} {
		var got strings.Builder
		text, w := strings.Repeat(unit, chunk), newWriter(t.Context(), &got)
		w.text("", text)
		if want, _ := json.Marshal(text); w.flush() != nil || got.String() != string(want) {
			t.Errorf("%q repeated is written wrongly", unit)
		}
	}
}

func storageReads(t testing.TB) *vm.Execution {
	return execute(t, repeat(2000, asm(vm.DUP1, vm.SLOAD, vm.POP)))
}

func TestStepsStream(t *testing.T) {
	x, total, largest := storageReads(t), 0, 0
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := write(t.Context(), writerFunc(func(b []byte) error {
		total, largest = total+len(b), max(largest, len(b))
		return nil
	}), ``, x)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || total < 270e6 || largest > 1e6 || allocated > 10e6 {
		t.Errorf("wrote %d bytes, at most %d at once, allocating %d: %v", total, largest, allocated, err)
	}
}

func TestStepsStopWhenTheReaderHasGone(t *testing.T) {
	x, writes := storageReads(t), 0
	err := write(t.Context(), writerFunc(func([]byte) error { writes++; return io.ErrClosedPipe }), ``, x)
	if !errors.Is(err, io.ErrClosedPipe) || writes != 1 {
		t.Errorf("after %d writes: %v", writes, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	err = write(ctx, writerFunc(func([]byte) error { writes++; cancel(); return nil }), ``, x)
	if !errors.Is(err, context.Canceled) || writes != 2 {
		t.Errorf("after %d writes: %v", writes, err)
	}
}

func TestTimeoutIsAnErrorForEveryTracer(t *testing.T) {
	x := storageReads(t)
	for _, name := range Names {
		for _, options := range []string{`"timeout":"1ns"`, `"tracerConfig":{"timeout":"1ns"}`} {
			if err := write(t.Context(), io.Discard, `{"tracer":"`+name+`",`+options+`}`, x); !errors.Is(err, ErrTimeout) {
				t.Errorf("%s with %s gives %v", name, options, err)
			}
		}
	}
}

func BenchmarkStepsOfStorageReads(b *testing.B) {
	x := storageReads(b)
	b.ReportAllocs()
	for b.Loop() {
		if err := write(b.Context(), io.Discard, ``, x); err != nil {
			b.Fatal(err)
		}
	}
}

func callsOf(t *testing.T, x *vm.Execution) (*Frame, error) {
	return calltree.Of(t.Context(), x.Plain(larchain.Hash{}))
}
