package ledger

import (
	"slices"

	"github.com/holiman/uint256"

	"github.com/larchain/tracewell/internal/larchain"
)

// Protocols are the five hot contracts. Their users are the first accounts.
type protocols struct {
	dollar token
	vault  struct {
		token
		// assets is the vault's dollars. It always equals the supply of shares, so one buys the other at par.
		assets cell
	}
	portraits struct {
		contract
		owners, counts column // an owner is its account plus one
	}
	items struct {
		contract
		balances column // by kind, then user
	}
	oracle struct {
		contract
		prices, answers column // by feed, then seat; by feed
	}
	users int
}

const (
	userCount = 2_000
	itemKinds = 4
	feeds     = 16
	seats     = 5 // the account in a seat has the seat's number
)

func (f *founder) foundProtocols() {
	f.users = f.scaled(userCount, 16)
	f.dollar = f.issue(f.deploy("Dollar"), 0, f.users)
	f.vault.token = f.issue(f.deploy("Vault", f.dollar.address), 0, f.users)
	f.vault.assets = f.endow(&f.dollar, f.vault.address, f.cells[f.vault.supply])
	f.approve(&f.dollar, f.vault.address, 100)
	f.foundPortraits()
	f.foundItems()
	f.foundOracle()
}

func (f *founder) foundPortraits() {
	p, accounts := &f.portraits, f.accounts
	p.contract, p.owners, p.counts = f.deploy("Portraits"), f.column(f.users), f.column(f.users)
	owner := func(n, _ uint64) []byte { return larchain.SlotValue(addressWord(accounts[n-1])) }
	for i := range f.users {
		first := f.random.index(f.users)
		f.cells[p.owners.at(i)] = uint64(first + 1)
		f.cells[p.counts.at(first)]++
		f.bind(p.key("_owners", word(uint64(i))), p.owners.at(i), 0, owner)
		f.bindNumber(p.key("_balances", addressWord(accounts[i])), p.counts.at(i))
	}
}

func (f *founder) foundItems() {
	it := &f.items
	it.contract, it.balances = f.deploy("Items"), f.column(itemKinds*f.users)
	all := f.cell()
	f.bindNumber(it.key("_totalSupplyAll"), all)
	for kind := range itemKinds {
		supply := f.cell()
		f.bindNumber(it.key("_totalSupply", word(uint64(kind))), supply)
		for user := range f.users {
			balance := it.balances.at(kind*f.users + user)
			f.cells[balance] = f.random.below(50)
			f.cells[supply] += f.cells[balance]
			f.bindNumber(it.key("_balances", word(uint64(kind)), addressWord(f.accounts[user])), balance)
		}
		f.cells[all] += f.cells[supply]
	}
}

func (f *founder) foundOracle() {
	o := &f.oracle
	var reporters []any
	for _, a := range f.accounts[:seats] {
		reporters = append(reporters, a)
	}
	o.contract, o.prices, o.answers = f.deploy("Oracle", reporters...), f.column(feeds*seats), f.column(feeds)
	for feed := range feeds {
		f.bindNumber(o.key("answers", word(uint64(feed))), o.answers.at(feed))
		array := o.layout.slot("prices", word(uint64(feed)))
		for seat := range seats {
			slot := new(uint256.Int).SetBytes32(array[:])
			slot.AddUint64(slot, uint64(seat))
			f.bindNumber(larchain.SlotKey(o.address, slot.Bytes32()), o.prices.at(feed*seats+seat))
			f.setPrice(feed, seat)
		}
	}
}

func (l *Ledger) payDollars() { l.transfer(&l.dollar) }

// save moves dollars into the vault, or out of it.
func (l *Ledger) save() {
	user := l.random.index(l.users)
	dollars, shares := l.dollar.balances.at(user), l.vault.balances.at(user)
	if me := l.accounts[user]; l.cells[dollars] > l.cells[shares] {
		amount := l.random.part(l.cells[dollars])
		l.move(dollars, l.vault.assets, amount)
		l.mint(&l.vault.token, shares, amount)
		l.send(user, func() call {
			return call{to: &l.vault.address, gas: 200_000, input: encodeCall("deposit(uint256,address)", amount, me)}
		})
	} else {
		amount := l.random.part(l.cells[shares])
		l.burn(&l.vault.token, shares, amount)
		l.move(l.vault.assets, dollars, amount)
		l.send(user, func() call {
			return call{to: &l.vault.address, gas: 200_000, input: encodeCall("redeem(uint256,address,address)", amount, me, me)}
		})
	}
}

func (l *Ledger) givePortrait() {
	p, id, to := &l.portraits, l.random.index(l.users), l.random.index(l.users)
	from := int(l.cells[p.owners.at(id)]) - 1
	l.cells[p.owners.at(id)] = uint64(to + 1)
	l.move(p.counts.at(from), p.counts.at(to), 1)
	l.send(from, func() call {
		return call{to: &p.address, gas: 120_000,
			input: encodeCall("safeTransferFrom(address,address,uint256)", l.accounts[from], l.accounts[to], uint64(id))}
	})
}

func (l *Ledger) giveItems() {
	from, to := l.random.index(l.users), l.random.index(l.users)
	var room [itemKinds]uint64
	amounts := room[:1+l.random.index(itemKinds)]
	for kind := range amounts {
		balances := column(l.items.balances.at(kind * l.users))
		amounts[kind] = l.random.part(l.cells[balances.at(from)])
		l.move(balances.at(from), balances.at(to), amounts[kind])
	}
	l.send(from, func() call {
		var kinds, counts []any
		for kind, amount := range amounts {
			kinds, counts = append(kinds, uint64(kind)), append(counts, amount)
		}
		return call{to: &l.items.address, gas: 200_000, input: encodeCall(
			"safeBatchTransferFrom(address,address,uint256[],uint256[],bytes)", l.accounts[from], l.accounts[to], kinds, counts, "")}
	})
}

func (l *Ledger) report() {
	feed, seat := l.random.index(feeds), l.random.index(seats)
	price := l.setPrice(feed, seat)
	l.send(seat, func() call {
		return call{to: &l.oracle.address, gas: 100_000,
			input: encodeCall("report(uint256,uint256,uint256)", uint64(seat), uint64(feed), price)}
	})
}

// setPrice draws a seat's price, and makes the median its feed's answer.
func (l *Ledger) setPrice(feed, seat int) uint64 {
	prices := l.cells[l.oracle.prices.at(feed*seats):][:seats]
	prices[seat] = uint64(feed+1) * (coin + l.random.below(coin/50))
	sorted := [seats]uint64(prices)
	slices.Sort(sorted[:])
	l.cells[l.oracle.answers.at(feed)] = sorted[seats/2]
	return prices[seat]
}
