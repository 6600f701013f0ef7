package remote_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/forkid"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/runtime"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/larchain/tracewell/internal/ethereum"
	. "github.com/larchain/tracewell/internal/ethereum/ethereumtest" //nolint:revive // its words are these tests'
	"github.com/larchain/tracewell/internal/ethereum/remote"
	"github.com/larchain/tracewell/internal/proof/history"
)

// nodeThat answers each call with a status and a member of the response. For no member, it is a node with 32 final blocks and no eth_config.
func nodeThat(t *testing.T, rules *ethereum.Rules, answer func(method string, params []any) (int, string)) *remote.Node {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var call struct {
			ID     int
			Method string
			Params []any
		}
		Must(0, json.NewDecoder(r.Body).Decode(&call))
		status, member := answer(call.Method, call.Params)
		switch {
		case member != "":
			w.WriteHeader(status)
		case call.Method != "eth_getBlockByNumber":
			member = refusal(-32601)
		case call.Params[0] == "0x0":
			member = block(0)
		default:
			member = block(32)
		}
		fmt.Fprintf(w, `{"jsonrpc":"2.0","id":%d,%s}`, call.ID, member)
	}))
	t.Cleanup(server.Close)
	return Must(remote.New(server.URL, rules, nil))
}

func result(v any) string { return `"result":` + string(Must(json.Marshal(v))) }

func TestANodeThatHasDroppedOldBlocksIsFollowed(t *testing.T) {
	for _, dropped := range []string{refusal(4444), `"result":null`, refusal(-32000)} {
		for _, hasHeaders := range []bool{true, false} {
			node := nodeThat(t, rules, func(method string, params []any) (int, string) {
				switch {
				case method == "eth_getHeaderByNumber" && hasHeaders:
					return 200, block(int(hexutil.MustDecodeUint64(params[0].(string))))
				case method == "eth_getBlockByNumber" && params[0] != "finalized":
					return 200, dropped
				}
				return 0, ""
			})
			if final, err := node.Final(t.Context()); final != 32 || err != nil {
				t.Errorf("with %s, the final block is %d: %v", dropped, final, err)
			}
			if _, err := node.Hash(t.Context(), 1); (err == nil) != hasHeaders {
				t.Errorf("with %s, and headers (%v), a hash gives %v", dropped, hasHeaders, err)
			}
			if _, err := node.Block(t.Context(), 1); err == nil || strings.Contains(err.Error(), "--import") == (dropped == refusal(-32000)) {
				t.Errorf("with %s, a block gives %v", dropped, err)
			}
		}
	}
}

func TestAProxyMayRefuseTheConfigWithAnyStatus(t *testing.T) {
	for status, follows := range map[int]bool{200: true, 400: true, 403: true, 405: true, 401: false, 502: false} {
		node := nodeThat(t, rules, func(method string, _ []any) (int, string) {
			if method == "eth_config" {
				return status, refusal(map[bool]int{true: -32601, false: -32001}[status == 200])
			}
			return 0, ""
		})
		if _, err := node.Final(t.Context()); (err == nil) != follows {
			t.Errorf("status %d gives %v", status, err)
		}
		if _, err := node.FinalToSign(t.Context()); err == nil {
			t.Errorf("after Prague, an attester passes over status %d", status)
		}
	}
}

func TestALastingRateLimitIsNoMissingMethod(t *testing.T) {
	for status, member := range map[int]string{429: refusal(-32601), 403: refusal(-32005), 200: refusal(-32005)} {
		node := nodeThat(t, rules, func(method string, _ []any) (int, string) {
			if method == "eth_config" {
				return status, member
			}
			return 0, ""
		})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		if _, err := node.Final(ctx); err == nil {
			t.Errorf("with status %d, the node's forks went unchecked", status)
		}
		cancel()
	}
}

func TestACallWaitsOutARateLimit(t *testing.T) {
	for status, member := range map[int]string{429: `"error":"slow down"`, 200: refusal(-32005)} {
		var calls atomic.Int32
		node := nodeThat(t, rules, func(string, []any) (int, string) {
			if calls.Add(1)%2 == 1 {
				return status, member
			}
			return 0, ""
		})
		if final, err := node.Final(t.Context()); final != 32 || err != nil {
			t.Errorf("with status %d, the final block is %d: %v", status, final, err)
		}
	}
}

func TestABlockIsTakenOnlyIfItLeadsToItsHash(t *testing.T) {
	n := NewTour()
	defer n.Close()
	for _, number := range []uint64{1, Cancun, Osaka, Amsterdam} {
		b := n.Chain.GetBlockByNumber(number)
		if number == 1 {
			b = types.NewBlock(b.Header(), &types.Body{Uncles: []*types.Header{n.Rules.Genesis()}}, nil, nil)
		}
		var whole map[string]any
		Must(0, json.Unmarshal(Must(json.Marshal(b.Header())), &whole))
		hashes := []common.Hash{}
		for _, uncle := range b.Uncles() {
			hashes = append(hashes, uncle.Hash())
		}
		whole["transactions"], whole["withdrawals"], whole["uncles"] = b.Transactions(), b.Withdrawals(), hashes
		var without atomic.Value
		node := nodeThat(t, n.Rules, func(method string, params []any) (int, string) {
			if method == "eth_getUncleByBlockHashAndIndex" {
				return 200, result(b.Uncles()[hexutil.MustDecodeUint64(params[1].(string))])
			}
			answer := map[string]any{}
			for name, value := range whole {
				if name != without.Load() {
					answer[name] = value
				}
			}
			return 200, result(answer)
		})
		if got, err := node.Block(t.Context(), number); err != nil || string(Must(rlp.EncodeToBytes(got))) != string(Must(rlp.EncodeToBytes(b))) {
			t.Fatalf("block %d is not as it was sent: %v", number, err)
		}
		if _, err := node.Block(t.Context(), number+1); err == nil {
			t.Errorf("block %d passes for the next", number)
		}
		for name := range whole {
			without.Store(name)
			if got, err := node.Block(t.Context(), number); err == nil && string(Must(rlp.EncodeToBytes(got))) != string(Must(rlp.EncodeToBytes(b))) {
				t.Errorf("block %d is taken without %s", number, name)
			}
		}
	}
}

// What geth answers is checked on the real program, in test/ethereum.
func TestBlobForksAfterAmsterdam(t *testing.T) {
	third := &params.BlobConfig{Target: 21, Max: 32, UpdateFraction: 20609697}
	rulesWith := func(bpo3 *uint64) *ethereum.Rules {
		config, blobs := *genesis.Config, *genesis.Config.BlobScheduleConfig
		if config.AmsterdamTime, config.BPO3Time, config.BlobScheduleConfig = new(uint64(2)), bpo3, &blobs; bpo3 != nil {
			blobs.BPO3 = third
		}
		return Must(ethereum.NewRules(&config, rules.Genesis()))
	}
	none, past, future := rulesWith(nil), rulesWith(new(uint64(5))), rulesWith(new(uint64(50))) // the node has reached time 9
	prague := genesis.Config.BlobScheduleConfig.Prague
	for name, c := range map[string]struct {
		file, node *ethereum.Rules
		named      uint64
		blobs      *params.BlobConfig
		same       bool
	}{
		"geth after the fork":           {past, past, 2, third, true},
		"geth before it":                {future, future, 2, third, true},
		"another client after the fork": {past, past, 5, third, true},
		"another client before it":      {future, future, 2, prague, true},
		"a node that has yet to learn":  {future, none, 2, prague, true},
		"a node that has missed it":     {past, none, 2, prague, false},
		"a stale file, beside geth":     {none, past, 2, third, false},
		"a stale file, beside another":  {none, past, 5, third, false},
		"another time, beside another":  {future, past, 5, third, false},
	} {
		precompiles := map[string]common.Address{}
		for _, address := range vm.PrecompiledAddressesOsaka {
			precompiles[address.Hex()] = address
		}
		id := forkid.NewID(c.node.Config, genesis.ToBlock(), math.MaxUint64, c.named).Hash
		node := nodeThat(t, c.file, func(method string, _ []any) (int, string) {
			if method != "eth_config" {
				return 0, ""
			}
			return 200, result(map[string]any{"current": map[string]any{
				"activationTime": c.named, "chainId": "0x539", "forkId": hexutil.Bytes(id[:]), "blobSchedule": c.blobs, "precompiles": precompiles,
			}})
		})
		if _, err := node.FinalToSign(t.Context()); (err == nil) != c.same || err != nil && !errors.Is(err, history.ErrConflict) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestBeforeLondonAStaleGenesisFileShowsInHowCodeRuns(t *testing.T) {
	// Each has one fork more than the last.
	var stages []*params.ChainConfig
	c := params.ChainConfig{ChainID: big.NewInt(1337)}
	for _, fork := range [][]**big.Int{
		{}, {&c.HomesteadBlock}, {&c.EIP150Block}, {&c.EIP155Block, &c.EIP158Block}, {&c.ByzantiumBlock}, {&c.ConstantinopleBlock, &c.PetersburgBlock},
		{&c.IstanbulBlock}, {&c.BerlinBlock}, {&c.LondonBlock},
	} {
		for _, start := range fork {
			*start = big.NewInt(7)
		}
		stages = append(stages, new(c))
	}
	metered := *stages[5]
	metered.PetersburgBlock = big.NewInt(99)
	for _, theirs := range append(stages, &metered, nil) {
		for _, ours := range append(stages[:len(stages)-1:len(stages)-1], &metered) {
			node := nodeThat(t, Must(ethereum.NewRules(ours, rules.Genesis())), func(method string, params []any) (int, string) {
				if method != "eth_call" || theirs == nil {
					return 0, ""
				}
				code, block := hexutil.MustDecode(params[0].(map[string]any)["data"].(string)), hexutil.MustDecodeBig(params[1].(string))
				if output, _, _, err := runtime.Create(code, &runtime.Config{ChainConfig: theirs, BlockNumber: block}); err == nil {
					return 200, result(hexutil.Bytes(output))
				}
				return 200, refusal(-32000)
			})
			_, signing := node.FinalToSign(t.Context())
			_, following := node.Final(t.Context())
			if (signing == nil) != (ours == theirs) || errors.Is(following, history.ErrConflict) != (ours != theirs && theirs != nil) {
				t.Errorf("with %v beside a node of %v, an attester has %v, and a follower %v", ours, theirs, signing, following)
			}
		}
	}
}
