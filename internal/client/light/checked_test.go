package light_test

import (
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/larchain/tracewell/internal/client/light"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/history"
)

func TestTheNewestCheckedCheckpointIsKeptForEachRootFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 1, Peers: 5, ShardBits: 1, Blocks: 2})
		state, log := filepath.Join(t.TempDir(), "state"), history.NewLog(n.Root)
		var seen []history.Anchor
		for range 2 {
			n.Chain.Grow(3)
			if err := log.Pull(t.Context(), n.Chain); err != nil {
				t.Fatal(err)
			}
			seen = append(seen, log.Anchor())
		}
		for _, anchor := range []history.Anchor{seen[0], seen[1], seen[0]} {
			if err := light.CheckedIn(state, n.Root).Save(t.Context(), anchor); err != nil {
				t.Fatal(err)
			}
		}
		if size, err := light.CheckedIn(state, n.Root).Size(t.Context()); err != nil || size != seen[1].Size() {
			t.Errorf("the size is %d, %v; want %d", size, err, seen[1].Size())
		}
		sibling, err := n.Root.WithBootstrap("127.0.0.9:1")
		if err != nil {
			t.Fatal(err)
		}
		if size, err := light.CheckedIn(state, sibling).Size(t.Context()); err != nil || size != sibling.Anchor().Size() {
			t.Errorf("for another network, the size is %d, %v", size, err)
		}
	})
}
