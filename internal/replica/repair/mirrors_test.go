package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
)

// mirrorsOf returns the live peers that keep an item in a mirror.
func mirrorsOf(n *peertest.Network, key item.Key) []*peertest.Node {
	return slices.DeleteFunc(n.Live(), func(node *peertest.Node) bool {
		return !node.Peer.Has(key) || !slices.Contains(node.Peer.Mirrors(), n.Sharding.Of(key))
	})
}

// awaitFilled watches the peers for three minutes, and then until no mirror is due. A hint that moves
// can make one due at any moment, so each peer is timed from when it began to lack one.
func awaitFilled(t *testing.T, n *peertest.Network) {
	t.Helper()
	const watch, toFill = 3 * time.Minute, 2 * time.Minute
	const toFindSource = 10 * time.Second // a mirror that has just been begun is not counted as due until then
	since, dueAt := map[int]time.Time{}, time.Now()
	for began := time.Now(); time.Since(began) < watch || time.Since(dueAt) < toFindSource; {
		time.Sleep(time.Second)
		for _, node := range n.Live() {
			switch from, lacked := since[node.Index]; {
			case node.Peer.Stats().Repair.MirrorsDue == 0:
				delete(since, node.Index)
			case !lacked && time.Since(began) > watch+time.Minute:
				t.Fatalf("mirrors still move after %v", time.Since(began))
			case !lacked:
				since[node.Index] = time.Now()
			case time.Since(from) > toFill:
				t.Fatalf("peer %d has lacked a mirror for %v", node.Index, time.Since(from))
			}
		}
		if len(since) > 0 {
			dueAt = time.Now()
		}
	}
}

// awaitMirrors waits until none is due, and returns the item that has most.
func awaitMirrors(t *testing.T, n *peertest.Network) item.Key {
	t.Helper()
	awaitFilled(t, n)
	kept := n.Total(func(s peer.Stats) uint64 { return uint64(s.Repair.Mirrors) })
	if mean := float64(kept) / float64(n.Sharding.Count()); mean < 1 || mean > 6 {
		t.Fatalf("a shard has %.1f mirrors", mean)
	}
	return slices.MaxFunc(n.Keys(), func(a, b item.Key) int { return len(mirrorsOf(n, a)) - len(mirrorsOf(n, b)) })
}

var mirrored = peertest.Options{Seed: 7, Peers: 48, ShardBits: 4, Blocks: 32, Locators: 1}

func TestMirrorsFollowTheTipAndOutlastARestart(t *testing.T) {
	simulate(t, mirrored, func(t *testing.T, n *peertest.Network) {
		old := awaitMirrors(t, n)
		n.Chain.Grow(32)
		if err := n.Publish(t.Context(), 33, 64); err != nil {
			t.Fatal(err)
		}
		time.Sleep(70 * time.Second)
		holders := n.Sweep()
		for _, key := range n.Keys() {
			for _, node := range n.Live() {
				if slices.Contains(node.Peer.Mirrors(), n.Sharding.Of(key)) && !node.Peer.Has(key) {
					t.Errorf("the mirror on peer %d lacks %v", node.Index, key)
				}
			}
			if len(holders[key]) < item.Copies {
				t.Errorf("%v has %d durable copies", key, len(holders[key]))
			}
		}

		node := mirrorsOf(n, old)[0]
		n.Kill(node)
		n.Start(node)
		time.Sleep(2 * time.Minute)
		if pulled := node.Peer.Stats().Repair.BytesPulled; pulled > 0 || !slices.Contains(mirrorsOf(n, old), node) {
			t.Errorf("after a restart peer %d pulled %d bytes, and mirrors %v, want shard %d: %+v", node.Index, pulled, node.Peer.Mirrors(), n.Sharding.Of(old), node.Peer.Stats())
		}
	})
}

func TestAMirrorIsRescuedWhenEveryOtherCopyIsLost(t *testing.T) {
	simulate(t, mirrored, func(t *testing.T, n *peertest.Network) {
		key := awaitMirrors(t, n)
		holders := slices.DeleteFunc(n.Nearest(key), func(node *peertest.Node) bool { return !node.Peer.Has(key) })
		if last := holders[len(holders)-1]; !slices.Contains(mirrorsOf(n, key), last) {
			t.Fatal("the farthest copy is no mirror")
		}
		n.Kill(holders[:len(holders)-1]...)
		awaitHolders(t, n, []item.Key{key}, 5, rescueTime)
		awaitHolders(t, n, []item.Key{key}, item.Copies, 2*time.Minute)
	})
}

func TestACopyIsNoMirrorOnceABridgeHasItsReceipt(t *testing.T) {
	o := peertest.Options{Seed: 61, Peers: 16, ShardBits: 2, Blocks: 320, BundleSize: 1000, Locators: 1}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		for range 8 {
			n.Join()
		}
		time.Sleep(5 * time.Minute)
		key := slices.MaxFunc(n.Keys(), func(a, b item.Key) int { return len(mirrorsOf(n, a)) - len(mirrorsOf(n, b)) })
		failWrites(t, n.Sweep()[key][item.Quorum-1:]...)
		n.Chain.Grow(4)
		b, done := n.Bridge(321, 324), make(chan error, 1)
		go func() { done <- b.Run(t.Context()) }()
		isMirrored := func(key item.Key) bool { return len(mirrorsOf(n, key)) > 0 }
		fresh := slices.Concat(n.Chain.Keys(321), n.Chain.Keys(322), n.Chain.Keys(323), n.Chain.Keys(324))
		for began := time.Now(); b.Status().Stored < 4 && time.Since(began) < time.Minute; time.Sleep(10 * time.Millisecond) {
			if slices.ContainsFunc(fresh, isMirrored) {
				t.Error("a peer calls a copy a mirror that a bridge has just written to")
				break
			}
		}
		n.AwaitCopies(item.Quorum, 0)
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	})
}
