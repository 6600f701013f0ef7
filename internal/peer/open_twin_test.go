//go:build open

package peer_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

// A holder starts again with another's identity.
func TestADuplicateRetires(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { retireDuplicate(t, seed) })
	}
}

func retireDuplicate(t *testing.T, seed uint64) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers = 12
		var key ed25519.PrivateKey
		var clone *peertest.Node
		n := peertest.New(t, peertest.Options{Seed: seed, Peers: peers, ShardBits: 5, Blocks: 32, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if peertest.WithoutMirrors(node, cfg); node.Index == peers-1 {
				key = cfg.Key
			} else if node == clone {
				cfg.Key = key
			}
		}})
		clone = n.Nodes[peers-2]
		n.Kill(clone)
		n.Start(clone)
		time.Sleep(5 * time.Minute)
		if !clone.Peer.Stats().Twin.IsValid() {
			t.Fatal("set-up: it has not found its twin")
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if err := clone.Peer.Retire(ctx); err != nil {
			t.Errorf("%v: %v", err, clone.Peer.Stats().Repair.Obstacle)
		}
	})
}
