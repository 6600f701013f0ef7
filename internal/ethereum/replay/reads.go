package replay

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"

	"github.com/larchain/tracewell/internal/proof/item"
)

// reads is all that one transaction read, as it was before that transaction.
type reads struct {
	accounts map[common.Address]*types.StateAccount // nil for one that is absent
	slots    map[slotKey]common.Hash
	code     map[common.Hash][]byte
	blocks   map[uint64]common.Hash
	// These are in the order of first touch.
	accountOrder []common.Address
	slotOrder    []slotKey
}

type slotKey struct {
	address common.Address
	slot    common.Hash
}

func newReads() *reads {
	return &reads{
		accounts: map[common.Address]*types.StateAccount{}, slots: map[slotKey]common.Hash{}, code: map[common.Hash][]byte{}, blocks: map[uint64]common.Hash{},
	}
}

// A reader gives one run its state. With a block's state, it takes whatever the reads lack from there, and adds it to them.
// Without, it changes nothing, and any other read fails.
type reader struct {
	*reads
	block     *state.StateDB
	blockHash vm.GetHashFunc
	err       error
}

func (r *reader) fail(format string, args ...any) error {
	if r.err == nil {
		r.err = fmt.Errorf("%w: the tracer reads %s, which the transaction did not, so its bundle has no proof of that", item.ErrUnsupported, fmt.Sprintf(format, args...))
	}
	return r.err
}

func (r *reader) Account(address common.Address) (*types.StateAccount, error) {
	account, known := r.accounts[address]
	if !known {
		if r.block == nil {
			return nil, r.fail("the account %v", address)
		} else if r.block.Exist(address) {
			account = &types.StateAccount{
				Nonce: r.block.GetNonce(address), Balance: r.block.GetBalance(address).Clone(),
				Root: r.block.GetStorageRoot(address), CodeHash: r.block.GetCodeHash(address).Bytes(),
			}
		}
		r.accounts[address], r.accountOrder = account, append(r.accountOrder, address)
	}
	if account == nil {
		return nil, nil
	}
	return account.Copy(), nil
}

func (r *reader) Storage(address common.Address, slot common.Hash) (common.Hash, error) {
	key := slotKey{address, slot}
	if _, known := r.slots[key]; !known {
		if r.block == nil {
			return common.Hash{}, r.fail("the slot %v of %v", slot, address)
		}
		r.slots[key], r.slotOrder = r.block.GetState(address, slot), append(r.slotOrder, key)
	}
	return r.slots[key], nil
}

func (r *reader) Code(address common.Address, hash common.Hash) []byte {
	if _, known := r.code[hash]; !known && r.block == nil {
		_ = r.fail("the code of %v", address)
	} else if !known {
		r.code[hash] = r.block.GetCode(address)
	}
	return r.code[hash]
}

func (r *reader) CodeSize(address common.Address, hash common.Hash) int {
	return len(r.Code(address, hash))
}

func (r *reader) Has(_ common.Address, hash common.Hash) bool {
	_ = r.fail("whether the code %v exists", hash)
	return false
}

func (r *reader) hashOf(number uint64) common.Hash {
	if _, known := r.blocks[number]; !known && r.block == nil {
		_ = r.fail("the hash of block %d", number)
	} else if !known {
		r.blocks[number] = r.blockHash(number)
	}
	return r.blocks[number]
}
