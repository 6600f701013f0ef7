package gateway_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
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

func TestStateIsAnsweredWhereAWitnessProvesIt(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		archive, answered := p.Archive.Handler(), 0
		for _, touched := range []uint64{1, 5, p.Archive.Final()} {
			reads := p.reads(t, touched)
			if touched == p.Archive.Final() {
				reads = reads[:2] // each asks the network whether there is a next block
			}
			for _, read := range reads {
				for _, block := range []uint64{touched - 1, touched, 10} {
					call := fmt.Sprintf(read, block)
					if got, want := ask(t, p.light, call), ask(t, archive, call); got.String() == want.String() && want.Error == nil {
						answered++
					} else if block != 10 || got.String() != "unsupported" {
						t.Fatalf("%s: got %.100s, want %.100s", call, got, want)
					}
				}
			}
		}
		if answered < 100 {
			t.Errorf("only %d reads were answered", answered)
		}
		p.Lose(item.BundleKey(14))
		for call, want := range map[string]string{
			`eth_getBalance NOBODY,"0xd"`: "unavailable", `eth_getBalance NOBODY,"0x99"`: "too_recent",
			`eth_getStorageAt NOBODY,"0x0","latest"`: "unsupported", `eth_getBalance NOBODY,"0xffffffffffffffff"`: "too_recent",
		} {
			if got := ask(t, p.light, p.fill(call)).String(); got != want {
				t.Errorf("%s: got %.100s, want %s", call, got, want)
			}
		}
	})
}

func TestEveryPathProvesTheMinerAndNothingElse(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		for _, path := range []string{"/", "/foundry"} {
			light := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				r.URL.Path = path
				p.light.ServeHTTP(w, r)
			})
			var block struct{ Miner string }
			must(t, json.Unmarshal(ask(t, light, `eth_getBlockByNumber "0x5",false`).Result, &block))
			for _, method := range []string{"eth_getBalance", "eth_getTransactionCount", "eth_getCode"} {
				call := fmt.Sprintf(`%s "%s","0x4"`, method, block.Miner)
				if got, want := ask(t, light, call), ask(t, p.Archive.Handler(), call); got.Error != nil || got.String() != want.String() {
					t.Errorf("%s at %s: got %s, want %s", call, path, got, want)
				}
				for _, at := range []string{"0x4", "latest"} {
					call = fmt.Sprintf(`%s "%v","%s"`, method, larchain.Address{}, at)
					if got := ask(t, light, call).String(); got != "unsupported" {
						t.Errorf("%s at %s: got %s, which no witness proves", call, path, got)
					}
				}
			}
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

// A hangingBackend searches for one block until the time is up, as a light client does when many peers are silent.
type hangingBackend struct {
	query.Backend
	block uint64
}

func (h hangingBackend) Replay(ctx context.Context, number uint64, txs int) (*query.Block, error) {
	if number == h.block {
		<-ctx.Done()
	}
	if ctx.Err() != nil {
		return nil, query.Refuse(query.Unavailable, "block %d: no peer delivered it", number)
	}
	return h.Backend.Replay(ctx, number, txs)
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

func TestStateThatTheNextBlockMayYetProveIsTooRecent(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		newest := p.Archive.Final()
		own := p.reads(t, newest)
		read := slices.DeleteFunc(p.reads(t, newest+1), func(read string) bool { return slices.Contains(own, read) })[0]
		call := fmt.Sprintf(read, newest)
		for call, want := range map[string]string{call: "too_recent", strings.Replace(read, "%#x", "latest", 1): "unsupported"} {
			if got := ask(t, p.light, call); got.String() != want || strings.Contains(got.Error.Message, "nor the next") {
				t.Errorf("%s: got %v, want %s", call, got.Error, want)
			}
		}
		must(t, errors.Join(p.Archive.Mine(1), p.Publish()))
		if got, want := ask(t, p.light, call), ask(t, p.Archive.Handler(), call); got.Error != nil || got.String() != want.String() {
			t.Errorf("a block later: got %.100s, want %.100s", got, want)
		}
	})
}
