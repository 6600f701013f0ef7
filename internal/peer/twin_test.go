package peer_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/lab/netsim"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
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

// A holder starts again with another's identity, and then with a new one, as the command does after ErrDuplicate.
func TestADuplicateRetires(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { retireDuplicate(t, seed, false) })
	}
}

func TestADuplicateBehindARouterRetires(t *testing.T) { retireDuplicate(t, 1, true) }

func retireDuplicate(t *testing.T, seed uint64, hidden bool) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const peers = 12
		var key ed25519.PrivateKey
		var clone *peertest.Node
		n := peertest.New(t, peertest.Options{Seed: seed, Peers: peers, ShardBits: 5, Blocks: 32, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if peertest.WithoutMirrors(node, cfg); node == clone {
				if cfg.Key = key; hidden {
					cfg.Conn.(*netsim.Conn).BehindRouter()
				}
			} else if node.Index == peers-1 {
				key = cfg.Key
			}
		}})
		clone = n.Nodes[peers-2]
		n.Kill(clone)
		n.Start(clone)
		time.Sleep(5 * time.Minute)
		if !hidden && !clone.Peer.Stats().Twin.IsValid() { // Tables have come to list it, and so the other is the duplicate.
			clone = n.Nodes[peers-1]
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if err := clone.Peer.Retire(ctx); !errors.Is(err, peer.ErrDuplicate) {
			t.Fatalf("Retire = %v", err)
		}
		n.Kill(clone)
		key = ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", seed))
		n.Start(clone)
		if err := clone.Peer.Retire(ctx); err != nil {
			t.Errorf("%v: %v", err, clone.Peer.Stats().Repair.Obstacle)
		}
		n.Kill(clone)
		if key, copies := n.Fewest(); copies < item.Copies {
			t.Errorf("%v is left with %d copies", key, copies)
		}
	})
}
