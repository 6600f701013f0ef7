package remote_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/api/evidence"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/client/remote"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/proof/item"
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

func TestAPagesEvidenceWaitsOnlyOnceForTablesThatAreMissing(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.Unindexed.Store(true)
		for _, p := range w.Peers[:3] {
			p.Stop()
		}
		took := func(paging string) time.Duration {
			g, began := w.gateway(w.Root), time.Now()
			_, err := g.Call(t.Context(), "tracewell_getEvidence", fmt.Sprintf(`{"fromBlock":"0x3","toBlock":"0x4","accounts":["%v"]%s}`, larchain.Address{1}, paging))
			must(t, err)
			return time.Since(began)
		}
		if whole, paged := took(""), took(`,"limit":25`); paged > whole+700*time.Millisecond {
			t.Errorf("the range takes %v, and a page of it %v", whole, paged)
		}
	})
}

// A gateway chooses how many bundles its file has. In WebAssembly, only a replay that reports to its budget lets another gateway be heard.
func TestTheReplaysOfASearchsEvidenceWaitTheirTurnAndEndWithTheRequest(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		file, err := w.gateway(w.Root).Call(t.Context(), "tracewell_getEvidence", `{"fromBlock":"0x1","toBlock":"0x13","replay":true}`)
		must(t, err)
		cores := budget.New(1, 1<<30)
		_, rival := cores.Start(t.Context(), "", time.Time{})
		defer rival.End()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		ctx, task := cores.Start(ctx, "", time.Now().Add(time.Second))
		defer task.End()
		must(t, rival.Run(0, func() error {
			_, err = evidence.VerifySearch(ctx, w.Root, file, nil)
			return nil
		}))
		if err == nil || errors.Is(err, item.ErrInvalid) {
			t.Errorf("with no core to run on: %v", err)
		}
	})
}

func TestAnHonestAnswerEndsTheCheckOfACostlyOne(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		costly, err := w.gateway(w.Root).Call(t.Context(), "tracewell_getEvidence", `{"fromBlock":"0x1","toBlock":"0x13","replay":true}`)
		must(t, err)
		s := query.HistoryOf(larchain.Address{1}, 1, 0x13)
		honest, err := evidence.ProveSearch(t.Context(), remote.New(remote.Config{Root: w.Root, Gateways: []remote.Gateway{w.gateway(w.Root)}}), s, evidence.MaxSize, nil)
		must(t, err)
		client := remote.New(remote.Config{Root: w.Root, Gateways: []remote.Gateway{always(costly, nil), always(honest, nil)}})

		// A rival keeps the only core, so the replays take for ever. The honest file needs none.
		cores, began := budget.New(1, 1<<30), time.Now()
		_, rival := cores.Start(t.Context(), "", time.Time{})
		defer rival.End()
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		defer cancel()
		ctx, task := cores.Start(ctx, "", began.Add(8*time.Second))
		defer task.End()
		must(t, rival.Run(0, func() error {
			for _, err := range client.Search(ctx, s) {
				return err
			}
			return nil
		}))
		if took := time.Since(began); took < time.Second || took > 2*time.Second {
			t.Errorf("the answer took %v", took)
		}
	})
}
