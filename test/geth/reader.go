package geth

import (
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// A stateReader shows geth a Larchain state. It remembers what it has
// converted, so that a second run times geth alone.
type stateReader struct {
	source   vm.Reader
	accounts map[common.Address]*types.StateAccount
	slots    map[larchain.Key]common.Hash
	codes    map[common.Hash][]byte
}

func newStateReader(source vm.Reader) *stateReader {
	return &stateReader{source, map[common.Address]*types.StateAccount{}, map[larchain.Key]common.Hash{}, map[common.Hash][]byte{}}
}

func (r *stateReader) Account(address common.Address) (*types.StateAccount, error) {
	if a, ok := r.accounts[address]; ok {
		return a, nil
	}
	value, err := r.source.Value(larchain.AccountKey(larchain.Address(address)))
	if err != nil {
		return nil, err
	}
	a, err := larchain.ParseAccount(value)
	if err != nil || len(value) == 0 {
		r.accounts[address] = nil
		return nil, err
	}
	var code *vm.Code
	if a.CodeHash != (larchain.Hash{}) {
		if code, err = r.source.Code(a.CodeHash); err != nil {
			return nil, err
		}
	}
	hash := crypto.Keccak256Hash(code.Bytes())
	r.codes[hash] = code.Bytes()
	r.accounts[address] = &types.StateAccount{Nonce: a.Nonce, Balance: &a.Balance, Root: types.EmptyRootHash, CodeHash: hash[:]}
	return r.accounts[address], nil
}

func (r *stateReader) Storage(address common.Address, slot common.Hash) (common.Hash, error) {
	key := larchain.SlotKey(larchain.Address(address), larchain.Hash(slot))
	if word, ok := r.slots[key]; ok {
		return word, nil
	}
	value, err := r.source.Value(key)
	r.slots[key] = common.BytesToHash(value)
	return r.slots[key], err
}

func (r *stateReader) Has(_ common.Address, hash common.Hash) bool     { return r.codes[hash] != nil }
func (r *stateReader) Code(_ common.Address, hash common.Hash) []byte  { return r.codes[hash] }
func (r *stateReader) CodeSize(_ common.Address, hash common.Hash) int { return len(r.codes[hash]) }
