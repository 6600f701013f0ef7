package census_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

func TestABootstrapPeerOfALargerNetworkCapturesNoCensusOrBridge(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const own, foreign = 8, 40
		var moved []string
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: own, ShardBits: 2, Blocks: 4, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if node.Index == own {
				moved = []string{node.Contact.Addr.String()}
			}
			if other := *cfg.Root; node.Index >= own {
				other.ShardBits, other.Bootstrap, cfg.Root = 3, moved, &other
			}
		}})
		for range foreign {
			n.Join()
		}
		time.Sleep(15 * time.Second)
		root := *n.Root
		root.Bootstrap, n.Root = []string{moved[0], root.Bootstrap[0]}, &root
		if _, text := take(t, newTaker(t, n)); !strings.Contains(text, "Peers 8 on 8 hosts") {
			t.Error(text)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		n.Chain.Grow(1)
		b := n.Bridge(5, 5)
		if err := b.Run(ctx); err != nil || b.Status().Peers != own {
			t.Errorf("the bridge knew %d peers, and ended with %v", b.Status().Peers, err)
		}
	})
}
