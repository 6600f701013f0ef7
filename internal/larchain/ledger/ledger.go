// Package ledger makes Larchain's synthetic history from a seed.
//
// The transactions call real contracts, compiled from the Solidity in
// contracts/. Beside those stands a model: an array of numbers, one for each
// balance, allowance and nonce, which every transaction changes just as its
// contract will. The model chooses the transactions, and it is over a hundred
// times as fast as the VM. So [Ledger.Skip] reaches any block in seconds,
// [Ledger.State] writes out the state there, and [Ledger.Run] executes ranges
// of blocks side by side, checking the model against the VM as it goes.
package ledger

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
)

// Config chooses a ledger. Equal configurations give equal blocks, however many are drawn.
type Config struct {
	Seed uint64
	// BlockScale multiplies the transactions in a block. Zero means 1.
	BlockScale float64
	// StateScale multiplies the accounts and contracts. Zero means 1.
	StateScale float64
}

// MaxScale bounds both scales.
const MaxScale = 10

// Time returns the timestamp of a block: they are 12 s apart from the start of 2020.
func Time(block uint64) uint64 { return 1_577_836_800 + 12*block }

// A Ledger stands after one block, and draws the next. It is not safe for
// concurrent use, but its clones are independent.
type Ledger struct {
	*world
	number  uint64
	random  random
	hotOwed int // hot blocks, in tenths
	cells   []uint64
	escrows []escrow // only ever appended to, so clones share them

	// drawn collects a block's transactions. While it is nil, none is encoded.
	drawn []*larchain.Transaction
}

// New returns a ledger that stands after block 0, which has no transactions.
func New(c Config) (*Ledger, error) {
	for name, scale := range map[string]*float64{"block": &c.BlockScale, "state": &c.StateScale} {
		if *scale == 0 {
			*scale = 1
		}
		if math.IsNaN(*scale) || *scale < 0 || *scale > MaxScale {
			return nil, fmt.Errorf("the %s scale is %v, but must be above 0 and at most %d", name, *scale, MaxScale)
		}
	}
	return found(c)
}

// Config returns the ledger's configuration, with its defaults filled in.
func (l *Ledger) Config() Config { return l.config }

// Number returns the block that the ledger stands after.
func (l *Ledger) Number() uint64 { return l.number }

// Funded returns accounts that are rich at block 0, and that the ledger never uses.
func (l *Ledger) Funded() []larchain.Address { return slices.Clone(l.funded) }

// Hot returns the five large contracts that 30% of blocks call.
func (l *Ledger) Hot() []larchain.Address {
	return []larchain.Address{l.dollar.address, l.vault.address, l.portraits.address, l.items.address, l.oracle.address}
}

// Clone returns a ledger that stands where l does.
func (l *Ledger) Clone() *Ledger {
	c := *l
	c.cells, c.escrows = slices.Clone(l.cells), slices.Clip(l.escrows)
	return &c
}

// Next returns the transactions of the next block.
func (l *Ledger) Next() []*larchain.Transaction {
	l.drawn = []*larchain.Transaction{}
	l.drawBlock()
	txs := l.drawn
	l.drawn = nil
	return txs
}

// Skip moves on by n blocks. If ctx ends, it stops short after some block.
func (l *Ledger) Skip(ctx context.Context, n uint64) error {
	for i := range n {
		if i%1024 == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		l.drawBlock()
	}
	return nil
}

// A call is a transaction without its sender.
type call struct {
	to    *larchain.Address
	gas   uint64
	gwei  uint64
	input []byte
}

// send counts a transaction from an account. Encoding costs many times what
// the model does, so the call is asked for only when somebody wants it.
func (l *Ledger) send(from int, describe func() call) {
	nonce := &l.cells[l.nonces.at(from)]
	if l.drawn != nil {
		c := describe()
		l.drawn = append(l.drawn, &larchain.Transaction{
			From: l.accounts[from], To: c.to, Nonce: *nonce, Gas: c.gas, Value: wei(c.gwei), Input: c.input,
		})
	}
	*nonce++
}

// move takes an amount from one cell, which must have it, to another.
func (l *Ledger) move(from, to cell, amount uint64) {
	l.cells[from] -= amount
	l.cells[to] += amount
}
