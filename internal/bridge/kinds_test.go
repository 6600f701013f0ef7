package bridge_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/blockset"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
)

// blocksOnly is the verifier of a peer from before the index.
type blocksOnly struct{ item.Verifier }

func ofBlock(key item.Key) bool { return key.Kind == item.Bundle || key.Kind == item.Locator }

func (v blocksOnly) Open(key item.Key, header history.Proven, head item.Part) (item.Check, error) {
	if !ofBlock(key) {
		return nil, item.ErrInvalid
	}
	return v.Verifier.Open(key, header, head)
}

// beforeTheIndex makes a peer reject pages and tiles as junk, and reset reads of them.
func beforeTheIndex(cfg *peer.Config) {
	cfg.Verifier = blocksOnly{cfg.Verifier}
	conduct := cfg.Wrap
	cfg.Wrap = func(honest transport.Handler) transport.Handler {
		rest := conduct(honest)
		return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
			if q, err := wire.DecodeRead(req.Body); err == nil && !ofBlock(q.Key) {
				return transport.Response{}
			}
			return rest.Serve(ctx, req)
		})
	}
}

func TestNewBlocksReachPeersThatCannotTakeTheIndex(t *testing.T) {
	var upgraded atomic.Int32
	upgraded.Store(2)
	earlier := func(i int, cfg *peer.Config) {
		if i >= int(upgraded.Load()) {
			beforeTheIndex(cfg)
		}
	}
	simulate(t, layout{peers: 10, blocks: 20, index: true, amend: earlier}, func(t *testing.T, n *network) {
		r := n.bridge(setup{Index: n.archive})
		for range 6 {
			time.Sleep(15 * time.Second)
			if err := n.archive.Mine(2); err != nil {
				t.Fatal(err)
			}
			r.until(t, n.archive.Final(), 5*time.Second)
		}
		time.Sleep(time.Second)
		n.wantHosts("copies", n.copies(), blockset.Of(blockset.Through(1, n.archive.Final())), item.Copies)
		if s := r.Status(); !strings.Contains(s.Advice, "8 must be upgraded") {
			t.Errorf("the bridge says %q", s.Advice)
		}
		upgraded.Store(int32(len(n.peers)))
		for i := 2; i < len(n.peers); i++ {
			n.stopPeer(i)
			n.startPeer(i)
		}
		time.Sleep(2 * time.Minute)
		if p := r.Progress(); !p.Indexed.Covers(blockset.Of(blockset.Through(0, n.archive.Final()))) {
			t.Errorf("with all peers upgraded, the progress is %+v", p)
		}
	})
}

func TestAnEpochsLastBlockWaitsForFivePeersThatKnowEpochs(t *testing.T) {
	const last = history.EpochSize - 1
	var upgraded atomic.Int32
	upgraded.Store(item.Quorum - 1)
	earlier := intercept(wire.TypeRead, func(_ context.Context, peer int, req transport.Request) (transport.Response, bool) {
		q, err := wire.DecodeRead(req.Body)
		return transport.Response{}, err == nil && q.Key.Kind == item.Epoch && peer >= int(upgraded.Load())
	})
	simulate(t, layout{peers: item.Copies, blocks: last + 1, blockScale: 0.01, amend: earlier}, func(t *testing.T, n *network) {
		r := n.bridge(setup{From: last - 1, To: last + 1})
		time.Sleep(time.Minute)
		if s := r.Status(); s.Stored != 2 || r.Progress().Stored.Has(last) || !strings.Contains(s.Advice, "4 must be upgraded") {
			t.Errorf("the bridge says %+v", s)
		}
		upgraded.Store(item.Copies)
		n.await([]*run{r}, 3*time.Minute)
		if hosts := len(n.copies()[item.EpochKey(0)]); hosts < item.Quorum {
			t.Errorf("the epoch is on %d hosts", hosts)
		}
	})
}
