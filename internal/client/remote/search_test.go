package remote_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/larchain"
)

// A straggler's files arrive in time, but use up a second for each block of their range, as if the verifier were that slow.
type straggler struct{ *fake }

func (l straggler) Call(ctx context.Context, method string, params ...string) ([]byte, error) {
	file, err := l.fake.Call(ctx, method, params...)
	var f query.Filter
	if len(params) > 0 && json.Unmarshal([]byte(params[0]), &f) == nil {
		deadline, _ := ctx.Deadline()
		time.Sleep(min(time.Duration(f.To-f.From)*time.Second, time.Until(deadline)-time.Millisecond))
	}
	return file, err
}

func TestASilentGatewayDoesNotHideThatAHashIsAbsent(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		call := fmt.Sprintf(`debug_traceTransaction "%v"`, larchain.Hash{1})
		newProvider(t, w.Root, w.gateway(w.Root)).want(call, "-32002 not_found")
		newProvider(t, w.Root, w.gateway(w.Root), silent()).want(call, "-32002 not_found")
		newProvider(t, w.Root, silent(), w.gateway(w.Root)).want(call, "-32002 not_found")
	})
}

func TestLogsThatTakeTooLongToVerifyNameAShorterRange(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		const all = `{"fromBlock":"0x1","toBlock":"0x13"}`
		p := newProvider(t, w.Root, straggler{w.gateway(w.Root)})
		failure := p.Call(t.Context(), io.Discard, "eth_getLogs", []byte("["+all+"]"))
		if failure == nil || failure.Code != -32002 {
			t.Fatalf("got %v", failure)
		}
		data := failure.Data.(map[string]any)
		ends, err := json.Marshal(map[string]any{"fromBlock": data["from"], "toBlock": data["to"]})
		must(t, err)
		shorter := "eth_getLogs " + string(ends)
		p.want(shorter, w.truth(shorter))
		newProvider(t, w.Root, silent()).want("eth_getLogs "+all, "-32002 unavailable")
	})
}
