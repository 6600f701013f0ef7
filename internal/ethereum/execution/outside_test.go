package execution_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/tests"

	"github.com/larchain/tracewell/internal/chain"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/execution"
)

// outside returns a folder of public cases, which are not part of this repository.
func outside(t testing.TB, variable, what string) string {
	folder := os.Getenv(variable)
	if folder == "" {
		t.Skipf("set %s to %s", variable, what)
	}
	return folder
}

func TestEthereumsBlockchainTests(t *testing.T) {
	var chains, blocks, equal, refused int
	Must(0, filepath.WalkDir(outside(t, "ETHEREUM_TESTS", "BlockchainTests/ValidBlocks of github.com/ethereum/tests"), func(file string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(file) != ".json" {
			return err
		}
		var all map[string]struct {
			Network    string
			GenesisRLP hexutil.Bytes
			Pre        types.GenesisAlloc
			Blocks     []struct{ RLP, ExpectException string }
		}
		Must(0, json.Unmarshal(Must(os.ReadFile(file)), &all))
		for name, test := range all {
			t.Run(name, func(t *testing.T) {
				var first types.Block
				Must(0, rlp.DecodeBytes(test.GenesisRLP, &first))
				h := first.Header()
				n := NewNode(&core.Genesis{
					Config: tests.Forks[test.Network], Alloc: test.Pre, Nonce: h.Nonce.Uint64(), Timestamp: h.Time, ExtraData: h.Extra, GasLimit: h.GasLimit,
					GasUsed: h.GasUsed, Difficulty: h.Difficulty, Mixhash: h.MixDigest, Coinbase: h.Coinbase, BaseFee: h.BaseFee, BlobGasUsed: h.BlobGasUsed, ExcessBlobGas: h.ExcessBlobGas,
				})
				defer n.Close()
				for _, raw := range test.Blocks {
					if block := new(types.Block); raw.ExpectException == "" {
						Must(0, rlp.DecodeBytes(common.FromHex(raw.RLP), block))
						sealed := n.Add(block)
						Must(execution.New(n.Rules).Attest(t.Context(), n.Proven(block.NumberU64()), Stream(sealed.Whole)))
						e, r := compareWithGeth(t, n, block.NumberU64())
						blocks, equal, refused = blocks+1, equal+e, refused+r
					}
				}
				chains++
			})
		}
		return nil
	}))
	if t.Logf("%d chains with %d blocks: %d traces equal geth's, and %d are refused", chains, blocks, equal, refused); equal == 0 {
		t.Error("the folder has no cases")
	}
}

func TestTheExecutionAPIsCases(t *testing.T) {
	folder, genesis := outside(t, "EXECUTION_APIS", "tests of github.com/ethereum/execution-apis"), new(core.Genesis)
	Must(0, json.Unmarshal(Must(os.ReadFile(filepath.Join(folder, "genesis.json"))), genesis))
	n := NewNode(genesis)
	defer n.Close()
	served := answers{chain: execution.New(n.Rules), names: map[string]chain.Position{}, blocks: make([]chain.Block, 1)}
	equal, refused := 0, 0
	for blocks := rlp.NewStream(bytes.NewReader(Must(os.ReadFile(filepath.Join(folder, "chain.rlp")))), 0); ; {
		block := new(types.Block)
		if err := blocks.Decode(block); errors.Is(err, io.EOF) {
			break
		}
		n.Add(block)
		served.add(whole(n, block.NumberU64()))
		e, r := compareWithGeth(t, n, block.NumberU64())
		equal, refused = equal+e, refused+r
	}
	compared := map[string]int{}
	for _, file := range Must(filepath.Glob(filepath.Join(folder, "*/*.io"))) {
		var request struct {
			Method string
			Params []json.RawMessage
		}
		for line := range strings.Lines(string(Must(os.ReadFile(file)))) {
			var reply struct{ Result json.RawMessage }
			if text, ok := strings.CutPrefix(line, ">> "); ok {
				request.Params = nil
				Must(0, json.Unmarshal([]byte(text), &request))
			} else if text, ok := strings.CutPrefix(line, "<< "); ok && json.Unmarshal([]byte(text), &reply) == nil && reply.Result != nil && string(reply.Result) != "null" {
				if got := served.answer(t, request.Method, append(request.Params, nil, nil)); got != nil {
					if compared[request.Method]++; !bytes.Equal(Must(json.Marshal(got)), reply.Result) {
						t.Errorf("%s gives\n%.2000s\nwant\n%.2000s", file, Must(json.Marshal(got)), reply.Result)
					}
				}
			}
		}
	}
	if t.Logf("%d traces equal geth's, and %d are refused; answers compared byte for byte: %v", equal, refused, compared); len(compared) < 10 {
		t.Error("some methods have no cases")
	}
}

// answers serves those methods that blocks from 1 on are enough for.
type answers struct {
	chain  chain.Chain
	blocks []chain.Block
	names  map[string]chain.Position // in quotes
}

func (a *answers) add(b chain.Block) {
	a.blocks = append(a.blocks, b)
	for _, name := range []string{b.Header.Hash.String(), hexutil.EncodeUint64(b.Header.Number), "latest", "safe", "finalized"} {
		a.names[strconv.Quote(name)] = chain.Position{Block: b.Header.Number}
	}
	for i, hash := range b.TxHashes {
		a.names[strconv.Quote(hash.String())] = chain.Position{Block: b.Header.Number, Index: i}
	}
}

func (a *answers) answer(t *testing.T, method string, params []json.RawMessage) any {
	at, known := a.names[string(params[0])]
	if !known {
		return nil
	}
	b, all := a.blocks[at.Block], []any{}
	traceOf := func(x *chain.Execution) json.RawMessage {
		return Must(trace(t.Context(), a.chain, string(params[1]), x))
	}
	switch method {
	case "eth_getBlockByHash", "eth_getBlockByNumber":
		return Must(b.Shapes.Block(string(params[1]) == "true"))
	case "eth_getTransactionByHash":
		return Must(b.Shapes.Transaction(at.Index))
	case "eth_getTransactionByBlockHashAndIndex", "eth_getTransactionByBlockNumberAndIndex":
		return Must(b.Shapes.Transaction(int(hexutil.MustDecodeUint64(Must(strconv.Unquote(string(params[1])))))))
	case "eth_getTransactionReceipt":
		return b.Shapes.Receipt(b.Executions[at.Index])
	case "eth_getBlockReceipts":
		for _, x := range b.Executions {
			all = append(all, b.Shapes.Receipt(x))
		}
		return all
	case "debug_traceTransaction":
		return traceOf(b.Executions[at.Index])
	case "debug_traceBlockByHash", "debug_traceBlockByNumber":
		for _, x := range b.Executions {
			all = append(all, struct {
				TxHash chain.Hash      `json:"txHash"`
				Result json.RawMessage `json:"result"`
			}{x.Hash, traceOf(x)})
		}
		return all
	}
	return nil
}
