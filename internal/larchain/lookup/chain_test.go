package lookup_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/lab/indexsim"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/ledger"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/proof/smt"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

// An archive is a chain's items beside its full state and its executions, which no bundle or table has had a part in.
type archive struct {
	*indexsim.Chain
	heads      []ledger.Head
	executions [][]*vm.Execution
	// keys has every key that was touched or was there at block 0, and deleted those that some block removed.
	keys    []larchain.Key
	deleted []deletion
}

type deletion struct {
	key   larchain.Key
	block uint64
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func newArchive(genesis ledger.Head, code func(larchain.Hash) (*vm.Code, error)) *archive {
	chain := must(indexsim.NewChain(context.Background(), disktest.NewMem(), genesis, code))
	return &archive{Chain: chain, heads: []ledger.Head{genesis}, executions: [][]*vm.Execution{nil}}
}

type fullState struct {
	*archive
	block uint64
}

func (s fullState) Value(key larchain.Key) ([]byte, error) { return s.value(s.block, key), nil }

func (a *archive) value(block uint64, key larchain.Key) []byte {
	return a.heads[block].Tree.Get(smt.Path(key.Path()))
}

// mine adds a block, which must take all of the transactions.
func (a *archive) mine(txs ...*larchain.Transaction) {
	n := uint64(len(a.heads))
	b, refused := ledger.Execute(larchain.DefaultChainID, n, fullState{a, n - 1}, txs)
	for _, err := range refused {
		check(err)
	}
	a.heads = append(a.heads, a.heads[n-1].Seal(b))
	check(a.Add(context.Background(), b))
	run := vm.NewBlock(vm.Env{Number: n, Time: b.Header.Time}, fullState{a, n - 1})
	a.executions = append(a.executions, nil)
	for _, tx := range txs {
		a.executions[n] = append(a.executions[n], must(run.Apply(tx)))
	}
	a.keys = append(a.keys, run.Reads()...)
	for _, w := range b.Writes {
		if len(w.Value) == 0 {
			a.deleted = append(a.deleted, deletion{w.Key, n})
		}
	}
}

// ledgerChain has tables of three levels.
var ledgerChain = sync.OnceValue(func() *archive {
	l := must(ledger.New(ledger.Config{Seed: 3, BlockScale: 0.05, StateScale: 0.05}))
	state := l.State()
	a := newArchive(ledger.Genesis(state), state.Code)
	for range 2200 {
		a.mine(l.Next()...)
	}
	return a
})

func addressOf(n uint64) (a larchain.Address) {
	binary.BigEndian.PutUint64(a[12:], n)
	return a
}

var (
	sender, store, untouched = addressOf(1), addressOf(2), addressOf(3)
	// twins are two addresses whose paths share their first 64 bits. The first has code.
	twins = [2]larchain.Address{addressOf(0xb2eb6028459d42d4), addressOf(0xae706742677ff24a)}
	// storeCode sets the slot in its input's first word to the second, and logs with the third as the topic.
	storeCode = vmtest.Asm(32, vm.CALLDATALOAD, 0, vm.CALLDATALOAD, vm.SSTORE, 64, vm.CALLDATALOAD, 0, 0, vm.LOG1)
)

// A world is a chain that starts from a few keys, and has one sender.
type world struct {
	*archive
	nonce uint64
}

func newWorld() *world {
	state, keys := vm.NewMemoryState(), []larchain.Key{}
	var writes []smt.Write
	for address, code := range map[larchain.Address][]byte{sender: nil, store: storeCode, twins[0]: append([]byte{byte(vm.JUMPDEST)}, storeCode...), untouched: {0, 1, 2}} {
		account := larchain.Account{Balance: *uint256.NewInt(1 << 40), CodeHash: state.PutCode(code)}
		writes = append(writes, smt.Write{Path: smt.Path(larchain.AccountKey(address).Path()), Value: account.Value()})
	}
	for _, address := range []larchain.Address{sender, store, twins[0], twins[1], untouched} {
		keys = append(keys, larchain.AccountKey(address))
	}
	tree := smt.Tree{}.Update(writes)
	w := &world{archive: newArchive(ledger.Head{Header: larchain.Header{Rules: larchain.Rules, StateRoot: tree.Root()}, Tree: tree}, state.Code)}
	w.keys = keys
	return w
}

func (w *world) send(to *larchain.Address, value uint64, input []byte) *larchain.Transaction {
	w.nonce++
	return &larchain.Transaction{From: sender, To: to, Nonce: w.nonce - 1, Gas: larchain.MaxTransactionGas, Value: *uint256.NewInt(value), Input: input}
}

func (w *world) set(slot, value larchain.Hash, topic larchain.Address) *larchain.Transaction {
	return w.send(&store, 0, append(append(append(slot[:], value[:]...), make([]byte, 12)...), topic[:]...))
}

// sparseChain is what the ledger is not: a tiny state in which keys come and go,
// so that deletes lift leaves all the time, with long runs of empty blocks, and terms that collide.
var sparseChain = sync.OnceValue(func() *archive {
	w, random := newWorld(), rand.New(rand.NewPCG(5, 0))
	for n := 1; n < 2200; n++ {
		var txs []*larchain.Transaction
		for n%700 < 300 && random.IntN(5) < 2 {
			switch kind := random.IntN(40); {
			case kind == 0:
				txs = append(txs, w.send(nil, 0, vmtest.Asm(n, 0, vm.MSTORE, 32, 0, vm.RETURN)))
			case kind <= 2:
				txs = append(txs, w.send(&twins[min(n/100, random.IntN(4), 1)], 1, nil))
			default:
				txs = append(txs, w.set(larchain.Hash{31: byte(random.IntN(24))}, larchain.Hash{31: byte(random.IntN(2) * n)}, twins[random.IntN(2)]))
			}
		}
		w.mine(txs...)
	}
	return w.archive
})

func chains() map[string]*archive {
	return map[string]*archive{"ledger": ledgerChain(), "sparse": sparseChain()}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

// draw returns a block, often the first, the newest or one at a table's edge, and a key that is there, absent or deleted.
func (a *archive) draw(random *rand.Rand) (uint64, larchain.Key) {
	block := random.Uint64N(a.Size())
	if random.IntN(4) == 0 {
		block = pick(random, []uint64{0, 1, 63, 64, 2047, 2048, 2049, a.Size() - 1})
	}
	switch random.IntN(5) {
	case 0:
		return block, larchain.SlotKey(store, larchain.Hash{byte(random.Uint32()), byte(random.Uint32())})
	case 1:
		d := pick(random, a.deleted)
		return min(d.block+random.Uint64N(1<<random.IntN(10)), a.Size()-1), d.key
	case 2:
		return block, a.keys[random.IntN(5)]
	}
	return block, pick(random, a.keys)
}
