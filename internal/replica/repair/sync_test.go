package repair_test

import (
	"context"
	"encoding/binary"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// Each block is legal, and any two have more code than one pull may hold.
func TestBlocksWithMuchCodeAreCopiedFromOneHolder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 70, Peers: 5, ShardBits: 1, Blocks: 1, Configure: peertest.WithoutMirrors})
		n.Chain.Code = map[uint64][]item.Blob{}
		for i, contracts := range []int{175, 560} {
			block := uint64(2 + 2*i)
			for range contracts {
				code := make([]byte, 0, 24_000)
				for range 500 {
					code = binary.BigEndian.AppendUint64(code, n.Rand.Uint64())
				}
				n.Chain.Code[block] = append(n.Chain.Code[block], item.NewBlob(code[:cap(code)]))
			}
		}
		addBlocks(t, n, 3)
		time.Sleep(2 * time.Minute)
		n.Kill(n.Nodes[1:]...)
		n.Join()
		n.AwaitCopies(2, 2*time.Minute)
	})
}

func TestCodeThatNobodySendsHoldsUpNoLocator(t *testing.T) {
	t.Parallel()
	withhold := func(_ *peertest.Node, cfg *peer.Config) {
		cfg.Wrap = func(h transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if _, err := wire.DecodeBlobs(req.Body); err == nil {
					req.Body = wire.Blobs{{1}}.Encode()
				}
				return h.Serve(ctx, req)
			})
		}
	}
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 71, Peers: 5, ShardBits: 1, Blocks: 8, Configure: withhold})
		time.Sleep(2 * time.Minute)
		newcomer := n.Join()
		time.Sleep(time.Minute)
		lacking := slices.DeleteFunc(n.Keys(), newcomer.Peer.Has)
		if len(lacking) != 8 || slices.ContainsFunc(lacking, func(key item.Key) bool { return key.Kind != item.Bundle }) {
			t.Errorf("the newcomer lacks %d items, where only the 8 bundles need code", len(lacking))
		}
	})
}
