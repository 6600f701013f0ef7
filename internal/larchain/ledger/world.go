package ledger

import (
	"crypto/sha256"
	"fmt"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// The population at a state scale of 1.
const (
	keyCount     = 370_000 // about
	accountCount = 40_000
	tokenCount   = 2_000
	fundedCount  = 10
)

// Amounts of the coin, in gwei.
const (
	coin = 1_000_000_000
	// reserve is what each account has beyond the model's balance. It keeps the
	// ledger's transactions valid after others' have changed their outcomes.
	reserve = 1_000 * coin
	fortune = 1_000_000 * coin
)

// A world is what never changes in a ledger: who exists, and which cell means what.
type world struct {
	config Config
	mix    mix
	// deployed is the state that the constructors left.
	deployed *State
	bindings []binding

	funded           []larchain.Address
	accounts         []larchain.Address
	nonces, balances column

	exchange
	custody
	protocols
}

// A founder sets up block 0. It runs constructors on the VM, and gives out cells.
type founder struct {
	*Ledger
	deployer larchain.Address
	nonce    uint64
	err      error // the first failure
}

func found(c Config) (*Ledger, error) {
	w := &world{config: c, mix: newMix(c.BlockScale), deployed: newState(nil)}
	f := &founder{Ledger: &Ledger{world: w, random: random(c.Seed), cells: []uint64{0}}}
	f.deployer, f.bindings = f.address("deployer", 0), make([]binding, 0, f.scaled(keyCount, 0))
	f.foundAccounts()
	f.foundExchange()
	f.foundCustody()
	f.foundProtocols()
	if f.err != nil {
		return nil, fmt.Errorf("setting up block 0: %w", f.err)
	}
	return f.Ledger, nil
}

func (f *founder) foundAccounts() {
	for i := range fundedCount {
		f.funded = append(f.funded, f.address("funded", i))
		f.deployed.values[larchain.AccountKey(f.funded[i])] = larchain.Account{Balance: wei(fortune)}.Value()
	}
	n := f.scaled(accountCount, 64)
	f.nonces, f.balances = f.column(n), f.column(n)
	for i := range n {
		f.accounts = append(f.accounts, f.address("account", i))
		f.cells[f.balances.at(i)] = 1 + f.random.below(200*coin)
		// A nonce above zero makes sure that the account is written out, whatever its balance.
		f.cells[f.nonces.at(i)] = 1 + f.random.below(100)
		f.bind(larchain.AccountKey(f.accounts[i]), f.nonces.at(i), f.balances.at(i), person)
	}
}

func person(nonce, gwei uint64) []byte {
	return larchain.Account{Nonce: nonce, Balance: wei(reserve + gwei)}.Value()
}

func (f *founder) scaled(n, least int) int { return max(least, int(float64(n)*f.config.StateScale)) }

func (f *founder) address(role string, i int) larchain.Address {
	sum := sha256.Sum256(fmt.Appendf(nil, "larchain %d %s %d", f.config.Seed, role, i))
	return larchain.Address(sum[:])
}

// column gives out n cells, all zero.
func (f *founder) column(n int) column {
	f.cells = append(f.cells, make([]uint64, n)...)
	return column(len(f.cells) - n)
}

func (f *founder) cell() cell { return cell(f.column(1)) }

// bind makes a key's value follow from two cells. Where both are zero, that
// value must be the one which the constructors left.
func (f *founder) bind(key larchain.Key, a, b cell, value func(a, b uint64) []byte) {
	f.bindings = append(f.bindings, binding{key, a, b, value})
}

// A contract is a deployed contract.
type contract struct {
	address larchain.Address
	// layout describes its storage. For a proxy, it is the implementation's.
	layout *artifact
}

func (c contract) key(variable string, keys ...larchain.Hash) larchain.Key {
	return larchain.SlotKey(c.address, c.layout.slot(variable, keys...))
}

// bindNumber makes a number in a contract's storage follow a cell.
func (f *founder) bindNumber(key larchain.Key, c cell) { f.bind(key, c, 0, number) }

// bindAccount makes a contract's balance, and the number of contracts that it has created, follow two cells.
func (f *founder) bindAccount(c contract, gwei, created cell) {
	key := larchain.AccountKey(c.address)
	account, err := larchain.ParseAccount(f.deployed.Get(key))
	f.fail(err)
	f.bind(key, gwei, created, func(gwei, created uint64) []byte {
		return larchain.Account{Nonce: account.Nonce + created, Balance: wei(gwei), CodeHash: account.CodeHash}.Value()
	})
}

func (f *founder) deploy(name string, args ...any) contract {
	c := contract{vm.CreateAddress(f.deployer, f.nonce), artifacts()[name]}
	f.run(nil, c.layout.creation(args...))
	return c
}

func (f *founder) run(to *larchain.Address, input []byte) {
	block := vm.NewBlock(vm.Env{Time: Time(0)}, f.deployed)
	x, err := block.Apply(&larchain.Transaction{
		From: f.deployer, To: to, Nonce: f.nonce, Gas: larchain.MaxTransactionGas, Input: input,
	})
	if err == nil {
		err = x.Err
	}
	f.fail(err)
	f.deployed.commit(block.Writes(), block.Deployed())
	f.nonce++
}

func (f *founder) fail(err error) {
	if f.err == nil {
		f.err = err
	}
}

func (l *Ledger) anyAccount() int { return l.random.index(len(l.accounts)) }

func (l *Ledger) payCoins() {
	from, to := l.anyAccount(), l.anyAccount()
	gwei := l.random.part(l.cells[l.balances.at(from)])
	l.move(l.balances.at(from), l.balances.at(to), gwei)
	l.send(from, func() call { return call{to: &l.accounts[to], gas: 21_000, gwei: gwei} })
}
