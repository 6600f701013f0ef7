package bridge_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

func TestLostLocatorsArePublishedAgainThoughMostShardsAreEmpty(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, ShardBits: 16, Blocks: 16, Locators: 8, Configure: func(_ *peertest.Node, cfg *peer.Config) {
			cfg.Verifier = struct{ item.Verifier }{cfg.Verifier} // so that peers rebuild nothing
		}})
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		follower := n.Bridge(1, 0)
		running.Go(func() { _ = follower.Run(ctx) })
		time.Sleep(time.Minute)
		n.LoseLocators(5)
		n.AwaitCopies(item.Quorum, 3*time.Minute)
	})
}
