package follower

import (
	"errors"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/ethdb/pebble"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/ethereum/witness"
)

const (
	databaseCacheMB = 32
	databaseFiles   = 256
	// commitEvery bounds the blocks that are executed again after a crash. geth writes its state only when
	// a buffer is full, which a quiet chain never brings about.
	commitEvery = 1024
)

// A state is geth's own chain, with the state after its last 128 blocks. It can be made again from the shelf.
type state struct {
	db        ethdb.Database
	chain     *core.BlockChain
	committed *types.Header
}

func openState(path string, genesis *core.Genesis) (*state, error) {
	store, err := pebble.New(path, databaseCacheMB, databaseFiles, "", false)
	if err != nil {
		return nil, err
	}
	s, config := &state{db: rawdb.NewDatabase(store)}, core.DefaultConfig().WithStateScheme(rawdb.PathScheme)
	config.TrieCleanLimit, config.TrieDirtyLimit, config.SnapshotLimit, config.TxLookupLimit, config.NoPrefetch = 32, 32, 16, -1, true
	// Which blocks there are is the node's word, so no seal is checked. Their results are.
	if s.chain, err = core.NewBlockChain(s.db, genesis, beacon.New(ethash.NewFullFaker()), config); err != nil {
		return nil, errors.Join(err, s.db.Close())
	}
	s.committed = s.chain.CurrentBlock()
	return s, nil
}

func (s *state) close() error {
	s.chain.Stop()
	return s.db.Close()
}

// height returns the last block that was executed.
func (s *state) height() uint64 { return s.chain.CurrentBlock().Number.Uint64() }

// canFollow reports whether the block after some block can be executed.
func (s *state) canFollow(hash common.Hash, number uint64) bool {
	return s.chain.HasBlockAndState(hash, number)
}

// settle is told that a block is stored, so that no state before its own is needed any more.
func (s *state) settle(block *types.Block) error {
	if block.NumberU64() != s.height() {
		return nil // a commit would drop the later states
	}
	// geth refuses to commit a state that is on disk already.
	if block.NumberU64() < s.committed.Number.Uint64()+commitEvery || block.Root() == s.committed.Root {
		return nil
	}
	s.committed = block.Header()
	return s.chain.TrieDB().Commit(block.Root(), false)
}

// source returns the state after a block.
func (s *state) source(after *types.Header) (witness.Source, error) {
	nodes, err := s.chain.TrieDB().NodeReader(after.Root)
	return func(r witness.Ref) ([]byte, error) {
		switch r.Kind {
		case witness.Code:
			return rawdb.ReadCode(s.db, r.Hash), nil
		case witness.Header:
			if header := s.chain.GetHeaderByHash(r.Hash); header != nil {
				return rlp.EncodeToBytes(header)
			}
			return nil, nil
		default:
			return nodes.Node(r.Owner, r.Path, r.Hash)
		}
	}, err
}
