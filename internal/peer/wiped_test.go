package peer_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/larchain/tracewell/internal/base/codec"
	"github.com/larchain/tracewell/internal/peer"
	"github.com/larchain/tracewell/internal/peer/peertest"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/disk/disktest"
)

func TestAWipedPeerRefillsAndRetiresOnlyWithAbandon(t *testing.T) {
	wipeAndRetire(t, func(identity []byte) []byte { return identity })
}

func TestAnEmptiedFolderOfAnEarlierReleaseDoesNotPassForNew(t *testing.T) {
	const withoutTag = 2 * 41
	wipeAndRetire(t, func(identity []byte) []byte { return identity[:withoutTag] })
}

// wipeAndRetire leaves a holder nothing but what keep makes of its identity file.
func wipeAndRetire(t *testing.T, keep func(identity []byte) []byte) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		write := func(folder disk.FS, identity []byte) {
			if err := disk.Replace(folder, "identity", identity); err != nil {
				t.Fatal(err)
			}
		}
		n := peertest.New(t, peertest.Options{Seed: 3, Peers: 10, Blocks: 8, ShardBits: 2, Configure: func(node *peertest.Node, cfg *peer.Config) {
			if _, err := node.Disk.Size("identity"); err != nil {
				key := codec.Seal(append([]byte("twid\x01"), cfg.Key.Seed()...))
				write(node.Disk, slices.Concat(key, key, codec.Seal(nil)))
			}
			cfg.Key = nil
		}})
		node := n.Nearest(item.BundleKey(1))[0]
		n.Kill(node)
		identity, _ := disk.ReadFile(node.Disk, "identity")
		node.Disk = disktest.NewMem()
		write(node.Disk, keep(identity))
		n.Start(node)
		if time.Sleep(5 * time.Minute); !slices.Contains(n.Sweep()[item.BundleKey(1)], node) {
			t.Error("the peer has not refilled")
		}
		for _, abandon := range []bool{false, true} {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			node.Peer.SetAbandon(abandon)
			if err := node.Peer.Retire(ctx); (err == nil) != abandon {
				t.Errorf("with abandon %v, Retire = %v", abandon, err)
			}
			cancel()
		}
		if len(node.Peer.Abandoned()) == 0 {
			t.Error("it lists nothing as given up")
		}
	})
}
