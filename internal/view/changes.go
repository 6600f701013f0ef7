package view

import (
	"math/big"
	"slices"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A Change is how one account differs after a transaction. What was rolled
// back, or changed and then restored, is not in it.
type Change struct {
	Address larchain.Address `json:"address"`
	// Balance is the signed difference, or empty.
	Balance string       `json:"balance,omitempty"`
	Nonce   *NonceChange `json:"nonce,omitempty"`
	// CodeSize is the size of the code deployed here, or 0.
	CodeSize int           `json:"codeSize,omitempty"`
	Tokens   []TokenChange `json:"tokens,omitempty"`
	Storage  []SlotChange  `json:"storage,omitempty"`
}

// A NonceChange is a nonce before and after.
type NonceChange struct {
	Before uint64 `json:"before"`
	After  uint64 `json:"after"`
}

// A TokenChange is the signed sum of a token's ERC-20 Transfer events to and
// from an account. It is what the token says, which need not be what it did.
type TokenChange struct {
	Token  larchain.Address `json:"token"`
	Amount string           `json:"amount"`
}

// A SlotChange is a storage slot before and after.
type SlotChange struct {
	Slot   larchain.Hash `json:"slot"`
	Before larchain.Hash `json:"before"`
	After  larchain.Hash `json:"after"`
}

// A changeList keeps accounts in the order of their first change.
type changeList struct {
	changes []Change
	index   map[larchain.Address]int
}

func (l *changeList) of(a larchain.Address) *Change {
	i, ok := l.index[a]
	if !ok {
		i, l.index[a] = len(l.changes), len(l.changes)
		l.changes = append(l.changes, Change{Address: a})
	}
	return &l.changes[i]
}

func changes(x *vm.Execution) []Change {
	l := changeList{index: map[larchain.Address]int{}}
	for _, a := range x.Accounts {
		if a.Before == a.After {
			continue
		}
		c := l.of(a.Address)
		c.Balance = signed(new(big.Int).Sub(a.After.Balance.ToBig(), a.Before.Balance.ToBig()))
		if a.Before.Nonce != a.After.Nonce {
			c.Nonce = &NonceChange{a.Before.Nonce, a.After.Nonce}
		}
		if a.Before.CodeHash != a.After.CodeHash {
			c.CodeSize = len(a.CodeAfter.Bytes())
		}
	}
	l.addTokens(x.Receipt.Logs)
	for _, s := range x.Slots {
		if s.Before != s.After {
			c := l.of(s.Address)
			c.Storage = append(c.Storage, SlotChange{s.Slot, s.Before, s.After})
		}
	}
	return l.changes
}

var transferTopic = vm.Keccak([]byte("Transfer(address,address,uint256)"))

func (l *changeList) addTokens(logs []larchain.Log) {
	type holding struct{ token, holder larchain.Address }
	var order []holding
	sums := map[holding]*big.Int{}
	add := func(token larchain.Address, topic larchain.Hash, amount *big.Int) {
		h := holding{token, larchain.Address(topic[len(topic)-len(token):])}
		if sums[h] == nil {
			sums[h], order = new(big.Int), append(order, h)
		}
		sums[h].Add(sums[h], amount)
	}
	for _, log := range logs {
		if len(log.Topics) == 3 && log.Topics[0] == transferTopic && len(log.Data) == len(larchain.Hash{}) {
			amount := new(big.Int).SetBytes(log.Data)
			add(log.Address, log.Topics[1], new(big.Int).Neg(amount))
			add(log.Address, log.Topics[2], amount)
		}
	}
	// The zero address stands for minting and burning, and holds nothing.
	for _, h := range slices.DeleteFunc(order, func(h holding) bool { return h.holder == larchain.Address{} || sums[h].Sign() == 0 }) {
		c := l.of(h.holder)
		c.Tokens = append(c.Tokens, TokenChange{h.token, signed(sums[h])})
	}
}

// signed returns n with its sign, or nothing for zero.
func signed(n *big.Int) string {
	switch n.Sign() {
	case 0:
		return ""
	case 1:
		return "+" + n.String()
	}
	return n.String()
}
