package repair_test

import (
	"testing"
	"time"

	"github.com/larchain/tracewell/internal/lab/workload"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
)

// The newcomer's line is thin, so that its share would take it many minutes.
func TestAPeerWhoseCopiesDoNotCountStopsCopyingUntilTheyDo(t *testing.T) {
	t.Parallel()
	const peers = 10
	for _, behaviour := range fakers {
		t.Run(string(behaviour), func(t *testing.T) {
			c := &cast{behaviour: behaviour, picks: func(node *peertest.Node) bool { return node.Index == peers }, lying: true}
			configure := func(node *peertest.Node, cfg *peer.Config) {
				if c.configure(node, cfg); c.picks(node) {
					cfg.DownloadLimit = 100_000
				}
			}
			o := peertest.Options{Seed: 18, Peers: peers, ShardBits: 3, Blocks: 256, BundleSize: 100_000, Locators: 1, Configure: configure}
			simulate(t, o, func(t *testing.T, n *peertest.Network) {
				newcomer := n.Join()
				pulledIn := func(d time.Duration) uint64 {
					before := pulled(newcomer.Peer.Stats())
					time.Sleep(d)
					return pulled(newcomer.Peer.Stats()) - before
				}
				if pulledIn(2*time.Minute) == 0 {
					t.Fatal("the newcomer was given no chance")
				}
				if got := pulledIn(2 * time.Minute); got > 0 {
					t.Errorf("it pulled %d items after it was found out", got)
				}
				if behaviour == workload.Junk {
					return // an invalid proof is not forgiven
				}
				if c.setLying(false); pulledIn(20*time.Minute) == 0 {
					t.Error("it pulled nothing once it had mended its ways")
				}
			})
		})
	}
}
