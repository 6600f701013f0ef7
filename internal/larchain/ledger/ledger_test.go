package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/chain/calltree"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/proof/item"
)

func start(t testing.TB, c Config) *Ledger {
	t.Helper()
	l, err := New(c)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// inOrder executes the next n blocks one by one on a state, with no help from the model.
func inOrder(t *testing.T, l *Ledger, head Head, state *State, n int) (headers []larchain.Header) {
	t.Helper()
	executed := newState(state)
	for range n {
		txs := l.Next()
		b, refused := Execute(larchain.DefaultChainID, l.Number(), executed, txs)
		if len(refused) > 0 {
			t.Fatalf("block %d: %v", l.Number(), refused)
		}
		executed.commit(b.Writes, b.Deployed)
		head = head.Seal(b)
		headers = append(headers, head.Header)
	}
	return headers
}

func TestJumpingEqualsRunningInOrder(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(3) {
		// In so small a world, balances run dry and allowances lapse many times.
		c := Config{Seed: seed, StateScale: 0.005}
		l := start(t, c)
		state := l.State()
		headers := inOrder(t, l, Genesis(state), state, 300)
		for _, block := range []uint64{1, 2, 77, 300} {
			jumped := start(t, c)
			if err := jumped.Skip(t.Context(), block); err != nil {
				t.Fatal(err)
			}
			if got, want := larchain.Hash(jumped.State().Tree().Root()), headers[block-1].StateRoot; got != want {
				t.Errorf("seed %d: the root after a jump to block %d is %v, want %v", seed, block, got, want)
			}
		}
	}
}

func TestStateFollowsFromTheBlockBeforeAfterALongJump(t *testing.T) {
	l := start(t, Config{Seed: 4, StateScale: 0.01})
	if err := l.Skip(t.Context(), 100_000); err != nil {
		t.Fatal(err)
	}
	state := l.State()
	headers := inOrder(t, l, Head{Tree: state.Tree()}, state, 100)
	if got, want := larchain.Hash(l.State().Tree().Root()), headers[99].StateRoot; got != want {
		t.Errorf("the model's root is %v, and the VM's %v", got, want)
	}
}

func run(ctx context.Context, l *Ledger, n uint64) (headers []larchain.Header, err error) {
	state := l.State()
	_, err = l.Run(ctx, Genesis(state), state, n, func(blocks []*Block) error {
		for _, b := range blocks {
			headers = append(headers, b.Header)
		}
		return nil
	})
	return headers, err
}

func TestRunEqualsRunningInOrderAtAnyLength(t *testing.T) {
	c := Config{Seed: 5, BlockScale: 0.5, StateScale: 0.02}
	l := start(t, c)
	state := l.State()
	want := inOrder(t, l, Genesis(state), state, 333)
	for _, n := range []uint64{1, 17, 333} {
		got, err := run(t.Context(), start(t, c), n)
		if err != nil || !reflect.DeepEqual(got, want[:n]) {
			t.Errorf("a run of %d blocks differs from running in order; error: %v", n, err)
		}
	}
}

func TestRunNoticesAWrongModel(t *testing.T) {
	l := start(t, Config{Seed: 1, StateScale: 0.01})
	state := l.State()
	l.cells[l.balances.at(7)]++
	_, err := l.Run(t.Context(), Genesis(state), state, 64, func([]*Block) error { return nil })
	if err == nil || !strings.Contains(err.Error(), l.accounts[7].String()) {
		t.Errorf("error = %v, want one that names account 7", err)
	}
}

func TestRunStops(t *testing.T) {
	l := start(t, Config{Seed: 1, StateScale: 0.01})
	state, enough := l.State(), errors.New("enough")
	if _, err := l.Run(t.Context(), Genesis(state), state, 1e9, func([]*Block) error { return enough }); !errors.Is(err, enough) {
		t.Errorf("after yield failed: %v", err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := run(ctx, l, 1e9); !errors.Is(err, context.Canceled) {
		t.Errorf("after the context ended: %v", err)
	}
}

// Root files, indexes and saved chains all name these blocks by hash.
func TestSeedOneDoesNotChange(t *testing.T) {
	headers, err := run(t.Context(), start(t, Config{Seed: 1, StateScale: 0.05}), 200)
	if err != nil {
		t.Fatal(err)
	}
	const want = "0x96281210b4594dde9f44641aaa0f05800b0b9c9387b126197c32d652f4c2dce3"
	if got := headers[199].Hash().String(); got != want {
		t.Errorf("block 200 has hash %s, want %s", got, want)
	}
}

func TestSeedsDiffer(t *testing.T) {
	a, b := start(t, Config{Seed: 1, StateScale: 0.01}), start(t, Config{Seed: 2, StateScale: 0.01})
	if Genesis(a.State()).Header == Genesis(b.State()).Header {
		t.Error("two seeds have the same block 0")
	}
}

func TestBlocksHoldEveryKindOfWork(t *testing.T) {
	l := start(t, Config{Seed: 1, StateScale: 0.05})
	state, seen := newState(l.State()), map[string]int{}
	var walk func(f *tracer.Frame, depth int, failed bool)
	walk = func(f *tracer.Frame, depth int, failed bool) {
		seen[f.Type.String()]++
		seen[fmt.Sprint("depth ", depth)]++
		if f.Error != "" {
			seen[f.Type.String()+": "+f.Error]++
			if !failed {
				seen["a revert inside a success"]++
			}
		}
		for _, inner := range f.Calls {
			walk(inner, depth+1, failed)
		}
	}
	for range 300 {
		txs := l.Next()
		block := vm.NewBlock(vm.Env{Number: l.Number(), Time: Time(l.Number())}, state)
		for _, tx := range txs {
			x, err := block.Apply(tx)
			if err != nil {
				t.Fatal(err)
			}
			frame, err := calltree.Of(context.Background(), x.Plain(chain.Hash{}))
			if err != nil {
				t.Fatal(err)
			}
			walk(frame, 1, x.Receipt.Failed)
			if seen["transactions"]++; x.Receipt.Failed {
				seen["failures"]++
			}
		}
		for _, w := range block.Writes() {
			if len(w.Value) == 0 {
				seen["a deleted slot"]++
			}
		}
		state.commit(block.Writes(), block.Deployed())
	}
	for _, kind := range []string{
		"CALL", "STATICCALL", "DELEGATECALL", "CREATE", "CREATE2", "depth 4", "a deleted slot", "a revert inside a success",
		"CALL: execution reverted", "CALL: out of gas", "DELEGATECALL: execution reverted", "CREATE: execution reverted",
	} {
		if seen[kind] == 0 {
			t.Errorf("no %s among %v", kind, seen)
		}
	}
	if percent := 100 * seen["failures"] / seen["transactions"]; percent < 2 || percent > 5 {
		t.Errorf("%d%% of transactions fail, want 2 to 5", percent)
	}
}

func TestHotContractsAreLargeRealCode(t *testing.T) {
	l := start(t, Config{StateScale: 0.01})
	state := l.State()
	for _, address := range l.Hot() {
		account, err := larchain.ParseAccount(state.Get(larchain.AccountKey(address)))
		if err != nil {
			t.Fatal(err)
		}
		code, err := state.Code(account.CodeHash)
		if err != nil {
			t.Fatal(err)
		}
		size, packed := len(code.Bytes()), len(item.NewBlob(code.Bytes()).Pack().Packed)
		if size < 23_500 || size < 3*packed/2 || size > 4*packed {
			t.Errorf("%v has %d bytes of code, which pack into %d", address, size, packed)
		}
	}
}

func TestBlockScaleMultipliesTransactions(t *testing.T) {
	longtest.Skip(t)
	for _, scale := range []float64{0.01, 0.1, 1, 2} {
		l, txs := start(t, Config{Seed: 1, BlockScale: scale, StateScale: 0.01}), 0
		const blocks = 3000
		for range blocks {
			txs += len(l.Next())
		}
		if mean := float64(txs) / blocks; math.Abs(mean/(55*scale)-1) > 0.08 {
			t.Errorf("at scale %v a block has %.2f transactions", scale, mean)
		}
	}
}

func TestTheBusiestBlocksAreValid(t *testing.T) {
	longtest.Skip(t)
	headers, err := run(t.Context(), start(t, Config{Seed: 1, BlockScale: MaxScale}), 20)
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(headers, func(h larchain.Header) bool { return h.TxCount == maxTransactions }) {
		t.Error("no block is full")
	}
}

func TestBadScalesAreRefused(t *testing.T) {
	for _, c := range []Config{{BlockScale: -1}, {StateScale: math.NaN()}, {BlockScale: MaxScale + 1}, {StateScale: math.Inf(1)}} {
		if _, err := New(c); err == nil {
			t.Errorf("%+v is accepted", c)
		}
	}
}

func TestEncodeCall(t *testing.T) {
	var want larchain.Bytes
	if err := want.UnmarshalText(fmt.Appendf(nil, "a9059cbb%064x%064x%064x%064x%064x%064x%064x%s",
		7, 0x60, 0xc0, 2, 1, 2, 2, "6869"+strings.Repeat("00", 30))); err != nil {
		t.Fatal(err)
	}
	if got := encodeCall("transfer(address,uint256)", uint64(7), []any{uint64(1), uint64(2)}, "hi"); !bytes.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}
