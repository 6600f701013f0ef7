package repair_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

// A dripper sends a nearly empty bundle in good time. One holder that took that
// for a pass would count its copies, and give it a whole share.
func TestSmallBundlesDoNotHideADripper(t *testing.T) {
	const peers, blocks = 8, 256
	c := &cast{behaviour: workload.Drip, picks: func(node *peertest.Node) bool { return node.Index == peers }, lying: true}
	configure := func(node *peertest.Node, cfg *peer.Config) {
		if c.configure(node, cfg); c.picks(node) {
			cfg.DownloadLimit = 100_000
		}
	}
	o := peertest.Options{Seed: 19, Peers: peers, ShardBits: 3, Blocks: 1, BundleSize: 400, Locators: 1, Configure: configure}
	simulate(t, o, func(t *testing.T, n *peertest.Network) {
		n.Chain.BundleSize = func(block uint64) int {
			if block%7 == 1 {
				return o.BundleSize
			}
			return 100_000
		}
		n.Chain.Grow(blocks - 1)
		if err := n.Publish(t.Context(), 2, blocks); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		dripper := n.Join()
		time.Sleep(75 * time.Second)
		before := pulled(dripper.Peer.Stats())
		if before == 0 {
			t.Fatal("the newcomer was given no chance")
		}
		time.Sleep(2 * time.Minute)
		if got := pulled(dripper.Peer.Stats()) - before; got > 0 {
			t.Errorf("it pulled %d items after every holder had audited it", got)
		}
	})
}
