package vm_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// The oracle module checks what instructions do, against geth. These tests are
// of what geth has no view on.

var (
	sender, contract, other = vmtest.Address(0), vmtest.Address(1), vmtest.Address(2)
	asm                     = vmtest.Asm
	errMissing              = errors.New("missing")
)

// A spy records what is read, and fails the read with number failAt, from 1.
type spy struct {
	vm.Reader
	reads  []string
	failAt int
}

func (s *spy) note(what any) error {
	if s.reads = append(s.reads, fmt.Sprint(what)); len(s.reads) == s.failAt {
		return errMissing
	}
	return nil
}

func (s *spy) Value(key larchain.Key) ([]byte, error) {
	if err := s.note(key); err != nil {
		return nil, err
	}
	return s.Reader.Value(key)
}

func (s *spy) Code(hash larchain.Hash) (*vm.Code, error) {
	if err := s.note(hash); err != nil {
		return nil, err
	}
	return s.Reader.Code(hash)
}

func world(code []byte) *vm.MemoryState {
	s := vm.NewMemoryState()
	vmtest.Put(s, sender, 100, nil)
	vmtest.Put(s, contract, 0, code)
	return s
}

func call(gas uint64) *larchain.Transaction {
	return &larchain.Transaction{From: sender, To: &contract, Gas: gas}
}

func apply(t testing.TB, b *vm.Block, txs ...*larchain.Transaction) (executions []*vm.Execution) {
	t.Helper()
	for _, tx := range txs {
		x, err := b.Apply(tx)
		if err != nil {
			t.Fatal(err)
		}
		executions = append(executions, x)
	}
	return executions
}

func TestTouchOrder(t *testing.T) {
	account, slot := larchain.AccountKey(other), larchain.SlotKey(contract, vmtest.Word(1))
	for name, c := range map[string]struct {
		code []byte
		gas  uint64
		want []any
	}{
		"each key once":            {asm(1, vm.SLOAD, other, vm.BALANCE, 1, vm.SLOAD, other, vm.EXTCODESIZE), 9000, []any{slot, account}},
		"reverted reads stay":      {asm(1, vm.SLOAD, 0, 0, vm.REVERT), 9000, []any{slot}},
		"a blind write reads":      {asm(1, 1, vm.SSTORE), 30_000, []any{slot}},
		"unpaid load":              {asm(1, vm.SLOAD), 2000, nil},
		"unpaid balance":           {asm(other, vm.BALANCE), 2000, nil},
		"store within the stipend": {asm(1, 1, vm.SSTORE), 2306, nil},
		"store priced and unpaid":  {asm(1, 1, vm.SSTORE), 2307, []any{slot}},
		"payment too dear to try":  {vmtest.Call(other, 1), 11_000, nil},
		"payment priced, unpaid":   {vmtest.Call(other, 1), 12_000, []any{account}},
		"call without funds":       {vmtest.Call(other, 1), 50_000, []any{account}},
		"creation without funds":   {asm(0, 0, 1, vm.CREATE), 50_000, []any{larchain.AccountKey(vm.CreateAddress(contract, 1))}},
		"transient storage":        {asm(1, 1, vm.TSTORE, 1, vm.TLOAD), 9000, nil},
	} {
		s := &spy{Reader: world(c.code)}
		apply(t, vm.NewBlock(vm.Env{}, s), call(21_000+c.gas))
		want := append([]any{larchain.AccountKey(sender), larchain.AccountKey(contract), larchain.CodeHash(c.code)}, c.want...)
		if fmt.Sprint(s.reads) != fmt.Sprint(want) {
			t.Errorf("%s: read %v, want %v", name, s.reads, want)
		}
	}
}

// A change to this digest means that honest witnesses no longer verify, and so
// needs a new rules version.
func TestRulesArePinned(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(300) {
		before, txs := vmtest.Random(seed)
		s := &spy{Reader: before}
		b := vm.NewBlock(vm.Env{Number: 1, Time: 2}, s)
		for _, x := range apply(t, b, txs...) {
			fmt.Fprintln(digest, x.Receipt.Hash())
		}
		fmt.Fprintln(digest, s.reads, b.Writes())
	}
	if got, want := fmt.Sprintf("%x", digest.Sum(nil)), "1125fe1526396c4e47c3cc0435476181a4cc81a1b0792b827907953f2d18fded"; got != want {
		t.Errorf("digest = %s, want %s", got, want)
	}
}

func TestFailedReadLeavesNoMark(t *testing.T) {
	for seed := range uint64(40) {
		before, txs := vmtest.Random(seed)
		clean := &spy{Reader: before}
		want := vm.NewBlock(vm.Env{}, clean)
		receipts := apply(t, want, txs...)
		for failAt := 1; failAt <= len(clean.reads); failAt++ {
			s := &spy{Reader: before, failAt: failAt}
			b := vm.NewBlock(vm.Env{}, s)
			for i, tx := range txs {
				asked := len(s.reads)
				x, err := b.Apply(tx)
				if s.failAt != 0 && len(s.reads) >= failAt {
					if !errors.Is(err, errMissing) || len(s.reads) > failAt {
						t.Fatalf("seed %d: read %d failed, and Apply made %d and gave %v", seed, failAt, len(s.reads), err)
					}
					s.reads, s.failAt = s.reads[:asked], 0
					x = apply(t, b, tx)[0]
				}
				if x.Receipt.Hash() != receipts[i].Receipt.Hash() {
					t.Fatalf("seed %d, read %d: receipt %d differs", seed, failAt, i)
				}
			}
			if !slices.Equal(s.reads, clean.reads) || !reflect.DeepEqual(b.Writes(), want.Writes()) {
				t.Fatalf("seed %d: failing read %d changed the block", seed, failAt)
			}
		}
	}
}

func TestBlockEqualsOneBlockForEachTransaction(t *testing.T) {
	for seed := range uint64(200) {
		whole, txs := vmtest.Random(seed)
		split, _ := vmtest.Random(seed)
		b := vm.NewBlock(vm.Env{}, whole)
		for i, x := range apply(t, b, txs...) {
			single := vm.NewBlock(vm.Env{}, split)
			if y := apply(t, single, x.Tx)[0]; y.Receipt.Hash() != x.Receipt.Hash() || !slices.Equal(y.Slots, x.Slots) {
				t.Fatalf("seed %d: transaction %d differs", seed, i)
			}
			split.Commit(single)
		}
		whole.Commit(b)
		for _, key := range b.Reads() {
			got, _ := whole.Value(key)
			if want, _ := split.Value(key); !bytes.Equal(got, want) {
				t.Fatalf("seed %d: %v = %x, want %x", seed, key, got, want)
			}
		}
	}
}

// checkRerun compares a run step by step with the first run, which was not watched.
func checkRerun(t *testing.T, x *vm.Execution) {
	var last vm.Result
	err := x.Rerun(vm.Hooks{
		Step: func(*vm.Step) error { return nil },
		Exit: func(r *vm.Result) error {
			last = vm.Result{Output: bytes.Clone(r.Output), GasUsed: r.GasUsed + vm.IntrinsicGas(x.Tx), Err: r.Err}
			return nil
		},
	})
	output, _ := x.Output(vm.Hooks{})
	if err != nil || last.GasUsed != x.Receipt.GasUsed || !bytes.Equal(last.Output, output) || fmt.Sprint(last.Err) != fmt.Sprint(x.Err) {
		t.Fatalf("rerun gave %+v, %v; the first run %x, %d, %v", last, err, output, x.Receipt.GasUsed, x.Err)
	}
}

func TestTicksComeOftenAndCanEndARun(t *testing.T) {
	const maxWork = 1 << 18
	for name, body := range map[string][]byte{
		"arithmetic": vmtest.Asm(3, vm.POP), "hashing": vmtest.Asm(4096, 0, vm.KECCAK256, vm.POP), "transient storage": vmtest.Asm(1, vm.GAS, vm.TSTORE),
	} {
		tx := &larchain.Transaction{Gas: 5_000_000, Input: vmtest.Asm(vm.JUMPDEST, body, 0, vm.JUMP)}
		block, total, held := vm.NewBlock(vm.Env{}, vm.NewMemoryState()), 0, 0
		block.Tick = func(work, bytes int) error {
			if total, held = total+work, bytes; work > maxWork {
				t.Errorf("%s: %d work between ticks", name, work)
			}
			return nil
		}
		x, err := block.Apply(tx)
		if err != nil || x.Receipt.GasUsed != tx.Gas || total != x.Work || total < 4_900_000 || (held > 3e6) != (name == "transient storage") {
			t.Fatalf("%s: %+v, %v, after %d work in %d bytes", name, x, err, total, held)
		}
		ticks, stop := 0, errors.New("stop")
		if err := x.Rerun(vm.Hooks{Tick: func(int, int) error { ticks++; return stop }}); !errors.Is(err, stop) || ticks != 1 {
			t.Errorf("%s: %v after %d ticks", name, err, ticks)
		}
	}
}

func TestRerunRepeatsTheRun(t *testing.T) {
	longtest.Skip(t)
	for seed := range uint64(2000) {
		before, txs := vmtest.Random(seed)
		for _, x := range apply(t, vm.NewBlock(vm.Env{}, before), txs...) {
			checkRerun(t, x)
		}
	}
}

// The inner loop looks at its gas late, and must still fail as a run step by step does.
func TestGasRunsOutAtTheSameInstruction(t *testing.T) {
	const push, jumps = byte(vm.PUSH1), 12
	start := []byte{push, 4, byte(vm.JUMP), 0, byte(vm.JUMPDEST), push, 1, push, jumps, byte(vm.JUMPI), 0, 0, byte(vm.JUMPDEST)}
	start = append(start, asm(7, 6, vm.MUL, 0, vm.MSTORE, 1, vm.POP)...)
	for _, end := range [][]byte{nil, asm(vm.POP), asm(0, vm.JUMP), asm(4, vm.JUMP), asm(vm.INVALID), asm(32, 0, vm.REVERT), asm(32, 0, vm.RETURN)} {
		for gas := range uint64(150) {
			checkRerun(t, apply(t, vm.NewBlock(vm.Env{}, world(slices.Concat(start, end))), call(21_000+gas))[0])
		}
	}
}

func FuzzAnyCodeRunsAndReruns(f *testing.F) {
	f.Add(asm(vm.JUMPDEST, 1, 0, vm.SSTORE, vmtest.Call(contract, 0), 0, vm.JUMP), []byte{1}, uint16(900))
	f.Add(asm(vm.CALLDATASIZE, 0, 0, vm.CALLDATACOPY, vm.MSIZE, 0, 0, vm.CREATE), vmtest.Deployer([]byte{1}), uint16(9000))
	f.Fuzz(func(t *testing.T, code, input []byte, gas uint16) {
		tx := call(0)
		tx.Input = input[:min(len(input), larchain.MaxInputSize)]
		tx.Gas = vm.IntrinsicGas(tx) + 10*uint64(gas)
		checkRerun(t, apply(t, vm.NewBlock(vm.Env{}, world(code)), tx)[0])
	})
}

func TestInvalidTransactions(t *testing.T) {
	for name, change := range map[string]func(*larchain.Transaction){
		"wrong nonce":     func(tx *larchain.Transaction) { tx.Nonce = 1 },
		"too little gas":  func(tx *larchain.Transaction) { tx.Gas = 20_999 },
		"too much gas":    func(tx *larchain.Transaction) { tx.Gas = larchain.MaxTransactionGas + 1 },
		"too much value":  func(tx *larchain.Transaction) { tx.Value = uint256.Int{101} },
		"from a contract": func(tx *larchain.Transaction) { tx.From, tx.Nonce = contract, 1 },
		"long input":      func(tx *larchain.Transaction) { tx.Input = make([]byte, larchain.MaxInputSize+1) },
		"long creation":   func(tx *larchain.Transaction) { tx.To, tx.Input = nil, make([]byte, larchain.MaxInitCodeSize+1) },
	} {
		b, tx := vm.NewBlock(vm.Env{}, world(asm(vm.STOP))), call(1_000_000)
		change(tx)
		if _, err := b.Apply(tx); !errors.Is(err, vm.ErrInvalidTransaction) || len(b.Reads()) > 0 {
			t.Errorf("%s: error %v, with reads %v", name, err, b.Reads())
		}
	}
}

func TestBlockLimits(t *testing.T) {
	// Each transaction looks at 100 contracts of the greatest size.
	heavy := world(asm(0, vm.CALLDATALOAD, vm.JUMPDEST, vm.DUP1, vm.BALANCE, vm.POP, 1, vm.ADD, 2, vm.JUMP))
	for i := range 1000 {
		vmtest.Put(heavy, vmtest.Address(10+i), 0, asm(1000+i, make([]byte, larchain.MaxCodeSize-3)))
	}
	for name, c := range map[string]struct {
		state *vm.MemoryState
		gas   uint64
		fit   int
	}{
		"count":  {world(nil), 22_000, larchain.MaxTransactions},
		"gas":    {world(asm(vm.INVALID)), larchain.MaxTransactionGas, larchain.MaxBlockGas / larchain.MaxTransactionGas},
		"weight": {heavy, 285_000, larchain.MaxBlockWeight / (100 * (larchain.MaxCodeSize + larchain.KeyWeight))},
	} {
		b := vm.NewBlock(vm.Env{}, c.state)
		for i := range c.fit + 1 {
			tx, first := call(c.gas), vmtest.Address(10+100*i)
			tx.Nonce, tx.Input = uint64(i), append(make([]byte, 12), first[:]...)
			if _, err := b.Apply(tx); errors.Is(err, vm.ErrBlockFull) != (i == c.fit) {
				t.Fatalf("%s: transaction %d gave %v, and %d should fit", name, i, err, c.fit)
			}
		}
		if a, _ := b.Account(sender); a.Nonce != uint64(c.fit) {
			t.Errorf("%s: the nonce is %d after %d transactions", name, a.Nonce, c.fit)
		}
	}
	if larchain.MaxBlockWeight >= item.MaxSize || larchain.MaxTransactions >= item.MaxParts || larchain.MaxCodeSize > item.MaxBlobSize {
		t.Error("a full block does not fit in an item")
	}
}

func TestGasKeepsCallsWithinEthereumsDepth(t *testing.T) {
	deepest := 0
	_, err := vm.Run(asm(0, 0, 0, 0, vm.ADDRESS, vm.GAS, vm.DELEGATECALL), nil, vm.Hooks{Step: func(s *vm.Step) error {
		deepest = max(deepest, s.Depth)
		return nil
	}})
	if err != nil || deepest < 500 || deepest >= 600 {
		t.Errorf("reached depth %d, %v", deepest, err)
	}
}

func TestAReleasedBlockKeepsNoCodeAlive(t *testing.T) {
	s := world(asm(vm.STOP))
	code, err := s.Code(larchain.CodeHash(asm(vm.STOP)))
	if err != nil {
		t.Fatal(err)
	}
	kept, b := weak.Make(code), vm.NewBlock(vm.Env{}, s)
	apply(t, b, call(100_000))
	b.Release()
	if runtime.GC(); kept.Value() != nil { // a pool outlasts one collection
		t.Error("the code is still alive")
	}
}
