package ledger

import (
	"bytes"

	"github.com/larchain/tracewell/internal/larchain"
)

// A token is an ERC-20 contract. Its holders are a run of the accounts, and
// each may have given one spender an unlimited allowance.
type token struct {
	contract
	first, holders int
	balances       column
	approved       column
	supply         cell
}

func (t *token) account(holder int) int { return t.first + holder }

func (t *token) anyHolder(r *random) int { return r.index(t.holders) }

// unlimited is the allowance that spending does not lower.
var unlimited = larchain.Hash(bytes.Repeat([]byte{0xff}, 32))

func allowance(approved, _ uint64) []byte {
	if approved == 0 {
		return nil
	}
	return unlimited[:]
}

// issue binds a token's balances and supply, and gives most holders some. The
// shares of empty balances, and below of allowances, are about those that the
// actions keep up, so early blocks look like late ones.
func (f *founder) issue(c contract, first, holders int) token {
	t := token{contract: c, first: first, holders: holders, balances: f.column(holders), supply: f.cell()}
	f.bindNumber(c.key("_totalSupply"), t.supply)
	for h := range holders {
		f.bindNumber(c.key("_balances", addressWord(f.accounts[t.account(h)])), t.balances.at(h))
		if f.random.percent(93) {
			f.mint(&t, t.balances.at(h), 1+f.random.below(100*coin))
		}
	}
	return t
}

// approve binds the holders' allowances for a spender, and has a share of them give one.
func (f *founder) approve(t *token, spender larchain.Address, percent int) {
	t.approved = f.column(t.holders)
	for h := range t.holders {
		holder := addressWord(f.accounts[t.account(h)])
		f.bind(t.key("_allowances", holder, addressWord(spender)), t.approved.at(h), 0, allowance)
		if f.random.percent(percent) {
			f.cells[t.approved.at(h)] = 1
		}
	}
}

// endow gives a contract a balance of a token, and returns its cell.
func (f *founder) endow(t *token, holder larchain.Address, amount uint64) cell {
	balance := f.cell()
	f.bindNumber(t.key("_balances", addressWord(holder)), balance)
	f.mint(t, balance, amount)
	return balance
}

func (l *Ledger) mint(t *token, balance cell, amount uint64) {
	l.cells[balance] += amount
	l.cells[t.supply] += amount
}

func (l *Ledger) burn(t *token, balance cell, amount uint64) {
	l.cells[balance] -= amount
	l.cells[t.supply] -= amount
}

// transfer has one holder pay another. Some pay all that they have, which
// deletes a slot; some pay more, and revert; some run out of gas.
func (l *Ledger) transfer(t *token) {
	r := &l.random
	from, to := t.anyHolder(r), t.anyHolder(r)
	if l.cells[t.balances.at(from)] == 0 {
		from, to = to, from
	}
	balance := l.cells[t.balances.at(from)]
	amount, gas := r.part(balance), uint64(100_000)
	switch roll := r.index(100); {
	case roll < 3:
		amount += balance + 1
	case roll < 5:
		gas = 22_500 + r.below(4_000) // enough to start, but not to write both balances
	case roll < 17:
		amount = balance
		fallthrough
	default:
		l.move(t.balances.at(from), t.balances.at(to), amount)
	}
	l.send(t.account(from), func() call {
		return call{to: &t.address, gas: gas, input: encodeCall("transfer(address,uint256)", l.accounts[t.account(to)], amount)}
	})
}
