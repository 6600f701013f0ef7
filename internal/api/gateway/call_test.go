package gateway_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/tracer"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
)

// requests returns the transactions of a block as the first argument of a call.
func (p pair) requests(t *testing.T, block uint64) (requests []string, hashes []larchain.Hash) {
	b, err := p.Archive.Replay(t.Context(), block, query.AllTransactions)
	must(t, err)
	for _, x := range b.Executions {
		request, err := json.Marshal(query.CallOf(vm.Of(x).Tx))
		must(t, err)
		requests = append(requests, string(request))
	}
	return requests, b.TxHashes
}

func TestCallsEqualTheArchivesWhileAQuarterOfThePeersMislead(t *testing.T) {
	longtest.Skip(t)
	withPair(t, func(t *testing.T, p pair) {
		for _, peer := range p.Peers[:len(p.Peers)/4] {
			peer.Misleads.Store(true)
		}
		outcomes := map[bool]int{}
		for block := uint64(1); block <= 10; block++ {
			requests, _ := p.requests(t, block)
			for i, request := range requests {
				at := (block + uint64(i)) % (p.Archive.Final() + 1)
				outcomes[p.same(t, fmt.Sprintf(`eth_call %s,"%#x"`, request, at)).Error == nil]++
				p.same(t, fmt.Sprintf(`eth_estimateGas %s,"%#x"`, request, at))
				p.same(t, fmt.Sprintf(`debug_traceCall %s,"%#x",{"tracer":%q}`, request, at, tracer.Names[(int(block)+i)%len(tracer.Names)]))
			}
		}
		if outcomes[true] < 20 || outcomes[false] == 0 {
			t.Errorf("%d calls succeeded, and %d failed", outcomes[true], outcomes[false])
		}
	})
}

func TestACallInATransactionsPlaceGivesItsTrace(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		for _, block := range []uint64{1, 7} {
			requests, hashes := p.requests(t, block)
			for i := range requests {
				i = len(requests) - 1 - i // so that the first finds nothing cached
				for _, name := range []string{"callTracer", "prestateTracer", "structLogger"} {
					got := ask(t, p.light, fmt.Sprintf(`debug_traceCall %s,"%#x",{"tracer":%q,"txIndex":"%#x"}`, requests[i], block, name, i))
					if want := ask(t, p.full, fmt.Sprintf(`debug_traceTransaction "%v",{"tracer":%q}`, hashes[i], name)); got.Error != nil || got.String() != want.String() {
						t.Fatalf("%s of %d:%d: got %.200s, want %.200s", name, block, i, got, want)
					}
				}
			}
		}
	})
}

func TestOnlyACallThatReallyReadsWithoutEndIsRefused(t *testing.T) {
	longtest.Skip(t)
	withPair(t, func(t *testing.T, p pair) {
		endless := func(at int) []byte { return vmtest.Asm(vm.JUMPDEST, vm.GAS, vm.SLOAD, vm.POP, at, vm.JUMP) }
		if got := p.same(t, fmt.Sprintf(`eth_call {"data":"%v"},"0x9"`, larchain.Bytes(endless(0)))); got.String() != "too_large" {
			t.Errorf("got %v", got)
		}
		for block, want := range []string{`"0x"`, "too_large"} {
			slots := query.MaxCallKeys - 2 + block // beside the sender and the new contract
			counted := vmtest.Asm(slots, vm.JUMPDEST, vm.DUP1, vm.SLOAD, vm.POP, 1, vm.SWAP1, vm.SUB, vm.DUP1, 3, vm.JUMPI)
			if got := ask(t, p.light, fmt.Sprintf(`eth_call {"data":"%v"},"%#x"`, larchain.Bytes(counted), block)).String(); got != want {
				t.Errorf("%d slots: got %s, want %s", slots, got, want)
			}
		}
		// This one loops only on the guess that a funded account has nothing.
		const loop, end = 25, 32
		guarded := vmtest.Asm(p.Archive.Funded()[0], vm.BALANCE, end, vm.JUMPI, endless(loop), vm.JUMPDEST)
		if got := p.same(t, fmt.Sprintf(`eth_call {"data":"%v"},"0xa"`, larchain.Bytes(guarded))); got.String() != `"0x"` {
			t.Errorf("got %v", got)
		}
	})
}

func TestAnArgumentThatWouldChangeACallIsNeverDropped(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		for call, refused := range map[string]bool{
			`eth_call {"authorizationList":[{"address":WHO}]}`:                    true,
			`eth_estimateGas {"blobVersionedHashes":["0x01"]}`:                    true,
			`eth_call {},"0x3",{WHO:{"movePrecompileToAddress":WHO}}`:             true,
			`eth_call {},"0x3",{WHO:{"storage":{}}}`:                              true,
			`eth_call {},"0x3",{},{"timestamp":"0x1"}`:                            true,
			`debug_traceCall {},"0x3",{"blockOverrides":{"withdrawals":[{}]}}`:    true,
			`tracewell_getEvidence {"block":"0x3","address":WHO,"call":{}}`:       true,
			`tracewell_getEvidence {"block":"0x3","address":WHO,"estimate":true}`: true,
			`tracewell_getEvidence "{\"block\":\"0x3\"} at 4"`:                    true,
			`eth_call {"authorizationList":[],"blobs":null},"0x3"`:                false,
			`eth_call {},"0x3",{WHO:{"storage":null}},{"beaconRoot":null}`:        false,
		} {
			got := ask(t, p.light, strings.ReplaceAll(call, "WHO", fmt.Sprintf(`"%v"`, larchain.Address{1})))
			if (got.Error != nil) != refused || refused && got.Error.Code != jsonrpc.CodeInvalidParams {
				t.Errorf("%s gives %.200v", call, got)
			}
		}
	})
}

func TestArgumentsThatGethTakesAreTaken(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		fill := strings.NewReplacer("TO", fmt.Sprintf(`"%v"`, larchain.Address{0xa1}), "SIZE", `{"code":"0x365f526003601df3"}`).Replace
		for call, want := range map[string]string{
			`eth_call {"to":TO,"data":"0x` + strings.Repeat("00", 0x20001) + `"},"0x3",{TO:SIZE}`: "0x020001",
			`eth_call {"to":TO,"data":"0x","input":"0x01"},"0x3",{TO:SIZE}`:                       "0x000001",
			`eth_call {"to":TO,"value":"","gasPrice":""},"0x3",{TO:SIZE}`:                         "0x000000",
			`eth_getStorageAt TO,"0x","0x3"`:                                                      larchain.Hash{}.String(),
			`eth_getStorageAt TO,"` + strings.Repeat("1", 64) + `","0x3"`:                         larchain.Hash{}.String(),
			`eth_getStorageAt TO,"10","0x3"`:                                                      "is not 0x and a hex number",
			`eth_estimateGas {"to":TO,"gas":"0x6000"},"0x3",{TO:{"code":"0x5b5f56"}}`:             "gas required exceeds allowance (24576)",
			`eth_estimateGas {"to":TO,"gas":"0x5208","data":"0x01"},"0x3"`:                        "gas required exceeds allowance (21000)",
			`eth_getLogs {"fromBlock":"0x1","toBlock":"0x81"}`:                                    "block range too large: eth_getLogs is limited to a 128 block range",
		} {
			if got := p.same(t, fill(call)); !strings.Contains(fmt.Sprint(got, got.Error), want) {
				t.Errorf("%.100s gives %v, %v", call, got, got.Error)
			}
		}
	})
}
