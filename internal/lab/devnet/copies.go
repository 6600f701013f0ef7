package devnet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/larchain/tracewell/internal/node/attester"
	"github.com/larchain/tracewell/internal/proof/history"
	"github.com/larchain/tracewell/internal/proof/item"
	"github.com/larchain/tracewell/internal/storage/disk"
	"github.com/larchain/tracewell/internal/storage/historydisk"
	"github.com/larchain/tracewell/internal/storage/store"
)

// A devnet's folder may be copied or moved. This file checks that it is one whole copy, and the only one that runs.

// claimKeys fails while another devnet with the same keys runs within reach. The two would become one network with two histories.
func (n *Net) claimKeys(ctx context.Context, keys []ed25519.PublicKey) (err error) {
	if runtime.GOOS != "linux" { // no other has sockets without files, or the addresses that a devnet needs
		return nil
	}
	n.claim, err = new(net.ListenConfig).Listen(ctx, "unix", fmt.Sprintf("@tracewell-devnet-%x", []byte(keys[0])))
	if errors.Is(err, syscall.EADDRINUSE) {
		return errors.New("a devnet with the same keys is running, from this folder's original or a copy; stop it, or choose a new --dir")
	}
	return err
}

// checkAges fails if a peer knows of a block that the attesters do not remember.
func (n *Net) checkAges(ctx context.Context, keys []ed25519.PublicKey) error {
	var signed uint64
	for i := range keys {
		checked, err := attester.Checked(attester.Folder(n.path("attesters"), i))
		if err != nil {
			return err
		}
		signed = max(signed, checked)
	}
	peers, err := os.ReadDir(n.path("peers"))
	if err != nil || signed == 0 {
		return disk.IgnoreMissing(err)
	}
	root, err := history.LoadRoot(n.Root)
	if err != nil {
		return disk.IgnoreMissing(err)
	}
	sizes := make([]uint64, len(peers))
	var reads errgroup.Group
	reads.SetLimit(runtime.GOMAXPROCS(0))
	for i, peer := range peers {
		reads.Go(func() error {
			sizes[i] = knownSize(ctx, root, n.path("peers", peer.Name()))
			return ctx.Err()
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	if known := slices.Max(append(sizes, 0)); known > signed {
		return fmt.Errorf("the peers know of block %d, and the attesters only of block %d; restore a backup whole, into an empty folder", known-1, signed-1)
	}
	return nil
}

// knownSize is the length of chain that a peer's folder shows. The items count too, because a backup that
// is unpacked over the folder puts back its history, and leaves the files that have new names.
// What cannot be read is left out, and its peer will report it.
func knownSize(ctx context.Context, root *history.Root, path string) uint64 {
	dir, err := disk.Inspect(path)
	if err != nil {
		return 0
	}
	defer dir.Close()
	size := historydisk.Open(root, dir).Size()
	_ = store.Walk(dir, func(r *item.Record) error {
		size = max(size, r.Block+1)
		return ctx.Err()
	})
	return size
}
