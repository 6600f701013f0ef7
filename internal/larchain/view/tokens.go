package view

import (
	"bytes"
	"math/big"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A TokenChange is the signed sum of a token's events about an account. It is
// what the token says, which need not be what it did.
type TokenChange struct {
	Token larchain.Address `json:"token"`
	// ID is the number of an ERC-721 token, whose Amount is +1 or -1. It is empty for other tokens.
	ID     string `json:"id,omitempty"`
	Amount string `json:"amount"`
}

var (
	transferTopic   = vm.Keccak([]byte("Transfer(address,address,uint256)"))
	approvalTopic   = vm.Keccak([]byte("Approval(address,address,uint256)"))
	depositTopic    = vm.Keccak([]byte("Deposit(address,uint256)"))
	withdrawalTopic = vm.Keccak([]byte("Withdrawal(address,uint256)"))
)

// A movement is one event's. The zero address stands for minting and burning.
type movement struct {
	token, from, to larchain.Address
	id              string
	amount          *big.Int
	wraps           bool // it is a wrapped coin's Deposit or Withdrawal
}

func movementOf(l larchain.Log) (movement, bool) {
	m := movement{token: l.Address, amount: new(big.Int)}
	holder := func(i int) larchain.Address { return larchain.Address(l.Topics[i][len(l.Topics[i])-len(l.Address):]) }
	is := func(topic larchain.Hash, topics, words int) bool {
		return len(l.Topics) == topics && l.Topics[0] == topic && len(l.Data) == words*len(topic)
	}
	switch {
	case is(transferTopic, 3, 1):
		m.from, m.to = holder(1), holder(2)
	case is(transferTopic, 4, 0):
		m.from, m.to, m.id = holder(1), holder(2), new(big.Int).SetBytes(l.Topics[3][:]).String()
		m.amount.SetInt64(1)
		return m, true
	case is(depositTopic, 2, 1):
		m.to, m.wraps = holder(1), true
	case is(withdrawalTopic, 2, 1):
		m.from, m.wraps = holder(1), true
	default:
		return m, false
	}
	m.amount.SetBytes(l.Data)
	return m, true
}

// movements returns what a transaction's events say of tokens.
//
// Many contracts that are no token have a Deposit event, and some wrapped coins emit Transfer too. So
// those two events count only if they add up to the change in the contract's coins, and no Transfer minted or burnt.
func movements(x *vm.Execution) (all []movement) {
	unbacked, minted := map[larchain.Address]*big.Int{}, map[larchain.Address]bool{}
	for _, a := range x.Accounts {
		unbacked[a.Address] = new(big.Int).Sub(a.Before.Balance.ToBig(), a.After.Balance.ToBig())
	}
	for _, l := range x.Receipt.Logs {
		m, ok := movementOf(l)
		switch sum, none := unbacked[m.token], (larchain.Address{}); {
		case !ok:
			continue
		case !m.wraps:
			minted[m.token] = minted[m.token] || m.from == none || m.to == none
		case m.from == none:
			sum.Add(sum, m.amount)
		default:
			sum.Sub(sum, m.amount)
		}
		all = append(all, m)
	}
	return slices.DeleteFunc(all, func(m movement) bool { return m.wraps && (minted[m.token] || unbacked[m.token].Sign() != 0) })
}

func (l *changeList) addTokens(x *vm.Execution) {
	type holding struct {
		token, holder larchain.Address
		id            string
	}
	var order []holding
	sums := map[holding]*big.Int{}
	sum := func(h holding) *big.Int {
		if sums[h] == nil {
			sums[h], order = new(big.Int), append(order, h)
		}
		return sums[h]
	}
	for _, m := range movements(x) {
		from, to := sum(holding{m.token, m.from, m.id}), sum(holding{m.token, m.to, m.id})
		from.Sub(from, m.amount)
		to.Add(to, m.amount)
	}
	for _, h := range order {
		if h.holder != (larchain.Address{}) && sums[h].Sign() != 0 {
			c := l.of(h.holder)
			c.Tokens = append(c.Tokens, TokenChange{h.token, h.id, signed(sums[h])})
		}
	}
}

// namesAnNFT reports whether a call's last argument is the number in an ERC-721 event that it emitted, itself or
// through its proxy's implementation. The selectors of transferFrom and approve are the same as ERC-20's.
func namesAnNFT(f *tracer.Frame) bool {
	for _, l := range f.Logs {
		if len(l.Topics) == 4 && (l.Topics[0] == transferTopic || l.Topics[0] == approvalTopic) && bytes.HasSuffix(f.Input, l.Topics[3][:]) {
			return true
		}
	}
	return slices.ContainsFunc(f.Calls, func(below *tracer.Frame) bool { return below.Type == vm.DELEGATECALL && namesAnNFT(below) })
}
