//go:build open

package repair_test

import (
	"slices"
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
)

// Small items make the peer take its line for a thin one, so it audits its 47 partners one at a time.
func TestEveryMirrorIsBackTwoMinutesAfterARestart(t *testing.T) {
	simulate(t, mirrored, func(t *testing.T, n *peertest.Network) {
		awaitMirrors(t, n)
		node := slices.MaxFunc(n.Live(), func(a, b *peertest.Node) int { return len(a.Peer.Mirrors()) - len(b.Peer.Mirrors()) })
		before := node.Peer.Mirrors()
		n.Kill(node)
		n.Start(node)
		time.Sleep(2 * time.Minute)
		if after := node.Peer.Mirrors(); len(after) < len(before) {
			t.Errorf("peer %d mirrored %v, and now %v", node.Index, before, after)
		}
	})
}
