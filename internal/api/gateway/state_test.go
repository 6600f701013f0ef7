package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/larchain/vm"
	"github.com/larchain/tracewell/internal/larchain/vm/vmtest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// reads returns a call for each account field and slot that a block touched, to be completed with a block's number.
func (p pair) reads(t *testing.T, block uint64) (calls []string) {
	b, err := p.Archive.Replay(t.Context(), block, query.AllTransactions)
	must(t, err)
	for _, x := range b.Executions {
		for _, a := range x.Accounts {
			for _, method := range []string{"eth_getBalance", "eth_getTransactionCount", "eth_getCode"} {
				calls = append(calls, fmt.Sprintf(`%s "%v","%%#x"`, method, a.Address))
			}
		}
		for _, s := range x.Slots {
			calls = append(calls, fmt.Sprintf(`eth_getStorageAt "%v","%v","%%#x"`, s.Address, s.Slot))
		}
	}
	return calls
}

// same requires the archive's answer or error from the gateway, and returns it.
func (p pair) same(t *testing.T, call string) answer {
	t.Helper()
	got, want := ask(t, p.light, p.fill(call)), ask(t, p.full, p.fill(call))
	if got.String() != want.String() || got.Error != nil && fmt.Sprint(got.Error.Data) != fmt.Sprint(want.Error.Data) {
		t.Fatalf("%.300s: got %.200s (%v), want %.200s", call, got, got.Error, want)
	}
	return got
}

func TestStateEqualsTheArchivesAtEveryBlock(t *testing.T) {
	longtest.Skip(t)
	withPair(t, func(t *testing.T, p pair) {
		reads := slices.Concat(p.reads(t, 1), p.reads(t, 5), p.reads(t, p.Archive.Final()+1), []string{`eth_getBalance NOBODY,"%#x"`, `eth_getStorageAt NOBODY,"0x0","%#x"`})
		for _, read := range reads {
			for _, block := range []uint64{0, 1, 4, 5, 10, p.Archive.Final()} {
				if got := p.same(t, fmt.Sprintf(read, block)); got.Error != nil {
					t.Fatal(got)
				}
			}
		}
		p.Lose(item.BundleKey(14))
		for call, want := range map[string]string{
			`eth_getBalance NOBODY,"0xe"`: "unavailable", `eth_getBalance NOBODY,"0x99"`: "too_recent",
			`eth_getBalance NOBODY,"latest"`: `"0x0"`, `eth_getBalance NOBODY,"0xffffffffffffffff"`: "too_recent",
		} {
			if got := ask(t, p.light, p.fill(call)).String(); got != want {
				t.Errorf("%s: got %.100s, want %s", call, got, want)
			}
		}
	})
}

func TestWithoutAnIndexStateIsAnsweredWhereAWitnessProvesIt(t *testing.T) {
	longtest.Skip(t)
	withPair(t, func(t *testing.T, p pair) {
		p.Unindexed.Store(true)
		for _, touched := range []uint64{1, 5, p.Archive.Final()} {
			for _, read := range p.reads(t, touched) {
				p.same(t, fmt.Sprintf(read, touched-1))
				p.same(t, fmt.Sprintf(read, touched))
			}
		}
		var block struct{ Miner string }
		must(t, json.Unmarshal(ask(t, p.light, `eth_getBlockByNumber "0x9",false`).Result, &block))
		p.same(t, fmt.Sprintf(`eth_getBalance "%s","0x8"`, block.Miner))
		refused := 0
		for i, read := range slices.Concat(p.reads(t, 14), p.reads(t, 15), p.reads(t, 16)) {
			call := fmt.Sprintf(read, i%4)
			if got, want := ask(t, p.light, call).String(), ask(t, p.full, call).String(); got == "unavailable" {
				refused++
			} else if got != want {
				t.Errorf("%s: got %.100s, want %.100s", call, got, want)
			}
		}
		if refused == 0 {
			t.Error("every read was answered, so there was an index")
		}
	})
}

func TestABlocksBloomIsThatOfItsReceipts(t *testing.T) {
	type bloomed struct{ LogsBloom larchain.Bytes }
	withPair(t, func(t *testing.T, p pair) {
		for number := range p.Archive.Final() {
			var block bloomed
			var receipts []bloomed
			must(t, json.Unmarshal(ask(t, p.light, fmt.Sprintf(`eth_getBlockByNumber "%#x",false`, number)).Result, &block))
			must(t, json.Unmarshal(ask(t, p.full, fmt.Sprintf(`eth_getBlockReceipts "%#x"`, number)).Result, &receipts))
			want := make(larchain.Bytes, 256)
			for _, r := range receipts {
				for i, b := range r.LogsBloom {
					want[i] |= b
				}
			}
			if !slices.Equal(block.LogsBloom, want) {
				t.Errorf("block %d has the bloom %x, and its receipts %x", number, block.LogsBloom, want)
			}
		}
	})
}

func TestParitysTracesAreOneListWithNetGas(t *testing.T) {
	type frame struct {
		Action          struct{ Gas larchain.Quantity }
		TransactionHash string
		TraceAddress    []int
	}
	withPair(t, func(t *testing.T, p pair) {
		var block, each []frame
		var listed struct{ Transactions []string }
		must(t, json.Unmarshal(ask(t, p.light, `trace_block "0x4"`).Result, &block))
		must(t, json.Unmarshal(ask(t, p.light, `eth_getBlockByNumber "0x4"`).Result, &listed))
		for _, hash := range listed.Transactions {
			var parity, geth []frame
			must(t, json.Unmarshal(ask(t, p.light, `trace_transaction "`+hash+`"`).Result, &parity))
			must(t, json.Unmarshal(ask(t, p.light, `debug_traceTransaction "`+hash+`",{"tracer":"flatCallTracer"}`).Result, &geth))
			if parity[0].Action.Gas+21_000 > geth[0].Action.Gas || fmt.Sprint(parity[1:]) != fmt.Sprint(geth[1:]) {
				t.Errorf("got %v, and geth's is %v", parity, geth)
			}
			each = append(each, parity...)
		}
		if len(block) == 0 || fmt.Sprint(block) != fmt.Sprint(each) {
			t.Errorf("the block has %v, and its transactions %v", block, each)
		}
	})
}

// A silentIndex searches the index until the time is up, as a light client does when many peers are silent.
type silentIndex struct{ query.Backend }

func (silentIndex) State(ctx context.Context, q query.Question) (query.State, error) {
	<-ctx.Done()
	return nil, query.Refuse(query.Unavailable, "%v: no peer delivered it", q)
}

func TestAWitnessDoesNotWaitForAnIndexThatNeverComes(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		p.light = gateway.New(gateway.Config{Backend: query.Cached(silentIndex{p.Archive})})
		start := time.Now()
		for _, read := range p.reads(t, 6) {
			p.same(t, fmt.Sprintf(read, 5))
		}
		if time.Since(start) > 2*time.Second {
			t.Errorf("the reads took %v", time.Since(start))
		}
	})
}

func TestStateDoesNotWaitForANextBlockThatNeverComes(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		newest, err := p.Archive.Newest(t.Context())
		must(t, err)
		for block, within := range map[uint64]time.Duration{newest: time.Second, 5: 4 * time.Second} {
			h := gateway.New(gateway.Config{Backend: query.Cached(hangingBackend{p.Archive, block + 1})})
			call, start := fmt.Sprintf(p.reads(t, block)[0], block), time.Now()
			if got, want := ask(t, h, call), ask(t, p.Archive.Handler(), call); got.Error != nil || got.String() != want.String() || time.Since(start) > within {
				t.Errorf("%s: got %v after %v, want %v", call, got, time.Since(start), want)
			}
		}
	})
}

// Tools that run a block themselves take COINBASE from its miner.
func TestABlocksMinerIsWhatCoinbaseGives(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		var block struct{ Miner larchain.Address }
		var word larchain.Hash
		code := larchain.Bytes(vmtest.Asm(vm.COINBASE, 0, vm.MSTORE, 32, 0, vm.RETURN))
		must(t, json.Unmarshal(p.same(t, `eth_getBlockByNumber "0x9",false`).Result, &block))
		must(t, json.Unmarshal(p.same(t, fmt.Sprintf(`eth_call {"data":"%v"},"0x9"`, code)).Result, &word))
		if block.Miner != larchain.Address(word[12:]) {
			t.Errorf("the miner is %v, and COINBASE gives %v", block.Miner, word)
		}
	})
}
