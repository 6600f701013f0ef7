package replay

import (
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/tracing"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/larchain/tracewell/internal/chain"
)

// callees finds the accounts that a run calls and never reads. Before Prague, geth reads none for a call that
// is too deep, for a CALLCODE that lacks the funds, or to run a precompile in the caller's place.
type callees struct {
	reads *reads
	seen  map[common.Address]bool
	order []common.Address
}

func (c *callees) isRead(address common.Address) bool {
	_, read := c.reads.accounts[address]
	return read
}

func (c *callees) onEnter(_ int, op byte, _, to common.Address, _ []byte, _ tracing.Gas, _ *big.Int) {
	if vm.OpCode(op) == vm.CREATE || vm.OpCode(op) == vm.CREATE2 || c.isRead(to) || c.seen[to] { // a creation that fails so early names no address
		return
	}
	if c.seen == nil {
		c.seen = map[common.Address]bool{}
	}
	c.seen[to], c.order = true, append(c.order, to)
}

// appendUnread is for when the run has ended.
func (c *callees) appendUnread(accounts []chain.AccountAccess) []chain.AccountAccess {
	for _, address := range c.order {
		if !c.isRead(address) {
			accounts = append(accounts, chain.AccountAccess{Address: chain.Address(address), Unread: true})
		}
	}
	return accounts
}
