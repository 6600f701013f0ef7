package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/api/gateway"
	"github.com/larchain/tracewell/internal/api/query"
	"github.com/larchain/tracewell/internal/base/budget"
	"github.com/larchain/tracewell/internal/chain"
	"github.com/larchain/tracewell/internal/client/light/lighttest"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain/execution"
	"github.com/larchain/tracewell/internal/node/archive"
	"github.com/larchain/tracewell/internal/node/archive/heavy"
)

// freeReplays leaves the whole budget to the answers.
type freeReplays struct{ query.Backend }

func (f freeReplays) Replay(ctx context.Context, block uint64, txs int) (*query.Block, error) {
	return f.Backend.Replay(budget.With(ctx, nil), block, txs)
}

// heavyArchive returns an archive, and the quoted hash of a transaction there that runs code.
func heavyArchive(t *testing.T, code []byte) (*archive.Archive, string) {
	t.Helper()
	a, err := archive.Open(t.Context(), lighttest.SmallChain)
	must(t, err)
	t.Cleanup(func() { a.Close() })
	tx, err := (&heavy.Miner{Archive: a}).Mine(code)
	must(t, err)
	return a, `"` + tx.Hash().String() + `"`
}

func oneCoreGateway(backend query.Backend, memory int) http.Handler {
	return gateway.New(gateway.Config{Backend: backend, Budget: budget.New(1, memory), Timeout: time.Hour})
}

// heavyGateway is like heavyArchive, but returns a gateway with so much memory for its answers.
func heavyGateway(t *testing.T, memory int, code []byte) (http.Handler, string) {
	t.Helper()
	a, tx := heavyArchive(t, code)
	return oneCoreGateway(freeReplays{a}, memory), tx
}

func TestLongAnswersNeedLittleMemory(t *testing.T) {
	longtest.Skip(t)
	for _, c := range []struct {
		code  []byte
		call  string
		least int64
	}{
		{heavy.LongInputs, `debug_traceTransaction TX,{"tracer":"callTracer"}`, 280e6},
		{heavy.Logs, `eth_getTransactionReceipt TX`, 20e6},
	} {
		h, tx := heavyGateway(t, 12<<20, c.code)
		var w counter
		if h.ServeHTTP(&w, request(t.Context(), strings.Replace(c.call, "TX", tx, 1))); w.size < c.least {
			t.Errorf("%s gave %d bytes", c.call, w.size)
		}
	}
}

func TestWhatCannotBeHeldIsRefused(t *testing.T) {
	for call, code := range map[string][]byte{`tracewell_explain TX`: heavy.LongInputs, `debug_traceTransaction TX,{"tracer":"callTracer"}`: heavy.Transient} {
		h, tx := heavyGateway(t, 32<<20, code)
		if got := ask(t, h, strings.Replace(call, "TX", tx, 1)).String(); got != "too_large" {
			t.Errorf("%s gave %.100s", call, got)
		}
	}
}

func TestATimeoutIsAnErrorHoweverMuchWasTraced(t *testing.T) {
	h, tx := heavyGateway(t, 32<<20, heavy.LongInputs)
	for _, call := range []string{
		`debug_traceTransaction ` + tx + `,{"timeout":"20ms","enableMemory":true}`,
		`debug_traceTransaction ` + tx + `,{"timeout":"1ms","tracer":"callTracer"}`,
		`debug_traceBlockByNumber "latest",{"timeout":"1ms","tracer":"flatCallTracer"}`,
	} {
		if got := ask(t, h, call).String(); got != "-32000 execution timeout" {
			t.Errorf("%s gave %.100s", call, got)
		}
	}
	for _, options := range []string{`"tracer":"4byteTracer"`, `"enableMemory":true,"limit":300000`} {
		call := `debug_traceTransaction ` + tx + `,{` + options
		if got, want := ask(t, h, call+`,"timeout":"1h"}`), ask(t, h, call+`}`); got.Error != nil || got.String() != want.String() {
			t.Errorf("%s in time gave %.100s", options, got)
		}
	}
}

// A pausedReader takes nothing of a response until the server gives up on it.
type pausedReader struct {
	counter
	once   sync.Once
	hungUp chan struct{}
}

func (p *pausedReader) Write([]byte) (int, error) {
	<-p.hungUp
	return 0, errors.New("hung up")
}

func (p *pausedReader) SetWriteDeadline(at time.Time) error {
	if !at.After(time.Now()) {
		p.hangUp()
	}
	return nil
}

func (p *pausedReader) hangUp() { p.once.Do(func() { close(p.hungUp) }) }

func TestPausedReadersHoldNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, tx := heavyGateway(t, 64<<20, heavy.LongInputs)
		askPastPausedReaders(t, h, tx)
	})
}

func askPastPausedReaders(t *testing.T, h http.Handler, tx string) {
	ctx, leave := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	for range 256 {
		readers.Go(func() {
			defer func() {
				if cause := recover(); cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // a panic's value
					t.Error(cause)
				}
			}()
			w := &pausedReader{hungUp: make(chan struct{})}
			context.AfterFunc(ctx, w.hangUp)
			h.ServeHTTP(w, request(ctx, `debug_traceTransaction `+tx+`,{"tracer":"callTracer"}`))
		})
	}
	for block := 1; block < 10; block++ {
		time.Sleep(130 * time.Millisecond)
		start := time.Now()
		if got := ask(t, h, fmt.Sprintf(`debug_traceBlockByNumber "%#x",{"tracer":"callTracer"}`, block)); got.Error != nil || time.Since(start) >= time.Second {
			t.Errorf("%.100s after %v", got, time.Since(start))
		}
	}
	leave()
	readers.Wait()
}

// A grindingBackend spends all its time on a core, and then blames the peers, as a light client would.
type grindingBackend struct{ query.Backend }

func (grindingBackend) Chain() chain.Chain { return execution.WithID(1) }

func (grindingBackend) Replay(ctx context.Context, _ uint64, _ int) (*query.Block, error) {
	task := budget.From(ctx)
	_ = task.Run(0, func() (err error) {
		for ctx.Err() == nil && err == nil {
			time.Sleep(time.Millisecond)
			err = task.Tick(1<<17, 0)
		}
		return err
	})
	return nil, query.Refuse(query.Unavailable, "no holder delivered")
}

func TestPeersAreNotBlamedForTheGatewaysOwnTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 2 * time.Second
		h := gateway.New(gateway.Config{Backend: query.Cached(grindingBackend{}), Budget: budget.New(1, 64<<20), Timeout: timeout})
		var callers sync.WaitGroup
		for i := range 12 { // four ask for each block
			time.Sleep(10 * time.Millisecond)
			callers.Go(func() {
				start := time.Now()
				got := ask(t, h, fmt.Sprintf(`debug_traceBlockByNumber "%#x"`, 1+i%3))
				if got.String() != "unavailable" || !strings.Contains(got.Error.Message, "this server") || time.Since(start) > timeout+200*time.Millisecond {
					t.Errorf("caller %d got %v after %v", i, got.Error, time.Since(start))
				}
			})
		}
		callers.Wait()
	})
}

// A growingBackend takes 40 MB for a replay, a little at a time.
type growingBackend struct{ query.Backend }

func (growingBackend) Chain() chain.Chain { return execution.WithID(1) }

func (growingBackend) Replay(ctx context.Context, _ uint64, _ int) (*query.Block, error) {
	for range 40 {
		time.Sleep(time.Millisecond)
		if err := budget.From(ctx).Take(1 << 20); err != nil {
			return nil, err
		}
	}
	return &query.Block{}, nil
}

func TestReplaysThatDoNotFitTogetherTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := gateway.New(gateway.Config{Backend: query.Cached(growingBackend{}), Budget: budget.New(2, 208<<20)})
		var callers sync.WaitGroup
		for i := range 100 {
			callers.Go(func() {
				if got := ask(t, h, fmt.Sprintf(`eth_getBlockByNumber "%#x",true`, 1+i)); got.Error != nil {
					t.Errorf("caller %d got %v", i, got.Error)
				}
			})
		}
		callers.Wait()
	})
}

// An archive node's replays take from the same budget as its answers.
func TestPausedReadersOfAnArchiveNodeHoldNobodyUp(t *testing.T) {
	longtest.Skip(t)
	for range 30 {
		synctest.Test(t, func(t *testing.T) {
			a, tx := heavyArchive(t, heavy.LongInputs)
			askPastPausedReaders(t, oneCoreGateway(a, 64<<20), tx)
		})
	}
}
