package replay

import (
	"bytes"
	"errors"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/triedb"
	"github.com/ethereum/go-ethereum/triedb/database"

	"github.com/larchain/tracewell/internal/ethereum/witness"
)

// emptyDatabase is for the methods of a [state.Database] that a replay must have, and reads nothing from.
var emptyDatabase = sync.OnceValue(func() state.Database {
	return state.NewDatabase(triedb.NewDatabase(rawdb.NewMemoryDatabase(), nil), nil)
})

// tapeState is the state that a block begins with, as far as a tape proves it. Every failure sticks to the tape.
// It is a [state.Reader] for the EVM, and a [state.Database] whose tries work out the roots after it.
type tapeState struct {
	state.Database
	tape *witness.Tape
	root common.Hash
	// withCode has each account that is read bring its code, which prestateTracer shows even if it does not run.
	withCode     bool
	storageRoots map[common.Address]common.Hash
}

func (s *tapeState) Account(address common.Address) (*types.StateAccount, error) {
	value, err := witness.Trie{Tape: s.tape, Root: s.root}.Get(crypto.Keccak256(address[:]))
	if s.storageRoots[address] = types.EmptyRootHash; err != nil || value == nil {
		return nil, err
	}
	account := new(types.StateAccount)
	if err := rlp.DecodeBytes(value, account); err != nil {
		return nil, s.tape.Fail(err)
	}
	s.storageRoots[address] = account.Root
	if hash := common.BytesToHash(account.CodeHash); s.withCode && hash != types.EmptyCodeHash {
		s.Code(address, hash)
	}
	return account, s.tape.Err()
}

func (s *tapeState) Storage(address common.Address, slot common.Hash) (common.Hash, error) {
	if _, known := s.storageRoots[address]; !known {
		if _, err := s.Account(address); err != nil {
			return common.Hash{}, err
		}
	}
	storage := witness.Trie{Tape: s.tape, Owner: crypto.Keccak256Hash(address[:]), Root: s.storageRoots[address]}
	value, err := storage.Get(crypto.Keccak256(slot[:]))
	if err == nil && value != nil {
		value, _, err = rlp.SplitString(value)
	}
	return common.BytesToHash(value), s.tape.Fail(err)
}

func (s *tapeState) Code(_ common.Address, hash common.Hash) []byte {
	code, _ := s.tape.Get(witness.Ref{Kind: witness.Code, Hash: hash})
	return code
}

func (s *tapeState) CodeSize(address common.Address, hash common.Hash) int {
	return len(s.Code(address, hash))
}

// Has is asked only to spare a database a write. A tape cannot tell.
func (s *tapeState) Has(common.Address, common.Hash) bool {
	_ = s.tape.Fail(errors.New("geth has asked whether a code exists"))
	return false
}

func (s *tapeState) OpenTrie(root common.Hash) (state.Trie, error) {
	return trie.NewStateTrie(trie.StateTrieID(root), s)
}

func (s *tapeState) OpenStorageTrie(stateRoot common.Hash, address common.Address, root common.Hash, _ state.Trie) (state.Trie, error) {
	return trie.NewStateTrie(trie.StorageTrieID(stateRoot, crypto.Keccak256Hash(address[:]), root), s)
}

func (s *tapeState) NodeReader(common.Hash) (database.NodeReader, error) { return s, nil }

// Node is called from several goroutines, and its caller keeps the bytes as its own.
func (s *tapeState) Node(owner common.Hash, path []byte, hash common.Hash) ([]byte, error) {
	node, err := s.tape.Get(witness.Ref{Hash: hash, Owner: owner, Path: path})
	return bytes.Clone(node), err
}

// ancestors gives BLOCKHASH its answers, by following the headers back from a block's parent.
type ancestors struct {
	tape   *witness.Tape
	parent uint64
	hashes []common.Hash // of the parent, of its parent, and so on
}

// hash is asked only for one of the 256 blocks up to the parent.
func (a *ancestors) hash(number uint64) common.Hash {
	for uint64(len(a.hashes)) <= a.parent-number {
		var header struct {
			ParentHash common.Hash
			Rest       []rlp.RawValue `rlp:"tail"`
		}
		raw, err := a.tape.Get(witness.Ref{Kind: witness.Header, Hash: a.hashes[len(a.hashes)-1]})
		if err != nil || a.tape.Fail(rlp.DecodeBytes(raw, &header)) != nil {
			return common.Hash{}
		}
		a.hashes = append(a.hashes, header.ParentHash)
	}
	return a.hashes[a.parent-number]
}
