package gateway_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/larchain/tracewell/internal/api/query"
)

func TestParitysOtherMethodsAgreeWithItsList(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		const block, parts = 7, `["trace","stateDiff"]`
		b, err := p.Archive.Replay(t.Context(), block, query.AllTransactions)
		must(t, err)
		replays, deepest := elements(t, p.light, fmt.Sprintf(`trace_replayBlockTransactions "%#x",%s`, block, parts)), 0
		if len(replays) != len(b.TxHashes) {
			t.Fatalf("%d replays of %d transactions", len(replays), len(b.TxHashes))
		}
		for i, tx := range b.TxHashes {
			p.want(t, strings.Replace(replays[i], fmt.Sprintf(`,"transactionHash":"%v","vmTrace"`, tx), `,"vmTrace"`, 1), `trace_replayTransaction "%v",%s`, tx, parts)
			if !strings.HasSuffix(replays[i], fmt.Sprintf(`"%v","vmTrace":null}`, tx)) {
				t.Errorf("replay %d lacks its hash", i)
			}
			for _, frame := range elements(t, p.light, fmt.Sprintf(`trace_transaction "%v"`, tx)) {
				var fields struct{ TraceAddress []int }
				must(t, json.Unmarshal([]byte(frame), &fields))
				var path []string
				for _, index := range fields.TraceAddress {
					path = append(path, fmt.Sprintf(`"%#x"`, index))
				}
				deepest = max(deepest, len(path))
				p.want(t, frame, `trace_get "%v",[%s]`, tx, strings.Join(path, ","))
			}
			p.want(t, "null", `trace_get "%v",["0xfff"]`, tx)
		}
		if deepest < 2 {
			t.Errorf("no call was deeper than %d", deepest)
		}
		p.want(t, "[]", `trace_replayBlockTransactions "earliest",["trace"]`)
		p.want(t, "unsupported", `trace_call {},["vmTrace"]`)
	})
}

// A block's first transaction, tried again after the block before, does what it did.
func TestACallsReplayAndAccessListAreThoseOfItsTransaction(t *testing.T) {
	withPair(t, func(t *testing.T, p pair) {
		slots := 0
		for _, x := range p.executions(t) {
			if x.Index > 0 || x.Tx.To == nil {
				continue
			}
			request, _ := json.Marshal(query.CallOf(x.Tx))
			at := fmt.Sprintf(`"%#x",null,{"number":"%#x","time":"%#x"}`, x.Number-1, x.Number, x.Time)
			var tried, mined struct {
				Output, StateDiff json.RawMessage
				Trace             []struct{ Action, Result, TraceAddress json.RawMessage }
			}
			must(t, json.Unmarshal(p.same(t, fmt.Sprintf(`trace_call %s,["trace","stateDiff"],%s`, request, at)).Result, &tried))
			must(t, json.Unmarshal(p.same(t, fmt.Sprintf(`trace_replayTransaction "%v",["trace","stateDiff"]`, x.Tx.Hash())).Result, &mined))
			if got, want := fmt.Sprintf("%s", tried), fmt.Sprintf("%s", mined); got != want || len(tried.Trace) == 0 {
				t.Errorf("block %d:\n got %.600s\nwant %.600s", x.Number, got, want)
			}

			var (
				made struct {
					AccessList []struct {
						Address     string
						StorageKeys []string
					}
					GasUsed, Error string
				}
				prestate map[string]struct{ Storage map[string]string }
				call     struct{ GasUsed, Error string }
			)
			before := fmt.Sprintf(`%s,"%#x"`, request, x.Number-1)
			must(t, json.Unmarshal(p.same(t, "eth_createAccessList "+before).Result, &made))
			must(t, json.Unmarshal(p.same(t, "debug_traceCall "+before+`,{"tracer":"prestateTracer","tracerConfig":{"includeEmpty":true}}`).Result, &prestate))
			must(t, json.Unmarshal(p.same(t, "debug_traceCall "+before+`,{"tracer":"callTracer"}`).Result, &call))
			for _, entry := range made.AccessList {
				account, touched := prestate[entry.Address]
				if slots += len(entry.StorageKeys); !touched || !slices.Equal(slices.Sorted(slices.Values(entry.StorageKeys)), slices.Sorted(maps.Keys(account.Storage))) {
					t.Errorf("block %d: the list has %v, and the prestate %v", x.Number, entry, account)
				}
				delete(prestate, entry.Address)
			}
			for address, account := range prestate {
				if warm := address == x.Tx.From.String() || address == x.Tx.To.String() || address == "0x"+strings.Repeat("0", 40); !warm || len(account.Storage) > 0 {
					t.Errorf("block %d: the list lacks %s", x.Number, address)
				}
			}
			if made.GasUsed != call.GasUsed || made.Error != call.Error {
				t.Errorf("block %d: got %+v, want %+v", x.Number, made, call)
			}
		}
		if slots < 10 {
			t.Errorf("the lists had %d slots", slots)
		}
	})
}
