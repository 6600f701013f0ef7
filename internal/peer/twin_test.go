package peer_test

import (
	"crypto/ed25519"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

func TestAPeerFindsAnotherWithItsIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const peers = 8
		var key ed25519.PrivateKey
		n := peertest.New(t, peertest.Options{Seed: 7, Peers: peers, Blocks: 2, Configure: func(node *peertest.Node, cfg *peer.Config) {
			switch node.Index {
			case peers - 1:
				key = cfg.Key
			case peers:
				cfg.Key = key
			}
		}})
		twins := func() (pairs [][2]*peertest.Node) {
			time.Sleep(5 * time.Minute)
			for _, node := range n.Live() {
				for _, other := range n.Nodes {
					if node.Peer.Stats().Twin == other.Contact.Addr {
						pairs = append(pairs, [2]*peertest.Node{node, other})
					}
				}
			}
			return pairs
		}
		original, clone := n.Nodes[peers-1], n.Join()
		pairs := twins()
		if len(pairs) == 0 {
			t.Error("neither has noticed")
		}
		for _, pair := range pairs {
			if pair != [2]*peertest.Node{original, clone} && pair != [2]*peertest.Node{clone, original} {
				t.Errorf("peer %d takes peer %d for its twin", pair[0].Index, pair[1].Index)
			}
		}
		// The copy is then a peer that has moved.
		if n.Kill(original); len(twins()) > 0 {
			t.Error("a twin that has stopped is still reported")
		}
	})
}
