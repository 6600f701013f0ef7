package remote_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/base/jsonrpc"
	"github.com/larchain/tracewell/internal/lab/longtest"
	"github.com/larchain/tracewell/internal/larchain"
	"github.com/larchain/tracewell/internal/node/archive"
)

// A distant gateway takes so long for evidence.
type distant struct {
	*fake
	delay time.Duration
}

func (d distant) Call(ctx context.Context, method string, params ...string) ([]byte, error) {
	result, err := d.fake.Call(ctx, method, params...)
	if err == nil && method == "tracewell_getEvidence" {
		err = beat.Sleep(ctx, d.delay)
	}
	return result, err
}

func (w *world) hashes(block uint64) []larchain.Hash {
	b, err := w.Archive.Replay(w.t.Context(), block, 0)
	must(w.t, err)
	return b.TxHashes
}

func (w *world) wantReceipts(p *provider, hashes []larchain.Hash) {
	var all sync.WaitGroup
	for _, hash := range hashes {
		call := fmt.Sprintf(`eth_getTransactionReceipt "%v"`, hash)
		want := w.truth(call)
		all.Go(func() { p.want(call, want) })
	}
	all.Wait()
}

func TestReceiptsThatAreAskedForTogetherShareTheirBlock(t *testing.T) {
	longtest.Skip(t)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, archive.Config{Seed: 1, Blocks: 2, BlockScale: 8, StateScale: 0.01})
		hashes, g := append(w.hashes(1), w.hashes(2)...), w.gateway(w.Root)
		if w.wantReceipts(newProvider(t, w.Root, distant{g, 100 * time.Millisecond}), hashes); len(g.asked) > len(hashes)/5 {
			t.Errorf("%d receipts of two blocks took %d calls", len(hashes), len(g.asked))
		}
	})
}

func TestHashesOfManyBlocksAreAllAnsweredByASlowGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, archive.Config{Seed: 1, Blocks: 100, BlockScale: 0.02, StateScale: 0.01})
		var hashes []larchain.Hash
		for block := range uint64(100) {
			all := w.hashes(block + 1)
			hashes = append(hashes, all[:min(len(all), 1)]...)
		}
		w.wantReceipts(newProvider(t, w.Root, distant{w.gateway(w.Root), 4 * time.Second}), hashes)
	})
}

func TestASilentGatewayTakesNoTimeFromAReadAtLatest(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.grow(3)
		honest := w.gateway(w.Root)
		late := w.gateway(w.Root)
		late.Methods["tracewell_getCheckpoint"] = func(ctx context.Context, p jsonrpc.Params) (any, error) {
			time.Sleep(3 * time.Second)
			return honest.Methods["tracewell_getCheckpoint"](ctx, p)
		}
		stale := w.gateway(w.Root)
		stale.Methods["tracewell_getCheckpoint"] = func(context.Context, jsonrpc.Params) (any, error) { return w.Root.Anchor().Marshal(), nil }
		for _, call := range []string{`eth_getBlockByNumber "latest"`, `eth_getLogs {}`, `eth_call {"data":"0x435f5260205ff3"}`, "eth_blockNumber"} {
			want := ask(t, honest.Server, call)
			newProvider(t, w.Root, distant{honest, 4200 * time.Millisecond}, silent()).want(call, want)
			newProvider(t, w.Root, stale, late).want(call, want)
			newProvider(t, w.Root, distant{stale, 900 * time.Millisecond}, late, silent()).want(call, want)
		}
	})
}
