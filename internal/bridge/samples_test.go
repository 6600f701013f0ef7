package bridge_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/base/beat"
	"github.com/larchain/tracewell/internal/bridge"
	"github.com/larchain/tracewell/internal/overlay/transport"
	"github.com/larchain/tracewell/internal/overlay/wire"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/replica/admit"
)

// Once the builder has placed its own share, three of five signers stop giving items back. The deputy still vouches for them.
// Samples are random, and in one run of 40 they meet none of those.
func TestASignerThatFailsASampleCountsOnlyOnceItHasPassedAgain(t *testing.T) {
	const blocks = 4
	var (
		mute  atomic.Bool
		asked sync.Map // the peers that have failed the builder
	)
	simulate(t, layout{peers: item.Quorum, blocks: blocks + 1, amend: func(i int, cfg *peer.Config) {
		cfg.Wrap = func(honest transport.Handler) transport.Handler {
			return transport.HandlerFunc(func(ctx context.Context, req transport.Request) transport.Response {
				if wire.Type(req.Body[0]) == wire.TypeRead && req.From == strangerAddr(1) && i >= 2 && mute.Load() {
					asked.Store(i, true)
					return transport.Response{}
				}
				return honest.Serve(ctx, req)
			})
		}
	}}, func(t *testing.T, n *network) {
		r := n.besideTeam(blocks, func(transport.ID) byte { return bridge.Sound }, func(ctx context.Context, parcel *admit.Consignment, sign signing) []admit.Receipt {
			receipts := sign(n.contacts(), fetchAll(ctx, parcel))
			_ = beat.Sleep(ctx, 30*time.Second)
			return receipts
		})
		time.Sleep(20 * time.Second)
		mute.Store(true)
		if time.Sleep(time.Minute); entries(&asked) > 0 && len(r.stored()) == blocks {
			t.Errorf("all is stored, though %d of the five signers have failed a sample", entries(&asked))
		}
		mute.Store(false)
		n.awaitStored([]*run{r}, 6*time.Minute)
	})
}
