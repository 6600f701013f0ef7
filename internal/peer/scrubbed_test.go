package peer_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
)

// No run lasts for more than 16 steps of a scrub, and the locators come after 18.
func TestAScrubGoesOnAfterACrash(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 7, Peers: item.Quorum, ShardBits: 1, Blocks: 38, BundleSize: 1 << 20, Locators: 8})
		node := n.Nodes[0]
		time.Sleep(2 * time.Minute)
		n.Kill(n.Nodes[1:]...)
		for range 200 {
			n.Kill(node)
			n.Start(node)
			// A start would find the damage by itself, in locators that no index covers yet.
			flipLastLocator(t, node.Disk)
			if time.Sleep(30 * time.Second); node.Peer.Stats().Store.Damaged > 0 {
				return
			}
			flipLastLocator(t, node.Disk)
		}
		t.Error("the damage is never found")
	})
}

func TestAStartLooksAtTheFilesThatItsScrubHasPassed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := peertest.New(t, peertest.Options{Seed: 7, Peers: item.Quorum, ShardBits: 1, Blocks: 8})
		node := n.Nodes[0]
		n.Kill(n.Nodes...)
		pastTheLocators := [12]byte{byte(item.Locator) + 1}
		if err := disk.Replace(node.Disk, "scrubbed", codec.Seal(pastTheLocators[:])); err != nil {
			t.Fatal(err)
		}
		n.Start(node)
		flipLastLocator(t, node.Disk)
		if time.Sleep(time.Minute); node.Peer.Stats().Store.Damaged == 0 {
			t.Error("the damage waits for the next pass")
		}
	})
}

func flipLastLocator(t *testing.T, folder disk.FS) {
	t.Helper()
	sizes, err := disk.List(folder)
	name := slices.Max(slices.DeleteFunc(slices.Collect(maps.Keys(sizes)), func(name string) bool {
		return !strings.HasPrefix(name, "locators-") || !strings.HasSuffix(name, ".data")
	}))
	b := []byte{0}
	err = errors.Join(err, folder.ReadAt(name, b, sizes[name]-1))
	if err = errors.Join(err, folder.WriteAt(name, []byte{b[0] ^ 1}, sizes[name]-1)); err != nil {
		t.Fatal(err)
	}
}
