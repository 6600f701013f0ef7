package main

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/peer/retirement"
)

func TestARetirementCountsInOneUnitFromItsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 6, Peers: 6, ShardBits: 16, Blocks: 40, Locators: 100})
		time.Sleep(time.Minute)
		for _, node := range n.Nodes[1:] { // so that nothing can be handed over
			n.Kill(node)
		}
		n.Start(n.Nodes[5])
		r := retiree{n.Nodes[5].Peer, slog.New(slog.DiscardHandler)}
		if left := r.Progress().Left; left != retirement.Uncounted {
			t.Errorf("before any plan, %d shards are left", left)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if err := r.Retire(ctx); err == nil || r.Progress().Left <= 0 {
			t.Errorf("after 5 s, %d shards are left: %v", r.Progress().Left, err)
		}
	})
}
