// Package geth runs Larchain's blocks through go-ethereum, so that tests can
// compare the two. It is a module of its own to keep geth out of the product.
package geth

import (
	"context"
	"encoding/json"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/consensus"
	"github.com/ethereum/go-ethereum/consensus/ethash"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/state"
	"github.com/ethereum/go-ethereum/core/types"
	gethvm "github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/eth/gasestimator"
	"github.com/ethereum/go-ethereum/eth/tracers"
	_ "github.com/ethereum/go-ethereum/eth/tracers/js"     // registers those that count opcodes
	_ "github.com/ethereum/go-ethereum/eth/tracers/native" // registers callTracer and its kin
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
)

// Larchain has no precompiles, and geth has no setting to drop them.
func init() {
	clear(gethvm.PrecompiledContractsOsaka)
	gethvm.PrecompiledAddressesOsaka = nil
}

// Coinbase is geth's fee recipient. It gets nothing, since gas is free.
var Coinbase = common.HexToAddress("0xc0ffeec0ffeec0ffeec0ffeec0ffeec0ffeec0ff")

// Geth is one block behind geth's own tracing API, under the Osaka fork.
//
// It is geth at its fastest: state comes from maps, with no trie or disk,
// senders are not recovered from signatures, and there is no HTTP.
type Geth struct {
	tracers.Backend // the methods that tracing a transaction never calls

	config *params.ChainConfig
	block  *types.Block
	db     state.Database
	reader *stateReader
}

// NewGeth returns the block of txs on top of the given state.
func NewGeth(env vm.Env, before vm.Reader, txs []*larchain.Transaction) *Geth {
	config := *params.MergedTestChainConfig
	config.ChainID = big.NewInt(larchain.DefaultChainID)
	header := &types.Header{
		Number: new(big.Int).SetUint64(env.Number), Time: env.Time, Coinbase: Coinbase,
		GasLimit: larchain.MaxBlockGas, Difficulty: new(big.Int), BaseFee: new(big.Int), ExcessBlobGas: new(uint64),
	}
	var body types.Body
	for _, tx := range txs {
		body.Transactions = append(body.Transactions, convert(tx))
	}
	block := types.NewBlockWithHeader(header).WithBody(body)
	return &Geth{config: &config, block: block, db: state.NewDatabaseForTesting(), reader: newStateReader(before)}
}

func convert(tx *larchain.Transaction) *types.Transaction {
	converted := types.NewTx(&types.LegacyTx{
		Nonce: tx.Nonce, Gas: tx.Gas, To: (*common.Address)(tx.To), Value: tx.Value.ToBig(), Data: tx.Input,
		R: new(big.Int).SetBytes(tx.From[:]), // so that senders' hashes differ
	})
	// Geth remembers a transaction's sender, so it need never see a signature.
	_, _ = types.Sender(knownSender{from: common.Address(tx.From)}, converted)
	return converted
}

type knownSender struct {
	types.Signer
	from common.Address
}

func (s knownSender) Sender(*types.Transaction) (common.Address, error) { return s.from, nil }
func (knownSender) Equal(types.Signer) bool                             { return true }

// Hashes returns geth's hashes of the block and of a transaction in it.
func (g *Geth) Hashes(index int) (block, tx larchain.Hash) {
	return larchain.Hash(g.block.Hash()), larchain.Hash(g.block.Transactions()[index].Hash())
}

// Trace returns geth's answer to debug_traceTransaction.
func (g *Geth) Trace(ctx context.Context, index int, options string) (json.RawMessage, error) {
	config := tracers.TraceConfig{Timeout: new("1h")}
	if err := json.Unmarshal([]byte(options), &config); err != nil {
		return nil, err
	}
	result, err := tracers.NewAPI(g).TraceTransaction(ctx, g.block.Transactions()[index].Hash(), &config)
	if err != nil {
		return nil, err
	}
	return result.(json.RawMessage), nil
}

// TraceCall returns geth's answer to debug_traceCall at this block, which it serves itself so that it reads the arguments too.
func (g *Geth) TraceCall(ctx context.Context, request, options string) (result json.RawMessage, err error) {
	server := rpc.NewServer()
	defer server.Stop()
	if err := server.RegisterName("debug", tracers.NewAPI(g)); err != nil {
		return nil, err
	}
	client := rpc.DialInProc(server)
	defer client.Close()
	err = client.CallContext(ctx, &result, "debug_traceCall", json.RawMessage(request), "latest", json.RawMessage(options))
	return result, err
}

// Estimate returns the least gas with which a transaction succeeds after the block, by geth's estimator.
func (g *Geth) Estimate(ctx context.Context, tx *larchain.Transaction) (uint64, error) {
	db, _, err := g.State(len(g.block.Transactions()))
	if err != nil {
		return 0, err
	}
	message, err := core.TransactionToMessage(convert(tx), types.LatestSigner(g.config), g.block.BaseFee())
	if err != nil {
		return 0, err
	}
	options := &gasestimator.Options{Config: g.config, Chain: chain{config: g.config}, Header: g.block.Header(), State: db}
	gas, _, err := gasestimator.Estimate(ctx, message.SkipNonceCheck(), options, g.RPCGasCap())
	return gas, err
}

// State returns geth's state after the block's first count transactions, and
// the gas that each used before its refund.
func (g *Geth) State(count int) (db *state.StateDB, gasUsed []uint64, err error) {
	if db, err = state.NewWithReader(types.EmptyRootHash, g.db, g.reader); err != nil {
		return nil, nil, err
	}
	evm := gethvm.NewEVM(g.blockContext(), db, g.config, gethvm.Config{})
	defer evm.Release()
	signer := types.LatestSigner(g.config)
	for i, tx := range g.block.Transactions()[:count] {
		message, err := core.TransactionToMessage(tx, signer, g.block.BaseFee())
		if err != nil {
			return nil, nil, err
		}
		db.SetTxContext(tx.Hash(), i, uint32(i+1))
		result, err := core.ApplyMessage(evm, message, nil)
		if err != nil {
			return nil, nil, err
		}
		gasUsed = append(gasUsed, result.MaxUsedGas)
		db.Finalise(evm.GetRules())
	}
	return db, gasUsed, db.Error()
}

func (g *Geth) blockContext() gethvm.BlockContext {
	c := core.NewEVMBlockContext(g.block.Header(), chain{config: g.config}, &Coinbase)
	c.GetHash = func(uint64) common.Hash { return common.Hash{} }
	return c
}

type chain struct {
	core.ChainContext
	config *params.ChainConfig
}

func (c chain) Config() *params.ChainConfig { return c.config }

func (chain) Engine() consensus.Engine { return ethash.NewFaker() }

// Engine implements [tracers.Backend].
func (g *Geth) Engine() consensus.Engine { return chain{}.Engine() }

// RPCGasCap implements [tracers.Backend].
func (g *Geth) RPCGasCap() uint64 { return larchain.MaxTransactionGas }

// StateAtBlock implements [tracers.Backend].
func (g *Geth) StateAtBlock(context.Context, *types.Block, *state.StateDB, bool, bool) (*state.StateDB, tracers.StateReleaseFunc, error) {
	db, _, err := g.State(len(g.block.Transactions()))
	return db, func() {}, err
}

// ChainConfig implements [tracers.Backend].
func (g *Geth) ChainConfig() *params.ChainConfig { return g.config }

// BlockByNumber implements [tracers.Backend].
func (g *Geth) BlockByNumber(context.Context, rpc.BlockNumber) (*types.Block, error) {
	return g.block, nil
}

// GetCanonicalTransaction implements [tracers.Backend].
func (g *Geth) GetCanonicalTransaction(hash common.Hash) (bool, *types.Transaction, common.Hash, uint64, uint64) {
	index := slices.IndexFunc(g.block.Transactions(), func(tx *types.Transaction) bool { return tx.Hash() == hash })
	return true, g.block.Transactions()[index], g.block.Hash(), g.block.NumberU64(), uint64(index)
}

// StateAtTransaction implements [tracers.Backend].
func (g *Geth) StateAtTransaction(_ context.Context, block *types.Block, index int) (
	*types.Transaction, gethvm.BlockContext, *state.StateDB, tracers.StateReleaseFunc, error,
) {
	db, _, err := g.State(index)
	return block.Transactions()[index], g.blockContext(), db, func() {}, err
}
