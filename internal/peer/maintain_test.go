package peer_test

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/peer/peertest"
)

// A scrub empties the journal too, so the peers first run until their scrubs are minutes apart.
func TestAQuietPeerEmptiesItsJournalBetweenScrubs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 8, Blocks: 1, BundleSize: 20_000})
		longJournals := func() (count int) {
			for _, node := range n.Nodes {
				if err := node.Disk.Walk(func(name string, size int64) {
					if strings.HasPrefix(name, "journal.") && size > 1<<20 {
						count++
					}
				}); err != nil {
					t.Fatal(err)
				}
			}
			return count
		}
		time.Sleep(15 * time.Minute)
		n.Chain.Grow(80)
		if err := n.Publish(t.Context(), 2, 81); err != nil {
			t.Fatal(err)
		}
		before := longJournals()
		time.Sleep(25 * time.Second)
		if after := longJournals(); before == 0 || after > 0 {
			t.Errorf("%d journals had over 1 MiB, and %d still do", before, after)
		}
	})
}
