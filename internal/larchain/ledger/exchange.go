package ledger

import (
	"math/bits"

	"github.com/larchain/tracewell/internal/larchain"
)

// An exchange is the ledger's tokens, each with a market against the wrapped
// coin, and the router through which people trade.
type exchange struct {
	router     contract
	wrapped    token // every account is a holder
	markets    []market
	popularity *lottery
}

// A market is a token and its pair. A pair's reserves always equal its balances.
type market struct {
	token
	tokens, coins cell
}

const (
	maxHolders = 12_000 // of the most popular token; the others have fewer, by Zipf's law
	minHolders = 12
)

func (f *founder) foundExchange() {
	f.wrapped = f.issue(f.deploy("WrappedCoin"), 0, len(f.accounts))
	f.bindAccount(f.wrapped.contract, f.wrapped.supply, 0)
	f.router = f.deploy("Router", f.wrapped.address)
	f.approve(&f.wrapped, f.router.address, 94)

	managed := f.deploy("ManagedToken")
	f.markets = make([]market, f.scaled(tokenCount, 8))
	f.popularity = zipf(len(f.markets))
	for rank := range f.markets {
		holders := f.scaled(maxHolders/(rank+1), minHolders)
		m := &f.markets[rank]
		m.token = f.issue(f.deployToken(rank, managed), f.random.index(len(f.accounts)-holders), holders)
		f.approve(&m.token, f.router.address, 94)

		pair := f.deploy("Pair", m.address, f.wrapped.address)
		f.run(&f.router.address, encodeCall("list(address)", pair.address))
		m.tokens = f.endow(&m.token, pair.address, 500*coin+f.random.below(1_000*coin))
		m.coins = f.endow(&f.wrapped, pair.address, 500*coin+f.random.below(1_000*coin))
		f.bind(pair.key("tokenReserve"), m.tokens, m.coins, reserves)
	}
}

// deployToken takes the kinds of token in turn, so that each has its share of the traffic under every seed.
func (f *founder) deployToken(rank int, managed contract) contract {
	ticker := string([]byte{'A' + byte(rank/17576), 'A' + byte(rank/676%26), 'A' + byte(rank/26%26), 'A' + byte(rank%26)})
	kind := [...]string{"TokenProxy", "PlainToken", "PermitToken", "TokenProxy", "PlainToken", "MintableToken"}[rank%6]
	if kind == "TokenProxy" {
		return contract{f.deploy(kind, managed.address, ticker).address, managed.layout}
	}
	return f.deploy(kind, ticker)
}

// reserves packs two 128-bit numbers into one slot.
func reserves(tokens, coins uint64) []byte {
	packed, high := word(tokens), word(coins)
	copy(packed[:16], high[16:])
	return larchain.SlotValue(packed)
}

// quote is what a pair pays for an amount, after its fee.
func quote(amount, reserveIn, reserveOut uint64) uint64 {
	high, low := bits.Mul64(amount*997, reserveOut)
	out, _ := bits.Div64(high, low, reserveIn*1000+amount*997)
	return out
}

func (l *Ledger) anyMarket() *market { return &l.markets[l.popularity.draw(&l.random)] }

func (l *Ledger) payTokens() { l.transfer(&l.anyMarket().token) }

// A trade sells one market's token, or buys another's, or does both. The
// wrapped coin stands in for the one that is nil.
type trade struct {
	sell, buy     *market
	sender, payee int // accounts
}

// side returns the token on one side of a trade.
func (l *Ledger) side(m *market) *token {
	if m == nil {
		return &l.wrapped
	}
	return &m.token
}

func (l *Ledger) drawTrade() trade {
	r, m := &l.random, l.anyMarket()
	holder := m.anyHolder(r)
	t := trade{sender: m.account(holder), payee: m.account(holder)}
	if l.cells[m.balances.at(holder)] == 0 || r.percent(25) {
		t.buy = m
		return t
	}
	t.sell = m
	if other := l.anyMarket(); other != m && r.percent(60) {
		t.buy = other
		if t.payee < other.first || t.payee >= other.account(other.holders) {
			t.payee = other.account(other.anyHolder(r))
		}
	}
	return t
}

// swap trades through the router. Some traders forget to approve it, and some ask for too much.
func (l *Ledger) swap() {
	r, t := &l.random, l.drawTrade()
	in, out := l.side(t.sell), l.side(t.buy)
	holder := t.sender - in.first
	amount, approved := r.part(l.cells[in.balances.at(holder)]), l.cells[in.approved.at(holder)] != 0
	switch {
	case amount == 0:
		l.wrapFor(t.sender)
		return
	case !approved && r.percent(85):
		l.setApproval(in, holder, 1)
		return
	}

	coins := amount
	if t.sell != nil {
		coins = quote(amount, l.cells[t.sell.tokens], l.cells[t.sell.coins])
	}
	got := coins
	if t.buy != nil {
		got = quote(coins, l.cells[t.buy.coins], l.cells[t.buy.tokens])
	}
	least := got - got/200
	if r.percent(4) {
		least = got + 1 + got/100
	} else if approved {
		from, to := in.balances.at(holder), out.balances.at(t.payee-out.first)
		if t.sell != nil {
			l.move(from, t.sell.tokens, amount)
			from = t.sell.coins
		}
		if t.buy != nil {
			l.move(from, t.buy.coins, coins)
			from = t.buy.tokens
		}
		l.move(from, to, got)
	}
	l.send(t.sender, func() call {
		path := []any{in.address, out.address}
		if t.sell != nil && t.buy != nil {
			path = []any{in.address, l.wrapped.address, out.address}
		}
		return call{to: &l.router.address, gas: 400_000, input: encodeCall("swap(uint256,uint256,address[],address,uint256)",
			amount, least, path, l.accounts[t.payee], Time(l.number)+1200)}
	})
}

func (l *Ledger) setApproval(t *token, holder int, approved uint64) {
	l.cells[t.approved.at(holder)] = approved
	l.send(t.account(holder), func() call {
		var amount larchain.Hash
		if approved != 0 {
			amount = unlimited
		}
		return call{to: &t.address, gas: 70_000, input: encodeCall("approve(address,uint256)", l.router.address, amount)}
	})
}

func (l *Ledger) revoke() {
	t := &l.wrapped
	if l.random.percent(75) {
		t = &l.anyMarket().token
	}
	l.setApproval(t, t.anyHolder(&l.random), 0)
}

// disperse pays many holders at once. Some senders run dry before the end, and
// the router swallows those reverts.
func (l *Ledger) disperse() {
	const maxPayees = 32
	r, t := &l.random, &l.anyMarket().token
	holder := t.anyHolder(r)
	if l.cells[t.approved.at(holder)] == 0 {
		l.setApproval(t, holder, 1)
		return
	}
	var room [maxPayees]int
	payees, from := room[:2+r.index(maxPayees-1)], t.balances.at(holder)
	amount := 1 + r.below(l.cells[from]*5/4/uint64(len(payees)))
	for i := range payees {
		if payees[i] = t.anyHolder(r); l.cells[from] >= amount {
			l.move(from, t.balances.at(payees[i]), amount)
		}
	}
	l.send(t.account(holder), func() call {
		to := make([]any, len(payees))
		for i, h := range payees {
			to[i] = l.accounts[t.account(h)]
		}
		return call{to: &l.router.address, gas: 100_000 + 50_000*uint64(len(to)),
			input: encodeCall("disperse(address,address[],uint256)", t.address, to, amount)}
	})
}

func (l *Ledger) wrap() { l.wrapFor(l.anyAccount()) }

func (l *Ledger) wrapFor(account int) {
	gwei := l.random.part(l.cells[l.balances.at(account)])
	l.cells[l.balances.at(account)] -= gwei
	l.mint(&l.wrapped, l.wrapped.balances.at(account), gwei)
	l.send(account, func() call {
		return call{to: &l.wrapped.address, gas: 70_000, gwei: gwei, input: encodeCall("deposit()")}
	})
}

func (l *Ledger) unwrap() {
	account := l.anyAccount()
	gwei := l.random.part(l.cells[l.wrapped.balances.at(account)])
	l.burn(&l.wrapped, l.wrapped.balances.at(account), gwei)
	l.cells[l.balances.at(account)] += gwei
	l.send(account, func() call {
		return call{to: &l.wrapped.address, gas: 70_000, input: encodeCall("withdraw(uint256)", gwei)}
	})
}
