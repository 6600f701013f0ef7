package execution_test

import (
	"encoding/binary"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/klauspost/compress/zstd"

	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/ethereum"
	"github.com/larchain/tracewell/internal/ethereum/bundle"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
	"github.com/larchain/tracewell/internal/ethereum/witness"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/history/historytest"
	"github.com/larchain/tracewell/internal/proof/item"
)

type mainnetBlock struct {
	leaf history.Proven
	item.Item
}

// mainnet cuts bundles from another client's witnesses. Those have no traces, so the receipts and the state roots are the check.
func mainnet(t testing.TB) (c chain.Chain, blocks []mainnetBlock) {
	folder := outside(t, "MAINNET_WITNESSES", "the stateless validator's inputs of github.com/0xPolygonHermez/zisk-eth-client, each packed as *.bin.zst")
	rules := Must(ethereum.NewRules(params.MainnetChainConfig, core.DefaultGenesisBlock().ToBlock().Header()))
	rules.OnlyRunCode = true
	for _, file := range Must(filepath.Glob(filepath.Join(folder, "*.bin.zst"))) {
		block, preimages := readStatelessInput(Must(zstd.DecodeTo(nil, Must(os.ReadFile(file)))))
		parent := new(types.Header)
		Must(0, rlp.DecodeBytes(preimages[block.ParentHash()], parent))
		sealed := Must(bundle.Cut(t.Context(), rules, parent, block, func(r witness.Ref) ([]byte, error) { return preimages[r.Hash], nil })).Seal(bundle.Seal{})
		blocks = append(blocks, mainnetBlock{historytest.Unsigned(1, block.NumberU64(), sealed.Leaf), sealed.Bundle})
	}
	if len(blocks) == 0 {
		t.Fatal("the folder has no blocks")
	}
	return execution.New(rules), blocks
}

func TestMainnetBlocks(t *testing.T) {
	c, blocks := mainnet(t)
	for _, it := range blocks {
		Must(c.Attest(t.Context(), it.leaf, Stream(it.Parts)))
		b, refused := Must(read(c, chain.Options{}, it.leaf, it.Parts)), 0
		for _, x := range b.Executions {
			checkHooks(t, x)
			for _, options := range settings[2:] {
				if _, err := trace(t.Context(), c, options, x); errors.Is(err, item.ErrUnsupported) {
					refused++ // for code that was not run
				} else if err != nil {
					t.Errorf("%d:%d with %s: %v", it.Block, x.Index, options, err)
				}
			}
		}
		t.Logf("block %d: %d transactions, %d kB; %d of %d traces are refused", it.Block, len(b.Executions), item.Size(it.Parts)/1000, refused, len(b.Executions)*len(settings[2:]))
	}
}

func BenchmarkMainnet(b *testing.B) {
	c, blocks := mainnet(b)
	for name, verify := range map[string]func(mainnetBlock){
		"holder": func(it mainnetBlock) { Must(item.Verify(c.Holder(), it.Key, it.leaf, it.Parts)) },
		"last": func(it mainnetBlock) {
			Must(read(c, chain.Options{TraceFrom: len(it.Parts) - 3}, it.leaf, it.Parts[:len(it.Parts)-1]))
		},
		"all": func(it mainnetBlock) { Must(read(c, chain.Options{}, it.leaf, it.Parts[:len(it.Parts)-1])) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				for _, it := range blocks {
					verify(it)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Milliseconds())/float64(b.N*len(blocks)), "ms/block")
		})
	}
}

var le = binary.LittleEndian

// sszFields returns the fields of variable size whose offsets lie at some places, or a list's entries if none are given.
func sszFields(b []byte, places ...int) [][]byte {
	if len(places) == 0 && len(b) > 0 {
		for i := range int(le.Uint32(b)) / 4 {
			places = append(places, 4*i)
		}
	}
	fields, end := make([][]byte, len(places)), uint32(len(b))
	for i, at := range slices.Backward(places) {
		fields[i], end = b[le.Uint32(b[at:]):end], le.Uint32(b[at:])
	}
	return fields
}

// readStatelessInput reads a length, a schema's number, and in SSZ an Engine API request and its witness.
func readStatelessInput(file []byte) (*types.Block, map[common.Hash][]byte) {
	top := sszFields(file[10:8+le.Uint64(file)], 0, 4)
	request := sszFields(top[0], 0, 4, 40)
	p := request[0]
	lists, baseFee := sszFields(p, 436, 504, 508), slices.Clone(p[440:472])
	slices.Reverse(baseFee)
	payload := engine.ExecutableData{
		ParentHash: common.Hash(p), FeeRecipient: common.Address(p[32:]), StateRoot: common.Hash(p[52:]), ReceiptsRoot: common.Hash(p[84:]), LogsBloom: p[116:372],
		Random: common.Hash(p[372:]), Number: le.Uint64(p[404:]), GasLimit: le.Uint64(p[412:]), GasUsed: le.Uint64(p[420:]), Timestamp: le.Uint64(p[428:]),
		ExtraData: lists[0], BaseFeePerGas: new(big.Int).SetBytes(baseFee), BlockHash: common.Hash(p[472:]), Transactions: sszFields(lists[1]),
		Withdrawals: []*types.Withdrawal{}, BlobGasUsed: new(le.Uint64(p[512:])), ExcessBlobGas: new(le.Uint64(p[520:])),
	}
	for w := range slices.Chunk(lists[2], 44) {
		payload.Withdrawals = append(payload.Withdrawals, &types.Withdrawal{Index: le.Uint64(w), Validator: le.Uint64(w[8:]), Address: common.Address(w[16:]), Amount: le.Uint64(w[36:])})
	}
	blobs, requests, preimages := []common.Hash{}, [][]byte{}, map[common.Hash][]byte{}
	for hash := range slices.Chunk(request[1], 32) {
		blobs = append(blobs, common.Hash(hash))
	}
	for kind, list := range sszFields(request[2]) {
		if len(list) > 0 {
			requests = append(requests, append([]byte{byte(kind)}, list...))
		}
	}
	for _, list := range sszFields(top[1], 0, 4, 8) {
		for _, preimage := range sszFields(list) {
			preimages[crypto.Keccak256Hash(preimage)] = preimage
		}
	}
	return Must(engine.ExecutableDataToBlock(payload, blobs, new(common.Hash(top[0][8:])), requests)), preimages // which checks the block's hash
}
