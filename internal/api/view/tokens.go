package view

import (
	"bytes"
	"math/big"
	"slices"
	"sync"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/chain/calltree"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A TokenChange is the signed sum of a token's events about an account. It is
// what the token says, which need not be what it did.
type TokenChange struct {
	Token chain.Address `json:"token"`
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
	token, from, to chain.Address
	id              string
	amount          *big.Int
	wraps           bool // it is a wrapped coin's Deposit or Withdrawal
	// call is the token's call that emitted it, itself or through borrowed code.
	call *calltree.Frame
	// code is the account whose code that was.
	code chain.Address
	// doubtful is set if the events do not tell whether, or how, it counts.
	doubtful bool
}

// nobody is the zero address.
var nobody chain.Address

func movementOf(l chain.Log) (movement, bool) {
	m := movement{token: l.Address, amount: new(big.Int)}
	const word = len(chain.Hash{})
	address := func(w []byte) chain.Address { return chain.Address(w[word-len(nobody) : word]) }
	holder := func(i int) chain.Address { return address(l.Topics[i][:]) }
	is := func(topic chain.Hash, topics, words int) bool {
		return len(l.Topics) == topics && l.Topics[0] == topic && len(l.Data) == words*word
	}
	switch {
	case is(transferTopic, 3, 1):
		m.from, m.to = holder(1), holder(2)
	case is(transferTopic, 4, 0):
		m.from, m.to, m.id = holder(1), holder(2), new(big.Int).SetBytes(l.Topics[3][:]).String()
		m.amount.SetInt64(1)
		return m, true
	case is(transferTopic, 1, 3): // with nothing indexed, an amount and an NFT's number look the same
		m.from, m.to, m.doubtful = address(l.Data), address(l.Data[word:]), true
		return m, true
	case is(depositTopic, 2, 1):
		m.to, m.wraps = holder(1), true
	case is(withdrawalTopic, 2, 1):
		m.from, m.wraps = holder(1), true
	default:
		return m, false
	}
	return m, m.amount.SetBytes(l.Data).Sign() != 0
}

// borrowsCode reports whether a frame runs another's code as its caller.
func borrowsCode(f *calltree.Frame) bool {
	return f.Type == chain.DELEGATECALL || f.Type == chain.CALLCODE
}

// movementsIn yields the movements of a frame that is part of call, and of those below it, in order.
func movementsIn(f, call *calltree.Frame, depth int, yield func(movement)) {
	vm.Unwind(depth)
	if !borrowsCode(f) {
		call = f
	}
	inOrder(f, func(l chain.Log) {
		if m, ok := movementOf(l); ok {
			m.call, m.code = call, f.To
			yield(m)
		}
	}, func(_ int, below *calltree.Frame) { movementsIn(below, call, depth+1, yield) })
}

// coinsKept returns the coins that a call brought, less those that it paid out.
func coinsKept(f *calltree.Frame) *big.Int {
	kept := new(big.Int)
	if moves(f) {
		kept = f.Value.ToBig()
	}
	for _, below := range f.Calls {
		switch {
		case below.Error != "":
		case borrowsCode(below):
			kept.Add(kept, coinsKept(below))
		case moves(below):
			kept.Sub(kept, below.Value.ToBig())
		}
	}
	return kept
}

// movements returns what a transaction's events say of tokens.
//
// Many contracts that are no token have a Deposit or a Withdrawal, and some wrapped coins emit a Transfer beside each. So
// one that a Transfer of the same call repeats is dropped. The others count if they match the coins that their call kept, and
// no Transfer that mints, or that burns, could stand for them. If not they are doubtful.
// They are a token's only if its code can emit a Transfer, which that of wallets and banks cannot.
func movements(root *calltree.Frame, canTransfer func(chain.Address) bool) (all []movement) {
	type supply struct {
		token chain.Address
		mints bool // or else burns
	}
	type event struct {
		call     *calltree.Frame
		from, to chain.Address
		amount   string
	}
	var (
		isToken   = map[chain.Address]bool{}
		supplied  = map[supply]bool{}
		transfers = map[event]int{}
		unbacked  = map[*calltree.Frame]*big.Int{}
	)
	eventOf := func(m movement) event { return event{m.call, m.from, m.to, m.amount.String()} }
	movementsIn(root, root, 0, func(m movement) {
		if all = append(all, m); !m.wraps {
			isToken[m.token] = true
			if m.from == nobody || m.to == nobody {
				supplied[supply{m.token, m.from == nobody}] = true
				if m.id == "" {
					transfers[eventOf(m)]++
				}
			}
			return
		}
		if unbacked[m.call] == nil {
			unbacked[m.call] = coinsKept(m.call)
		}
		if rest := unbacked[m.call]; m.from == nobody {
			rest.Sub(rest, m.amount)
		} else {
			rest.Add(rest, m.amount)
		}
	})
	kept := all[:0]
	for _, m := range all {
		if m.wraps {
			if transfers[eventOf(m)] > 0 {
				transfers[eventOf(m)]--
				continue
			}
			m.doubtful = unbacked[m.call].Sign() != 0 || supplied[supply{m.token, m.from == nobody}]
			isToken[m.token] = isToken[m.token] || canTransfer(m.code)
		}
		kept = append(kept, m)
	}
	return slices.DeleteFunc(kept, func(m movement) bool { return !isToken[m.token] })
}

// transferors returns a test of whether an account's code has the topic of a Transfer.
func transferors(x *chain.Execution) func(chain.Address) bool {
	tests := map[chain.Address]func() bool{}
	for _, a := range x.Accounts {
		code := a.After.Code
		if len(code) == 0 {
			code = a.Before.Code
		}
		if len(code) > 0 {
			tests[a.Address] = sync.OnceValue(func() bool { return bytes.Contains(code, transferTopic[:]) })
		}
	}
	return func(a chain.Address) bool { return tests[a] != nil && tests[a]() }
}

// slotDifferences returns the amounts by which each contract's slots have changed.
func slotDifferences(x *chain.Execution) map[TokenChange]bool {
	differences := map[TokenChange]bool{}
	for _, s := range x.Slots {
		if s.Before != s.After {
			by := new(big.Int).Sub(new(big.Int).SetBytes(s.After[:]), new(big.Int).SetBytes(s.Before[:]))
			differences[TokenChange{Token: s.Address, Amount: signed(by)}] = true
		}
	}
	return differences
}

// addTokens adds the sums of events. A Deposit or a Withdrawal is no standard, so a sum
// that has one is believed only if a slot of the token has changed by as much.
func (l *changeList) addTokens(x *chain.Execution, root *calltree.Frame) {
	type account struct{ token, holder chain.Address }
	type holding struct {
		account
		id string
	}
	var order []holding
	sums, unknown, wrapped := map[holding]*big.Int{}, map[account]bool{}, map[holding]bool{}
	stored := sync.OnceValue(func() map[TokenChange]bool { return slotDifferences(x) })
	add := func(m movement, holder chain.Address, amount *big.Int) {
		h := holding{account{m.token, holder}, m.id}
		if holder == nobody {
			return
		} else if sums[h] == nil {
			sums[h], order = new(big.Int), append(order, h)
		}
		// An NFT cannot be gained twice over, nor lost.
		sum := sums[h].Add(sums[h], amount)
		unknown[h.account] = unknown[h.account] || m.doubtful || m.id != "" && sum.BitLen() > 1
		wrapped[h] = wrapped[h] || m.wraps
	}
	for _, m := range movements(root, transferors(x)) {
		if m.token == etherLogger {
			continue
		}
		add(m, m.from, new(big.Int).Neg(m.amount))
		add(m, m.to, m.amount)
	}
	for _, h := range order {
		change := TokenChange{h.token, h.id, signed(sums[h])}
		if unknown[h.account] || wrapped[h] && change.Amount != "" && !stored()[change] {
			if c := l.of(h.holder); !slices.Contains(c.UnknownTokens, h.token) {
				c.UnknownTokens = append(c.UnknownTokens, h.token)
			}
		} else if change.Amount != "" {
			c := l.of(h.holder)
			c.Tokens = append(c.Tokens, change)
		}
	}
}

// namesAnNFT reports whether the last argument in a call's input is the number in an ERC-721 event that it emitted, itself or
// through its proxy's implementation. The selectors of transferFrom and approve are the same as ERC-20's.
func namesAnNFT(f *calltree.Frame, input []byte) bool {
	for _, l := range f.Logs {
		if len(l.Topics) == 4 && (l.Topics[0] == transferTopic || l.Topics[0] == approvalTopic) && bytes.HasSuffix(input, l.Topics[3][:]) {
			return true
		}
	}
	return slices.ContainsFunc(f.Calls, func(below *calltree.Frame) bool { return below.Type == chain.DELEGATECALL && namesAnNFT(below, input) })
}

// etherLogger emits a Transfer for each payment of ether, by EIP-7708. Balances show those.
var etherLogger = chain.Address(append(bytes.Repeat([]byte{0xff}, 19), 0xfe))
