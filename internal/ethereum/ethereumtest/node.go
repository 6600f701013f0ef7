// Package ethereumtest makes Ethereum chains for tests, on a full node of go-ethereum's library.
package ethereumtest

import (
	"context"
	"encoding/json"
	"iter"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus"
	"github.com/ethereum/go-ethereum/consensus/beacon"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/eth/tracers"
	"github.com/ethereum/go-ethereum/ethdb"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// A Node is an archive node in memory, with the bundle of each of its blocks. Its methods panic where a test has asked the impossible.
type Node struct {
	Genesis *core.Genesis
	Rules   *ethereum.Rules
	Chain   *core.BlockChain
	// Blocks begins with block 0, which has only a seal and a leaf.
	Blocks []bundle.Sealed
	db     ethdb.Database
}

// NewNode returns a node that has block 0. The caller must close it.
func NewNode(genesis *core.Genesis) *Node {
	db, config := rawdb.NewMemoryDatabase(), core.DefaultConfig().WithStateScheme(rawdb.HashScheme).WithArchive(true)
	config.TrieCleanLimit, config.SnapshotLimit, config.TxLookupLimit, config.NoPrefetch = 0, 0, -1, true
	chain := Must(core.NewBlockChain(db, genesis, beacon.New(ethash.NewFullFaker()), config))
	rules := Must(ethereum.NewRules(chain.Config(), chain.Genesis().Header()))
	seal := bundle.GenesisSeal(rules)
	return &Node{Genesis: genesis, Rules: rules, Chain: chain, Blocks: []bundle.Sealed{{Seal: seal, Leaf: seal.Leaf(chain.Genesis().Hash())}}, db: db}
}

// Close stops the node.
func (n *Node) Close() { n.Chain.Stop() }

// Add has geth execute a block, which takes the place of any from its number on, and cuts its bundle.
func (n *Node) Add(block *types.Block) bundle.Sealed {
	Must(n.Chain.InsertChain(types.Blocks{block}))
	draft := Must(bundle.Cut(context.Background(), n.Rules, n.Chain.GetHeaderByHash(block.ParentHash()), block, n.Source))
	sealed := draft.Seal(n.Blocks[block.NumberU64()-1].Seal)
	n.Blocks = append(n.Blocks[:block.NumberU64()], sealed)
	return sealed
}

// Source is a [witness.Source] for every block.
func (n *Node) Source(r witness.Ref) ([]byte, error) {
	switch r.Kind {
	case witness.Code:
		return rawdb.ReadCode(n.db, r.Hash), nil
	case witness.Header:
		return rlp.EncodeToBytes(n.Chain.GetHeaderByHash(r.Hash))
	default:
		return rawdb.ReadLegacyTrieNode(n.db, r.Hash), nil
	}
}

// Proven returns a block's leaf as history proves it.
func (n *Node) Proven(number uint64) history.Proven {
	return historytest.Unsigned(n.Rules.ChainID(), number, n.Blocks[number].Leaf)
}

// Traces returns geth's own answer to debug_traceBlockByHash, a trace for each transaction. Its struct logger has no name.
func (n *Node) Traces(block common.Hash, options string) (traces []json.RawMessage) {
	config := new(tracers.TraceConfig)
	Must(0, json.Unmarshal([]byte(options), config))
	config.Timeout = new("1h")
	for _, answer := range Must(tracers.NewAPI(backend{node: n}).TraceBlockByHash(context.Background(), block, config)) {
		traces = append(traces, answer.Result.(json.RawMessage))
	}
	return traces
}

// backend has as much of a [tracers.Backend] as the trace of a block needs.
type backend struct {
	tracers.Backend
	node *Node
}

func (b backend) ChainConfig() *params.ChainConfig { return b.node.Chain.Config() }
func (b backend) Engine() consensus.Engine         { return b.node.Chain.Engine() }

func (b backend) BlockByHash(_ context.Context, hash common.Hash) (*types.Block, error) {
	return b.node.Chain.GetBlockByHash(hash), nil
}

func (b backend) BlockByNumber(_ context.Context, number rpc.BlockNumber) (*types.Block, error) {
	return b.node.Chain.GetBlockByNumber(uint64(number)), nil
}

func (b backend) HeaderByHash(_ context.Context, hash common.Hash) (*types.Header, error) {
	return b.node.Chain.GetHeaderByHash(hash), nil
}

func (b backend) HeaderByNumber(_ context.Context, number rpc.BlockNumber) (*types.Header, error) {
	return b.node.Chain.GetHeaderByNumber(uint64(number)), nil
}

func (b backend) StateAtBlock(_ context.Context, block *types.Block, _ *state.StateDB, _, _ bool) (*state.StateDB, tracers.StateReleaseFunc, error) {
	db, err := b.node.Chain.StateAt(block.Root(), block.Number(), block.Time())
	return db, func() {}, err
}

// Stream yields parts as an attester is sent them.
func Stream(parts []item.Part) iter.Seq2[item.Part, error] {
	return func(yield func(item.Part, error) bool) {
		for _, p := range parts {
			if !yield(p, nil) {
				return
			}
		}
	}
}

// Must returns v, or panics with err.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
