//go:build open

package census_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/census"
)

func TestAMajorityThatFeignsBusyIsNoCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const liars = 6
		var lying atomic.Bool
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: item.Copies, ShardBits: 1, Blocks: 8, Configure: func(node *peertest.Node, cfg *peer.Config) {
			cfg.Wrap = func(honest transport.Handler) transport.Handler {
				return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
					if q, err := wire.DecodeRead(req.Body); err == nil && !q.Upkeep && node.Index < liars && lying.Load() {
						return transport.Response{Body: wire.Answer{Status: wire.StatusBusy}.Encode()}
					}
					return honest.Serve(ctx, req)
				})
			}
		}})
		time.Sleep(time.Minute)
		lying.Store(true)
		if got := kinds(t, newTaker(t, n), census.Limits{Grace: limits.Grace}); !slices.Contains(got, "scarce") {
			t.Errorf("two hosts serve clients, and the problems are %v", got)
		}
	})
}
