package ledger

import (
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Custody is the part of the ledger that creates contracts: deposit addresses,
// which a custodian clones with CREATE2, and escrows, which people deploy.
type custody struct {
	custodian struct {
		contract
		opened cell
		clone  []byte // the code of every deposit address
	}
	// released counts the escrows that have paid out, oldest first.
	released cell
}

type escrow struct {
	payer, payee int // accounts
	nonce, gwei  uint64
}

// treasury is the account to which deposits are forwarded.
const treasury = 0

// ERC-1167's minimal proxy has its target between these, and is deployed by the third.
const (
	cloneHead   = "\x36\x3d\x3d\x37\x3d\x3d\x3d\x36\x3d\x73"
	cloneTail   = "\x5a\xf4\x3d\x82\x80\x3e\x90\x3d\x91\x60\x2b\x57\xfd\x5b\xf3"
	cloneLoader = "\x3d\x60\x2d\x80\x60\x0a\x3d\x39\x81\xf3"
)

func (f *founder) foundCustody() {
	c := &f.custodian
	c.contract, c.opened, f.released = f.deploy("Custodian", f.accounts[treasury]), f.cell(), f.cell()
	c.clone = slices.Concat([]byte(cloneHead), c.address[:], []byte(cloneTail))
	f.bindNumber(c.key("opened"), c.opened)
	f.bindAccount(c.contract, 0, c.opened)
}

func (l *Ledger) depositAddress(n uint64) larchain.Address {
	return vm.Create2Address(l.custodian.address, word(n), append([]byte(cloneLoader), l.custodian.clone...))
}

func (l *Ledger) escrowAddress(e escrow) larchain.Address {
	return vm.CreateAddress(l.accounts[e.payer], e.nonce)
}

// writeCreations writes to s the contracts that were created or released since an earlier ledger.
func (l *Ledger) writeCreations(s *State, earlier *Ledger) {
	for n := earlier.cells[l.custodian.opened]; n < l.cells[l.custodian.opened]; n++ {
		account := larchain.Account{Nonce: 1, CodeHash: s.putCode(l.custodian.clone)}
		s.values[larchain.AccountKey(l.depositAddress(n))] = account.Value()
	}
	write := func(e escrow, gwei uint64) {
		code := artifacts()["Escrow"].deployed(map[string]larchain.Hash{
			"payer": addressWord(l.accounts[e.payer]), "payee": addressWord(l.accounts[e.payee]),
		})
		account := larchain.Account{Nonce: 1, Balance: wei(gwei), CodeHash: s.putCode(code)}
		s.values[larchain.AccountKey(l.escrowAddress(e))] = account.Value()
	}
	released := int(l.cells[l.released])
	for _, e := range l.escrows[earlier.cells[l.released]:released] {
		write(e, 0)
	}
	for _, e := range l.escrows[max(released, len(earlier.escrows)):] {
		write(e, e.gwei)
	}
}

func (l *Ledger) openDeposit() {
	l.cells[l.custodian.opened]++
	l.send(l.anyAccount(), func() call {
		return call{to: &l.custodian.address, gas: 150_000, input: encodeCall("open()")}
	})
}

func (l *Ledger) payDeposit() {
	opened := l.cells[l.custodian.opened]
	if opened == 0 {
		l.openDeposit()
		return
	}
	from, n := l.anyAccount(), l.random.below(opened)
	gwei := l.random.part(l.cells[l.balances.at(from)] / 100)
	l.move(l.balances.at(from), l.balances.at(treasury), gwei)
	l.send(from, func() call { return call{to: new(l.depositAddress(n)), gas: 60_000, gwei: gwei} })
}

// createEscrow deploys an escrow. A third are given nothing to hold, and their constructor reverts.
func (l *Ledger) createEscrow() {
	e := escrow{payer: l.anyAccount(), payee: l.anyAccount()}
	if e.nonce = l.cells[l.nonces.at(e.payer)]; l.random.percent(67) {
		e.gwei = l.random.part(l.cells[l.balances.at(e.payer)])
	}
	if e.gwei > 0 {
		l.cells[l.balances.at(e.payer)] -= e.gwei
		l.escrows = append(l.escrows, e)
	}
	l.send(e.payer, func() call {
		return call{gas: 300_000, gwei: e.gwei, input: artifacts()["Escrow"].creation(l.accounts[e.payee])}
	})
}

func (l *Ledger) releaseEscrow() {
	next := &l.cells[l.released]
	if *next == uint64(len(l.escrows)) {
		l.createEscrow()
		return
	}
	e := l.escrows[*next]
	*next++
	l.cells[l.balances.at(e.payee)] += e.gwei
	l.send(e.payee, func() call { return call{to: new(l.escrowAddress(e)), gas: 60_000, input: encodeCall("release()")} })
}
